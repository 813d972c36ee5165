package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/task"
	"drainless/internal/handoff"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
)

// commandRetryInterval is short, because the guest is paused meanwhile.
const commandRetryInterval = 100 * time.Millisecond

// Resume implements handoff.Copy.
func (i *Instance) Resume(done func(error)) {
	i.isResuming = true
	i.addCall(&call{
		needsGuest: true,
		isReady:    func() bool { return !i.isAbortingResume && (i.outgoing == nil || !i.outgoing.isMigrating) },
		isInPause:  true,
		begin:      func() { i.volumes.PermitStarts() },
		work:       func(ctx context.Context) error { return i.retryUntilExit(ctx, "resume the guest", i.guest.Resume) },
		done: func(err error) {
			i.isResuming = false
			i.restorePriority()
			if err == nil {
				i.volumes.HoldStoppedDisks()
				i.scheduleImpactEnd(maxImpactDelay)
			} else if i.reportExit(); i.state == stateOpen && i.hasNeverRun(err) {
				err = i.newNeverRanError()
			}
			done(err)
		},
	})
}

// retryUntilExit is work that repeats an idempotent command until it succeeds, the VMM has exited or
// ctx ends. A live VMM may have the only copy of the guest, so its error must not end that copy. The
// repetitions stay inside one call, which keeps them from following a later pause.
func (i *Instance) retryUntilExit(ctx context.Context, action string, command func(context.Context) error) error {
	failureLog := rate.Sometimes{First: 3, Interval: time.Minute}
	for {
		hasExited := task.PollSignal(i.guest.Exited())
		err := command(ctx)
		if err == nil || hasExited || ctx.Err() != nil || errors.Is(err, vmm.ErrNotRunning) || errors.Is(err, vmm.ErrIncomplete) {
			return err
		}
		failureLog.Do(func() { i.host.Logger.Error("could not "+action+"; retrying", "error", err) })
		i.host.Scheduler.WaitForSignal(ctx, i.guest.Exited(), commandRetryInterval)
	}
}

// hasNeverRun is the check against a second resume: once it is true, a released
// source runs the VM again. It needs the VMM's proof that the guest took no step,
// and that no disk has raised its fence or still can.
func (i *Instance) hasNeverRun(resumeErr error) bool {
	hasNoStep := errors.Is(resumeErr, vmm.ErrNeverRan) || errors.Is(i.openErr, vmm.ErrNotRunning)
	hasNoFence := !i.volumes.ForbidStarts()
	return (hasNoStep || testhook.IsMutated(testhook.ResumeAfterStep)) && (hasNoFence || testhook.IsMutated(testhook.ResumeAfterFence))
}

func (i *Instance) newNeverRanError() error {
	if errors.Is(i.openErr, vmm.ErrNeverRan) {
		return handoff.ErrNeverStepped
	}
	if i.isResumeAborted {
		return fmt.Errorf("%w, and was killed: %w", handoff.ErrVMMTimeout, handoff.ErrNeverRan)
	}
	return handoff.ErrNeverRan
}

// AbortResume implements handoff.Copy. It kills the VMM only once the guest cannot
// step any more, since one that has is the only copy. The Resume then gives the proof.
func (i *Instance) AbortResume() {
	if i.volumes == nil {
		return
	}
	guest := i.guest // During an adoption it is nil, and the Resume waits for isAbortingResume.
	i.isAbortingResume = true
	i.addCall(&call{work: func(context.Context) error {
		if i.volumes.ForbidFirstStart(func() bool { return guest == nil || guest.ForbidFirstStep() }) {
			i.host.Scheduler.RunCallback(func() {
				i.isResumeAborted = true
				i.host.Machine.RecordForbiddenStep(i)
			})
			return i.host.Driver.Destroy(i.directory.GetPath())
		}
		return nil
	}, done: func(err error) {
		if i.isAbortingResume = err != nil && i.state < stateKilling; i.isAbortingResume {
			i.host.Logger.Error("could not destroy the guest; retrying", "error", err)
			i.host.Scheduler.Schedule(retryInterval, i.AbortResume)
		}
	}})
}

// RaisePriority gives the guest priority for a pause, until it has resumed or is destroyed.
func (i *Instance) RaisePriority() {
	if i.state == stateOpen && i.guest != nil && i.lowerPriority == nil {
		i.lowerPriority = i.host.Priority.RaiseGuest(i.guest)
	}
}

// restorePriority leaves the system calls to a later callback, so that Running is sent first.
func (i *Instance) restorePriority() {
	if i.lowerPriority != nil {
		i.host.Scheduler.Schedule(0, i.lowerPriority)
		i.lowerPriority = nil
	}
}

// Shutdown implements handoff.Copy. It waits for a rollback, since a paused guest cannot shut down.
func (i *Instance) Shutdown(timeout time.Duration, done func(error)) {
	i.addCall(&call{
		timeout:    timeout,
		needsGuest: true,
		isReady:    i.isOutsideHandoff,
		work:       func(ctx context.Context) error { return i.guest.Shutdown(ctx) },
		done: func(err error) {
			if i.reportExit(); errors.Is(err, handoff.ErrVMMTimeout) {
				err = nil
			}
			done(err)
		},
	})
}

func (i *Instance) isOutsideHandoff() bool {
	return i.outgoing == nil && !i.isResuming && !i.isUpdatingSegments
}

func (i *Instance) controlGuest(request *nodepb.ControlCopy, done func(*apiv1.GuestStatus, error)) {
	if request.Action == apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED {
		i.requestStatus(func() bool { return true }, done)
		return
	}
	var status *apiv1.GuestStatus
	i.addCall(&call{
		timeout:    handoff.VMMTimeout,
		needsGuest: true,
		work: func(ctx context.Context) (err error) {
			status, err = i.guest.ControlGuest(ctx, request)
			return err
		},
		done: func(err error) { done(status, err) },
	})
}

// requestStatus calls done within handoff.VMMTimeout. The VMM has at most one unanswered
// request, even after that timeout, so that polling cannot fill the socket of a frozen one.
func (i *Instance) requestStatus(isReady func() bool, done func(*apiv1.GuestStatus, error)) {
	var status *apiv1.GuestStatus
	var isSent, isDone bool
	finish := func(status *apiv1.GuestStatus, err error) {
		if !isDone {
			isDone = true
			done(status, err)
		}
	}
	i.addCall(&call{
		timeout:    handoff.VMMTimeout,
		onTimeout:  func() { finish(nil, handoff.ErrVMMTimeout) },
		needsGuest: true,
		isReady:    func() bool { return !i.isStatusPending && isReady() },
		begin:      func() { i.isStatusPending, isSent = true, true },
		work: func(context.Context) (err error) {
			status, err = i.guest.ControlGuest(i.ctx, &nodepb.ControlCopy{})
			return err
		},
		done: func(err error) {
			i.isStatusPending = i.isStatusPending && !isSent
			finish(status, err)
		},
	})
}
