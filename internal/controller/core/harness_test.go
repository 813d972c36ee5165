package core_test

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/simhost"
)

const (
	mebibyte       = 1 << 20
	vmMemoryBytes  = 64 * mebibyte
	networkLatency = time.Millisecond
	commitLatency  = 3 * time.Millisecond
	tickInterval   = 20 * time.Millisecond
	reconnectDelay = 100 * time.Millisecond
	storeDeadAfter = 10 * time.Second
	archiveSize    = 4
	waitTimeout    = 3 * time.Minute
)

// cluster runs a core against simulated nodes and a simulated etcd, in virtual time.
type cluster struct {
	t      testing.TB
	world  *simhost.World
	config core.Config
	hosts  []*simhost.Host
	stores []*simhost.Store
	// etcd has the committed records.
	etcd             map[string][]byte
	writeCount       int
	archiveReadCount int
	// term is nil while no controller runs.
	term        *term
	lastSession core.Session
	// unreachable names the nodes that cannot reach the controller.
	unreachable map[string]bool
	// stepCount counts the controller's inputs and commits. It crashes just after crashStep, and restarts.
	stepCount, crashStep int
}

// term is one core with its volatile surroundings. It is the core's Sink.
type term struct {
	*cluster
	core *core.Core
	// writtenValues has the latest value of each key that the core has written, committed or not.
	writtenValues map[string][]byte
	// pending has the writes and the commands that wait behind them.
	pending   []func()
	sessions  map[string]core.Session
	receivers map[core.Session]func(proto.Message)
	// notified is set by Notify and cleared by the call that waits on the topic.
	notified map[core.Topic]bool
}

// Signatures would be most of a test's time.
func signInsecurely([]byte) []byte { return make([]byte, ed25519.SignatureSize) }

func verifyInsecurely(_, _ []byte) bool { return true }

func newCluster(t testing.TB, seed uint64, hostCount, storeCount int) *cluster {
	c := &cluster{t: t, etcd: map[string][]byte{}, unreachable: map[string]bool{}}
	c.world = simhost.NewWorld(simhost.Config{
		Seed: seed, Verifier: verifyInsecurely, LinkLatency: networkLatency, StorageLatency: 5 * time.Millisecond, RebuildTime: 300 * time.Millisecond,
		GetTransferTime: func(random *rand.Rand, _ *apiv1.VmSpec) time.Duration {
			return 20*time.Millisecond + time.Duration(random.Int64N(int64(100*time.Millisecond)))
		},
	}, time.Unix(1_800_000_000, 0))
	c.config = core.Config{
		Signer: signInsecurely, Verifier: verifyInsecurely, ValidateSpec: func(*apiv1.VmSpec) error { return nil },
		Logger: slog.New(slog.DiscardHandler), StoreDeadAfter: storeDeadAfter, MaxRebuilds: 4, MigrationHistory: 100_000, ArchiveSize: archiveSize,
		Features: feature.List(),
	}
	for index := range hostCount {
		c.hosts = append(c.hosts, c.world.AddHost(fmt.Sprintf("host-%d", index), 32*vmMemoryBytes, 8))
	}
	for index := range storeCount {
		c.stores = append(c.stores, c.world.AddStore(fmt.Sprintf("store-%d", index), ""))
	}
	c.startController()
	c.repeat(tickInterval, func() { c.term.apply(func(*core.Core) {}) })
	c.repeat(reconnectDelay, c.connectNodes)
	c.repeat(time.Second, func() {
		for _, s := range c.stores {
			s.SendHeartbeat()
		}
	})
	c.sleep(2 * reconnectDelay)
	t.Cleanup(func() { require.Empty(t, c.world.Violations) })
	return c
}

func (c *cluster) repeat(interval time.Duration, action func()) {
	c.world.Schedule(interval, func() {
		action()
		c.repeat(interval, action)
	})
}

func (c *cluster) sleep(duration time.Duration) { c.world.RunUntil(c.world.Now().Add(duration)) }

func (c *cluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	for deadline := c.world.Now().Add(waitTimeout); c.term == nil || !isDone(); c.sleep(networkLatency) {
		if c.world.Now().After(deadline) {
			require.FailNow(c.t, "timed out waiting until "+description, c.describe())
		}
	}
}

func (c *cluster) describe() string {
	description := ""
	for _, v := range c.listVMs() {
		description += fmt.Sprintf("%s: %s on %q, running on %v: %s\n", v.Spec.Name, v.State, v.Host, c.world.ListRunningHosts(v.Spec.Id), v.Reason)
	}
	for _, m := range c.listMigrations(&apiv1.ListMigrationsRequest{OnlyOpen: true}) {
		description += m.String() + "\n"
	}
	for _, h := range c.hosts {
		description += fmt.Sprintf("%s: %s\n", h.Name, c.getHost(h.Name).UnsafeReason)
	}
	return description
}

func (c *cluster) decodeRecords() []record.Record {
	var records []record.Record
	for _, key := range slices.Sorted(maps.Keys(c.etcd)) {
		value, err := record.Decode(key, c.etcd[key])
		require.NoError(c.t, err)
		records = append(records, value)
	}
	return records
}

func (c *cluster) startController() {
	if c.term != nil {
		return
	}
	started := &term{cluster: c, sessions: map[string]core.Session{}, receivers: map[core.Session]func(proto.Message){}, notified: map[core.Topic]bool{}}
	started.writtenValues = map[string][]byte{}
	config := c.config
	config.Sink, config.Random = started, rand.New(rand.NewPCG(c.world.Random.Uint64(), 0))
	var err error
	started.core, err = core.New(config, c.decodeRecords(), c.world.Now())
	require.NoError(c.t, err)
	started.core.Start(c.world.Now())
	c.term = started
}

// restartController loses every uncommitted write. Commands on the wire still arrive.
func (c *cluster) restartController(downtime time.Duration) {
	c.term = nil
	c.world.Schedule(downtime, c.startController)
}

func (c *cluster) countStep() {
	if c.stepCount++; c.stepCount == c.crashStep {
		c.restartController(reconnectDelay)
	}
}

// apply runs an input, unless the term is over.
func (t *term) apply(input func(*core.Core)) {
	if t != nil && t.term == t {
		t.core.SetTime(t.world.Now())
		t.core.Settle()
		input(t.core)
		t.core.Settle()
	}
}

// Write commits each group on its own, so that a crash can leave any prefix.
func (t *term) Write(changes []record.Change) {
	groupBytes := 0
	for _, change := range changes {
		t.writtenValues[change.Key] = change.Value
		groupBytes += len(change.Key) + len(change.Value)
	}
	require.LessOrEqual(t.t, groupBytes, 1<<20, "a group must fit one request to etcd")
	t.pending = append(t.pending, func() {
		t.writeCount += len(changes)
		for _, change := range changes {
			if t.etcd[change.Key] = change.Value; change.Value == nil {
				delete(t.etcd, change.Key)
			}
		}
	})
	t.world.Schedule(commitLatency, t.commitNext)
}

func (t *term) commitNext() {
	if t.term == t {
		t.pending[0]()
		t.pending = t.pending[1:]
		t.countStep()
	}
}

func (t *term) send(session core.Session, command proto.Message) {
	command = proto.Clone(command)
	deliver := func() {
		if receive := t.receivers[session]; receive != nil {
			t.world.Schedule(networkLatency, func() { receive(command) })
		}
	}
	if len(t.pending) == 0 {
		deliver()
		return
	}
	t.pending = append(t.pending, deliver)
	t.world.Schedule(commitLatency, t.commitNext)
}

func (t *term) SendToHost(session core.Session, command *nodepb.HostCommand) {
	t.send(session, command)
}

func (t *term) SendToStore(session core.Session, command *nodepb.StoreCommand) {
	t.send(session, command)
}

func (t *term) Notify(topic core.Topic) {
	if _, isWatched := t.notified[topic]; isWatched {
		t.notified[topic] = true
	}
}

func (c *cluster) connectNodes() {
	if c.term == nil {
		return
	}
	for _, h := range c.hosts {
		connectNode(c.term, h.Name, h, (*core.Core).DisconnectHost, func(c *core.Core, session core.Session, message *nodepb.HostMessage) {
			if hello := message.GetHello(); hello != nil {
				c.ConnectHost(h.Name, "controller", session, hello)
			} else {
				c.HandleHostMessage(h.Name, message)
			}
		})
	}
	for _, s := range c.stores {
		connectNode(c.term, s.Name, s, (*core.Core).DisconnectStore, func(c *core.Core, session core.Session, message *nodepb.StoreMessage) {
			if hello := message.GetHello(); hello != nil {
				c.ConnectStore(s.Name, session, hello)
			} else {
				c.HandleStoreHeartbeat(s.Name, message.GetHeartbeat())
			}
		})
	}
}

type node[Message, Command any] interface {
	IsUp() bool
	Connect(*simhost.Link[Message])
	HandleCommand(*simhost.Link[Message], *Command)
}

func connectNode[Message, Command any](t *term, name string, simulated node[Message, Command],
	disconnect func(*core.Core, string), handle func(*core.Core, core.Session, *Message),
) {
	if t.sessions[name] != 0 || t.unreachable[name] || !simulated.IsUp() {
		return
	}
	t.lastSession++
	session := t.lastSession
	t.sessions[name] = session
	applyLater := func(input func(*core.Core)) {
		t.world.Schedule(networkLatency, func() {
			if t.term == t && t.sessions[name] == session {
				t.apply(input)
				t.countStep()
			}
		})
	}
	link := &simhost.Link[Message]{
		Send: func(message *Message) {
			message = any(proto.Clone(any(message).(proto.Message))).(*Message)
			applyLater(func(c *core.Core) { handle(c, session, message) })
		},
		OnClose: func() {
			applyLater(func(c *core.Core) {
				t.endSession(name)
				disconnect(c, name)
			})
		},
	}
	t.receivers[session] = func(command proto.Message) { simulated.HandleCommand(link, any(command).(*Command)) }
	simulated.Connect(link)
}

func (t *term) endSession(name string) {
	delete(t.receivers, t.sessions[name])
	delete(t.sessions, name)
}

// setReachable cuts or restores a host's link to the controller.
func (c *cluster) setReachable(h *simhost.Host, isReachable bool) {
	c.unreachable[h.Name] = !isReachable
	if !isReachable {
		c.term.apply(func(running *core.Core) {
			c.term.endSession(h.Name)
			running.DisconnectHost(h.Name)
		})
	}
}

// call runs an API call as the leader and the client would: it polls only when
// notified, waits for the commit, and repeats the request in each new term and while it is unavailable.
func call[Request, Response any](c *cluster, start func(*core.Core, Request) (core.Query[Response], error), request Request) (response Response, err error) {
	c.t.Helper()
	message := any(request).(proto.Message).ProtoReflect()
	if field := message.Descriptor().Fields().ByName("request_id"); field != nil && !message.Has(field) {
		message.Set(field, protoreflect.ValueOfUint64(c.world.Random.Uint64()))
	}
	var current *term
	var query core.Query[Response]
	var isReady, isCommitted bool
	poll := func(*core.Core) {
		for _, topic := range query.Topics {
			current.notified[topic] = false
		}
		if err == nil {
			response, isReady, err = query.Poll()
		}
		if isReady = isReady || err != nil; isReady {
			current.pending = append(current.pending, func() { isCommitted = true })
			c.world.Schedule(commitLatency, current.commitNext)
		}
	}
	c.waitUntil(fmt.Sprintf("%T is answered", request), func() bool {
		switch {
		case isCommitted:
		case current != c.term && c.isWarm():
			current, isReady = c.term, false
			current.apply(func(running *core.Core) { query, err = start(running, request) })
			if status.Code(err) == codes.Unavailable {
				current = nil
				break
			}
			current.apply(poll)
		case current == c.term && !isReady && slices.ContainsFunc(query.Topics, func(topic core.Topic) bool { return current.notified[topic] }):
			current.apply(poll)
		}
		return isCommitted
	})
	if err == nil && query.AddArchived != nil {
		return query.AddArchived(response, c.readArchive)
	}
	return response, err
}

func (c *cluster) isWarm() bool {
	query, _ := c.term.core.WaitForWarmup()
	_, isWarm, _ := query.Poll()
	return isWarm
}

// mustCall is call for a request that must succeed.
func mustCall[Request, Response any](c *cluster, start func(*core.Core, Request) (core.Query[Response], error), request Request) Response {
	c.t.Helper()
	response, err := call(c, start, request)
	require.NoError(c.t, err)
	return response
}

// requireRefusal runs a call that must fail with code and with text in its message.
func requireRefusal[Request, Response any](c *cluster, start func(*core.Core, Request) (core.Query[Response], error), request Request, code codes.Code, text string) {
	c.t.Helper()
	_, err := call(c, start, request)
	require.ErrorContains(c.t, err, text)
	require.Equal(c.t, code, status.Code(err), err)
}

// asQuery adapts a call whose result is immediate.
func asQuery[Request, Response any](run func(*core.Core, Request) (Response, error)) func(*core.Core, Request) (core.Query[Response], error) {
	return func(c *core.Core, request Request) (core.Query[Response], error) {
		response, err := run(c, request)
		return core.NewReadyQuery(response), err
	}
}

// read returns the leader's current view, with no delay unless there is no leader.
func read[Request, Response any](c *cluster, run func(*core.Core, Request) (Response, error), request Request) Response {
	c.t.Helper()
	for c.term == nil {
		c.sleep(networkLatency)
	}
	response, err := run(c.term.core, request)
	require.NoError(c.t, err)
	return response
}

// readHistory is read for a call that may need archives.
func readHistory[Request, Response any](c *cluster, start func(*core.Core, Request) (core.Query[Response], error), request Request) Response {
	c.t.Helper()
	query := read(c, start, request)
	response, _, err := query.Poll()
	if err == nil && query.AddArchived != nil {
		response, err = query.AddArchived(response, c.readArchive)
	}
	require.NoError(c.t, err)
	return response
}

// readArchive also sees uncommitted writes, since readHistory does not wait for them.
func (c *cluster) readArchive(archive *record.Archive) ([]*apiv1.Migration, error) {
	c.archiveReadCount++
	value, isWritten := c.term.writtenValues[archive.GetContentKey()]
	if !isWritten {
		value = c.etcd[archive.GetContentKey()]
	}
	if value == nil {
		return nil, nil
	}
	return archive.DecodeContent(value)
}

func newSpec(name string) *apiv1.VmSpec {
	return &apiv1.VmSpec{Name: name, MemoryBytes: vmMemoryBytes, Disks: []*apiv1.DiskSpec{{SizeBytes: 64 * mebibyte}}}
}

func (c *cluster) createVM(name, host string) *apiv1.Vm {
	c.t.Helper()
	return mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newSpec(name), Host: host, Wait: true})
}

func (c *cluster) createVMs(count int, host string) {
	c.t.Helper()
	firstIndex := len(c.listVMs())
	for index := range count {
		c.createVM(fmt.Sprintf("vm-%d", firstIndex+index), host)
	}
}

func (c *cluster) getVM(name string) *apiv1.Vm {
	return read(c, (*core.Core).GetVM, &apiv1.GetVmRequest{Name: name})
}

func (c *cluster) getHost(name string) *apiv1.Host {
	return read(c, (*core.Core).GetHost, &apiv1.GetHostRequest{Name: name})
}

func (c *cluster) listVMs() []*apiv1.Vm {
	return read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{Page: &apiv1.Page{Size: 5000}}).Vms
}

func (c *cluster) listMigrations(request *apiv1.ListMigrationsRequest) []*apiv1.Migration {
	return readHistory(c, (*core.Core).ListMigrations, request).Migrations
}

func (c *cluster) getLastMigration() *apiv1.Migration {
	if migrations := c.listMigrations(&apiv1.ListMigrationsRequest{NewestFirst: true}); len(migrations) > 0 {
		return migrations[0]
	}
	return nil
}

func (c *cluster) getDrain(id uint64) *apiv1.Drain {
	view, _, _ := read(c, (*core.Core).GetDrain, &apiv1.GetDrainRequest{Id: id}).Poll()
	return view
}

func (c *cluster) drainHosts(concurrency uint32, names ...string) uint64 {
	c.t.Helper()
	return mustCall(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: names, Concurrency: concurrency}).Id
}

func (c *cluster) waitForDrain(id uint64) *apiv1.Drain {
	c.t.Helper()
	return mustCall(c, (*core.Core).GetDrain, &apiv1.GetDrainRequest{Id: id, TimeoutNs: 1})
}

func (c *cluster) uncordonHosts(names ...string) {
	c.t.Helper()
	mustCall(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: names})
}

func (c *cluster) confirmDown(h *simhost.Host) {
	c.t.Helper()
	mustCall(c, (*core.Core).ConfirmHostDown, &apiv1.ConfirmHostDownRequest{Name: h.Name})
}

func (c *cluster) waitForVMState(name string, state apiv1.VmState) *apiv1.Vm {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("%s is %s", name, state), func() bool { return c.getVM(name).State == state })
	return c.getVM(name)
}

func (c *cluster) waitForMigrationState(state apiv1.MigrationState) *apiv1.Migration {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the last migration is %s", state), func() bool { return c.getLastMigration().GetState() == state })
	return c.getLastMigration()
}

// waitForAgreement waits until no attempt is open, and each VM runs exactly where its record says.
func (c *cluster) waitForAgreement() {
	c.t.Helper()
	c.waitUntil("the records match the hosts", func() bool {
		return c.term.core.GetClusterStatus().OpenMigrationCount == 0 && !slices.ContainsFunc(c.listVMs(), func(v *apiv1.Vm) bool {
			running := c.world.ListRunningHosts(v.Spec.Id)
			if v.State == apiv1.VmState_VM_STATE_STOPPED || v.State == apiv1.VmState_VM_STATE_LOST {
				return len(running) > 0
			}
			return v.State != apiv1.VmState_VM_STATE_RUNNING || !v.IsHostConnected || !slices.Equal(running, []string{v.Host})
		})
	})
}

func (c *cluster) waitForRedundancy() {
	c.t.Helper()
	c.sleep(2 * reconnectDelay)
	c.waitUntil("no segment is degraded", func() bool { return c.term.core.GetClusterStatus().DegradedSegmentCount == 0 })
	c.sleep(reconnectDelay)
}
