// Package volume is the disks' side of a VM on one host: their sockets, devices
// and store attachments, and their part of a handoff. It knows no VMM.
package volume

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"sync/atomic"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/virtio/blk"
)

// ErrStartForbidden refuses the start of a device.
var ErrStartForbidden = errors.New("this host does not have the right to run the VM")

// Attachment is the part of client.Attachment that a volume uses.
type Attachment interface {
	vdisk.Storage
	Register(done func(client.Registration, error))
	QueryFence(done func(vdisk.Epoch))
	Probe(done func(error))
	RenewProbe(done func(error))
	HasQuorum() bool
	IsRecoveryPending() bool
	UpdateSegments(tokens [][]byte) error
	ImportPreviousStates(states client.PreviousStates) error
	ImportState(exported []byte) error
	ExportState() []byte
	Listen(onReady func()) *client.Listener
	KeepOutcome(*vdisk.Request)
	AcceptOutcomes([]client.Outcome)
	GetForwardedCount() uint64
	Close()
}

// Resources gives the volumes of one Set their memory and connections.
type Resources interface {
	// MapState and MapLog return memory of the disk in slot that survives the agent.
	MapState(slot, sizeBytes int) ([]byte, error)
	MapLog(slot, sizeBytes int) ([]byte, error)
	Attach(slot int, config client.Config) (Attachment, error)
	// ServeDevice offers the device of the disk in slot to a front end.
	ServeDevice(slot int, device *blk.Device) (socketPath string, err error)
	// DuplicateSockets is vmm.Config.DuplicateDiskSockets.
	DuplicateSockets() []*os.File
	// RemoveSlot releases what the other methods have returned for slot, and discards its memory.
	RemoveSlot(slot int) error
	// Close releases everything that the other methods have returned.
	Close() error
}

// volume is the path from one socket to the store.
type volume struct {
	set *Set
	// slot names the files and the socket, and is constant while a front end has the disk.
	slot       int
	spec       *apiv1.DiskSpec
	assignment *nodepb.DiskAssignment
	socketPath string
	attachment Attachment
	// device is nil in flashSlot.
	device      *blk.Device
	latestStall atomic.Pointer[client.Stall]
	isRemoved   atomic.Bool
	// These are used by callbacks only.
	isHeld bool
	stall  client.Stall
	// onStall ends the latest NotifyReplayed, and may be nil.
	onStall func()

	// Set.mutex guards the sessions, of which at most one is not nil.
	deviceSession *deviceSession
	// holdSession fences a disk whose device is stopped. It submits nothing, and calls
	// EndReplay only with an empty log, so it settles nothing that the device has yet to replay.
	holdSession vdisk.Session
	// lacksSession is true from a holdIfStopped that finds no session until the next start.
	lacksSession bool
}

func (v *volume) openResources(isIntakeBlocked bool) error {
	err := v.attachStorage()
	if err == nil {
		err = v.serveDevice(isIntakeBlocked)
	}
	if err != nil {
		return fmt.Errorf("open disk %s: %w", v.spec.Name, err)
	}
	return nil
}

func (v *volume) attachStorage() error {
	config, assignment := &v.set.config, v.assignment
	state, err := config.Resources.MapState(v.slot, client.StateBytes)
	if err != nil {
		return err
	}
	// The callbacks run on the goroutine of a store link, which must not wait for a VM.
	v.attachment, err = config.Resources.Attach(v.slot, client.Config{
		Grant:         assignment.Grant,
		Segments:      slices.Clone(assignment.Segments),
		State:         state,
		GetFenceDelay: config.GetFenceDelay,
		OnStall:       v.recordStall,
		OnFenced:      func(uint32) { v.set.postCallback(func() { v.set.handleHeld(v) }) },
		OnDeposed:     func(fence vdisk.Epoch) { v.set.postCallback(func() { config.OnDeposed(fence.GrantNumber()) }) },
		OnSegment: func(token []byte) {
			tokens := [][]byte{slices.Clone(token)}
			v.set.postCallback(func() { config.OnSegments(v.spec.Id, tokens) })
		},
	})
	if err != nil {
		return err
	}
	if err := v.attachment.ImportPreviousStates(assignment); err != nil {
		config.Logger.Warn("ignoring the previous store state", "disk", v.spec.Name, "error", err)
	}
	return nil
}

func (v *volume) serveDevice(isIntakeBlocked bool) error {
	if v.isFlash() {
		return v.serveFlash()
	}
	config := &v.set.config
	queueCount, queueSize := int(v.spec.QueueCount), getQueueSize(v.spec)
	maxRingSize := queueSize
	if config.CanExceedQueueDepth {
		maxRingSize = blk.MaxQueueSize
	}
	logBytes := blk.GetLogBytes(queueCount, maxRingSize)
	log, err := config.Resources.MapLog(v.slot, logBytes+blk.GetIntakeTimeBytes(queueCount, maxRingSize))
	if err != nil {
		return err
	}
	v.device, err = blk.New(blk.Config{
		Clock:          config.Clock,
		SizeBytes:      v.spec.SizeBytes,
		Serial:         vdisk.ID(v.spec.Id).String(),
		QueueCount:     queueCount,
		QueueSize:      queueSize,
		ScheduleReplay: config.ScheduleReplay,
		IsHostBusy:     func() bool { return config.GetFenceDelay != nil && config.GetFenceDelay() > 0 },
		Account:        config.BufferAccount,
		ReadCredit:     &v.set.readCredit,
		Log:            log[:logBytes],
		IntakeTimes:    log[logBytes:],
		Storage:        v,
		KeepOutcome:    v.attachment.KeepOutcome,
		ExtraFeatures:  config.ExtraFeatures,
		OnFailure:      func(err error) { config.Logger.Error("the device has stopped", "disk", v.spec.Name, "error", err) },
	})
	if err == nil {
		v.device.SetIntakeBlocked(isIntakeBlocked)
		v.applySettings(v.spec)
		v.socketPath, err = config.Resources.ServeDevice(v.slot, v.device)
	}
	return err
}

func getQueueSize(spec *apiv1.DiskSpec) int { return 1 << bits.Len32(spec.QueueDepth-1) }

// Start implements vdisk.Storage. The device's session replaces any hold.
func (v *volume) Start(mode vdisk.StartMode, complete vdisk.Completer) (vdisk.Session, error) {
	v.set.mutex.Lock()
	defer v.set.mutex.Unlock()
	session, err := v.startSession(mode, complete)
	if errors.Is(err, ErrStartForbidden) && v.set.config.CanStayStopped && !v.set.hasStarted {
		// A paused QEMU starts a disk when it reconnects to a new agent, whose Resume restarts the disk.
		return nil, fmt.Errorf("%w: %w", blk.ErrStartPostponed, err)
	} else if err != nil {
		return nil, err
	}
	v.deviceSession, v.holdSession = &deviceSession{Session: session, volume: v}, nil
	return v.deviceSession, nil
}

// startSession is the only way to raise the fence. It is called with Set.mutex held.
func (v *volume) startSession(mode vdisk.StartMode, complete vdisk.Completer) (vdisk.Session, error) {
	if !v.set.isStartPermitted || v.isRemoved.Load() {
		return nil, ErrStartForbidden
	}
	v.set.hasStarted, v.lacksSession = true, false
	return v.attachment.Start(mode, complete)
}

// deviceSession tells its volume when the device stops.
type deviceSession struct {
	vdisk.Session
	volume *volume
}

// Stop implements vdisk.Session.
func (s *deviceSession) Stop() {
	s.Session.Stop()
	s.volume.set.mutex.Lock()
	defer s.volume.set.mutex.Unlock()
	if s.volume.deviceSession == s {
		s.volume.deviceSession = nil
	}
}

func (v *volume) isDeviceRunning() bool {
	v.set.mutex.Lock()
	defer v.set.mutex.Unlock()
	return v.deviceSession != nil
}

func (v *volume) suspend() {
	if v.isFlash() {
		v.set.flash.Suspend()
		return
	}
	v.device.Suspend()
	v.set.mutex.Lock()
	defer v.set.mutex.Unlock()
	if v.holdSession != nil {
		v.holdSession.Stop()
		v.holdSession = nil
	}
}

func (v *volume) importState(state *handoff.DiskState) error {
	if err := v.attachment.ImportState(state.ClientState); err != nil {
		return fmt.Errorf("import the store client's state: %w", err)
	}
	if v.isFlash() {
		return v.set.flash.ImportLog(state.InflightLog)
	}
	if err := v.device.ImportLog(state.InflightLog); err != nil {
		return err
	}
	v.device.ImportRangeChecksums(state.RangeChecksums)
	v.importTiming(state.Timing)
	return nil
}
