package handoff

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

const (
	testVMID     = 7
	testMaxPause = 80 * time.Millisecond
)

// network connects test hosts. Messages stay in it until a test delivers them.
type network struct {
	// spec replaces that of a VM without properties.
	spec     *apiv1.VmSpec
	t        *testing.T
	now      time.Time
	hosts    map[string]*testHost
	messages []envelope
	// fenceGrant and knownHosts are the replicas' answers.
	fenceGrant uint32
	knownHosts []string
}

type envelope struct {
	from, to string
	message  *Message
}

type timer struct {
	deadline time.Time
	callback func()
}

// testHost is an Environment. Its guests and its saved record survive restartAgent.
type testHost struct {
	network *network
	config  Config
	machine *Machine
	saved   []byte
	copies  []*testCopy
	timers  []timer
	pending []func()
	results []*apiv1.AttemptResult
	// externalCalls lists the calls to the controller and the store.
	externalCalls           []string
	registerErr, reserveErr error
}

type testCopy struct {
	host                   *testHost
	isRunning, isDestroyed bool
	ignoresShutdown        bool
	replayWaiters          []func()
	// With isFrozen, Resume leaves its callback in finishResume.
	isFrozen     bool
	finishResume func(error)
	// hasStepped makes AbortResume come too late.
	hasStepped bool
}

type testTransfer struct{}

func (testTransfer) Wake()                             {}
func (testTransfer) Stop()                             {}
func (testTransfer) GetMetrics() *apiv1.AttemptMetrics { return &apiv1.AttemptMetrics{} }

// newNetwork returns hosts a and b, with the VM running on a under grant 1.
func newNetwork(t *testing.T) (n *network, a, b *testHost) {
	n = &network{t: t, now: time.Unix(1, 0), hosts: map[string]*testHost{}}
	a, b = n.bootHost("a"), n.bootHost("b")
	require.Empty(t, a.startCopy(1).Error)
	return n, a, b
}

// bootHost adds a host, or replaces one as a power loss does.
func (n *network) bootHost(name string) *testHost {
	h := &testHost{network: n, config: Config{Host: name, BootID: 1, MaxPause: testMaxPause}}
	if previous := n.hosts[name]; previous != nil {
		h.config.BootID = previous.config.BootID + 1
	}
	h.machine = NewMachine(h.config, h, testVMID)
	n.hosts[name] = h
	return h
}

// takeMessage removes the oldest message of kind from the network.
func (n *network) takeMessage(kind Kind) envelope {
	n.t.Helper()
	index := slices.IndexFunc(n.messages, func(e envelope) bool { return e.message.Kind == kind })
	require.GreaterOrEqual(n.t, index, 0, "no %s was sent", kind)
	taken := n.messages[index]
	n.messages = slices.Delete(n.messages, index, index+1)
	return taken
}

func (n *network) deliverEnvelope(e envelope) {
	receiver := n.hosts[e.to]
	if answer := receiver.machine.HandleMessage(e.from, e.message); answer != nil {
		receiver.Send(&Peer{Name: e.from}, answer)
	}
	receiver.runPending()
}

func (n *network) deliverKinds(kinds ...Kind) {
	n.t.Helper()
	for _, kind := range kinds {
		n.deliverEnvelope(n.takeMessage(kind))
	}
}

func (n *network) deliverAll() {
	for len(n.messages) > 0 {
		n.deliverKinds(n.messages[0].message.Kind)
	}
}

func (n *network) advanceTime(duration time.Duration) {
	n.now = n.now.Add(duration)
	for _, h := range n.hosts {
		h.timers = slices.DeleteFunc(h.timers, func(t timer) bool {
			isDue := !t.deadline.After(n.now)
			if isDue {
				h.pending = append(h.pending, t.callback)
			}
			return isDue
		})
		h.runPending()
	}
}

// requireRunningOn asserts the set of hosts on which the guest executes.
func (n *network) requireRunningOn(expected ...string) {
	n.t.Helper()
	var actual []string
	for name, h := range n.hosts {
		for _, c := range h.copies {
			if c.isRunning {
				actual = append(actual, name)
			}
		}
	}
	require.ElementsMatch(n.t, expected, actual)
}

// prepareAttempt runs an attempt until the source has Ready. Its id is its grant number.
func (n *network) prepareAttempt(source, destination *testHost, grantNumber uint32) {
	source.startAttempt(destination, grantNumber, nil)
	n.deliverKinds(Kind_KIND_PREPARE, Kind_KIND_READY)
}

// loadAttempt runs an attempt until Loaded is in the network.
func (n *network) loadAttempt(source, destination *testHost, grantNumber uint32) {
	n.prepareAttempt(source, destination, grantNumber)
	source.pauseGuest(grantNumber)
	n.deliverKinds(Kind_KIND_STATE)
}

// releaseAttempt runs an attempt until Commit is in the network.
func (n *network) releaseAttempt(source, destination *testHost, grantNumber uint32) {
	n.loadAttempt(source, destination, grantNumber)
	n.deliverKinds(Kind_KIND_LOADED)
}

func (h *testHost) newAssignment(grantNumber uint32) *nodepb.Assignment {
	return &nodepb.Assignment{
		Spec:        cmp.Or(h.network.spec, &apiv1.VmSpec{Id: testVMID}),
		AttemptId:   uint64(grantNumber),
		GrantNumber: grantNumber,
		BootId:      h.config.BootID,
	}
}

func (h *testHost) startCopy(grantNumber uint32, clearedHosts ...string) (reply *nodepb.CommandReply) {
	command := &nodepb.StartCopy{Assignment: h.newAssignment(grantNumber), ClearedHosts: clearedHosts}
	h.machine.StartCopy(command, func(r *nodepb.CommandReply) { reply = r })
	h.runPending()
	return reply
}

func (h *testHost) startAttempt(destination *testHost, grantNumber uint32, options *apiv1.HandoffOptions) {
	h.machine.StartAttempt(&nodepb.StartAttempt{
		Assignment: destination.newAssignment(grantNumber), Destination: destination.config.Host, Options: options,
	})
}

// pauseGuest does what a converged transfer does.
func (h *testHost) pauseGuest(grantNumber uint32) {
	h.network.t.Helper()
	require.True(h.network.t, h.machine.RequestPause(uint64(grantNumber)))
	h.getLastCopy().isRunning = false
	h.Send(h.machine.record.Outgoing.Destination, h.machine.newMessage(Kind_KIND_STATE, uint64(grantNumber)))
}

func (h *testHost) revokeGrants(grantNumber uint32, discardReleased bool) error {
	defer h.runPending()
	return h.machine.RevokeGrants(&nodepb.RevokeGrants{GrantNumber: grantNumber, DiscardReleased: discardReleased})
}

func (h *testHost) restartAgent() {
	h.timers, h.pending = nil, nil
	record := h.loadRecord()
	var adopted Copy
	if record.IsAdoptable() {
		adopted = h.getLastCopy()
	} else {
		h.getLastCopy().isDestroyed = true
	}
	h.machine = NewMachine(h.config, h, testVMID)
	h.machine.Restore(record, adopted)
	h.runPending()
}

func (h *testHost) loadRecord() *Record {
	record, err := DecodeRecord(h.saved)
	require.NoError(h.network.t, err)
	return record
}

func (h *testHost) getLastCopy() *testCopy { return h.copies[len(h.copies)-1] }

func (h *testHost) requireOutcome(expected apiv1.AttemptOutcome) *apiv1.AttemptResult {
	h.network.t.Helper()
	require.NotEmpty(h.network.t, h.results)
	result := h.results[len(h.results)-1]
	require.Equal(h.network.t, expected, result.Outcome, result.Reason)
	return result
}

func (h *testHost) runPending() {
	for len(h.pending) > 0 {
		callback := h.pending[0]
		h.pending = h.pending[1:]
		callback()
	}
}

func (h *testHost) SaveGrantFloor(*Record) error { return h.reserveErr }

func (h *testHost) ReserveRecord(*Record, int) error { return h.reserveErr }

func (h *testHost) SaveRecord(record *Record) {
	var err error
	h.saved, err = proto.Marshal(record)
	require.NoError(h.network.t, err)
}

// Send also asserts that the state behind each binding message is already saved.
func (h *testHost) Send(peer *Peer, message *Message) {
	switch t := h.network.t; message.Kind {
	case Kind_KIND_COMMIT:
		require.Equal(t, stateReleased, h.loadRecord().State)
	case Kind_KIND_LOADED:
		require.Equal(t, stateLoaded, h.loadRecord().State)
	case Kind_KIND_RUNNING, Kind_KIND_ABORTED:
		require.True(t, slices.ContainsFunc(h.loadRecord().Outcomes, func(o *Outcome) bool { return proto.Equal(o.Message, message) }))
	}
	h.network.messages = append(h.network.messages, envelope{from: h.config.Host, to: peer.Name, message: message})
}

func (h *testHost) Now() time.Time { return h.network.now }

func (h *testHost) Schedule(delay time.Duration, callback func()) {
	h.timers = append(h.timers, timer{deadline: h.Now().Add(delay), callback: callback})
}

func (h *testHost) CreateCopy(_ *nodepb.Assignment, _ *Message, done func(error)) Copy {
	h.copies = append(h.copies, &testCopy{host: h})
	h.pending = append(h.pending, func() { done(nil) })
	return h.getLastCopy()
}

func (h *testHost) ReportCopy(*nodepb.CopyReport) {
	h.externalCalls = append(h.externalCalls, "ReportCopy")
}

func (h *testHost) ReportResult(result *apiv1.AttemptResult) {
	h.externalCalls = append(h.externalCalls, "ReportResult")
	h.results = append(h.results, result)
}

func (c *testCopy) RegisterGrant(done func([]string, error)) {
	h := c.host
	h.externalCalls = append(h.externalCalls, "RegisterGrant")
	h.pending = append(h.pending, func() { done(h.network.knownHosts, h.registerErr) })
}

func (c *testCopy) LoadState(_ []*DiskState, done func(error)) {
	c.host.pending = append(c.host.pending, func() { done(nil) })
}

func (c *testCopy) Resume(done func(error)) {
	h := c.host
	require.Equal(h.network.t, stateRunning, h.loadRecord().State, "Resume before the state was saved")
	require.False(h.network.t, c.isDestroyed)
	if c.isFrozen {
		c.finishResume = done
		return
	}
	h.pending = append(h.pending, func() {
		c.isRunning = true
		h.externalCalls = append(h.externalCalls, "guest step")
		done(nil)
	})
}

func (c *testCopy) NotifyReplayed(done func()) { c.replayWaiters = append(c.replayWaiters, done) }

func (c *testCopy) QueryFence(done func(uint32)) {
	h := c.host
	h.externalCalls = append(h.externalCalls, "QueryFence")
	h.pending = append(h.pending, func() { done(h.network.fenceGrant) })
}

func (c *testCopy) StartTransfer(command *nodepb.StartAttempt) Transfer {
	prepare := &Message{Kind: Kind_KIND_PREPARE, VmId: testVMID, AttemptId: command.Assignment.AttemptId, Assignment: command.Assignment}
	c.host.Send(&Peer{Name: command.Destination}, prepare)
	return testTransfer{}
}

func (c *testCopy) AbortResume() {
	if c.hasStepped {
		return
	}
	c.host.pending = append(c.host.pending, func() { c.finishResume(ErrNeverRan) })
}

func (c *testCopy) Shutdown(time.Duration, func(error)) {
	if !c.ignoresShutdown {
		c.host.pending = append(c.host.pending, func() { c.host.machine.HandleGuestExit(c, apiv1.GuestState_GUEST_STATE_POWERED_OFF, nil) })
	}
}

func (c *testCopy) Destroy(done func([][]byte)) {
	c.host.pending = append(c.host.pending, func() {
		c.isRunning, c.isDestroyed = false, true
		done(nil)
	})
}
