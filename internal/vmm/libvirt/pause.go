package libvirt

import (
	"cmp"
	"context"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"

	"drainless/internal/platform/clock"
)

// libvirt can save a paused domain at any time, without a hook. So its disks must be stopped and connected.
//
// A paused QEMU that reconnects starts its disks, and does not stop them for a save. It would save the rings'
// old positions beside their new contents, and could not load that image. So such a connection is inert: it
// starts no device, and the agent closes it when the domain resumes. QEMU then reconnects within a second.

const (
	// stateTimeout bounds how long QEMU's main loop waits for libvirt's answer at a reconnect.
	stateTimeout          = 2 * time.Second
	handshakePollInterval = 10 * time.Millisecond
)

// isPausedByLease needs the mutex. libvirt answers no call about a domain while it waits for the lease server.
func (i *instance) isPausedByLease() bool {
	return !i.saved.Gate.HasGranted || i.saved.Gate.HasRequest() || i.releaseCount > 0
}

// isConnectionInert runs while QEMU waits for its first reply. A guest that may be running is not kept waiting for libvirtd.
func (i *instance) isConnectionInert() (isInert bool) {
	if i.driver.read(func() { isInert = i.isPausedByLease() }); !isInert {
		ctx, cancel := context.WithTimeout(i.ctx, stateTimeout)
		defer cancel()
		_ = i.useDomain(ctx, func(client *golibvirt.Libvirt, domain golibvirt.Domain) (err error) { // watchPauses asks again.
			isInert, err = isDomainPaused(client, domain)
			return err
		})
	}
	i.driver.update(func() {
		isInert = isInert || i.isPausedByLease()
		i.hasInertConnection, i.mayBePaused = i.hasInertConnection || isInert, true
	})
	return isInert
}

// releaseLease follows each stop of the vCPUs, and precedes the copy of a save that has caused it.
func (d *Driver) releaseLease(ctx context.Context, vmID uint64, pid int) error {
	ctx, cancel := context.WithTimeout(ctx, leaseTimeout)
	defer cancel()
	var i *instance
	var isMigrating bool
	if err := d.waitUntil(ctx, func() bool {
		if i = d.findByProcess(vmID, pid); i != nil {
			isMigrating = i.mayHaveJob
			i.releaseCount++
		}
		return i != nil
	}); err != nil {
		return errNoRight
	}
	defer d.update(func() {
		i.releaseCount--
		i.mayBePaused = i.mayBePaused || !isMigrating
	})
	if isMigrating || i.hasSocketHolder() {
		return nil
	}
	for i.config.HasMissedDisconnect != nil && i.config.HasMissedDisconnect() {
		if err := cmp.Or(i.ctx.Err(), clock.Sleep(ctx, handshakePollInterval)); err != nil {
			return err
		}
	}
	return i.startSocketHolder()
}

// endPause precedes a start of the vCPUs, or follows one that QEMU has made by itself.
func (i *instance) endPause() error {
	var hasInertConnection bool
	if i.driver.read(func() { hasInertConnection, i.hasInertConnection = i.hasInertConnection, false }); hasInertConnection {
		i.disconnectDisks()
	}
	return killSocketHolder(i.config.Directory)
}

func (i *instance) disconnectDisks() {
	for _, socket := range i.config.DuplicateDiskSockets() {
		_ = unix.Shutdown(int(socket.Fd()), unix.SHUT_RDWR) // It fails only if the connection has ended.
		socket.Close()
	}
}

// watchPauses corrects what was decided without libvirt's answer, or with one that was about to change.
func (i *instance) watchPauses() {
	for i.driver.waitUntil(i.ctx, func() (mayBePaused bool) {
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
		isPaused, err := isDomainPaused(client, domain)
		hasRunningDevice := i.config.Disks.CheckStopped() != nil
		switch {
		case err != nil:
			return err
		case !isPaused:
			return i.endPause()
		case hadRunningDevice && hasRunningDevice:
			i.disconnectDisks()
		}
		if hadRunningDevice = hasRunningDevice; clock.Sleep(i.ctx, maintenanceInterval) != nil {
			return i.ctx.Err()
		}
	}
}

func isDomainPaused(client *golibvirt.Libvirt, domain golibvirt.Domain) (bool, error) {
	state, _, err := client.DomainGetState(domain, 0)
	return golibvirt.DomainState(state) == golibvirt.DomainPaused, err
}
