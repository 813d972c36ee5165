package libvirt

import (
	"cmp"
	"context"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"

	"drainless/internal/platform/clock"
	"drainless/internal/vmm/process"
)

// The monitor's `cont`, and a resume after the lease was detached, ask for no lease. Neither may run a source
// that has handed its guest over. QEMU starts its disks before its vCPUs, so that start takes the role of the request.
// A QEMU that has no disk to start is frozen instead. That would delay libvirt, so it is not done to the others.

const (
	// maxReleaseDelay is the time from the stop of a disk to the release of the lease, if one pause has caused both.
	// It matters for a guest that stops a disk without a reset.
	maxReleaseDelay = 200 * time.Millisecond
	// terminationPollInterval delays the end of a frozen source, but not its guest.
	terminationPollInterval = 10 * time.Millisecond
)

// hadStartedDisk reports whether the stop of the vCPUs in the current attempt has stopped a disk, which a resume would start.
func (i *instance) hadStartedDisk() bool {
	releaseTime := time.Now()
	i.driver.read(func() {
		if i.stopCount > i.stopCountAtAttempt {
			releaseTime = i.releaseTime
		}
	})
	return i.config.Disks.HasPausedDevice(releaseTime.Add(-maxReleaseDelay))
}

// watchResumes fails the current attempt if libvirt reports a resume before ctx ends. QEMU may have sent the memory by then.
// A guest with a started disk does not depend on it.
func (i *instance) watchResumes(ctx context.Context) {
	// The migration fails too if libvirtd does.
	_ = i.useDomain(ctx, func(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
		events, err := client.LifecycleEvents(ctx)
		if err != nil {
			return err
		}
		for event := range events {
			if event.Dom.UUID == domain.UUID && event.Event == int32(golibvirt.DomainEventResumed) {
				i.driver.read(func() {
					if ctx.Err() == nil {
						i.saved.Gate.RecordResume()
					}
				})
			}
		}
		return nil
	})
}

// freezeSource needs the mutex. It lasts until thawSource, also under the next agent.
func (i *instance) freezeSource() error {
	i.saved.IsHandedOver, i.saved.IsFrozen = true, true
	if err := i.saveState(); err != nil {
		return err
	}
	go i.watchTermination()
	return process.SignalRecorded(getPIDPath(i.config.Directory), unix.SIGSTOP)
}

// thawSource needs the mutex.
func (i *instance) thawSource() (err error) {
	if i.saved.IsFrozen {
		err = process.SignalRecorded(getPIDPath(i.config.Directory), unix.SIGCONT)
		i.saved.IsFrozen = err != nil
	}
	return err
}

// watchTermination kills a frozen source to which libvirt has sent SIGTERM.
func (i *instance) watchTermination() {
	for isFrozen := true; isFrozen && clock.Sleep(i.ctx, terminationPollInterval) == nil; {
		i.driver.read(func() {
			if isFrozen = i.saved.IsFrozen && !i.hasProcessExited; isFrozen && process.HasPendingSignal(i.pid, unix.SIGTERM) {
				_ = process.SignalRecorded(getPIDPath(i.config.Directory), unix.SIGKILL) // libvirt follows with its own.
			}
		})
	}
}

// WaitForStart implements vmm.ConnectionGuard. Unless the attempt is aborted, it ends with QEMU.
func (i *instance) WaitForStart(ctx context.Context) error {
	var leaseErr error
	err := i.driver.waitUntil(ctx, func() bool {
		if i.isMigrating && i.stopCount > i.stopCountAtAttempt {
			i.saved.Gate.RecordResume()
		}
		if i.isHandedOver && !i.hasBypassedLease {
			i.hasBypassedLease = true
			i.driver.notifyWaiters()
		}
		leaseErr = i.takeLease()
		return leaseErr != nil || !i.isHandedOver && !i.mustTakeLease()
	})
	return cmp.Or(err, leaseErr)
}

// guardReleasedSource stops a guest that has resumed without a start of a disk that the agent serves. It does not kill one that may be the only copy.
func (i *instance) guardReleasedSource(client *golibvirt.Libvirt, domain golibvirt.Domain, state golibvirt.DomainState) (err error) {
	var mustSuspend bool
	i.driver.update(func() {
		if i.isHandedOver && !i.saved.IsHandedOver {
			i.saved.IsHandedOver = true
			err = i.saveState()
		}
		if i.isHandedOver && state == golibvirt.DomainRunning && !i.hasBypassedLease {
			i.hasBypassedLease, mustSuspend = i.isDestroyed, !i.isDestroyed
		}
	})
	if mustSuspend {
		return client.DomainSuspend(domain)
	}
	return err
}
