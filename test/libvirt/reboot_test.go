//go:build libvirt

package libvirt

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/knownissue"
)

// libvirt needs the domain's job to reset a guest that has shut down for `virsh reboot`, and the migration has it.
func TestARebootWhoseShutdownEndsDuringAMigration(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits 30 s for libvirt's job timeout")
	}
	t.Parallel()
	d := startCluster(t, 2).createDomain("database")
	d.boot()
	d.runInGuest(`printf '#!/bin/sh\nwhile [ ! -e /tmp/copying ]; do sleep 0.1; done; sleep 1; poweroff -f\n' >/etc/acpi/PWRF/00000080`)
	d.host.runVirsh("reboot", d.name)
	migration := d.NewCommand(d.Context, "vm", "migrate", d.name, "--attempts=1", "--bandwidth=1MiB")
	require.NoError(t, migration.Start())
	d.WaitUntil("memory is copied", func() bool { return strings.Contains(d.host.runVirsh("domjobinfo", d.name), "Memory processed") })
	d.runInGuest("touch /tmp/copying")
	_ = migration.Wait() // A failed move is permitted.
	var violation error
	d.WaitUntil("the guest has booted again or has ended", func() bool {
		if d.GetVM(d.name).State == stateStopped {
			violation = errors.New("the VM is stopped instead of rebooted")
		}
		return violation != nil || strings.Count(d.readConsoles(), "guest ready") > 1
	})
	knownissue.ExpectFailure(t, "drain-turns-reboot-into-shutdown", violation)
}
