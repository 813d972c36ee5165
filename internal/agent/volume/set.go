package volume

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/agent/task"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/virtio/blk"
)

// stoppedCheckInterval is how long a device may stay stopped while something waits for its start.
const stoppedCheckInterval = 250 * time.Millisecond

// Config describes the disks of one VM instance.
type Config struct {
	Assignment *nodepb.Assignment
	Resources  Resources
	Scheduler  task.Scheduler
	Logger     *slog.Logger
	// Clock and BufferAccount may be nil.
	Clock         blk.Clock
	BufferAccount *blk.Account
	// ScheduleReplay is blk.Config.ScheduleReplay.
	ScheduleReplay func(replay func())
	// GetFenceDelay is client.Config.GetFenceDelay.
	GetFenceDelay func() time.Duration
	// ExtraFeatures are virtio features that the devices offer besides the usual ones.
	ExtraFeatures uint64
	// CanStayStopped is true if a running guest may leave its devices stopped, as in
	// firmware or without a driver.
	CanStayStopped bool
	// CanExceedQueueDepth is true if a front end may use rings of any size.
	CanExceedQueueDepth bool
	// CanLoseNotifications is true if the guest's memory barriers do not order its accesses
	// for this process, so that it can omit a kick or suppress an interrupt that it needs.
	CanLoseNotifications bool
	// IsAdoptedBeforeHold is true if an earlier agent has opened the disks, and has not recorded OnHeld.
	IsAdoptedBeforeHold bool

	// These run as callbacks of Scheduler. OnHeld reports that every disk has been held,
	// and how many replays a forwarded outcome has finished.
	OnHeld     func(forwardedCount uint64)
	OnDeposed  func(grantNumber uint32)
	OnSegments func(diskID uint64, tokens [][]byte)
	// OnStall gets the cause for which a disk cannot complete requests, or "" if none has one.
	OnStall func(reason string)
}

// Set is the disks of one VM instance, by disk id. A handoff moves them together.
//
// Invariant: whatever a front end asks for, a disk raises its fence only between
// PermitStarts and the next ForbidStarts or Suspend.
//
// Open, AddVolume, RemoveVolume and Close may block.
// HoldStoppedDisks and the methods with a done function
// are for callbacks of the Scheduler, and the others for any goroutine.
type Set struct {
	config Config
	// volumes is in the order of the assignment, and then of AddVolume. It is replaced under mutex, never modified.
	volumes    atomic.Pointer[[]*volume]
	readCredit blk.ReadCredit
	// flash is the device of the volume in flashSlot, or nil.
	flash *Flash
	// areHoldsDeferred is the argument of the latest DeferHolds.
	areHoldsDeferred atomic.Bool
	// These are used by callbacks only.
	isHoldScheduled bool
	// isFlashUnstored delays OnHeld, at which the controller discards its copy of imported UEFI variables.
	isFlashUnstored bool
	lastProbeTime   time.Time
	// isProbing is true during a probe of ConfirmQuorum, whose result goes to probeWaiters.
	isProbing        bool
	probeWaiters     []func(error)
	firstKickedIndex int

	mutex                                  sync.Mutex
	isStartPermitted, hasStarted, isClosed bool
	// readBytesPerSecond is 0 without a limit.
	readBytesPerSecond uint64
	isGrantingCredit   bool
}

// Open serves the disks, from the memory of an earlier agent if there is any.
func Open(config Config, isStartPermitted bool) (*Set, error) {
	s := &Set{config: config, isStartPermitted: isStartPermitted, isFlashUnstored: config.Assignment.Spec.UefiVariablesDisk != nil}
	// The list is complete before the first volume can cause a callback.
	var volumes []*volume
	for index, spec := range config.Assignment.Spec.ListStoreDisks() {
		slot := flashSlot
		if spec != config.Assignment.Spec.UefiVariablesDisk {
			slot = config.Assignment.Spec.GetDiskSlot(index)
		}
		volumes = append(volumes, &volume{set: s, slot: slot, spec: spec, assignment: config.Assignment.Disks[index]})
	}
	s.volumes.Store(&volumes)
	for _, v := range volumes {
		if err := v.openResources(config.IsAdoptedBeforeHold); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	if config.IsAdoptedBeforeHold && !s.isRecoveryPending() {
		s.setIntakeBlocked(false)
	}
	if config.CanLoseNotifications {
		s.pollUntil(func() bool {
			for _, v := range s.listBlockVolumes() {
				v.device.RepeatNotifications()
			}
			return false
		})
	}
	return s, nil
}

// ListSocketPaths returns the sockets in the order of the disks.
func (s *Set) ListSocketPaths() (paths []string) {
	for _, v := range s.listBlockVolumes() {
		paths = append(paths, v.socketPath)
	}
	return paths
}

// PermitStarts lets the devices start. The saved state of the VM must be running.
func (s *Set) PermitStarts() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStartPermitted = true
}

// ForbidStarts refuses further starts, and reports whether any came before it.
func (s *Set) ForbidStarts() (hasStarted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStartPermitted = false
	return s.hasStarted
}

// ForbidFirstStart is ForbidStarts, but only if no disk has started and confirm, during
// which none can, returns true. It reports whether it has forbidden them.
func (s *Set) ForbidFirstStart(confirm func() bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasStarted || !confirm() {
		return false
	}
	s.isStartPermitted = false
	return true
}

// BlockIntakeUntilHeld is for a cold start, whose earlier boot may still run. A request
// proves the fence only of its own segments, and a flush of none.
func (s *Set) BlockIntakeUntilHeld() { s.setIntakeBlocked(true) }

// isRecoveryPending is true at least until the guest's boot has fenced every disk, on any host.
// An adoption or a handoff then continues the wait of BlockIntakeUntilHeld.
func (s *Set) isRecoveryPending() bool {
	return slices.ContainsFunc(s.listBlockVolumes(), func(v *volume) bool { return v.attachment.IsRecoveryPending() })
}

func (s *Set) setIntakeBlocked(isBlocked bool) {
	for _, v := range s.listBlockVolumes() {
		v.device.SetIntakeBlocked(isBlocked)
	}
}

func (s *Set) handleHeld(held *volume) {
	held.isHeld = true
	s.reportIfHeld()
}

func (s *Set) reportIfHeld() {
	if !s.isFlashUnstored && !slices.ContainsFunc(s.listVolumes(), func(v *volume) bool { return !v.isHeld }) {
		s.setIntakeBlocked(false)
		s.config.OnHeld(s.countForwarded())
	}
}

// UpdateSegments installs newer segment configurations of one disk.
func (s *Set) UpdateSegments(diskID uint64, tokens [][]byte) error {
	v, err := s.findVolume(diskID)
	if err != nil {
		return err
	}
	return v.attachment.UpdateSegments(tokens)
}

// Close disconnects the front ends and releases the Resources.
func (s *Set) Close() error {
	s.mutex.Lock()
	s.isStartPermitted, s.isClosed = false, true
	s.mutex.Unlock()
	if s.flash != nil {
		s.flash.Close()
	}
	return s.config.Resources.Close()
}

func (s *Set) postCallback(callback func()) { s.config.Scheduler.Schedule(0, callback) }

// pollUntil runs isDone as a periodic callback until it returns true or s is closed.
func (s *Set) pollUntil(isDone func() bool) {
	s.config.Scheduler.Schedule(stoppedCheckInterval, func() {
		s.mutex.Lock()
		isClosed := s.isClosed
		s.mutex.Unlock()
		if !isClosed && !isDone() {
			s.pollUntil(isDone)
		}
	})
}

// runOnAll starts an operation on each volume, which calls finish once from a
// callback. done gets the first error at once, or nil after the last success.
func runOnAll(volumes []*volume, start func(v *volume, finish func(error)), done func(error)) {
	remainingCount := len(volumes)
	for _, v := range volumes {
		start(v, func(err error) {
			if remainingCount--; remainingCount == 0 || err != nil && remainingCount > 0 {
				remainingCount = 0
				done(err)
			}
		})
	}
}
