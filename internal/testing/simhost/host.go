package simhost

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// Host is a simulated host with its agent.
type Host struct {
	Networks []string
	Name     string
	// MemoryBytes, CPUCount, FailureDomain and Labels go into its next Hello.
	FailureDomain string
	MemoryBytes   uint64
	CPUCount      uint32
	Labels        map[string]string
	Origin        *nodepb.Origin
	// NetworkStatuses go into its next Hello.
	NetworkStatuses []*apiv1.NetworkStatus
	// QEMU, if set, is reported and enforced from its next Hello on, and LacksStandin is reported.
	QEMU         *apiv1.QemuSupport
	LacksStandin bool
	// AddedMetrics, if set, are merged into those of each attempt from the host.
	AddedMetrics *apiv1.AttemptMetrics
	// EditResult, if set, changes the result of each attempt from the host.
	EditResult func(*apiv1.AttemptResult)
	// EditMessage, if set, changes each message to the controller, and OnCommand sees each command first.
	EditMessage func(*nodepb.HostMessage)
	OnCommand   func(*nodepb.HostCommand)
	// HandoffPort is that of the address in its next Hello. Messages go by name.
	HandoffPort int
	// IsIsolated drops every message to and from other hosts.
	IsIsolated bool
	// FailsLaunches makes every new copy fail.
	FailsLaunches bool
	// LaunchError, if set, does the same with that error.
	LaunchError error
	// DiskChangeError, if set, fails each AddDisk.
	DiskChangeError error
	// LosesStoreAtResume makes each copy that resumes report a stall, and never hold its disks.
	LosesStoreAtResume bool
	// NeverChecksNetworks makes each running copy report that the check of its NICs is pending.
	NeverChecksNetworks bool
	// ResumeDelay is the time from the start of a copy's disks to its guest's first step.
	ResumeDelay time.Duration
	// ShutdownDelay is how long a guest takes to power off when it is asked to.
	ShutdownDelay time.Duration
	// MayBeSuperseded permits a second copy of its VMs, as after a wrong confirm-down.
	MayBeSuperseded bool
	// OnPhase, if set, is called just before the host sends a handoff message.
	OnPhase func(kind handoff.Kind)
	// SegmentVersions has the highest version that UpdateSegments brought, by disk id.
	SegmentVersions map[uint64]uint32
	// ConsoleInput is all input that its guests have received, with repetitions.
	ConsoleInput []byte

	world  *World
	bootID uint64
	// releaseMark is nil until the first one.
	releaseMark *nodepb.ReleaseMark
	// bootTime is when the current boot began, or zero while the host is powered off.
	bootTime time.Time
	// agent numbers the agent's process, and is zero while there is none.
	agent, lastAgent int
	// watchedAgent is the last agent that a controller has asked for its QEMU.
	watchedAgent int
	vms          btree.Map[uint64, *hostVM]
	link         *Link[nodepb.HostMessage]
}

// Link is a node's connection to a controller.
type Link[Message any] struct {
	// Send must not call the World.
	Send func(*Message)
	// OnClose is called when the node ends the connection by dying.
	OnClose func()
}

// AddHost returns a new host whose agent runs and is not connected.
func (w *World) AddHost(name string, memoryBytes uint64, cpuCount uint32) *Host {
	h := &Host{Name: name, MemoryBytes: memoryBytes, CPUCount: cpuCount, HandoffPort: 1, world: w, bootID: w.Random.Uint64()}
	w.hosts[name] = h
	h.Start()
	return h
}

// GetBootID returns the id of the current boot.
func (h *Host) GetBootID() uint64 { return h.bootID }

// IsUp reports whether the agent runs.
func (h *Host) IsUp() bool { return h.agent != 0 }

// PowerOn begins a boot, unless one has begun. It does not start the agent.
func (h *Host) PowerOn() {
	if h.bootTime.IsZero() {
		h.bootTime = h.world.now
	}
}

// Start starts the agent, which adopts the guests of this boot.
func (h *Host) Start() {
	if h.IsUp() {
		return
	}
	h.PowerOn()
	h.lastAgent++
	h.agent = h.lastAgent
	for _, v := range h.vms.Values() {
		v.restore()
	}
}

// Kill ends the agent. Its guests live.
func (h *Host) Kill() {
	h.agent = 0
	if link := h.link; link != nil {
		h.link = nil
		link.OnClose()
	}
}

// PowerOff ends the agent and its guests. The next Start is a new boot.
func (h *Host) PowerOff() {
	h.Kill()
	for _, v := range h.vms.Values() {
		v.copy.end()
	}
	h.vms.Clear()
	if h.releaseMark != nil {
		h.releaseMark = h.releaseMark.CopyForNextBoot()
	}
	h.bootID, h.bootTime, h.MayBeSuperseded = h.world.Random.Uint64(), time.Time{}, false
}

// Reboot powers the host off, and starts it after downtime.
func (h *Host) Reboot(downtime time.Duration) {
	h.PowerOff()
	h.world.Schedule(downtime, h.Start)
}

// CrashAfterFirstVM makes the current boot end with Reboot(downtime), about delay after it first runs a VM.
func (h *Host) CrashAfterFirstVM(delay, downtime time.Duration) {
	bootID, pollInterval := h.bootID, delay/60
	var runTime time.Duration
	var poll func()
	poll = func() {
		switch {
		case h.bootID != bootID:
			return
		case runTime >= delay:
			h.Reboot(downtime)
			return
		case runTime > 0 || h.FindDependent() != nil:
			runTime += pollInterval
		}
		h.world.Schedule(pollInterval, poll)
	}
	poll()
}

// ExitGuest ends the VMM process of a VM.
func (h *Host) ExitGuest(vmID uint64) { h.endGuest(vmID, apiv1.GuestState_GUEST_STATE_UNSPECIFIED) }

// PowerOffGuest is a shutdown that the guest itself has begun.
func (h *Host) PowerOffGuest(vmID uint64) { h.endGuest(vmID, apiv1.GuestState_GUEST_STATE_POWERED_OFF) }

func (h *Host) endGuest(vmID uint64, state apiv1.GuestState) {
	if v, _ := h.vms.Get(vmID); v != nil && v.copy != nil && h.IsUp() {
		v.copy.end()
		v.machine.HandleGuestExit(v.copy, state, nil)
	}
}

// SetGuestState reports the state of a guest that still runs, as its VMM does.
func (h *Host) SetGuestState(vmID uint64, state apiv1.GuestState) {
	if v, _ := h.vms.Get(vmID); v != nil && v.copy != nil && h.IsUp() {
		v.machine.HandleGuestState(v.copy, state, "")
	}
}

// FindDependent returns why a power-off would harm a guest now, or nil.
func (h *Host) FindDependent() error {
	for _, v := range h.vms.Values() {
		if state := v.saved.GetState(); state == nodepb.CopyState_COPY_STATE_RUNNING || state == nodepb.CopyState_COPY_STATE_RELEASED {
			return fmt.Errorf("%s has VM %016x in state %s", h.Name, v.id, state)
		}
		for _, other := range h.world.hostsByVM[v.id] {
			peer, _ := other.vms.Get(v.id)
			if peer != nil && !other.MayBeSuperseded && peer.saved.GetState() == nodepb.CopyState_COPY_STATE_RELEASED && peer.saved.Outgoing.Destination.Name == h.Name {
				return fmt.Errorf("%s waits for an answer from %s about VM %016x", other.Name, h.Name, v.id)
			}
		}
	}
	return nil
}

// Connect replaces the host's connection and sends a Hello on it.
func (h *Host) Connect(link *Link[nodepb.HostMessage]) {
	h.link = link
	hello := &nodepb.HostHello{Features: feature.ListNames(), BootId: h.bootID, HandoffAddress: fmt.Sprint(h.Name, ":", h.HandoffPort), MemoryBytes: h.MemoryBytes, CpuCount: h.CPUCount, FailureDomain: h.FailureDomain, Labels: h.Labels, Networks: h.Networks, Origin: h.Origin}
	hello.ReleaseMark = cmp.Or(h.releaseMark, &nodepb.ReleaseMark{})
	hello.NetworkStatuses, hello.CanReportQemuSupport, hello.LacksStandin = h.NetworkStatuses, h.QEMU != nil, h.LacksStandin
	hello.UptimeNs = max(int64(h.world.now.Sub(h.bootTime)), 1)
	for _, v := range h.vms.Values() {
		v.machine.AddToHello(hello)
	}
	for _, report := range hello.Copies {
		h.addMachineToReport(report)
	}
	h.send(&nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: hello}})
	if h.watchedAgent == h.agent {
		h.ReplaceQEMU(h.QEMU)
	}
}

// Send is for a message that the simulated agent does not send by itself.
func (h *Host) Send(message *nodepb.HostMessage) { h.send(message) }

func (h *Host) send(message *nodepb.HostMessage) {
	if h.link != nil {
		if h.EditMessage != nil {
			h.EditMessage(message)
		}
		h.link.Send(message)
	}
}

// HandleCommand executes a command that arrived on link.
func (h *Host) HandleCommand(link *Link[nodepb.HostMessage], command *nodepb.HostCommand) {
	if h.link != link {
		return
	}
	if h.OnCommand != nil {
		h.OnCommand(command)
	}
	reply := handoff.NewReplySender(command, func(message *nodepb.HostMessage) {
		if h.link == link {
			h.send(message)
		}
	})
	if vmID, execute := handoff.BindCommand(command, reply); execute != nil {
		execute(h.getVM(vmID).machine)
		return
	}
	switch body := command.Body.(type) {
	case *nodepb.HostCommand_ReleaseBarrier:
		for _, v := range h.vms.Values() {
			for _, attemptID := range body.ReleaseBarrier.AttemptIds {
				v.machine.ReleaseBarrier(attemptID, h.world.now.Add(time.Duration(body.ReleaseBarrier.DelayNs)))
			}
		}
	case *nodepb.HostCommand_WatchQemuSupport:
		h.watchedAgent = h.agent
		h.ReplaceQEMU(h.QEMU)
	case *nodepb.HostCommand_UpdateSegments:
		h.updateSegments(body.UpdateSegments)
	case *nodepb.HostCommand_SetReleaseMark:
		if body.SetReleaseMark.Sequence > h.releaseMark.GetSequence() {
			h.releaseMark = body.SetReleaseMark
		}
		h.send(&nodepb.HostMessage{Body: &nodepb.HostMessage_ReleaseMark{ReleaseMark: h.releaseMark}})
	case *nodepb.HostCommand_CheckHealth:
		var err error
		if h.FailsLaunches && len(body.CheckHealth.Specs) > 0 {
			err = errors.New("the VMM could not be launched")
		}
		reply(handoff.NewReply(err))
	case *nodepb.HostCommand_Describe:
		if current, ok := h.getVM(body.Describe.VmId).machine.GetCopy().(*simulatedCopy); !ok {
			reply(handoff.NewReply(errors.New("the host has no copy of the VM")))
		} else {
			reply(&nodepb.CommandReply{Assignment: current.assignment})
		}
	case *nodepb.HostCommand_ControlGuest:
		if current := h.getVM(body.ControlGuest.VmId).copy; current == nil || !current.isRunning {
			reply(handoff.NewReply(errors.New("the guest is not running")))
		} else {
			input := body.ControlGuest.ConsoleInput
			h.ConsoleInput = append(h.ConsoleInput, input...)
			reply(&nodepb.CommandReply{GuestStatus: &apiv1.GuestStatus{Phase: apiv1.GuestPhase_GUEST_PHASE_RUNNING, AcceptedInputBytes: uint32(len(input))}})
		}
	default:
		h.executeCopyCommand(command, reply)
	}
}

func (h *Host) updateSegments(update *nodepb.UpdateSegments) {
	if h.SegmentVersions == nil {
		h.SegmentVersions = map[uint64]uint32{}
	}
	for _, token := range update.Segments {
		config, err := vdisk.VerifyToken[vdisk.SegmentConfig](h.world.config.Verifier, token)
		if err != nil {
			h.world.addViolation("%s received an invalid configuration: %v", h.Name, err)
		}
		h.SegmentVersions[update.DiskId] = max(h.SegmentVersions[update.DiskId], config.Version)
	}
}

func (h *Host) getVM(id uint64) *hostVM {
	v, _ := h.vms.Get(id)
	if v == nil {
		v = &hostVM{host: h, id: id}
		v.restore()
		h.vms.Set(id, v)
		if !slices.Contains(h.world.hostsByVM[id], h) {
			h.world.hostsByVM[id] = append(h.world.hostsByVM[id], h)
		}
	}
	return v
}
