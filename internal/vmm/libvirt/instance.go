package libvirt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
	"drainless/internal/vmm/libvirt/daemon"
	"drainless/internal/vmm/process"
	"drainless/internal/vmm/socketholder"
)

// reasonMigrated is the reason of the hook "release" on the source of a finished migration.
const reasonMigrated = "migrated"

// instance implements vmm.Instance and vmm.TapOwner. Driver.mutex guards the fields after exited.
type instance struct {
	driver *Driver
	config vmm.Config
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
	// maintenanceRequests has room for one signal.
	maintenanceRequests chan struct{}
	exited              chan struct{}

	saved savedState
	// start is the hook that was waiting at the Launch, or nil.
	start *pendingStart
	// pid is zero until libvirt has registered the process.
	pid                          int
	isDestroyed, isImageOutdated bool
	onTaps                       func()
	// endReason is libvirt's, and is empty until the hook "release".
	endReason                   string
	hasProcessExited, hasExited bool
	// hasProcess and mayReceive are the progress of an incoming migration.
	hasProcess, mayReceive bool
	// claimDeadline is zero until the first stepAwaitProcess.
	claimDeadline time.Time
	// isMigrating is true from PrepareMigration until EndMigration, and isHandedOver from the pause until a Resume.
	isMigrating, isHandedOver bool
	// mayHaveJob is set once the attempt's migration has begun in libvirt.
	mayHaveJob bool
	// releaseCount counts the calls of releaseLease in progress, and mayBePaused wakes watchPauses.
	releaseCount int
	mayBePaused  bool
	// stopCount counts all calls of releaseLease, and stopCountAtAttempt those before the latest PrepareMigration.
	stopCount, stopCountAtAttempt uint64
	// releaseTime is that of the latest of those calls.
	releaseTime time.Time
	// isReconnectDue is set before the domain is seen to be paused, and cleared by each lease.
	isReconnectDue bool
	// isArrivalGrantUnsent lasts from the first grant to an incoming guest until the write of its reply, or the next grant.
	isArrivalGrantUnsent bool
	// sourceImageID is from stepSetImageID, or zero.
	sourceImageID uint64
	// hasBypassedLease is set if QEMU resumes without a lease while isHandedOver.
	hasBypassedLease bool
	// holder is nil until the hook "started", and while it is replaced.
	holder *socketholder.Client
	// servedDisks is true for a disk whose latest connection the agent has admitted and not ended.
	servedDisks []bool
	// refusal is why the hook has refused the domain, or nil.
	refusal error
	// senderCheck asks libvirt whether it sends the domain in the current attempt, and may be nil.
	senderCheck *migrationJob
	// job is the migration that this agent has requested of libvirt, or nil.
	job *migrationJob
}

func (d *Driver) newInstance(config vmm.Config, saved savedState) *instance {
	i := &instance{
		driver: d, config: config, saved: saved, onTaps: func() {}, servedDisks: make([]bool, len(config.Spec.Disks)),
		maintenanceRequests: make(chan struct{}, 1), exited: make(chan struct{}),
	}
	i.ctx, i.cancel = context.WithCancel(context.Background())
	config.Disks.EnableSaves(i.rejectImage)
	config.Disks.SetConnectionGuard(i)
	go i.runMaintenance()
	go i.watchPauses()
	return i
}

func (i *instance) isClaimed() bool { return i.saved.UUID != uuid.Nil }

func (i *instance) isUsable() bool { return !i.isDestroyed && !i.hasExited }

func (i *instance) useDomain(ctx context.Context, use func(*golibvirt.Libvirt, golibvirt.Domain) error) error {
	var domain golibvirt.Domain
	i.driver.read(func() { domain = i.saved.getDomain() })
	return daemon.Use(ctx, func(client *golibvirt.Libvirt) error { return use(client, domain) })
}

// watchProcess reports the exit once libvirt has given its reason.
func (i *instance) watchProcess(pidfd *os.File) {
	defer pidfd.Close()
	defer context.AfterFunc(i.ctx, func() { pidfd.Close() })()
	if process.WaitForExit(pidfd) != nil {
		return
	}
	d := i.driver
	d.update(func() {
		i.hasProcessExited = true
		i.saved.Gate.Destroy()
	})
	ctx, cancel := context.WithTimeout(i.ctx, releaseTimeout)
	defer cancel()
	_ = d.waitUntil(ctx, func() bool { return i.endReason != "" && !i.isArrivalGrantUnsent || i.isDestroyed }) // The reason is then unknown.
	d.update(func() { i.markExited(i.endReason) })
}

// markExited needs the mutex.
func (i *instance) markExited(reason string) {
	if !i.hasExited {
		i.hasExited, i.endReason = true, reason
		i.saved.Gate.Destroy()
		if i.awaitsSourceError() {
			time.AfterFunc(sourceErrorTimeout, func() { close(i.exited) })
		} else {
			close(i.exited)
		}
	}
}

// awaitsSourceError needs the mutex. If libvirt cannot start the destination of a drain, only the source learns why.
func (i *instance) awaitsSourceError() bool {
	return i.config.IsIncoming && i.start == nil && !i.mayReceive && i.refusal == nil && !i.isDestroyed
}

// Exited implements vmm.Process.
func (i *instance) Exited() <-chan struct{} { return i.exited }

// GetExitCause implements vmm.Process. An end that an operator or the guest has asked for counts as a power-off.
func (i *instance) GetExitCause() (state apiv1.GuestState, cause error) {
	i.driver.mutex.Lock()
	defer i.driver.mutex.Unlock()
	saved, reason := &i.saved, i.endReason
	cause = cmp.Or(i.refusal, fmt.Errorf("libvirt has ended the domain with the reason %.100q", reason))
	switch {
	case i.isImageOutdated:
		return state, errOutdatedImage
	case reason == "":
		return state, errors.New("libvirt has given no reason")
	case saved.IsIncoming && !saved.HasStarted:
		return state, cause
	case reason == "shutdown" || reason == "destroyed" || reason == "saved" || !saved.IsIncoming && !saved.Gate.HasGranted:
		return apiv1.GuestState_GUEST_STATE_POWERED_OFF, cause
	}
	return state, cause
}

// Resume implements vmm.Process. It opens the gate, and waits for libvirt only to finish an incoming migration.
func (i *instance) Resume(ctx context.Context) (err error) {
	i.driver.update(func() {
		if err = i.thawSource(); err != nil {
			return
		}
		i.saved.Gate.Open()
		if i.isHandedOver, i.hasBypassedLease = false, false; i.saved.IsHandedOver {
			i.saved.IsHandedOver = false
			_ = i.saveState() // The next agent's Resume repeats it.
		}
	})
	if err != nil {
		return err
	}
	waitErr := i.driver.waitUntil(ctx, func() bool {
		isArriving := i.saved.IsIncoming && !i.saved.HasStarted
		switch {
		case isArriving && i.hasExited:
			err = i.saved.Gate.GetResumeError()
		case isArriving:
			return false
		case i.hasExited:
			err = vmm.ErrNotRunning
		case i.saved.Gate.HasGranted:
			i.requestMaintenance()
		}
		return true
	})
	return errors.Join(err, waitErr)
}

// ForbidFirstStep implements vmm.Process.
func (i *instance) ForbidFirstStep() (isForbidden bool) {
	i.driver.update(func() { isForbidden = i.saved.Gate.ForbidFirstStep() })
	return isForbidden
}

// RaisePriority implements vmm.Process. The priority of QEMU is libvirt's.
func (*instance) RaisePriority() (lower func()) { return func() {} }

// ControlGuest implements vmm.Process.
func (i *instance) ControlGuest(ctx context.Context, request *nodepb.ControlCopy) (*apiv1.GuestStatus, error) {
	if request.Action != apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED {
		return nil, errors.New("libvirt owns the VM; use virsh")
	}
	// A call about the domain would wait for its hooks.
	return &apiv1.GuestStatus{}, daemon.Use(ctx, func(*golibvirt.Libvirt) error { return nil })
}

// Shutdown implements vmm.Process.
func (i *instance) Shutdown(ctx context.Context) error {
	return i.useDomain(ctx, (*golibvirt.Libvirt).DomainShutdown)
}

// Close implements vmm.Process.
func (i *instance) Close() error {
	i.cancel()
	i.driver.update(func() { delete(i.driver.instances, i.config.Directory) })
	return nil
}

// NotifyTaps implements vmm.TapOwner.
func (i *instance) NotifyTaps(onTaps func()) { i.driver.update(func() { i.onTaps = onTaps }) }

// ListTaps implements vmm.TapOwner.
func (i *instance) ListTaps() (taps []vmm.Tap) {
	i.driver.read(func() {
		for _, tap := range i.saved.Taps {
			address, _ := net.ParseMAC(tap.Address) // libvirt has formatted it.
			taps = append(taps, vmm.Tap{Name: tap.Name, Address: address})
		}
	})
	return taps
}

// Describe implements vmm.Migrator.
func (*instance) Describe() []byte { return nil }

// GetMachine implements vmm.Migrator.
func (*instance) GetMachine() *apiv1.QemuMachine { return nil }

// GetSelfPauseTime implements vmm.Migrator.
func (*instance) GetSelfPauseTime(context.Context) (time.Time, error) { return time.Time{}, nil }
