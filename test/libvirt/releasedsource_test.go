//go:build libvirt

package libvirt

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/fault"
)

func TestMigrationsOfAGuestWithoutAStartedDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 2).createDomain("database")
	persistentXML := d.host.runVirsh("dumpxml", d.name, "--inactive", "--migratable")
	d.boot()
	bootID := d.getBootID()
	d.writeMarker("first")
	d.unbindDisks()

	t.Log("its image needs no id after a migration")
	d.migrate()
	d.define(d.host, persistentXML)
	d.host.runVirsh("save", d.name, latestImagePath, "--xml", "/var/guest/"+d.name+".xml")
	d.waitForState(stateStopped)
	d.host.runVirsh("restore", latestImagePath)

	for _, f := range []faultCase{{"kill", "destination", "qemu", fault.PhasePaused}, {"kill", "source", "agent", fault.PhasePaused}, {"cut", "", "connection", fault.PhasePaused}} {
		t.Log(f, d.migrateWithFault(f))
		require.Equal(t, "runs", d.waitForOutcome(f))
		require.Equal(t, bootID, d.getBootID())
	}

	t.Log("the monitor resumes a source that has handed its guest over")
	source := d.migrateWithoutConfirmation()
	output, err := source.tryVirsh("qemu-monitor-command", d.name, "--hmp", "cont")
	require.Error(t, err, "QEMU is killed before it answers: %s", output)
	d.bindDisks()
	d.requireMarker("first")
}
