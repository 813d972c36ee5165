package simhost

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

const (
	maxPause = 80 * time.Millisecond
	// streamCheckInterval is how soon either side notices that its stream has broken.
	streamCheckInterval = time.Second
)

var errStreamBroken = errors.New("the connection to the peer has failed")

// hostVM is the handoff.Environment of one VM on one host.
type hostVM struct {
	host    *Host
	id      uint64
	machine *handoff.Machine
	// saved and copy survive the agent.
	saved *handoff.Record
	copy  *simulatedCopy

	lostMessageCount int
	ignoresUnplug    bool
}

func (v *hostVM) restore() {
	v.machine = handoff.NewMachine(handoff.Config{Host: v.host.Name, BootID: v.host.bootID, MaxPause: maxPause}, v, v.id)
	switch {
	case v.saved == nil:
	case v.saved.IsAdoptable():
		v.machine.Restore(proto.CloneOf(v.saved), v.copy)
	default:
		v.copy.end()
		v.machine.Restore(proto.CloneOf(v.saved), nil)
	}
}

func (v *hostVM) ReserveRecord(*handoff.Record, int) error { return nil }

// SaveGrantFloor implements handoff.Environment.
func (v *hostVM) SaveGrantFloor(record *handoff.Record) error {
	v.SaveRecord(record)
	return nil
}

func (v *hostVM) SaveRecord(record *handoff.Record) { v.saved = proto.CloneOf(record) }

func (v *hostVM) Now() time.Time { return v.host.world.now }

// Schedule drops callback if the agent has died by then.
func (v *hostVM) Schedule(delay time.Duration, callback func()) {
	h, agent := v.host, v.host.agent
	h.world.Schedule(delay, func() {
		if h.agent == agent {
			callback()
		}
	})
}

func (v *hostVM) Send(peer *handoff.Peer, message *handoff.Message) {
	sender, receiver := v.host, v.host.world.hosts[peer.Name]
	if sender.OnPhase != nil {
		sender.OnPhase(message.Kind)
	}
	if receiver == nil {
		return
	}
	wasIsolated := sender.IsIsolated
	sender.world.Schedule(sender.world.config.LinkLatency, func() {
		if !receiver.IsUp() {
			return
		}
		other := receiver.getVM(v.id)
		if wasIsolated || receiver.IsIsolated {
			// A stream loses no message without breaking.
			v.lostMessageCount++
			other.lostMessageCount++
		} else if answer := other.machine.HandleMessage(sender.Name, message); answer != nil {
			other.Send(&handoff.Peer{Name: sender.Name}, answer)
		}
	})
}

// watchStream calls fail once the stream to peer has broken, unless isOpen has become false.
func (v *hostVM) watchStream(peer *Host, isOpen func() bool, fail func()) {
	var peerAgent int
	if peer != nil {
		peerAgent = peer.agent
	}
	lostMessageCount := v.lostMessageCount
	var check func()
	check = func() {
		switch {
		case !isOpen():
		case peerAgent == 0 || peer.agent != peerAgent || peer.IsIsolated || v.host.IsIsolated || v.lostMessageCount != lostMessageCount:
			fail()
		default:
			v.Schedule(streamCheckInterval, check)
		}
	}
	v.Schedule(0, check)
}

func (v *hostVM) ReportCopy(report *nodepb.CopyReport) {
	v.host.addMachineToReport(report)
	v.host.send(&nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: report}})
}

func (v *hostVM) ReportResult(result *apiv1.AttemptResult) {
	if v.host.AddedMetrics != nil {
		proto.Merge(result.Metrics, v.host.AddedMetrics)
	}
	if v.host.EditResult != nil {
		v.host.EditResult(result)
	}
	v.host.send(&nodepb.HostMessage{Body: &nodepb.HostMessage_Result{Result: result}})
}

func (v *hostVM) CreateCopy(assignment *nodepb.Assignment, prepare *handoff.Message, done func(error)) handoff.Copy {
	h := v.host
	created := &simulatedCopy{vm: v, assignment: assignment}
	v.copy = created
	if prepare == nil && h.world.OnGuestBooted != nil {
		h.world.OnGuestBooted(v.id)
	}
	var err error
	for _, disk := range assignment.Disks {
		grant, verifyErr := vdisk.VerifyToken[vdisk.Grant](h.world.config.Verifier, disk.Grant)
		if verifyErr != nil || grant.Host != h.Name || grant.BootID != h.bootID || grant.Number != assignment.GrantNumber {
			h.world.addViolation("%s received the invalid grant %+v: %v", h.Name, grant, verifyErr)
		}
		created.grants = append(created.grants, grant)
	}
	switch {
	case h.FailsLaunches:
		err = errors.New("the VMM could not be launched")
	case h.LaunchError != nil:
		err = h.LaunchError
	default:
		err = h.launchMachine(assignment.Spec, prepare != nil)
	}
	v.Schedule(0, func() { done(err) })
	if prepare != nil {
		isOpen := func() bool { return v.copy == created && v.saved.State == nodepb.CopyState_COPY_STATE_INCOMING }
		v.watchStream(h.world.hosts[v.saved.Source.Name], isOpen, func() { v.machine.FailIncoming(assignment.AttemptId, errStreamBroken) })
	}
	return created
}

// simulatedCopy is a handoff.Copy.
type simulatedCopy struct {
	vm                  *hostVM
	assignment          *nodepb.Assignment
	grants              []vdisk.Grant
	isRunning, hasEnded bool
}

func (c *simulatedCopy) setRunning(isRunning bool) {
	world, id := c.vm.host.world, c.vm.id
	if c.isRunning == isRunning {
		return
	}
	c.isRunning = isRunning
	if !isRunning {
		world.runningCopies[id] = slices.DeleteFunc(world.runningCopies[id], func(other *simulatedCopy) bool { return other == c })
		return
	}
	for _, other := range world.runningCopies[id] {
		if !other.vm.host.MayBeSuperseded && !c.vm.host.MayBeSuperseded {
			world.addViolation("VM %s runs on %s and on %s", c.assignment.Spec.Name, other.vm.host.Name, c.vm.host.Name)
		}
	}
	world.runningCopies[id] = append(world.runningCopies[id], c)
}

func (c *simulatedCopy) end() {
	if c != nil {
		c.setRunning(false)
		c.hasEnded = true
	}
}

func (c *simulatedCopy) RegisterGrant(done func(knownHosts []string, err error)) {
	world := c.vm.host.world
	c.vm.Schedule(world.config.StorageLatency, func() {
		var knownHosts []string
		for index, grant := range c.grants {
			disk := world.getDisk(uint64(grant.Disk))
			if !disk.register(grant) {
				done(nil, &handoff.StaleGrantError{HighestGrantNumber: disk.getHighestGrantNumber()})
				return
			}
			knownHosts = append(knownHosts, handoff.ListPossibleHolders(c.assignment.Disks[index], disk.grants)...)
		}
		done(knownHosts, nil)
	})
}

func (c *simulatedCopy) LoadState(_ []*handoff.DiskState, done func(error)) {
	c.vm.Schedule(0, func() { done(nil) })
}

// Resume is the only time that a copy uses its disks, so an idle superseded
// copy runs until the controller stops it.
func (c *simulatedCopy) Resume(done func(error)) {
	v, world := c.vm, c.vm.host.world
	v.Schedule(v.host.ResumeDelay, func() {
		if c.hasEnded {
			done(errors.New("the VMM process is not running"))
			return
		}
		c.setRunning(true)
		done(nil)
	})
	v.Schedule(world.config.StorageLatency, func() {
		if v.host.LosesStoreAtResume {
			v.machine.HandleDiskStall(c, "no quorum")
			return
		}
		for _, grant := range c.grants {
			disk := world.getDisk(uint64(grant.Disk))
			if disk.fence.GrantNumber() > grant.Number {
				v.machine.HandleDeposed(c, disk.fence.GrantNumber())
				return
			}
			if !c.hasEnded {
				disk.raiseFence(vdisk.NewEpoch(grant.Number, 1))
			}
		}
		v.machine.HandleHeld(c)
	})
}

func (c *simulatedCopy) NotifyReplayed(done func()) {
	c.vm.Schedule(c.vm.host.world.config.StorageLatency, done)
}

func (c *simulatedCopy) QueryFence(done func(grantNumber uint32)) {
	world := c.vm.host.world
	c.vm.Schedule(world.config.StorageLatency, func() { done(world.getDisk(uint64(c.grants[0].Disk)).fence.GrantNumber()) })
}

func (c *simulatedCopy) AbortResume() {}

func (c *simulatedCopy) Shutdown(time.Duration, func(error)) {
	c.vm.Schedule(c.vm.host.ShutdownDelay, func() { c.vm.machine.HandleGuestExit(c, apiv1.GuestState_GUEST_STATE_POWERED_OFF, nil) })
}

func (c *simulatedCopy) Destroy(done func([][]byte)) {
	if onKill := c.vm.host.world.OnGuestKilled; onKill != nil && c.isRunning {
		onKill(c.vm.host, c.assignment)
	}
	c.end()
	c.vm.Schedule(0, func() { done(nil) })
}

func (c *simulatedCopy) StartTransfer(command *nodepb.StartAttempt) handoff.Transfer {
	v, world := c.vm, c.vm.host.world
	t := &simulatedTransfer{copy: c, attemptID: command.Assignment.AttemptId, peer: &handoff.Peer{Name: command.Destination}}
	if !slices.Equal(c.assignment.Spec.ListBridgeDiskIDs(), command.Assignment.Spec.ListBridgeDiskIDs()) {
		v.Schedule(0, func() {
			v.machine.FailTransfer(t.attemptID, errors.New("the attempt names other disks than the VM has"))
		})
		return t
	}
	if world.OnTransferStarted != nil {
		world.OnTransferStarted(command)
	}
	v.Send(t.peer, &handoff.Message{Kind: handoff.Kind_KIND_PREPARE, VmId: v.id, AttemptId: t.attemptID, Assignment: command.Assignment})
	v.watchStream(world.hosts[command.Destination], func() bool { return !t.isStopped }, func() { v.machine.FailTransfer(t.attemptID, errStreamBroken) })
	var transferTime time.Duration
	if world.config.GetTransferTime != nil {
		transferTime = world.config.GetTransferTime(world.Random, c.assignment.Spec)
	}
	v.Schedule(transferTime, func() {
		t.isConverged = true
		v.machine.ReportProgress(t.attemptID)
		t.tryPause()
	})
	return t
}

// simulatedTransfer is a handoff.Transfer.
type simulatedTransfer struct {
	copy                              *simulatedCopy
	attemptID                         uint64
	peer                              *handoff.Peer
	isConverged, isStopped, hasPaused bool
}

func (t *simulatedTransfer) Wake() { t.copy.vm.Schedule(0, t.tryPause) }

func (t *simulatedTransfer) Stop() { t.isStopped = true }

func (t *simulatedTransfer) GetMetrics() *apiv1.AttemptMetrics {
	return &apiv1.AttemptMetrics{SentBytes: t.copy.assignment.Spec.MemoryBytes}
}

func (t *simulatedTransfer) tryPause() {
	v := t.copy.vm
	if !t.isConverged || t.isStopped || t.hasPaused {
		return
	}
	notBefore, isPermitted := v.machine.CheckPause(t.attemptID)
	switch {
	case !isPermitted:
	case notBefore.After(v.Now()):
		v.Schedule(notBefore.Sub(v.Now()), t.tryPause)
	case v.machine.RequestPause(t.attemptID):
		t.hasPaused = true
		t.copy.setRunning(false)
		v.Send(t.peer, &handoff.Message{Kind: handoff.Kind_KIND_STATE, VmId: v.id, AttemptId: t.attemptID})
	}
}
