//go:build libvirt

package libvirt

import (
	"fmt"
	"os"
	"slices"
	"syscall"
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

// The guest resets its only started disk many times a second, so each pause follows a stop of that disk.
func TestAReleasedSourceDoesNotRunAfterAResetOfItsLastDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 2).createDomain("database")
	d.boot()
	device := d.runInGuest("basename $(readlink /sys/block/vdc/device)")
	d.unbindDisks()
	d.runInGuest("cd /sys/bus/virtio/drivers/virtio_blk; (while :; do echo " + device + " >bind; echo " + device + " >unbind; sleep 0.1; done) >/dev/null 2>&1 &")
	for range 4 {
		require.Error(t, d.resumeReleasedSource(), "QEMU is killed before it answers")
	}
}

// resumeReleasedSource moves the domain, and returns the result of the monitor's `cont` on its source.
func (d *domain) resumeReleasedSource() error {
	source := d.migrateWithoutConfirmation()
	_, err := source.tryVirsh("qemu-monitor-command", d.name, "--hmp", "cont")
	d.WaitUntil("the source has ended", func() bool { return source.runVirsh("list", "--name") == "" && d.GetVM(d.name).MigrationId == 0 })
	d.forgetProcesses(source)
	return err
}

func TestAReloadedAgentFreezesNoSourceWithAStartedDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 2).createDomain("database")
	d.boot()
	require.NoError(t, d.host.agent.Replace(d.Context))
	d.host.waitUntilReady()
	source, statuses := d.host, make(chan string, 1)
	d.OnPhase(fault.PhasePaused, func() {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", source.findDomainPID(d.name)))
		statuses <- string(status)
	})
	d.migrate()
	require.Regexp(t, `State:\s+[RSD]`, <-statuses)
}

// forgetProcesses is for a QEMU that has reported RESUME, which precedes the start of its disks, and has waited for those in vain.
func (d *domain) forgetProcesses(h *host) {
	d.observer.update(func() {
		d.observer.processes = slices.DeleteFunc(d.observer.processes, func(p *qemuProcess) bool { return p.host == h })
	})
}

// The source has sent its memory, and waits for the destination's frozen libvirtd.
func TestASourceThatTheMonitorResumesBeforeTheHandoffKeepsItsGuest(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	for _, hasStartedDisk := range []bool{true, false} {
		t.Run(fmt.Sprint("hasStartedDisk=", hasStartedDisk), func(t *testing.T) {
			d := startCluster(t, 2).createDomain("database")
			if d.boot(); !hasStartedDisk {
				d.unbindDisks()
			}
			for _, stopsAgain := range []bool{false, true} {
				source, destination := d.host, d.getOtherHost()
				client := source.newCommand(d.Context, append([]string{"virsh"}, d.listMigrateArguments(destination.getURI(), "--p2p", "--bandwidth=1")...)...)
				d.WaitForSignal("memory is copied", d.startUntilCopy(client))
				require.NoError(t, destination.libvirtd.command.Process.Signal(syscall.SIGSTOP))
				source.runVirsh("migrate-setspeed", d.name, "10000")
				d.WaitUntil("the source has sent its memory", func() bool { return !d.observer.listProcesses(d.name)[1].migratedTime.IsZero() })
				d.WaitUntil("the monitor has resumed the source", func() bool {
					_, err := source.tryVirsh("qemu-monitor-command", d.name, "--hmp", "cont")
					return err == nil && d.observer.listProcesses(d.name)[0].isRunning
				})
				marker := fmt.Sprint(stopsAgain)
				if d.runInGuest("echo " + marker + " >/tmp/marker"); stopsAgain {
					source.runVirsh("qemu-monitor-command", d.name, "--hmp", "stop")
					d.WaitUntil("libvirt has seen the stop", func() bool { return source.runVirsh("domstate", d.name) == "paused" })
				}
				require.NoError(t, destination.libvirtd.command.Process.Signal(syscall.SIGCONT))
				require.Error(t, client.Wait(), "the destination has older memory")
				_, _ = source.tryVirsh("resume", d.name) // It may run already.
				require.Equal(t, "runs", d.waitForOutcome(faultCase{}))
				require.Equal(t, marker, d.runInGuest("cat /tmp/marker"))
			}
		})
	}
}

// Such a source is frozen, so libvirt notices its end only at its next poll.
func TestAGuestWithoutAStartedDiskReturnsAtOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 2).createDomain("database")
	d.boot()
	d.unbindDisks()
	const migrationCount = 8
	for range migrationCount {
		d.RunCommand("vm", "migrate", d.name, "--attempts=1")
	}
	require.Len(t, d.listMigrations(d.name), migrationCount)
}
