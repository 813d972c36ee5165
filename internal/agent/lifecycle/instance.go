// Package lifecycle runs one instance of a VM, which is a VMM process with its
// disks, from its launch or adoption to its destruction. It is deterministic: it
// has no goroutine, clock or I/O of its own.
package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/migration"
	"drainless/internal/agent/task"
	"drainless/internal/agent/volume"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/virtio/blk"
	"drainless/internal/vmm"
)

// retryInterval is the time between two tries to adopt or destroy a VMM.
const retryInterval = time.Second

// Priority puts the host's pauses ahead of its other work. priority.Pauses implements it.
type Priority interface {
	RaiseGuest(guest vmm.Instance) (lower func())
	ScheduleReplay(replay func())
	GetFenceDelay() time.Duration
	WaitForTeardownTurn()
}

// Directory is the state of one instance that survives the agent.
type Directory interface {
	volume.Resources
	GetPath() string
	// Create fails if the host lacks the resources for assignment.
	Create(assignment *nodepb.Assignment) error
	// UpdateReservation fails if spec has a further disk, and the host lacks the resources for it.
	UpdateReservation(spec *apiv1.VmSpec) error
	SaveAssignment(assignment *nodepb.Assignment) error
	LoadAssignment() (*nodepb.Assignment, error)
	Remove() error
}

// Host is what the instances of one VM use of their host.
type Host struct {
	Config    handoff.Config
	Machine   *handoff.Machine
	Scheduler task.Scheduler
	Driver    vmm.Driver
	Dial      migration.Dialer
	Priority  Priority
	Verifier  vdisk.Verifier
	Logger    *slog.Logger
	// DiskClock times the requests of the disks. It may be nil.
	DiskClock blk.Clock
	// BufferAccount bounds the buffers of the disks. It may be nil.
	BufferAccount *blk.Account
	// OnExitingVMM gets 1 when an instance is dropped, and -1 when its VMM is dead. It may be nil.
	OnExitingVMM func(delta int)
	// WaitForFrames is work that precedes the kill of a dropped instance. It may be nil.
	WaitForFrames func(directory string)
	// OnUEFIVariables is vmm.Config.OnUEFIVariables as a callback.
	OnUEFIVariables func(grantNumber uint32, compressed []byte)
	// OnEnded is a callback that precedes the removal of the directory of a copy that ends here. It may be nil.
	OnEnded func(storeStates, savedDiskStates [][]byte)
	// OnQEMUMachine is a callback for each launched or adopted QEMU.
	OnQEMUMachine func(grantNumber uint32, machine *apiv1.QemuMachine)
	// OnDiskImpact is a callback, and may be nil.
	OnDiskImpact func(*apiv1.DiskImpact)
}

// state only increases.
type state uint8

const (
	// stateOpening has neither volumes nor a guest yet, and stateConnecting has volumes.
	stateOpening state = iota
	stateConnecting
	// stateOpen has a guest, unless openErr says why not.
	stateOpen
	// stateKilling lasts from Destroy until the VMM is dead and the last call has returned.
	stateKilling
	stateReleased
)

// Instance implements handoff.Copy and migration.Incoming.
//
// Invariant: its fields are used only by callbacks of the Scheduler, and the guest
// and the volumes are used outside them only by a call. They are released after the
// VMM is dead and the last call has returned, and never earlier.
//
// Its methods are for callbacks too, unless their comments say otherwise.
type Instance struct {
	host      *Host
	directory Directory
	// assignment is replaced, never modified. It is nil until an adoption has read it.
	assignment *nodepb.Assignment
	// ctx ends at Destroy.
	ctx    context.Context
	cancel context.CancelFunc

	state   state
	volumes *volume.Set
	guest   vmm.Instance
	openErr error

	queuedCalls      []*call
	runningCallCount int

	isIncoming, isRegistered, hasReceivedState, isResuming, isUpdatingSegments bool
	// isStatusPending is true while the VMM has a request of requestStatus.
	isStatusPending bool
	// isAbortingResume is true during AbortResume, and isResumeAborted once that has come in time.
	isAbortingResume, isResumeAborted bool
	// wasFirstStepForbidden and isAdoptedBeforeHold are from the record of an adopted instance.
	wasFirstStepForbidden, isAdoptedBeforeHold bool
	// outgoing is the transfer that has the guest, from Migrate until EndMigration has returned.
	outgoing *outgoing
	// measuredAttemptID is the attempt whose apiv1.DiskImpact the volumes are measuring, or zero.
	measuredAttemptID uint64
	sampler           diskSampler
	// lowerPriority undoes RaisePriority, and may be nil.
	lowerPriority func()
	// isForwardingEnded is true from the hold or Destroy. onForwardingEnded waits for that, and may be nil.
	isForwardingEnded bool
	onForwardingEnded func()
}

func newInstance(host *Host, directory Directory, assignment *nodepb.Assignment) *Instance {
	i := &Instance{host: host, directory: directory, assignment: assignment}
	i.ctx, i.cancel = context.WithCancel(context.Background())
	return i
}

// Launch implements handoff.Environment.CreateCopy.
func Launch(host *Host, directory Directory, assignment *nodepb.Assignment, prepare *handoff.Message, done func(error)) *Instance {
	i := newInstance(host, directory, assignment)
	i.isIncoming = prepare != nil
	i.sampler.addSample(prepare.GetDiskBaseline())
	config := i.newVMMConfig(assignment)
	config.IsIncoming, config.Description, config.CPU = prepare != nil, prepare.GetVmmDescription(), prepare.GetQemuCpu()
	var volumes *volume.Set
	var guest vmm.Instance
	i.addCall(&call{work: func(ctx context.Context) (err error) {
		if err := directory.Create(assignment); err != nil {
			return err
		}
		if volumes, err = i.openVolumes(assignment, host.Driver.GetExtraDiskFeatures(config), false); err != nil {
			return err
		}
		if !config.IsIncoming {
			volumes.BlockIntakeUntilHeld()
		}
		connectVolumes(&config, volumes)
		if guest, err = host.Driver.Launch(ctx, config); err == nil && isBootPending(volumes) {
			guest, err = nil, i.endTrialLaunch(guest)
		}
		return err
	}, done: func(err error) {
		if i.volumes = volumes; err == nil && guest == nil {
			i.state = max(i.state, stateConnecting)
		} else {
			i.finishOpening(guest, err)
		}
		done(markIncompatible(handoff.SideDestination, err))
	}})
	return i
}

// Adopt takes over the instance that record names. It works in the background, so
// that one frozen or damaged instance delays no other. It never gives up on a VMM
// that exists, because the Machine would then destroy it.
func Adopt(host *Host, directory Directory, record *handoff.Record) *Instance {
	assignment, _ := directory.LoadAssignment() // adoptVolumes reports any error.
	i := newInstance(host, directory, assignment)
	i.wasFirstStepForbidden, i.isAdoptedBeforeHold = record.IsFirstStepForbidden, !record.IsHeld
	// A running guest reconnects and starts its devices without waiting for Resume.
	i.adoptVolumes(record.State == nodepb.CopyState_COPY_STATE_RUNNING && !record.IsStopping)
	return i
}

func (i *Instance) adoptVolumes(isRunning bool) {
	var assignment *nodepb.Assignment
	var volumes *volume.Set
	// An instance that is destroyed at once still reports its store states.
	i.addCall(&call{ctx: context.Background(), work: func(context.Context) (err error) {
		if assignment, err = i.directory.LoadAssignment(); err == nil {
			volumes, err = i.openVolumes(assignment, 0, isRunning)
		}
		return err
	}, done: func(err error) {
		if err != nil {
			i.host.Machine.HandleDiskStall(i, fmt.Sprintf("the agent cannot open the disks: %v", err))
			i.retryAdoption(err, func() { i.adoptVolumes(isRunning) })
			return
		}
		i.state, i.assignment, i.volumes = max(i.state, stateConnecting), assignment, volumes
		i.host.Machine.HandleDiskStall(i, "")
		if isRunning && isBootPending(volumes) {
			i.launchWithFlash(true, func() {})
		} else {
			i.adoptGuest()
		}
	}})
}

func (i *Instance) adoptGuest() {
	config := i.newVMMConfig(i.assignment)
	connectVolumes(&config, i.volumes)
	config.KeepsFirstStepForbidden, config.HasMissedDisconnect = i.wasFirstStepForbidden, i.volumes.HasMissedDisconnect
	var guest vmm.Instance
	var pauseTime time.Time
	i.addCall(&call{work: func(ctx context.Context) (err error) {
		if guest, err = i.host.Driver.Adopt(ctx, config); err == nil {
			pauseTime, _ = guest.GetSelfPauseTime(ctx) // Without it, only a metric is missing.
		}
		return err
	}, done: func(err error) {
		if err != nil && !errors.Is(err, vmm.ErrNotRunning) {
			i.retryAdoption(err, i.adoptGuest)
			return
		}
		i.finishOpening(guest, err)
		switch {
		case errors.Is(err, vmm.ErrPoweredOff):
			i.host.Machine.HandleGuestExit(i, apiv1.GuestState_GUEST_STATE_POWERED_OFF, nil)
		case err != nil:
			i.host.Machine.HandleGuestExit(i, apiv1.GuestState_GUEST_STATE_UNSPECIFIED, nil)
		case !pauseTime.IsZero():
			i.host.Machine.HandleSelfPause(i, pauseTime)
		}
	}})
}

func (i *Instance) retryAdoption(cause error, retry func()) {
	if i.state < stateKilling {
		i.host.Logger.Error("could not adopt the VM; retrying", "error", cause)
		i.host.Scheduler.Schedule(retryInterval, func() {
			if i.state < stateKilling {
				retry()
			}
		})
	}
}

func (i *Instance) newVMMConfig(assignment *nodepb.Assignment) vmm.Config {
	return vmm.Config{
		Spec:          assignment.Spec,
		Host:          i.host.Config.Host,
		GrantNumber:   assignment.GrantNumber,
		Directory:     i.directory.GetPath(),
		UEFIVariables: assignment.UefiVariables,
		OnUEFIVariables: func(compressed []byte) {
			i.host.Scheduler.RunCallback(func() { i.host.OnUEFIVariables(assignment.GrantNumber, compressed) })
		},
		OnGuestState: func(state apiv1.GuestState, detail string) {
			i.host.Scheduler.RunCallback(func() { i.host.Machine.HandleGuestState(i, state, detail) })
		},
		OnBriefStop: func(duration time.Duration) {
			i.host.Logger.Info("the guest was stopped outside a migration's pause, to avoid a fault of its VMM", "duration", duration)
		},
		DuplicateDiskSockets: i.directory.DuplicateSockets,
	}
}

// openVolumes is called from work.
func (i *Instance) openVolumes(assignment *nodepb.Assignment, extraFeatures uint64, isStartPermitted bool) (*volume.Set, error) {
	machine, capabilities := i.host.Machine, i.host.Driver.GetCapabilities(assignment.Spec)
	return volume.Open(volume.Config{
		Assignment:           assignment,
		Resources:            i.directory,
		Clock:                i.host.DiskClock,
		ScheduleReplay:       i.host.Priority.ScheduleReplay,
		GetFenceDelay:        i.host.Priority.GetFenceDelay,
		BufferAccount:        i.host.BufferAccount,
		Scheduler:            i.host.Scheduler,
		Logger:               i.host.Logger,
		ExtraFeatures:        extraFeatures,
		CanStayStopped:       capabilities.CanLeaveDisksStopped,
		CanExceedQueueDepth:  capabilities.CanExceedQueueDepth,
		CanLoseNotifications: capabilities.CanLoseNotifications,
		IsAdoptedBeforeHold:  i.isAdoptedBeforeHold,
		OnHeld:               i.handleHeld,
		OnDeposed:            func(grantNumber uint32) { machine.HandleDeposed(i, grantNumber) },
		OnStall:              func(reason string) { machine.HandleDiskStall(i, reason) },
		OnSegments:           i.updateSegments,
	}, isStartPermitted)
}

func (i *Instance) finishOpening(guest vmm.Instance, err error) {
	if i.state, i.openErr = max(i.state, stateOpen), err; err != nil {
		return
	}
	i.guest = guest
	if machine := guest.GetMachine(); machine != nil {
		i.host.OnQEMUMachine(i.assignment.GrantNumber, machine)
	}
	i.addCall(&call{work: func(ctx context.Context) error {
		i.host.Scheduler.WaitForSignal(ctx, guest.Exited(), task.NoTimeout)
		return nil
	}, done: func(error) { i.reportExit() }})
}

// reportExit tells the Machine if the guest has ended. It may be called repeatedly.
func (i *Instance) reportExit() {
	if i.state == stateOpen && i.guest != nil && task.PollSignal(i.guest.Exited()) {
		state, cause := i.guest.GetExitCause()
		i.host.Machine.HandleGuestExit(i, state, markIncompatible(handoff.SideDestination, cause))
	}
}

// ListStallReasons returns one reason for each disk that waits.
func (i *Instance) ListStallReasons() []client.StallReason {
	if i.volumes == nil {
		return nil
	}
	return i.volumes.ListStallReasons()
}

// markIncompatible attributes a vmm.ErrIncompatible to side, and a vmm.ErrUnloadable to the VM, for good.
func markIncompatible(side apiv1.FailureSide, err error) error {
	if errors.Is(err, vmm.ErrUnloadable) {
		return &handoff.AttemptError{Side: handoff.SideSource, IsPermanent: true, Err: err}
	}
	if errors.Is(err, vmm.ErrIncompatible) {
		return &handoff.AttemptError{Side: side, IsPermanent: true, Err: err}
	}
	return err
}

// Destroy implements handoff.Copy.
func (i *Instance) Destroy(done func(storeStates [][]byte)) {
	i.startForwarding()
	i.endForwarding()
	wasOpening := i.state < stateOpen
	i.state = stateKilling
	i.cancel()
	i.restorePriority()
	if i.volumes != nil {
		i.volumes.ForbidStarts()
	}
	release := func() { i.releaseResources(done) }
	if i.isDropped() && i.host.OnExitingVMM != nil {
		i.host.OnExitingVMM(1)
		release = func() {
			i.host.OnExitingVMM(-1)
			i.releaseResources(done)
		}
	}
	// The kill comes first, because it ends the calls that wait for the VMM.
	i.killGuest(func() {
		i.addCall(&call{ctx: context.Background(), isReady: func() bool { return i.runningCallCount == 0 }, done: func(error) {
			if wasOpening {
				i.killGuest(release) // The launch may have started its process since.
			} else {
				release()
			}
		}})
	})
	i.startCalls()
}

func (i *Instance) isDropped() bool { return i.host.Machine.GetCopy() != handoff.Copy(i) }

// killGuest calls done once the VMM is dead. Until then the record must keep naming it.
func (i *Instance) killGuest(done func()) {
	// A dropped instance is paused for good, so freeing its memory can wait.
	isDropped := i.isDropped()
	i.host.Scheduler.StartWork(func() error {
		if isDropped {
			if i.host.WaitForFrames != nil {
				i.host.WaitForFrames(i.directory.GetPath())
			}
			i.host.Priority.WaitForTeardownTurn()
		}
		return i.host.Driver.Destroy(i.directory.GetPath())
	}, func(err error) {
		if err == nil {
			done()
			return
		}
		i.host.Logger.Error("could not destroy the guest; retrying", "error", err)
		i.host.Scheduler.Schedule(retryInterval, func() { i.killGuest(done) })
	})
}

func (i *Instance) releaseResources(done func(storeStates [][]byte)) {
	volumes, guest := i.volumes, i.guest
	i.state, i.volumes, i.guest = stateReleased, nil, nil
	var storeStates, savedDiskStates [][]byte
	hasEndedHere := !i.isDropped() && i.host.OnEnded != nil
	i.host.Scheduler.StartWork(func() error {
		var errs []error
		if volumes != nil {
			volumes.Suspend()
			if storeStates = volumes.ExportStoreStates(); hasEndedHere {
				savedDiskStates = volumes.ExportSavedStates()
			}
			errs = append(errs, volumes.Close())
		}
		if guest != nil {
			errs = append(errs, guest.Close())
		}
		if hasEndedHere {
			i.host.Scheduler.RunCallback(func() { i.host.OnEnded(storeStates, savedDiskStates) })
		}
		return errors.Join(append(errs, i.directory.Remove())...)
	}, func(err error) {
		if err != nil {
			i.host.Logger.Warn("could not release all resources of the VM", "error", err)
		}
		done(storeStates)
	})
}
