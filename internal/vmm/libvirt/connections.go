package libvirt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"drainless/internal/platform/clock"
	"drainless/internal/vmm"
	"drainless/internal/vmm/libvirt/daemon"
	"drainless/internal/vmm/libvirt/hostapi"
	"drainless/internal/vmm/process"
	"drainless/internal/vmm/socketholder"
)

// stateTimeout bounds how long QEMU's main loop waits for libvirt's answer at a reconnect.
const stateTimeout = 2 * time.Second

// AdmitConnection implements vmm.ConnectionGuard.
func (i *instance) AdmitConnection(diskIndex int, socket *net.UnixConn) bool {
	var pid int
	var name string
	var isLaunching bool
	if i.driver.read(func() { pid, name, isLaunching = i.pid, i.saved.Name, i.saved.IsLaunching }); pid == 0 {
		pid = process.ReadLivePID(filepath.Join(daemon.StateDirectory, name+".pid")) // The hook "started" then names the missing lock manager.
	}
	// Every QEMU of the host can reach the socket.
	if !socketholder.IsPeer(socket, pid) || socketholder.WaitForMessage(socket) != nil {
		return false
	}
	isPaused, isInert := !isLaunching && i.isPausedAtReconnect(), false
	i.driver.update(func() {
		// A device may have outlasted QEMU's stop on a connection that the holder has ended. QEMU
		// reads its positions again only at the disconnect with which waitForResume ends this one.
		mayHaveOldBases := i.servedDisks[diskIndex]
		if i.holder != nil && !mayHaveOldBases && (isPaused || i.isPausedByLease()) {
			isInert = i.holder.ServeInert(socket) == nil
		} else if i.holder != nil {
			i.holder.ShareConnection(socket)
		}
		i.servedDisks[diskIndex], i.mayBePaused = !isInert, i.mayBePaused || !isLaunching
	})
	return !isInert
}

// isPausedAtReconnect does not keep a guest that may be running waiting for libvirtd.
func (i *instance) isPausedAtReconnect() (isPaused bool) {
	if i.driver.read(func() { isPaused = i.isPausedByLease() }); isPaused {
		return true
	}
	ctx, cancel := context.WithTimeout(i.ctx, stateTimeout)
	defer cancel()
	var state int32
	if err := i.useDomain(ctx, func(client *golibvirt.Libvirt, domain golibvirt.Domain) (err error) {
		state, _, err = client.DomainGetState(domain, 0)
		return err
	}); err != nil {
		var id uuid.UUID
		i.driver.read(func() { id = i.saved.UUID })
		return i.getHolderStatus().IsPaused || hostapi.HasPauseMark(hostapi.SocketPath, id) // watchPauses asks again.
	}
	return golibvirt.DomainState(state) == golibvirt.DomainPaused
}

func (i *instance) disconnectDisks() {
	i.driver.read(func() { clear(i.servedDisks) })
	for _, socket := range i.config.DuplicateDiskSockets() {
		_ = unix.Shutdown(int(socket.Fd()), unix.SHUT_RDWR) // It fails only if the connection has ended.
		socket.Close()
	}
}

// waitForDisks returns once the agent serves every disk, which takes up to a second after its start.
func (i *instance) waitForDisks(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leaseTimeout)
	defer cancel()
	for i.config.Disks.HasMissedDisconnect() {
		if clock.Sleep(ctx, handshakePollInterval) != nil {
			return fmt.Errorf("QEMU has not connected all %d disks of the VM within %s; attach again any that virsh has detached", len(i.config.Spec.Disks), leaseTimeout)
		}
	}
	return nil
}

// publishSockets points the paths in the domain's XML at this instance.
func (i *instance) publishSockets() error {
	for link, socket := range i.saved.SocketsByLink {
		// The mode of the directory restricts the access to QEMU's group.
		if err := errors.Join(os.Chmod(socket, 0o666), socketholder.ReplaceLink(link, socket)); err != nil {
			return err
		}
	}
	return nil
}

// getHolderStatus returns the zero value while no holder answers.
func (i *instance) getHolderStatus() (status socketholder.Status) {
	var holder *socketholder.Client
	if i.driver.read(func() { holder = i.holder }); holder != nil {
		status, _ = holder.GetStatus()
	}
	return status
}

// startHolder follows the creation of QEMU's devices, which needs the agent's own answers.
func (i *instance) startHolder() {
	_ = i.connectHolder() // superviseHolder tries again, and the guest does not depend on it.
	go i.superviseHolder()
}

func (i *instance) connectHolder() error {
	pid, pidfd, err := process.OpenRecorded(getPIDPath(i.config.Directory))
	if pidfd == nil {
		return cmp.Or(err, vmm.ErrNotRunning)
	}
	defer pidfd.Close()
	config := socketholder.DomainConfig{Directory: i.config.Directory, PID: pid, SocketsByLink: i.saved.SocketsByLink, DaemonPIDPath: daemon.PIDPath}
	holder, err := socketholder.Connect(i.ctx, config, pidfd)
	if err != nil {
		return err
	}
	i.driver.update(func() { i.holder, i.mayBePaused = holder, true })
	for _, socket := range i.config.DuplicateDiskSockets() {
		holder.ShareConnection(socket)
		socket.Close()
	}
	return nil
}

// superviseHolder replaces a holder that has ended, until Close.
func (i *instance) superviseHolder() {
	for {
		var holder *socketholder.Client
		if i.driver.read(func() { holder = i.holder }); holder != nil {
			select {
			case <-holder.Done():
			case <-i.ctx.Done():
				holder.Close()
			}
			i.driver.read(func() { i.holder = nil })
		}
		if clock.Sleep(i.ctx, maintenanceInterval) != nil {
			return
		}
		if i.connectHolder() == nil {
			_ = i.publishSockets() // It has succeeded before.
		}
	}
}

// adoptConnections lets the disks of a running guest reconnect without the delay of watchPauses.
// Those of a paused one are disconnected if the socket holder has ended too.
func (i *instance) adoptConnections() {
	var stopCount uint64
	var isInJob bool
	i.driver.read(func() {
		stopCount, i.isReconnectDue = i.stopCount, true
		isInJob = i.saved.IsLaunching || i.isHandedOver || i.saved.IsIncoming && !i.saved.HasStarted
	})
	if !i.isPausedAtReconnect() {
		i.endPauseUnlessStopped(stopCount)
	} else if !isInJob && !i.areDisksConnected() {
		_ = i.useDomain(i.ctx, i.reconnectInJob) // QEMU reconnects either way.
	}
}

// killOldSocketHolder ends the process that has the connections of a domain that was paused under release 0.4.0.
func killOldSocketHolder(directory string) error {
	return process.SignalRecorded(filepath.Join(directory, "holder.pid"), unix.SIGKILL)
}
