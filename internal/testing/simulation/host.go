//go:build testhooks

package simulation

import (
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/lifecycle"
	"drainless/internal/agent/migration"
	"drainless/internal/controller/core"
	"drainless/internal/controller/witness"
	"drainless/internal/handoff"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/storetest"
)

const maxPause = handoff.DefaultMaxPause

// host is one machine. Its fields survive a crash of the agent, not a power loss.
type host struct {
	*world
	name string
	// bootID is zero while the host is powered off.
	bootID      uint64
	savedRecord []byte
	// reservedBytes is the size up to which the record may grow.
	reservedBytes int
	directories   []*copyDirectory
	// agent is nil between a crash and the restart.
	agent *agent

	// The agent crashes when crashCountdown further crash points with crashPrefix have been reached.
	crashPrefix    string
	crashCountdown int
}

// agent is one process of a host. It is the handoff.Environment and the
// task.Scheduler of the one VM.
type agent struct {
	host   *host
	world  *world
	isDead bool
	// The process is frozen before thawTime.
	thawTime  time.Duration
	storeHost *storetest.Host
	session   *session
	position  nodelink.PositionTracker
	// machine is nil until this boot of the host has seen the VM.
	machine      *handoff.Machine
	instanceHost *lifecycle.Host
	// current is the coroutine that is executing, or nil.
	current *coroutine
	waiters []*waiter
	// openCopyCount counts the copies whose attachment is open.
	openCopyCount int
}

// crashSignal is the panic that unwinds a crashed agent.
type crashSignal struct{}

func (w *world) findHost(name string) *host {
	return w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.name == name })]
}

func (h *host) isPoweredOn() bool { return h.bootID != 0 }

func (h *host) powerOn() {
	if !h.isPoweredOn() {
		h.bootID = h.Random.Uint64() | 1
		h.startAgent()
	}
}

func (h *host) powerOff() {
	h.killAgent()
	for _, directory := range h.directories {
		directory.guest.kill()
	}
	h.bootID, h.savedRecord, h.reservedBytes, h.directories = 0, nil, 0, nil
}

// loadRecord returns an empty record if none is saved.
func (h *host) loadRecord() *handoff.Record {
	if h.savedRecord != nil {
		if record, err := handoff.DecodeRecord(h.savedRecord); h.checkError("load the record of "+h.name, err) {
			return record
		}
	}
	return &handoff.Record{}
}

func (h *host) startAgent() {
	if h.agent != nil || !h.isPoweredOn() {
		return
	}
	h.recordEvent("%s starts its agent", h.name)
	a := &agent{host: h, world: h.world, storeHost: h.NewHost(h.name)}
	h.agent, a.storeHost.Guard = a, a.run
	a.run(func() {
		if h.savedRecord != nil {
			a.restoreVM(h.loadRecord())
		}
		a.connect()
	})
}

func (h *host) killAgent() {
	a := h.agent
	if a == nil {
		return
	}
	a.isDead, h.agent, h.crashCountdown = true, nil, 0
	a.stopCoroutines()
	a.storeHost.Crash()
	a.session.close()
	for _, directory := range h.directories {
		directory.guest.backend = nil
	}
	h.closeStreams(func(s *stream) bool { return s.source == a || s.destination == a })
}

// crashAgent kills the agent and starts the next one after a delay.
func (h *host) crashAgent() {
	h.killAgent()
	h.Schedule(h.drawFaultDuration(), h.startAgent)
}

// reachCrashPoint ends the active agent at this instruction if its countdown expires.
func (w *world) reachCrashPoint(name string) {
	a := w.activeAgent
	if a == nil || a.isDead || a.host.crashCountdown == 0 || !strings.HasPrefix(name, a.host.crashPrefix) {
		return
	}
	if a.host.crashCountdown--; a.host.crashCountdown == 0 {
		w.recordEvent("%s crashes at %s", a.host.name, name)
		w.incrementCount("crash." + name)
		a.host.crashAgent()
		panic(crashSignal{})
	}
}

// run executes step as code of the agent, unless the agent is dead.
func (a *agent) run(step func()) {
	if a.isDead {
		return
	}
	w := a.world
	w.activeAgent = a
	defer func() {
		w.activeAgent = nil
		// Only a crash point kills an agent in the middle of a step.
		if a.isDead {
			if cause := recover(); cause != (crashSignal{}) {
				panic(cause)
			}
		}
	}()
	step()
	a.wakeWaiters()
}

func (h *host) wakeAgent() {
	if h.agent != nil {
		h.agent.wakeWaiters()
	}
}

func (a *agent) getMachine(vmID uint64) *handoff.Machine {
	if a.machine == nil {
		config := handoff.Config{Host: a.host.name, BootID: a.host.bootID, MaxPause: maxPause}
		a.machine = handoff.NewMachine(config, a, vmID)
		a.instanceHost = &lifecycle.Host{
			Config: config, Machine: a.machine, Scheduler: a, Driver: driver{agent: a}, Dial: a.dial, Priority: a,
			Verifier: storetest.Verify, Logger: slog.New(violationLogger{Handler: slog.DiscardHandler, host: a.host}),
		}
	}
	return a.machine
}

// restoreVM adopts the copy that record names and destroys all others.
func (a *agent) restoreVM(record *handoff.Record) {
	machine, kept := a.getMachine(record.VmId), a.openDirectory(record.GrantNumber)
	for _, directory := range slices.Clone(a.host.directories) {
		if !record.IsAdoptable() || directory != kept.files {
			directory.guest.kill()
			a.host.removeDirectory(directory.path)
		}
	}
	var adopted handoff.Copy
	if record.IsAdoptable() {
		adopted = lifecycle.Adopt(a.instanceHost, kept, record)
	}
	machine.Restore(record, adopted)
}

// CreateCopy implements handoff.Environment.
func (a *agent) CreateCopy(assignment *nodepb.Assignment, prepare *handoff.Message, done func(error)) handoff.Copy {
	if prepare == nil {
		a.world.beginColdStart(a.host)
	}
	return lifecycle.Launch(a.instanceHost, a.openDirectory(assignment.GrantNumber), assignment, prepare, done)
}

func (a *agent) connect() {
	controller := &a.world.controller
	if a.session = controller.openSession(a.host.name); a.session == nil {
		a.Schedule(controller.drawRedialDelay(), a.connect)
		return
	}
	s := a.session
	s.agent = a
	hello := &nodepb.HostHello{Features: feature.ListNames(), BootId: a.host.bootID, HandoffAddress: a.host.name, MemoryBytes: 1 << 30, CpuCount: 1, Origin: a.world.getOrigin(s.name)}
	if a.machine != nil {
		a.machine.AddToHello(hello)
	}
	for _, report := range hello.Copies {
		a.addDiskSettings(report)
	}
	s.sendHello(&witness.Report{Position: a.position.GetPosition(), HasData: len(hello.Copies) > 0}, func(leader *core.Core) { leader.ConnectHost(s.name, controllerName, s.id, hello) })
}

func (a *agent) sendToController(s *session, message *nodepb.HostMessage) {
	if a.world.isTraced() && s.isOpen() {
		a.world.recordEvent("%s tells the controller %v", a.host.name, message)
	}
	s.sendToLeader(func(leader *core.Core) { leader.HandleHostMessage(s.name, message) })
}

// handleCommand replies on s, which may be nil.
func (a *agent) handleCommand(s *session, command *nodepb.HostCommand) {
	if a.world.isTraced() {
		a.world.recordEvent("%s receives %v", a.host.name, summarizeCommand(command))
	}
	reply := handoff.NewReplySender(command, func(message *nodepb.HostMessage) { a.sendToController(s, message) })
	if vmID, execute := lifecycle.BindCommand(a.host.name, command, reply); execute != nil {
		execute(a.getMachine(vmID))
		return
	}
	if command.GetCheckHealth() != nil {
		reply(handoff.NewReply(nil))
		return
	}
	a.world.reportViolation(Internal, "the simulated agent does not support the command %v", command)
}

// summarizeCommand returns command without its spec and tokens.
func summarizeCommand(command *nodepb.HostCommand) *nodepb.HostCommand {
	summary := proto.CloneOf(command)
	for _, assignment := range []*nodepb.Assignment{summary.GetStart().GetAssignment(), summary.GetMigrate().GetAssignment()} {
		if assignment != nil {
			assignment.Spec, assignment.Disks = nil, nil
		}
	}
	if update := summary.GetUpdateSegments(); update != nil {
		update.Segments = nil
	}
	return summary
}

// ReserveRecord implements handoff.Environment. The runtime directory is sometimes full.
func (a *agent) ReserveRecord(record *handoff.Record, spareBytes int) error {
	if w := a.world; !w.faults.isSettling && w.DrawChance(0.01) {
		w.incrementCount("record.refused")
		return syscall.ENOSPC
	}
	a.host.reservedBytes = max(a.host.reservedBytes, proto.Size(record)+spareBytes)
	return nil
}

// SaveGrantFloor implements handoff.Environment. The space for floors is used up too.
func (a *agent) SaveGrantFloor(*handoff.Record) error { return syscall.ENOSPC }

// SaveRecord implements handoff.Environment.
func (a *agent) SaveRecord(record *handoff.Record) {
	w := a.world
	w.reachCrashPoint("record.before-save")
	encoded, err := proto.MarshalOptions{}.MarshalAppend(a.host.savedRecord[:0], record)
	w.checkError("encode a record", err)
	if a.host.savedRecord = encoded; len(encoded) > a.host.reservedBytes {
		w.reportViolation(Internal, "%s saved a record of %d bytes, but reserved %d", a.host.name, len(encoded), a.host.reservedBytes)
	}
	w.addToHash(xxhash.Sum64(encoded))
	if w.isTraced() {
		w.recordEvent("%s saves %v grant %d floor %d outgoing {%v}", a.host.name, record.State, record.GrantNumber, record.GrantFloor, record.Outgoing)
	}
	w.reachCrashPoint("record.after-save")
}

// Send implements handoff.Environment. Unlike the real streams, it keeps no
// order even within one attempt.
func (a *agent) Send(peer *handoff.Peer, message *handoff.Message) {
	w, receiver := a.world, a.world.findHost(peer.Name)
	if w.isTraced() {
		w.recordEvent("%s sends %v of attempt %d to %s %s", a.host.name, message.Kind, message.AttemptId, peer.Name, message.Reason)
	}
	w.reachPhase(getMessagePhase(message.Kind))
	isSent := w.network.sendBetweenHosts(a.host.name, peer.Name, func() {
		if other := receiver.agent; other != nil {
			other.runAfterThaw(func() { other.handleMessage(a.host.name, message) })
		}
	})
	if !isSent {
		w.closeStreams(func(s *stream) bool { return s.attemptID == message.AttemptId })
	}
}

// handleMessage returns the copy that message has created, if any.
func (a *agent) handleMessage(peerName string, message *handoff.Message) migration.Incoming {
	answer, created := migration.DeliverMessage(a.getMachine(message.VmId), peerName, message)
	if answer != nil {
		a.Send(&handoff.Peer{Name: peerName}, answer)
	}
	return created
}

// ReportCopy implements handoff.Environment.
func (a *agent) ReportCopy(report *nodepb.CopyReport) {
	if len(report.StoreStates) > 0 && !report.HasEndedHere {
		a.world.incrementCount("report.discarded-store-states")
	}
	a.addDiskSettings(report)
	a.sendToController(a.session, &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: report}})
}

func (a *agent) addDiskSettings(report *nodepb.CopyReport) {
	if a.machine == nil { // It reports while it is restored.
		return
	}
	if current, exists := a.machine.GetCopy().(*lifecycle.Instance); exists {
		report.HasDiskSettings = current.HasDiskSettings()
	}
}

// ReportResult implements handoff.Environment.
func (a *agent) ReportResult(result *apiv1.AttemptResult) {
	a.world.result.Counts["request.carried"] += uint64(result.Metrics.GetCarriedRequestCount())
	a.world.finishHandoff(result)
	a.sendToController(a.session, &nodepb.HostMessage{Body: &nodepb.HostMessage_Result{Result: result}})
}
