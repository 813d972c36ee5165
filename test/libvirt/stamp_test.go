//go:build libvirt

package libvirt

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

// storeXML returns the path of a file with the output of virsh.
func (d *domain) storeXML(name string, arguments ...string) string {
	path := "/var/guest/" + name + ".xml"
	writeFile(d.T, filepath.Join(d.host.directory, path), d.host.runVirsh(arguments...))
	return path
}

func (d *domain) waitForEnd() {
	d.WaitUntil("the VM has ended", func() bool {
		state := d.GetVM(d.name).State
		return state == stateStopped || state == apiv1.VmState_VM_STATE_LOST
	})
}

func (d *domain) unbindDisks() {
	d.runInGuest("for disk in vdb vdc; do basename $(readlink /sys/block/$disk/device) | tee -a /tmp/unbound >/sys/bus/virtio/drivers/virtio_blk/unbind; done")
}

func (d *domain) bindDisks() {
	d.runInGuest("for device in $(cat /tmp/unbound); do echo $device >/sys/bus/virtio/drivers/virtio_blk/bind; done; rm /tmp/unbound; while [ ! -e /dev/vdc ]; do sleep 0.1; done")
}

// clearVideoWindow overwrites the stamps in the monochrome window, since the domain has no VGA device that would cover it.
func (d *domain) clearVideoWindow() {
	const readStampCommand = "devmem 0xb7fc0 64"
	stamp := d.runInGuest(readStampCommand)
	d.runInGuest("dd if=/dev/zero of=/dev/mem bs=4096 seek=176 count=8")
	require.NotEqual(d.T, stamp, d.runInGuest(readStampCommand))
}

func TestASaveWithOtherXML(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 1).createDomain("database")
	persistentPath := d.storeXML("persistent", "dumpxml", d.name, "--inactive", "--migratable")
	d.boot()
	bootID := d.getBootID()
	d.waitForImageID("")
	stalePath := d.storeXML("stale", "dumpxml", d.name, "--migratable")
	saveWithXML := func(imagePath, xmlPath string) {
		d.host.runVirsh("save", d.name, imagePath, "--xml", xmlPath)
		d.waitForState(stateStopped)
	}
	for _, xmlPath := range []string{persistentPath, stalePath} {
		t.Log(xmlPath)
		saveWithXML(olderImagePath, xmlPath)
		d.host.runVirsh("restore", olderImagePath)
		d.writeMarker(xmlPath)
		saveWithXML(latestImagePath, xmlPath)
		d.host.requireVirshError("have been used since this image was saved", "restore", olderImagePath)
		d.waitForState(stateStopped)
		d.host.runVirsh("restore", latestImagePath)
		d.requireMarker(xmlPath)
	}

	t.Log("a guest that has overwritten its stamp")
	d.clearVideoWindow()
	saveWithXML(latestImagePath, persistentPath)
	d.host.runVirsh("restore", latestImagePath)

	t.Log("the same without a started disk")
	d.unbindDisks()
	for range 2 {
		saveWithXML(latestImagePath, persistentPath)
		d.host.runVirsh("restore", latestImagePath)
	}
	require.Equal(t, bootID, d.getBootID())
}

// The older guest has no started disk, so no ring is compared.
func TestARelabeledImageIsRefusedWhateverItsRings(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 1).createDomain("database")
	d.boot()
	bootID := d.getBootID()
	d.unbindDisks()
	d.saveToFile(olderImagePath)
	d.host.runVirsh("restore", olderImagePath)
	d.bindDisks()
	d.writeMarker("latest")
	for _, saveLatest := range []func(){
		func() { d.saveToFile(latestImagePath) },
		func() {
			d.suspendWithoutAgent()
			d.host.runVirsh("save", d.name, latestImagePath, "--running")
			d.restartAgent()
		},
		func() {
			d.unbindDisks()
			imageID := d.waitForImageID("")
			d.saveToFile(latestImagePath)
			d.host.runVirsh("restore", latestImagePath)
			d.waitForImageID(imageID)
			d.saveToFile(latestImagePath)
		},
	} {
		saveLatest()
		d.waitForEnd()
		xmlPath := d.storeXML("latest", "save-image-dumpxml", latestImagePath)
		for _, flag := range []string{"--running", "--paused"} {
			d.host.requireVirshError("older memory", "restore", olderImagePath, "--xml", xmlPath, flag)
			d.waitForEnd()
		}
		d.host.runVirsh("restore", latestImagePath)
		require.Equal(t, bootID, d.getBootID())
	}
	d.bindDisks()
	d.requireMarker("latest")
}

var imageIDPattern = regexp.MustCompile(`the image id ([0-9a-f]{16})`)

// restoreWithAdvisedID requires that the restore is refused, and succeeds with the id that the refusal names.
func (d *domain) restoreWithAdvisedID(imagePath, xmlWithoutID string) {
	output, err := d.host.tryVirsh("restore", imagePath)
	require.Error(d.T, err)
	match := imageIDPattern.FindStringSubmatch(output)
	require.NotNil(d.T, match, output)
	d.waitForEnd()
	const xmlPath = "/var/guest/advised.xml"
	metadata := `<metadata><drainless:image xmlns:drainless="urn:drainless:libvirt:1">` + match[1] + "</drainless:image></metadata>"
	writeFile(d.T, filepath.Join(d.host.directory, xmlPath), strings.Replace(xmlWithoutID, "</uuid>", "</uuid>"+metadata, 1))
	d.host.runVirsh("restore", imagePath, "--xml", xmlPath)
}

func TestAGuestKeepsItsDataInTheVideoWindow(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	// The kernel's console uses the window for color text.
	const readWindowCommand = "dd if=/dev/mem bs=4096 skip=160 count=24 2>/dev/null | md5sum"
	for name, source := range map[string]string{"zeros without a started disk": "/dev/zero", "random data": "/dev/urandom"} {
		t.Run(name, func(t *testing.T) {
			d := startCluster(t, 1).createDomain("database")
			persistentPath := d.storeXML("persistent", "dumpxml", d.name, "--inactive", "--migratable")
			persistentXML := d.host.runVirsh("dumpxml", d.name, "--inactive", "--migratable")
			d.boot()
			bootID := d.getBootID()
			d.writeMarker("first")
			if source == "/dev/zero" {
				d.unbindDisks()
				d.clearVideoWindow()
				d.saveToFile(olderImagePath)
				d.host.runVirsh("restore", olderImagePath)
			}
			d.runInGuest("dd if=" + source + " of=/dev/mem bs=4096 seek=160 count=32")
			checksum := d.runInGuest(readWindowCommand)
			d.saveToFile(latestImagePath)
			if source == "/dev/zero" {
				d.restoreWithAdvisedID(latestImagePath, persistentXML)
				d.bindDisks()
			} else {
				d.host.runVirsh("restore", latestImagePath)
			}
			d.requireMarker("first")

			d.host.runVirsh("save", d.name, olderImagePath, "--xml", persistentPath)
			d.waitForState(stateStopped)
			d.host.requireVirshError("have been used since", "restore", latestImagePath)
			d.restoreWithAdvisedID(olderImagePath, persistentXML)
			require.Equal(t, checksum, d.runInGuest(readWindowCommand))
			require.Equal(t, bootID, d.getBootID())
		})
	}
}

func TestAGuestWithAVGADeviceHasAStampInAllocatedMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 1).createDomain("database")
	d.define(d.host, strings.NewReplacer("</devices>", "<video><model type='vga'/></video></devices>", "</memoryBacking>", "<allocation mode='immediate'/></memoryBacking>").Replace(d.xml))
	persistentPath := d.storeXML("persistent", "dumpxml", d.name, "--inactive", "--migratable")
	d.boot()
	d.unbindDisks()
	d.runInGuest("dd if=/dev/zero of=/dev/mem bs=4096 seek=160 count=32")
	d.host.runVirsh("save", d.name, latestImagePath, "--xml", persistentPath)
	d.waitForState(stateStopped)
	d.host.runVirsh("restore", latestImagePath)
}
