//go:build libvirt

package libvirt

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/knownissue"
)

// Only --allow-unsafe-vmms lets such a domain start.
func TestASaveOfAPausedDomainWithoutItsAgentAndHolder(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 1).createDomain("database")
	d.skipUnlessSaveCanCrash()
	d.boot()
	d.suspendWithoutAgentAndHolder()
	output, err := d.host.tryVirsh("managedsave", d.name)
	var violation error
	if err != nil && d.host.runVirsh("domstate", d.name) == "shut off" {
		violation = fmt.Errorf("the save has ended the guest: %.100s", output)
	}
	d.restartAgent()
	knownissue.ExpectFailure(t, "save-in-paused-reconnect", violation)
}

// The guest clears the bus master bit of its only started disk many times a second.
func TestAReleasedSourceWhoseGuestHasDisabledItsLastDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	const maxMigrationCount = 20
	d := startCluster(t, 2).createDomain("database")
	d.boot()
	device := d.runInGuest("basename $(readlink /sys/block/vdc/device)")
	d.unbindDisks()
	d.runInGuest("cd /sys/bus/virtio/drivers/virtio_blk; config=$(readlink -f ../../devices/" + device + ")/../config; (while :; do echo " + device + " >bind; " +
		`printf '\3' | dd of=$config bs=1 seek=4; sleep 0.1; echo ` + device + ` >unbind; printf '\7' | dd of=$config bs=1 seek=4; done) >/dev/null 2>&1 &`)
	var violation error
	for index := 0; index < maxMigrationCount && violation == nil; index++ {
		if d.resumeReleasedSource() == nil {
			violation = errors.New("the monitor has resumed the source")
		}
	}
	knownissue.ExpectFailure(t, "released-source-without-bus-master", violation)
}

// Preallocated memory without a VGA device has no stamp, and the older guest has no started disk whose ring could differ.
func TestARelabeledImageWithoutAStamp(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 1).createDomain("database")
	d.define(d.host, strings.Replace(d.xml, "</memoryBacking>", "<allocation mode='immediate'/></memoryBacking>", 1))
	d.boot()
	imageID := d.waitForImageID("")
	d.runInGuest("echo older >/tmp/marker")
	d.unbindDisks()
	d.saveToFile(olderImagePath)
	d.host.runVirsh("restore", olderImagePath)
	d.waitForImageID(imageID)
	d.bindDisks()
	d.writeMarker("latest")
	d.runInGuest("echo latest >/tmp/marker")
	d.unbindDisks()
	d.saveToFile(latestImagePath)
	var violation error
	if _, err := d.host.tryVirsh("restore", olderImagePath, "--xml", d.storeXML("latest", "save-image-dumpxml", latestImagePath)); err == nil {
		require.Equal(t, "older", d.runInGuest("cat /tmp/marker"))
		d.bindDisks()
		d.requireMarker("latest")
		violation = errors.New("the older memory runs on the newer disks")
	}
	knownissue.ExpectFailure(t, "relabeled-image-without-stamp", violation)
}

// The source's frozen libvirtd delays the event of the resume, which otherwise takes milliseconds.
func TestAResumeOfASourceWithoutAStartedDiskJustBeforeTheHandoff(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 2).createDomain("database")
	d.boot()
	d.runInGuest("echo copied >/tmp/marker")
	d.unbindDisks()
	source, destination := d.host, d.getOtherHost()
	client := source.newCommand(d.Context, append([]string{"virsh"}, d.listMigrateArguments(destination.getURI(), "--bandwidth=1")...)...)
	d.WaitForSignal("memory is copied", d.startUntilCopy(client))
	require.NoError(t, destination.libvirtd.command.Process.Signal(syscall.SIGSTOP))
	source.runVirsh("migrate-setspeed", d.name, "10000")
	d.WaitUntil("libvirt has finished the source's phase", func() bool {
		status, _ := os.ReadFile(source.getPath("/run/libvirt/qemu/" + d.name + ".xml"))
		return strings.Contains(string(status), "phase='perform3_done'")
	})
	source.runVirsh("domstate", d.name) // libvirtd has sent that phase's reply by its end.
	require.NoError(t, source.libvirtd.command.Process.Signal(syscall.SIGSTOP))
	sourceProcess := d.observer.listProcesses(d.name)[0]
	setRunning := func(command string, expected bool) {
		_, err := fmt.Fprintf(sourceProcess.monitor, `{"execute":%q}`, command)
		require.NoError(t, err)
		d.WaitUntil("the source has executed "+command, func() bool { return d.observer.listProcesses(d.name)[0].isRunning == expected })
	}
	setRunning("cont", true)
	d.runInGuest("echo resumed >/tmp/marker")
	setRunning("stop", false)
	require.NoError(t, destination.libvirtd.command.Process.Signal(syscall.SIGCONT))
	d.WaitUntil("the destination runs or has ended", func() bool {
		processes := d.observer.listProcesses(d.name)
		return len(processes) < 2 || processes[1].isRunning
	})
	require.NoError(t, source.libvirtd.command.Process.Signal(syscall.SIGCONT))
	if client.Wait() != nil {
		_, _ = source.tryVirsh("resume", d.name) // It may run already.
	}
	require.Equal(t, "runs", d.waitForOutcome(faultCase{}))
	var violation error
	if marker := d.runInGuest("cat /tmp/marker"); marker != "resumed" {
		violation = fmt.Errorf("the guest's file has %q, expected what it wrote after the resume", marker)
	}
	knownissue.ExpectFailure(t, "resume-at-handoff-without-disk", violation)
}
