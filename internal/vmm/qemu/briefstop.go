package qemu

import (
	"context"
	"time"

	apiv1 "drainless/api/v1"
)

// Old versions of QEMU can abort if a migration starts or is cancelled while the guest runs.
// A brief stop of the guest around that command avoids it. It is no pause of a handoff.

// canAbortInDirtyLog reports whether QEMU aborts if the agent dies just as dirty logging starts or
// ends on a running guest. It does once it no longer notices the disconnects of a disk.
func (i *instance) canAbortInDirtyLog() bool {
	return !i.version.isAtLeast(9, 1) && i.hasMissedDisconnect != nil && i.hasMissedDisconnect()
}

// canLeaveFlashInactive reports whether a cancellation that meets the end of pre-copy resumes the
// guest with a flash drive whose next write aborts QEMU. Only `cont` activates that drive.
func (i *instance) canLeaveFlashInactive() bool {
	return !i.waitsBeforeSwitchover() && i.machine.GetUefiVariablesBytes() != 0
}

func (i *instance) beginBriefStop(ctx context.Context) error {
	i.isInBriefStop.Store(true)
	return i.stopTimed(ctx)
}

// stopTimed stops the guest until continueGuest, which reports the duration.
func (i *instance) stopTimed(ctx context.Context) error {
	i.timedStopTime.CompareAndSwap(nil, new(time.Now()))
	return i.qmp.execute(ctx, "stop", nil, nil)
}

func (i *instance) reportTimedStop() {
	if stopTime := i.timedStopTime.Swap(nil); stopTime != nil && i.onBriefStop != nil {
		i.onBriefStop(time.Since(*stopTime))
	}
}

// endBriefStop does nothing without a beginBriefStop, and may be repeated after an error.
func (i *instance) endBriefStop(ctx context.Context) error {
	if !i.isInBriefStop.Load() {
		return nil
	}
	err := i.continueGuest(ctx)
	i.isInBriefStop.Store(err != nil)
	return err
}

// endStaleDirtyLog makes QEMU end the dirty log of a migration that has ended while the guest was
// suspended. It would keep that log without flushing the TLBs of TCG, and miss the next writes.
func (i *instance) endStaleDirtyLog(ctx context.Context) error {
	if !i.hasStaleDirtyLog.Load() || i.spec.GetAccelerator() != apiv1.Accelerator_ACCELERATOR_TCG {
		return nil
	}
	err := i.beginBriefStop(ctx)
	if err == nil {
		err = i.endBriefStop(ctx)
	}
	i.hasStaleDirtyLog.Store(err != nil)
	return err
}

// guardRings keeps the guest from starting a ring that aborts QEMU's dirty log, until endMigration. Before 9.1, the failed start would abort QEMU too.
func (i *instance) guardRings() error {
	if i.disks == nil {
		return nil
	}
	i.disks.SetExpectsDirtyLog(i.version.isAtLeast(9, 1))
	return i.disks.CheckRingsLoggable()
}

// startDirtyLog runs start, which sends `migrate`. Until it returns, the stream must be unread
// and smaller than the first round, so that QEMU cannot save the guest before the `cont`.
func (i *instance) startDirtyLog(ctx context.Context, start func() error) error {
	// After an error, endMigration ends the stop.
	if err := i.guardRings(); err != nil {
		return err
	}
	if err := i.endStaleDirtyLog(ctx); err != nil {
		return err
	} else if !i.canAbortInDirtyLog() {
		i.holdDiskSockets(ctx)
		return start()
	}
	if err := i.beginBriefStop(ctx); err != nil {
		return err
	}
	if err := start(); err != nil {
		return err
	}
	if _, err := i.waitForMigration(ctx, hasStartedDirtyLog); err != nil {
		return err
	}
	return i.endBriefStop(ctx)
}
