// Package coretest runs the controller's core against simulated nodes, for the tests of core and its packages.
package coretest

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/simhost"
)

// The sizes and the timing of a simulated cluster.
const (
	Mebibyte       = 1 << 20
	VMMemoryBytes  = 64 * Mebibyte
	NetworkLatency = time.Millisecond
	commitLatency  = 3 * time.Millisecond
	TickInterval   = 20 * time.Millisecond
	ReconnectDelay = 100 * time.Millisecond
	StoreDeadAfter = 10 * time.Second
	ArchiveSize    = 4
	waitTimeout    = 3 * time.Minute
)

// Cluster runs a core against simulated nodes and a simulated etcd, in virtual time.
type Cluster struct {
	// violations has the broken invariants that were reported.
	violations map[string]bool
	// loadedValues is Etcd at the start of the latest term.
	loadedValues map[string][]byte

	T      testing.TB
	World  *simhost.World
	Config core.Config
	Hosts  []*simhost.Host
	Stores []*simhost.Store
	// Etcd has the committed records.
	Etcd             map[string][]byte
	WriteCount       int
	ArchiveReadCount int
	// Term is nil while no controller runs.
	Term        *Term
	LastSession core.Session
	// Unreachable names the nodes that cannot reach the controller.
	Unreachable map[string]bool
	// StepCount counts the controller's inputs and commits. It crashes just after CrashStep, and restarts.
	StepCount, CrashStep int
	// ClockOffset is added to the time of each term that starts from then on.
	ClockOffset time.Duration
}

// Term is one core with its volatile surroundings. It is the core's Sink.
type Term struct {
	*Cluster
	invariantState
	Core        *core.Core
	clockOffset time.Duration
	// WrittenValues has the latest value of each key that the core has written, committed or not.
	WrittenValues map[string][]byte
	// pending has the writes and the commands that wait behind them.
	pending   []func()
	Sessions  map[string]core.Session
	Receivers map[core.Session]func(proto.Message)
	// notified is set by Notify and cleared by the call that waits on the topic.
	notified map[core.Topic]bool
	// OnNotify, if set, gets each topic. It must not call the core.
	OnNotify func(core.Topic)
}

// SignInsecurely returns zeros, since signatures would be most of a test's time.
func SignInsecurely([]byte) []byte { return make([]byte, ed25519.SignatureSize) }

// VerifyInsecurely accepts every signature.
func VerifyInsecurely(_, _ []byte) bool { return true }

// NewCluster returns a cluster whose nodes have connected. The test fails at its end if the world has a violation.
func NewCluster(t testing.TB, seed uint64, hostCount, storeCount int) *Cluster {
	c := &Cluster{T: t, violations: map[string]bool{}, Etcd: map[string][]byte{}, Unreachable: map[string]bool{}}
	c.World = simhost.NewWorld(simhost.Config{
		Seed: seed, Verifier: VerifyInsecurely, LinkLatency: NetworkLatency, StorageLatency: 5 * time.Millisecond, RebuildTime: 300 * time.Millisecond,
		GetTransferTime: func(random *rand.Rand, _ *apiv1.VmSpec) time.Duration {
			return 20*time.Millisecond + time.Duration(random.Int64N(int64(100*time.Millisecond)))
		},
	}, time.Unix(1_800_000_000, 0))
	c.Config = core.Config{
		Signer: SignInsecurely, Verifier: VerifyInsecurely, ValidateSpec: func(*apiv1.VmSpec) error { return nil },
		Logger: slog.New(slog.DiscardHandler), StoreDeadAfter: StoreDeadAfter, MaxRebuilds: 4, MigrationHistory: 100_000, ArchiveSize: ArchiveSize,
		Features: feature.List(),
	}
	for index := range hostCount {
		c.Hosts = append(c.Hosts, c.World.AddHost(fmt.Sprintf("host-%d", index), 32*VMMemoryBytes, 8))
	}
	for index := range storeCount {
		c.Stores = append(c.Stores, c.World.AddStore(fmt.Sprintf("store-%d", index), ""))
	}
	c.StartController()
	c.Repeat(TickInterval, func() { c.Term.Apply(nil) })
	c.Repeat(ReconnectDelay, c.connectNodes)
	c.Repeat(time.Second, func() {
		for _, s := range c.Stores {
			s.SendHeartbeat()
		}
	})
	c.Sleep(2 * ReconnectDelay)
	t.Cleanup(func() {
		c.Sleep(quiescenceDelay + TickInterval)
		require.Empty(t, c.World.Violations)
	})
	return c
}

// Repeat runs action after each interval of virtual time.
func (c *Cluster) Repeat(interval time.Duration, action func()) {
	c.World.Schedule(interval, func() {
		action()
		c.Repeat(interval, action)
	})
}

// Sleep runs the cluster for duration of virtual time.
func (c *Cluster) Sleep(duration time.Duration) { c.World.RunUntil(c.World.Now().Add(duration)) }

// WaitUntil runs the cluster until it has a leader and isDone is true, and fails the test after waitTimeout.
func (c *Cluster) WaitUntil(description string, isDone func() bool) {
	c.T.Helper()
	for deadline := c.World.Now().Add(waitTimeout); c.Term == nil || !isDone(); c.Sleep(NetworkLatency) {
		if c.World.Now().After(deadline) {
			require.FailNow(c.T, "timed out waiting until "+description, c.describe())
		}
	}
}

func (c *Cluster) describe() string {
	var description strings.Builder
	for _, v := range c.ListVMs() {
		fmt.Fprintf(&description, "%s: %s on %q, running on %v: %s\n", v.Spec.Name, v.State, v.Host, c.World.ListRunningHosts(v.Spec.Id), v.Reason)
	}
	for _, m := range c.ListMigrations(&apiv1.ListMigrationsRequest{OnlyOpen: true}) {
		description.WriteString(m.String() + "\n")
	}
	for _, h := range c.Hosts {
		fmt.Fprintf(&description, "%s: %s\n", h.Name, c.GetHost(h.Name).UnsafeReason)
	}
	return description.String()
}

// DecodeRecords returns the committed records in key order.
func (c *Cluster) DecodeRecords() []record.Record {
	var records []record.Record
	for _, key := range slices.Sorted(maps.Keys(c.Etcd)) {
		value, err := record.Decode(key, c.Etcd[key])
		require.NoError(c.T, err)
		records = append(records, value)
	}
	return records
}

// followRecords returns the index and the other records of a follower that has loaded at the start of the previous term, and has applied the changes since.
func (c *Cluster) followRecords() (index *core.Index, others []record.Record) {
	index = core.NewIndex()
	decode := func(values map[string][]byte, key string) record.Record {
		value, err := record.Decode(key, values[key])
		require.NoError(c.T, err)
		return value
	}
	isIndexed := map[string]bool{}
	for _, key := range slices.Sorted(maps.Keys(c.loadedValues)) {
		isIndexed[key] = index.Put(decode(c.loadedValues, key))
	}
	for _, key := range slices.Sorted(maps.Keys(c.Etcd)) {
		if isIndexed[key] && bytes.Equal(c.Etcd[key], c.loadedValues[key]) {
			continue
		}
		if value := decode(c.Etcd, key); !index.Put(value) {
			others = append(others, value)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(c.loadedValues)) {
		if c.Etcd[key] == nil {
			index.Delete(key)
		}
	}
	c.loadedValues = maps.Clone(c.Etcd)
	return index, others
}

// StartController starts a term on the committed records, unless one is running.
func (c *Cluster) StartController() {
	if c.Term != nil {
		return
	}
	started := &Term{Cluster: c, Sessions: map[string]core.Session{}, Receivers: map[core.Session]func(proto.Message){}, notified: map[core.Topic]bool{}}
	started.WrittenValues, started.clockOffset = map[string][]byte{}, c.ClockOffset
	config := c.Config
	config.Sink, config.Random = started, rand.New(rand.NewPCG(c.World.Random.Uint64(), 0))
	var err error
	index, others := c.followRecords()
	records := index.AppendRecords(slices.Clone(others))
	started.Core, err = index.NewCore(config, others, started.getTime())
	require.NoError(c.T, err)
	started.residentRecords = map[string]residentRecord{}
	for _, value := range records {
		started.observeRecord(value)
	}
	started.Core.ObserveWrites(started.observeRecord)
	started.Core.Start(started.getTime())
	c.Term = started
}

func (t *Term) getTime() time.Time { return t.World.Now().Add(t.clockOffset) }

// RestartController loses every uncommitted write. Commands on the wire still arrive.
func (c *Cluster) RestartController(downtime time.Duration) {
	c.Term = nil
	c.World.Schedule(downtime, c.StartController)
}

func (c *Cluster) countStep() {
	if c.StepCount++; c.StepCount == c.CrashStep {
		c.RestartController(ReconnectDelay)
	}
}

// Apply runs an input, unless the term is over. A nil input only advances the time.
func (t *Term) Apply(input func(*core.Core)) {
	if t != nil && t.Term == t {
		t.Core.SetTime(t.getTime())
		t.Core.Settle()
		if input != nil {
			input(t.Core)
			t.Core.Settle()
			t.checkWrittenRecords()
		} else {
			t.checkQuiescence()
		}
	}
}

// Write commits each group on its own, so that a crash can leave any prefix.
func (t *Term) Write(changes []record.Change) {
	for _, change := range changes {
		t.WrittenValues[change.Key] = change.Value
		if change.Value == nil {
			delete(t.residentRecords, change.Key)
		}
	}
	t.checkGroupSize(changes)
	t.pending = append(t.pending, func() {
		t.WriteCount += len(changes)
		for _, change := range changes {
			if t.Etcd[change.Key] = change.Value; change.Value == nil {
				delete(t.Etcd, change.Key)
			}
		}
	})
	t.World.Schedule(commitLatency, t.commitNext)
}

func (t *Term) commitNext() {
	if t.Term == t {
		t.pending[0]()
		t.pending = t.pending[1:]
		t.countStep()
	}
}

func (t *Term) send(session core.Session, command proto.Message) {
	command = proto.Clone(command)
	deliver := func() {
		if receive := t.Receivers[session]; receive != nil {
			t.World.Schedule(NetworkLatency, func() { receive(command) })
		}
	}
	if len(t.pending) == 0 {
		deliver()
		return
	}
	t.pending = append(t.pending, deliver)
	t.World.Schedule(commitLatency, t.commitNext)
}

// SendToHost implements core.Sink.
func (t *Term) SendToHost(session core.Session, command *nodepb.HostCommand) {
	t.send(session, command)
}

// SendToStore implements core.Sink.
func (t *Term) SendToStore(session core.Session, command *nodepb.StoreCommand) {
	t.send(session, command)
}

// Notify implements core.Sink.
func (t *Term) Notify(topic core.Topic) {
	if t.OnNotify != nil {
		t.OnNotify(topic)
	}
	if _, isWatched := t.notified[topic]; isWatched {
		t.notified[topic] = true
	}
}

func (c *Cluster) connectNodes() {
	if c.Term == nil {
		return
	}
	for _, h := range c.Hosts {
		connectNode(c.Term, h.Name, h, (*core.Core).DisconnectHost, func(c *core.Core, session core.Session, message *nodepb.HostMessage) {
			if hello := message.GetHello(); hello != nil {
				c.ConnectHost(h.Name, "controller", session, hello)
			} else {
				c.HandleHostMessage(h.Name, message)
			}
		})
	}
	for _, s := range c.Stores {
		connectNode(c.Term, s.Name, s, (*core.Core).DisconnectStore, func(c *core.Core, session core.Session, message *nodepb.StoreMessage) {
			if hello := message.GetHello(); hello != nil {
				// A gateway packs the reports unless it is of an earlier release.
				if session%2 == 0 {
					hello = proto.CloneOf(hello)
					hello.PackReports()
				}
				c.ConnectStore(s.Name, session, hello)
			} else {
				if session%2 == 0 {
					message.GetHeartbeat().PackSnapshots()
				}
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

func connectNode[Message, Command any](t *Term, name string, simulated node[Message, Command],
	disconnect func(*core.Core, string), handle func(*core.Core, core.Session, *Message),
) {
	if t.Sessions[name] != 0 || t.Unreachable[name] || !simulated.IsUp() {
		return
	}
	t.LastSession++
	session := t.LastSession
	t.Sessions[name] = session
	applyLater := func(input func(*core.Core)) {
		t.World.Schedule(NetworkLatency, func() {
			if t.Term == t && t.Sessions[name] == session {
				t.Apply(input)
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
	t.Receivers[session] = func(command proto.Message) { simulated.HandleCommand(link, any(command).(*Command)) }
	simulated.Connect(link)
}

func (t *Term) endSession(name string) {
	delete(t.Receivers, t.Sessions[name])
	delete(t.Sessions, name)
}

// SetReachable cuts or restores a host's link to the controller.
func (c *Cluster) SetReachable(h *simhost.Host, isReachable bool) {
	c.Unreachable[h.Name] = !isReachable
	if !isReachable {
		c.Term.Apply(func(running *core.Core) {
			c.Term.endSession(h.Name)
			running.DisconnectHost(h.Name)
		})
	}
}
