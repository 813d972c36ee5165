package libvirt

import (
	"cmp"
	"context"
	"errors"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"

	"drainless/internal/platform/clock"
	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/libvirt/hostapi"
)

// libvirt can save a paused domain at any time, without a hook. So its disks must be stopped and connected.
//
// A paused QEMU that reconnects starts its disks, and does not stop them for a save. It would save the rings'
// old positions beside their new contents, and could not load that image. So such a connection is inert: the
// socket holder serves it, and closes it when the domain resumes. QEMU then reconnects within a second.

const handshakePollInterval = 10 * time.Millisecond

// isPausedByLease needs the mutex. libvirt answers no call about a domain while it waits for the lease server.
func (i *instance) isPausedByLease() bool {
	return !i.saved.Gate.HasGranted || i.saved.Gate.HasRequest() || i.releaseCount > 0 || i.isHandedOver
}

// releaseLease follows each stop of the vCPUs, and precedes the copy of a save or migration that has caused it.
func (d *Driver) releaseLease(ctx context.Context, vmID uint64, pid int) error {
	ctx, cancel := context.WithTimeout(ctx, leaseTimeout)
	defer cancel()
	var i *instance
	if err := d.waitUntil(ctx, func() bool {
		if i = d.findByProcess(vmID, pid); i != nil {
			i.releaseCount++
			i.stopCount, i.releaseTime = i.stopCount+1, time.Now()
			i.beginPause()
		}
		return i != nil
	}); err != nil {
		return errNoRight
	}
	defer d.update(func() {
		i.releaseCount--
		i.mayBePaused = true
	})
	for !i.isReadyForSave() {
		if err := cmp.Or(i.ctx.Err(), clock.Sleep(ctx, handshakePollInterval)); err != nil {
			return err
		}
	}
	return nil
}

// reconnectInJob keeps a save out of the second in which a paused domain reconnects. libvirt runs one job
// of a domain at a time, and asks the lease server within the job that attaches a lease. That one is never granted.
func (i *instance) reconnectInJob(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
	err := client.DomainAttachDeviceFlags(domain, domainxml.FormatReconnectLease(i.config.Spec.Id), uint32(golibvirt.DomainDeviceModifyLive))
	if refusal, isRefused := errors.AsType[golibvirt.Error](err); !isRefused || refusal.Code == uint32(golibvirt.ErrOperationTimeout) {
		return err // Another job is open, which may be a save.
	}
	if i.takeDueReconnect() && i.config.Disks.CheckStopped() != nil { // The lease server is down, or of release 0.4.0.
		i.disconnectDisks()
	}
	return nil
}

func (i *instance) takeDueReconnect() (isDue bool) {
	i.driver.read(func() { isDue, i.isReconnectDue = i.isReconnectDue, false })
	return isDue
}

// reconnectDisks runs in the job of reconnectInJob, which a resume may have preceded.
func (d *Driver) reconnectDisks(ctx context.Context, vmID uint64, pid int) error {
	var i *instance
	if d.read(func() { i = d.findByProcess(vmID, pid) }); i == nil || !i.takeDueReconnect() {
		return nil
	}
	return d.releaseLease(ctx, vmID, pid)
}

// isReadyForSave makes no call in the usual case, which is in the pause of a migration.
func (i *instance) isReadyForSave() bool {
	var hasEnded, mayHaveJob bool
	i.driver.read(func() {
		hasEnded, mayHaveJob = i.hasProcessExited || i.isDestroyed || i.saved.IsLaunching, i.mayHaveJob
	})
	switch {
	case hasEnded:
		return true
	case !mayHaveJob && i.config.Disks.CheckStopped() != nil: // After a failed migration, QEMU starts the devices by itself.
		i.disconnectDisks()
		return false
	}
	return i.areDisksConnected()
}

func (i *instance) areDisksConnected() bool {
	return !i.config.Disks.HasMissedDisconnect() || i.getHolderStatus().ConnectionCount >= len(i.config.Spec.Disks)
}

// beginPause needs the mutex.
func (i *instance) beginPause() {
	if i.holder != nil && i.isHandedOver {
		i.holder.HandOver()
	} else if i.holder != nil {
		i.holder.Pause()
	}
}

// endPause needs the mutex. It precedes a start of the vCPUs, or follows one that QEMU has made by itself.
func (i *instance) endPause() {
	if i.holder != nil {
		i.holder.Resume()
	}
	hostapi.RemovePauseMark(hostapi.SocketPath, i.saved.UUID)
}

// watchPauses corrects what was decided without libvirt's answer, or with one that was about to change.
func (i *instance) watchPauses() {
	for i.driver.waitUntil(i.ctx, func() (mayBePaused bool) {
		if i.saved.IsIncoming && !i.saved.HasStarted {
			return false // The calls would occupy libvirtd's workers while it waits for a hook or the lease.
		}
		mayBePaused, i.mayBePaused = i.mayBePaused, false
		return mayBePaused
	}) == nil {
		for isResumed := false; !isResumed && clock.Sleep(i.ctx, maintenanceInterval) == nil; {
			isResumed = i.useDomain(i.ctx, i.waitForResume) == nil
		}
	}
}

func (i *instance) waitForResume(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
	// A resume starts the devices before libvirt reports it, so one sample of a running device proves nothing.
	for hadRunningDevice := false; ; {
		var stopCount uint64
		var wasHandedOver, lackedLease bool
		i.driver.read(func() {
			stopCount, wasHandedOver, lackedLease, i.isReconnectDue = i.stopCount, i.isHandedOver, i.mustTakeLease(), true
		})
		rawState, reason, err := client.DomainGetState(domain, 0)
		state, hasRunningDevice := golibvirt.DomainState(rawState), i.config.Disks.CheckStopped() != nil
		switch {
		case err != nil:
			return err
		case wasHandedOver:
			if err := i.guardReleasedSource(client, domain, state); err != nil {
				return err
			}
		case lackedLease && state == golibvirt.DomainRunning: // The guest has started no disk that the agent serves.
			if i.driver.read(func() { err = i.takeLease() }); err != nil {
				return err
			}
		case state != golibvirt.DomainPaused:
			i.endPauseUnlessStopped(stopCount)
			return nil
		case hadRunningDevice && hasRunningDevice:
			if err := i.reconnectInJob(client, domain); err != nil {
				return err
			}
		case golibvirt.DomainPausedReason(reason) == golibvirt.DomainPausedAPIError:
			i.requestMaintenance() // The lease server was down at a resume.
		default:
			i.driver.read(i.beginPause)
		}
		if hadRunningDevice = hasRunningDevice; clock.Sleep(i.ctx, maintenanceInterval) != nil {
			return i.ctx.Err()
		}
	}
}

// endPauseUnlessStopped takes the stopCount from before the domain was seen to run.
func (i *instance) endPauseUnlessStopped(stopCount uint64) {
	i.driver.read(func() {
		if i.stopCount == stopCount && !i.isPausedByLease() {
			i.endPause()
		}
	})
}
