package libvirt

import (
	"errors"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"

	"drainless/internal/platform/clock"
)

const maintenanceInterval = 250 * time.Millisecond

var errJobOpen = errors.New("the domain has an open job")

func (i *instance) requestMaintenance() {
	select {
	case i.maintenanceRequests <- struct{}{}:
	default:
	}
}

// runMaintenance makes the calls to libvirt that follow a start of the vCPUs or a failed attempt, and repeats them until they succeed.
func (i *instance) runMaintenance() {
	for {
		select {
		case <-i.maintenanceRequests:
		case <-i.ctx.Done():
			return
		}
		i.repeatCall(i.replaceImageID)
		i.repeatCall(i.enableAutostart)
		i.repeatCall(i.resumeStrandedDomain)
	}
}

// repeatCall gives up once the gate is closed. The Resume that opens it requests the call again.
func (i *instance) repeatCall(call func(*golibvirt.Libvirt, golibvirt.Domain) error) {
	for isOpen := false; ; {
		if i.driver.read(func() { isOpen = i.saved.Gate.IsOpen() }); !isOpen || i.useDomain(i.ctx, call) == nil || clock.Sleep(i.ctx, maintenanceInterval) != nil {
			return
		}
	}
}

// enableAutostart follows the arrival, with which the domain becomes persistent.
func (i *instance) enableAutostart(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
	var isNeeded bool
	if i.driver.read(func() { isNeeded = i.saved.NeedsAutostart && i.saved.HasStarted }); !isNeeded {
		return nil
	}
	isPersistent, err := client.DomainIsPersistent(domain)
	if err == nil && isPersistent != 0 {
		err = client.DomainSetAutostart(domain, 1)
	}
	if err == nil {
		i.driver.update(func() {
			i.saved.NeedsAutostart = false
			err = i.saveState()
		})
	}
	return err
}

// resumeStrandedDomain resumes a source that libvirt has left paused, because it does not know
// how the migration has ended or was denied the lease. A domain that an operator has paused stays so.
func (i *instance) resumeStrandedDomain(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
	var hasRun bool
	if i.driver.read(func() { hasRun = i.saved.Gate.HasGranted }); !hasRun {
		return nil // A restore that stays paused has the reason of a migration too.
	}
	if jobType, _, err := client.DomainGetJobStats(domain, 0); err != nil {
		return err
	} else if golibvirt.DomainJobType(jobType) != golibvirt.DomainJobNone {
		return errJobOpen
	}
	state, reason, err := client.DomainGetState(domain, 0)
	if pausedReason := golibvirt.DomainPausedReason(reason); err == nil && golibvirt.DomainState(state) == golibvirt.DomainPaused &&
		(pausedReason == golibvirt.DomainPausedMigration || pausedReason == golibvirt.DomainPausedAPIError) {
		return client.DomainResume(domain)
	}
	return err
}
