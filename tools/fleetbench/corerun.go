package main

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/platform/parallel"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/simhost"
)

// These are the leader's, the gateways' and the controller's defaults.
const (
	tickInterval                        = 20 * time.Millisecond
	inputBatchBytes                     = 256 << 10
	hostHelloBacklog, storeHelloBacklog = 128, 16
	maxRebuilds, maxMigrations          = 16, 5000
)

const (
	commitLatency     = 10 * time.Millisecond
	heartbeatInterval = time.Second
)

// coreRun drives the controller's core against the simulated fleet, on one goroutine and in virtual time.
// The clock advances by the cost of each step, so a saturated core has a backlog, as a real one has.
type coreRun struct {
	settings
	world  *simhost.World
	hosts  []*simhost.Host
	stores []*simhost.Store
	signer vdisk.Signer
	// measureCost runs a step of the core, and returns its cost.
	measureCost func(step func()) time.Duration
	// records has the encoded value of each key.
	records map[string][]byte
	*coreTerm
	stepCosts
}

// coreTerm is what ends with a leader.
type coreTerm struct {
	core   *core.Core
	inputs []coreInput
	// waitingHosts and waitingStores have no stream.
	waitingHosts  []*simhost.Host
	waitingStores []*simhost.Store
	receivers     map[core.Session]func(proto.Message)
	lastSession   core.Session
	// effects are the writes and the commands of the current step.
	effects []func()
}

type coreInput struct {
	sizeBytes int
	apply     func()
}

// stepCosts covers the steps since the start of a phase.
type stepCosts struct {
	longestCost, totalCost time.Duration
	longestName            string
	// maxReconcileCount is that of one step.
	maxReconcileCount int
	writtenBytes      int
}

func newCoreRun(config settings, seed uint64, signer vdisk.Signer, measureCost func(func()) time.Duration) (*coreRun, error) {
	r := &coreRun{settings: config, signer: signer, measureCost: measureCost, records: map[string][]byte{}}
	r.world = simhost.NewWorld(simhost.Config{
		Seed: seed, Verifier: verifyInsecurely, Signer: signInsecurely, LinkLatency: linkLatency, StorageLatency: storageLatency,
		RebuildBytesPerSecond: realRebuildBytesPerSecond * config.timeScale,
		GetTransferTime:       func(*rand.Rand, *apiv1.VmSpec) time.Duration { return config.medianTransfer },
	}, time.Unix(1_800_000_000, 0))
	seeded, err := seedNodes(r.world, config)
	if err != nil {
		return nil, err
	}
	for _, change := range seeded.records {
		r.records[change.Key] = change.Value
	}
	seeded.fillNodes(r.world)
	r.stores = seeded.stores
	for index := range config.hostCount {
		r.hosts = append(r.hosts, r.world.GetHost(formatHostName(index)))
	}
	for index, s := range r.stores {
		r.repeat(heartbeatInterval*time.Duration(index)/time.Duration(len(r.stores)), heartbeatInterval, func() { s.SendHeartbeat() })
	}
	return r, nil
}

func (r *coreRun) repeat(delay, interval time.Duration, action func()) {
	r.world.Schedule(delay, func() {
		action()
		r.repeat(interval, interval, action)
	})
}

// startTerm replaces the leader. editRecord, unless it is nil, changes each record first.
func (r *coreRun) startTerm(editRecord func(record.Record)) error {
	if r.coreTerm != nil {
		*r.coreTerm = coreTerm{} // The links of the nodes still point to it.
	}
	records := parallel.Map(slices.Sorted(maps.Keys(r.records)), func(key string) record.Record {
		value, err := record.Decode(key, r.records[key])
		if err != nil {
			panic(err) // The core has encoded it.
		}
		return value
	})
	index := core.NewIndex()
	records = slices.DeleteFunc(records, func(value record.Record) bool {
		if editRecord != nil {
			editRecord(value)
		}
		return index.Put(value)
	})
	r.coreTerm = &coreTerm{waitingHosts: slices.Clone(r.hosts), waitingStores: slices.Clone(r.stores), receivers: map[core.Session]func(proto.Message){}}
	var err error
	r.core, err = index.NewCore(core.Config{
		Sink: r, Random: rand.New(rand.NewPCG(r.world.Random.Uint64(), 0)), Signer: r.signer, Verifier: verifyInsecurely, Logger: slog.New(slog.DiscardHandler),
		Features: feature.List(), StoreDeadAfter: r.storeDeadAfter, MaxRebuilds: maxRebuilds, MaxMigrations: maxMigrations, MigrationHistory: 100_000,
	}, records, r.world.Now())
	if err == nil {
		r.core.Start(r.world.Now())
	}
	return err
}

// Write implements core.Sink.
func (r *coreRun) Write(changes []record.Change) {
	r.effects = append(r.effects, func() {
		for _, change := range changes {
			r.writtenBytes += len(change.Value)
			if r.records[change.Key] = change.Value; change.Value == nil {
				delete(r.records, change.Key)
			}
		}
	})
}

// SendToHost implements core.Sink.
func (r *coreRun) SendToHost(session core.Session, command *nodepb.HostCommand) {
	r.sendCommand(session, command)
}

// SendToStore implements core.Sink.
func (r *coreRun) SendToStore(session core.Session, command *nodepb.StoreCommand) {
	r.sendCommand(session, command)
}

// Notify implements core.Sink.
func (*coreRun) Notify(core.Topic) {}

func (r *coreRun) sendCommand(session core.Session, command proto.Message) {
	r.effects = append(r.effects, func() {
		if receive := r.receivers[session]; receive != nil {
			command = proto.Clone(command)
			r.world.Schedule(commitLatency, func() { receive(command) })
		}
	})
}

// runStep is one update of a leader.
func (r *coreRun) runStep(name string, change func()) {
	previousCount := r.core.GetReconcileCount()
	cost := r.measureCost(func() {
		r.core.SetTime(r.world.Now())
		r.core.Settle()
		change()
		r.core.Settle()
	})
	if r.totalCost += cost; cost > r.longestCost {
		r.longestCost, r.longestName = cost, name
	}
	r.maxReconcileCount = max(r.maxReconcileCount, r.core.GetReconcileCount()-previousCount)
	r.world.RunUntil(r.world.Now().Add(cost))
	for _, effect := range r.effects {
		effect()
	}
	r.effects = nil
}

// runBatch gives the core what one batch of a gateway can have, or else a tick.
func (r *coreRun) runBatch() {
	r.connectNodes()
	if len(r.inputs) == 0 {
		r.world.RunUntil(r.world.Now().Add(tickInterval))
	}
	r.runStep("messages and timers", func() {
		for batchBytes := 0; len(r.inputs) > 0 && batchBytes < inputBatchBytes && !r.core.NeedsSettle(); {
			input := r.inputs[0]
			r.inputs[0], r.inputs, batchBytes = coreInput{}, r.inputs[1:], batchBytes+input.sizeBytes
			input.apply()
			r.core.EndWriteGroup()
		}
	})
}

// connectNodes defers the Hellos while the core has a backlog, as the gateways do.
func (r *coreRun) connectNodes() {
	isDeferred := connectWaitingNodes(r, &r.waitingHosts, hostHelloBacklog, r.connectHost)
	if connectWaitingNodes(r, &r.waitingStores, storeHelloBacklog, r.connectStore) || isDeferred {
		r.core.RecordDeferredHellos()
	}
}

// connectWaitingNodes connects at least one node that is up, and reports whether others remain.
func connectWaitingNodes[Node interface{ IsUp() bool }](r *coreRun, waiting *[]Node, maxBacklog int, connect func(Node)) (isDeferred bool) {
	for isFirst := true; ; isFirst = false {
		index := slices.IndexFunc(*waiting, Node.IsUp)
		if index < 0 || !isFirst && len(r.inputs) > maxBacklog {
			return index >= 0
		}
		node := (*waiting)[index]
		(*waiting)[index] = (*waiting)[0]
		*waiting = (*waiting)[1:]
		connect(node)
	}
}

func (t *coreTerm) addInput(sizeBytes int, apply func()) {
	if t.core != nil {
		t.inputs = append(t.inputs, coreInput{sizeBytes, apply})
	}
}

func (r *coreRun) connectHost(h *simhost.Host) {
	t := r.coreTerm
	t.lastSession++
	session := t.lastSession
	link := &simhost.Link[nodepb.HostMessage]{Send: func(message *nodepb.HostMessage) {
		message = proto.CloneOf(message)
		t.addInput(proto.Size(message), func() {
			if hello := message.GetHello(); hello != nil {
				t.core.ConnectHost(h.Name, "controller", session, hello)
			} else {
				t.core.HandleHostMessage(h.Name, message)
			}
		})
	}, OnClose: func() {
		delete(t.receivers, session)
		t.waitingHosts = append(t.waitingHosts, h)
		t.addInput(closeBytes, func() { t.core.DisconnectHost(h.Name) })
	}}
	t.receivers[session] = func(command proto.Message) { h.HandleCommand(link, command.(*nodepb.HostCommand)) }
	h.Connect(link)
}

// closeBytes is the size of the envelope that ends a stream.
const closeBytes = 4

func (r *coreRun) connectStore(s *simhost.Store) {
	t := r.coreTerm
	t.lastSession++
	session := t.lastSession
	link := &simhost.Link[nodepb.StoreMessage]{Send: func(message *nodepb.StoreMessage) {
		hello := message.GetHello()
		if hello != nil {
			hello.PackReports()
		}
		t.addInput(proto.Size(message), func() {
			if hello != nil {
				t.core.ConnectStore(s.Name, session, hello)
			} else {
				t.core.HandleStoreHeartbeat(s.Name, message.GetHeartbeat())
			}
		})
	}, OnClose: func() {
		delete(t.receivers, session)
		t.waitingStores = append(t.waitingStores, s)
		t.addInput(closeBytes, func() { t.core.DisconnectStore(s.Name) })
	}}
	t.receivers[session] = func(command proto.Message) { s.HandleCommand(link, command.(*nodepb.StoreCommand)) }
	s.Connect(link)
}
