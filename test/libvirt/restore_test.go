//go:build libvirt

package libvirt

import (
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const olderImagePath, latestImagePath = "/var/guest/older.save", "/var/guest/latest.save"

func (d *domain) saveToFile(path string) {
	d.host.runVirsh("save", d.name, path)
	d.waitForState(stateStopped)
}

func TestAResumeWithoutALeaseOutdatesTheImage(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 1).createDomain("database")
	d.boot()
	bootID, imageID := d.getBootID(), d.waitForImageID("")
	for _, restartsAgent := range []bool{false, true} {
		d.saveToFile(olderImagePath)
		d.host.runVirsh("restore", olderImagePath, "--paused")
		if restartsAgent {
			d.host.agent.Kill()
			d.restartAgent()
			d.host.waitUntilReady()
		}
		d.host.runVirsh("qemu-monitor-command", d.name, "--hmp", "cont")
		d.writeMarker("resumed")
		imageID = d.waitForImageID(imageID)
		d.saveToFile(latestImagePath)
		d.host.requireVirshError("have been used since", "restore", olderImagePath)
		d.host.runVirsh("restore", latestImagePath)
		imageID = d.waitForImageID(imageID)
		require.Equal(t, bootID, d.getBootID())
	}
}

func TestARestoreTellsANewDriverFromAnOlderImage(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 1).createDomain("database")
	d.boot()
	bootID, imageID := d.getBootID(), d.waitForImageID("")
	device := d.runInGuest("basename $(readlink /sys/block/vdc/device)")
	const driverPath = "/sys/bus/virtio/drivers/virtio_blk"

	t.Log("the guest starts a disk before libvirtd has finished the restore")
	d.runInGuest("echo " + device + " >" + driverPath + "/unbind")
	d.saveToFile(latestImagePath)
	frozen := make(chan struct{})
	d.observer.update(func() {
		d.observer.onResume = func() {
			assert.NoError(t, d.host.libvirtd.command.Process.Signal(syscall.SIGSTOP))
			close(frozen)
		}
	})
	client := d.host.newCommand(d.Context, "virsh", "restore", latestImagePath)
	require.NoError(t, client.Start())
	d.WaitForSignal("libvirtd is frozen", frozen)
	d.runInGuest("(sleep 1; echo " + device + " >" + driverPath + "/bind) >/dev/null 2>&1 &")
	time.Sleep(time.Second + *faultDuration)
	require.NoError(t, d.host.libvirtd.command.Process.Signal(syscall.SIGCONT))
	require.NoError(t, client.Wait())
	d.runInGuest("while [ ! -e /dev/vdc ]; do sleep 0.1; done")
	imageID = d.waitForImageID(imageID)

	t.Log("an older image whose rings are unused, with the XML of the latest one")
	d.runInGuest("echo 'echo mem >/sys/power/state; stty raw -echo clocal </dev/ttyS1; echo woken >/dev/console' >/tmp/deferred")
	d.WaitUntil("the guest is suspended", func() bool { return d.host.runVirsh("domstate", d.name) == "pmsuspended" })
	d.host.runVirsh("dompmwakeup", d.name)
	d.WaitUntil("the guest has woken", func() bool { return strings.Contains(d.readConsoles(), "woken") })
	d.saveToFile(olderImagePath)
	d.host.runVirsh("restore", olderImagePath)
	d.writeMarker("latest")
	d.waitForImageID(imageID)
	d.saveToFile(latestImagePath)
	const xmlPath = "/var/guest/latest.xml"
	writeFile(t, filepath.Join(d.host.directory, xmlPath), d.host.runVirsh("save-image-dumpxml", latestImagePath))
	output, err := d.host.tryVirsh("restore", olderImagePath, "--xml", xmlPath)
	require.Error(t, err, output)
	d.WaitUntil("the VM shows the cause", func() bool { return strings.Contains(d.GetVM(d.name).Reason, "older memory") })
	d.host.runVirsh("restore", latestImagePath)
	require.Equal(t, bootID, d.getBootID())
	d.requireMarker("latest")
}

func TestConcurrentChecksOfAHostPass(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs a cluster of its own")
	}
	t.Parallel()
	h := startCluster(t, 1).hosts[0]
	writeFile(t, filepath.Join(h.directory, "etc/libvirt/hooks/qemu.d/a-slow-hook"), "#!/bin/sh\nsleep 0.2\n")
	var group sync.WaitGroup
	for range 3 {
		group.Go(func() {
			output, err := h.tryProgram("drainless", "libvirt", "check")
			assert.NoError(t, err, output)
		})
	}
	group.Wait()
}
