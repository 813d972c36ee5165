package libvirt

import (
	"cmp"
	"context"

	golibvirt "github.com/digitalocean/go-libvirt"
)

// The monitor's `cont`, and a resume after the lease was detached, ask for no lease. Neither may run a source
// that has handed its guest over. QEMU starts its disks before its vCPUs, so that start takes the role of the request.

// WaitForStart implements vmm.ConnectionGuard. Unless the attempt is aborted, it ends with QEMU.
func (i *instance) WaitForStart(ctx context.Context) error {
	var leaseErr error
	err := i.driver.waitUntil(ctx, func() bool {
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
