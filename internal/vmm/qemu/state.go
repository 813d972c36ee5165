package qemu

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
)

// stateCheckDelay keeps the query that follows a STOP event out of a migration's pause.
const stateCheckDelay = 250 * time.Millisecond

var (
	errGuestEnded     = fmt.Errorf("the guest has powered off or crashed, so %w", vmm.ErrNotRunning)
	errGuestSuspended = errors.New("the guest has suspended itself during the migration")
)

// guestState is what an instance knows about the guest's operating system.
type guestState struct {
	// stateChanged makes watchState look at QEMU again.
	stateChanged chan struct{}
	// hasSuspended is true from a SUSPEND event until wakeGuest.
	hasSuspended atomic.Bool
	isPanicked   atomic.Bool
	// uncheckedWakeupCount counts the wake-ups that restoreACPIRegisters has not followed yet.
	// An adoption or an incoming migration counts as one, since its guest may have had any.
	uncheckedWakeupCount atomic.Int64

	// exited is closed once exitState is set.
	exited    chan struct{}
	exitOnce  sync.Once
	exitState apiv1.GuestState
}

func newGuestState() *guestState {
	return &guestState{stateChanged: make(chan struct{}, 1), exited: make(chan struct{})}
}

func (s *guestState) requestStateCheck() {
	select {
	case s.stateChanged <- struct{}{}:
	default:
	}
}

func (s *guestState) recordExit(state apiv1.GuestState) {
	s.exitOnce.Do(func() {
		s.exitState = state
		close(s.exited)
	})
}

// recordRunState records an exit if no `cont` can leave runState.
func (s *guestState) recordRunState(runState string) {
	switch runState {
	case "shutdown":
		s.recordExit(apiv1.GuestState_GUEST_STATE_POWERED_OFF)
	case "internal-error":
		s.recordExit(apiv1.GuestState_GUEST_STATE_CRASHED)
	}
}

// checkGuestAlive returns errGuestEnded if the guest has ended, whether or not QEMU has.
func (s *guestState) checkGuestAlive() error {
	select {
	case <-s.exited:
		if s.exitState != apiv1.GuestState_GUEST_STATE_UNSPECIFIED {
			return errGuestEnded
		}
	default:
	}
	return nil
}

func (s *guestState) handleStateEvent(name string, data json.RawMessage) {
	switch name {
	case "SHUTDOWN":
		var cause struct{ Guest bool }
		if json.Unmarshal(data, &cause) == nil && cause.Guest {
			s.recordRunState("shutdown")
		}
	case "SUSPEND":
		s.hasSuspended.Store(true)
		s.requestStateCheck()
	case "WAKEUP":
		s.uncheckedWakeupCount.Add(1)
		s.requestStateCheck()
	case "RESET":
		s.requestStateCheck()
	case "STOP", "RESUME":
		// An internal error has no event of its own, and checkWakeups needs a running guest.
		time.AfterFunc(stateCheckDelay, s.requestStateCheck)
	}
}

// Exited implements vmm.Instance.
func (s *guestState) Exited() <-chan struct{} { return s.exited }

// GetExitCause implements vmm.Instance.
func (i *instance) GetExitCause() (apiv1.GuestState, error) {
	switch i.exitState {
	case apiv1.GuestState_GUEST_STATE_POWERED_OFF:
		return i.exitState, nil
	case apiv1.GuestState_GUEST_STATE_CRASHED:
		return i.exitState, errors.New("a vCPU has had a KVM internal error")
	}
	return i.exitState, i.output.getError()
}

// watchState calls report, unless it is nil, at each change until the connection ends.
func (i *instance) watchState(report func(state apiv1.GuestState, detail string)) {
	var reported apiv1.GuestState
	for {
		runState, err := i.getRunState(context.Background())
		if err != nil {
			return
		}
		state, detail := apiv1.GuestState_GUEST_STATE_UNSPECIFIED, ""
		if i.isPanicked.Load() {
			state, detail = apiv1.GuestState_GUEST_STATE_CRASHED, "its kernel has panicked"
		} else if runState == runStateSuspended {
			state = apiv1.GuestState_GUEST_STATE_SUSPENDED
		}
		if state != reported && report != nil {
			report(state, detail)
			reported = state
		}
		if runState == runStateRunning {
			i.checkWakeups()
		}
		// This bounds the queries and reports that a guest can cause.
		time.Sleep(stateCheckDelay)
		select {
		case <-i.stateChanged:
		case <-i.qmp.ended:
			return
		}
	}
}

// wakeGuest wakes a guest that is suspended to RAM, which QEMU before 9.0 cannot migrate.
func (i *instance) wakeGuest(ctx context.Context) error {
	i.hasSuspended.Store(false)
	if err := i.qmp.execute(ctx, "system_wakeup", nil, nil); !isRefusal(err) {
		return err
	}
	return nil
}

// sendGuestState precedes chunkEnd. It fails the migration of a guest that the
// destination's `cont` would not resume correctly.
func (o *outgoing) sendGuestState(ctx context.Context) error {
	i := o.instance
	hasSuspendRequest, err := i.flushGuestRequests(ctx)
	switch err := cmp.Or(i.checkGuestAlive(), err, i.checkEjectionsInPause(ctx)); {
	case err != nil:
		return err
	case hasSuspendRequest:
		return o.sendSuspendRequest()
	case i.hasResetSinceStop.Load():
		return errGuestReset
	case i.hasSuspended.Load():
		return errGuestSuspended
	case i.isPanicked.Load():
		return o.sendChunk(chunkPanicked)
	}
	return nil
}

// pressPowerButton does not wake a suspended guest.
func (i *instance) pressPowerButton(ctx context.Context) error {
	if runState, err := i.getRunState(ctx); err != nil {
		return err
	} else if runState == runStateSuspended {
		return errors.New("a guest that is suspended to RAM ignores the power button")
	} else if runState == runStateRunning {
		if err := i.waitForWakeupCheck(ctx); err != nil {
			return err
		}
	}
	return i.qmp.execute(ctx, "system_powerdown", nil, nil)
}
