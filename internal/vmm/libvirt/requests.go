package libvirt

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/libvirt/gate"
	"drainless/internal/vmm/libvirt/hostapi"
	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/pidfile"
)

const (
	// leaseTimeout is below that of the lease server, so that libvirt gets the reason.
	leaseTimeout = 8 * time.Second
	// releaseTimeout bounds the time between the exit of QEMU and the hook "release", and that hook's wait.
	releaseTimeout = 5 * time.Second
)

// reasonSaved is the reason of the hook "release" after a save.
const reasonSaved = "saved"

var errNoRight = errors.New("drainless: this host does not have the right to run the VM; 'drainless vm show' has the reason")

func (d *Driver) handleRequest(ctx context.Context, request hostapi.Request) error {
	switch request.Operation {
	case hostapi.Ping:
		return d.CheckHealth(ctx)
	case hostapi.Register:
		return d.registerProcess(request.UUID, request.PID)
	case hostapi.Acquire:
		return d.acquireLease(ctx, request.VMID, request.PID)
	case hostapi.Reconnect:
		return d.reconnectDisks(ctx, request.VMID, request.PID)
	case hostapi.ReleaseLease:
		d.recordPause(request.VMID, request.PID)
		return d.releaseLease(ctx, request.VMID, request.PID)
	}
	domain, err := domainxml.Parse(request.XML)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	switch request.Operation {
	case hostapi.Migrate, hostapi.Restore:
		return d.announceStart(domain, request.Operation == hostapi.Migrate)
	case hostapi.Prepare:
		return d.prepareDomain(ctx, domain)
	case hostapi.Started:
		return d.finishStart(ctx, domain, request.Stamps)
	case hostapi.Release:
		d.releaseDomain(ctx, domain, request.Reason)
		return nil
	}
	return fmt.Errorf("the operation %.100q is unknown", request.Operation)
}

// findByUUID needs the mutex. libvirt releases a domain before it prepares it again.
func (d *Driver) findByUUID(id string) *instance {
	return d.findInstance(func(i *instance) bool {
		return i.isClaimed() && i.saved.UUID.String() == id && i.endReason == "" && !i.hasExited
	})
}

// findByProcess needs the mutex.
func (d *Driver) findByProcess(vmID uint64, pid int) *instance {
	return d.findInstance(func(i *instance) bool { return i.config.Spec.Id == vmID && i.pid == pid && pid != 0 })
}

func (d *Driver) registerProcess(id string, pid int) (err error) {
	d.update(func() {
		i := d.findByUUID(id)
		if i == nil || i.pid != 0 || i.isDestroyed {
			err = errNoRight
			return
		}
		var pidfd *os.File
		if err = pidfile.Record(getPIDPath(i.config.Directory), pid); err == nil {
			i.pid, pidfd, err = process.OpenRecorded(getPIDPath(i.config.Directory))
		}
		if pidfd != nil {
			go i.watchProcess(pidfd)
		}
	})
	return err
}

// acquireLease also waits for an instance that a restarted agent has yet to adopt.
func (d *Driver) acquireLease(callerCtx context.Context, vmID uint64, pid int) error {
	ctx, cancel := context.WithTimeout(callerCtx, leaseTimeout)
	defer cancel()
	var i *instance
	var err error
	if d.waitUntil(ctx, func() bool {
		if i = d.findByProcess(vmID, pid); i == nil || callerCtx.Err() != nil || ctx.Err() != nil { // A grant that libvirt never gets would leave in doubt whether the guest has run.
			return false
		}
		hadRequest, hadGranted := i.saved.Gate.HasRequest(), i.saved.Gate.HasGranted
		var decision gate.Decision
		if decision, err = i.requestLease(); decision != gate.Wait || !hadRequest {
			d.notifyWaiters()
		}
		if decision == gate.Grant {
			if i.isArrivalGrantUnsent = i.saved.IsIncoming && !hadGranted; i.isArrivalGrantUnsent {
				hostapi.AfterReply(callerCtx, i.finishArrivalGrant)
			}
		}
		return decision != gate.Wait
	}) != nil {
		return errNoRight
	}
	if err == nil {
		d.read(i.endPause)
		_ = killOldSocketHolder(i.config.Directory) // It also ends at QEMU's next message.
	}
	return err
}

// finishArrivalGrant withdraws the first grant to an incoming guest if libvirt has not got it, so that the source can resume.
func (i *instance) finishArrivalGrant(isSent bool) {
	i.driver.update(func() {
		if previous := i.saved; i.isArrivalGrantUnsent && !isSent && i.isUsable() {
			if i.saved.Gate.HasGranted, i.saved.ImageID = false, 0; i.saveState() != nil {
				i.saved = previous
			}
		}
		i.isArrivalGrantUnsent = false
	})
}

// requestLease needs the mutex.
func (i *instance) requestLease() (gate.Decision, error) {
	previous := i.saved
	if !previous.Gate.HasGranted && !previous.Gate.HasRequest() {
		if err := i.checkProcess(); err != nil {
			return gate.Deny, err
		}
	}
	switch decision := i.saved.Gate.Request(); decision {
	case gate.Wait:
		return decision, nil
	case gate.Deny:
		return decision, errNoRight
	}
	if i.saved.IsStampCurrent = false; !previous.Gate.HasGranted {
		i.saved.ImageID = i.createFirstImageID()
		if err := i.saveState(); err != nil {
			i.saved = previous
			return gate.Deny, err
		}
	} else if previous.IsStampCurrent {
		_ = i.saveState() // It matters only if the agent ends before the next start of a disk.
	}
	i.isReconnectDue = false
	i.updateHolds()
	i.config.Disks.BeginResume()
	if !i.saved.IsIncoming || i.saved.HasStarted {
		i.requestMaintenance()
	}
	return gate.Grant, nil
}

// checkProcess needs the mutex. It keeps a guest that boots from taking the role of one that arrives, and the reverse.
func (i *instance) checkProcess() error {
	commandLine, err := i.readCommandLine()
	if err == nil && isLoadingMemory(commandLine) != (i.saved.IsIncoming || i.saved.RestoredImageID != 0) {
		return errors.New("drainless: QEMU was started for another operation than the hook announced, such as the revert to a snapshot; a start, migration or restore can be repeated")
	}
	return err
}

func isLoadingMemory(commandLine []byte) bool {
	return bytes.Contains(commandLine, []byte("\x00-incoming\x00"))
}

// readCommandLine needs the mutex.
func (i *instance) readCommandLine() ([]byte, error) {
	return os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", i.pid))
}

// finishStart holds an incoming migration until its source is ready.
func (d *Driver) finishStart(ctx context.Context, domain *domainxml.Domain, stamps []uint64) (err error) {
	var i *instance
	var onTaps func()
	var wasLaunching bool
	d.update(func() {
		switch i = d.findByUUID(domain.UUID); {
		case i == nil:
			err = errNoRight
		case i.pid == 0:
			err = errors.New("libvirt has not registered the domain with the lease server, so it could run on two hosts; run 'drainless libvirt check'")
		default:
			if err = i.checkProcess(); err != nil {
				return // The guest never runs, so the VM's image stays current.
			}
			if err = i.checkStamps(stamps); err != nil {
				i.refusal = err
				return
			}
			wasLaunching, i.saved.IsLaunching = i.saved.IsLaunching, false
			if i.saved.Taps = domain.ListTaps(); !i.saved.Gate.HasGranted {
				i.saved.ImageID = i.saved.RestoredImageID // The monitor could boot this paused guest without a lease.
			}
			i.updateHolds()
			onTaps, err = i.onTaps, i.saveState()
		}
	})
	if err != nil {
		return err
	}
	if wasLaunching {
		i.startHolder()
	}
	if onTaps(); !i.config.IsIncoming {
		return nil
	}
	d.update(func() { i.hasProcess = true })
	var isStarted bool
	err = d.waitUntil(ctx, func() bool {
		isStarted = i.mayReceive
		return isStarted || !i.isUsable()
	})
	if !isStarted {
		return errors.Join(errors.New("the source has not begun the handoff; 'drainless migration list' has the reason"), err)
	}
	go i.watchIncoming()
	return nil
}

// releaseDomain returns once the copy has ended, so that the next start finds the VM stopped, and a saved image outlasts a reboot.
func (d *Driver) releaseDomain(ctx context.Context, domain *domainxml.Domain, reason string) {
	var i *instance
	var awaitsSourceError bool
	d.update(func() {
		if i = d.findByUUID(domain.UUID); i != nil {
			awaitsSourceError = i.awaitsSourceError()
			if i.endReason = cmp.Or(reason, "unknown"); i.pid == 0 {
				i.markExited(i.endReason)
			}
			if reason == reasonSaved {
				d.unstoredImages[i.config.Directory] = true
			}
		}
	})
	if i == nil || reason == reasonMigrated || awaitsSourceError {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	defer d.update(func() { delete(d.unstoredImages, i.config.Directory) })
	_ = d.waitUntil(ctx, func() bool { // The next start then waits.
		return d.instances[i.config.Directory] != i && !d.unstoredImages[i.config.Directory] || i.isMigrating
	})
}
