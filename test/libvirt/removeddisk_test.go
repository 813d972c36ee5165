//go:build libvirt

package libvirt

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADomainIsRestoredAfterAHotPlugOfItsDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("the save waits 16 s for the removed disk")
	}
	t.Parallel()
	const diskPath = "/var/guest/disk.xml"
	d := startCluster(t, 1).createDomain("database")
	d.boot()
	bootID := d.getBootID()
	d.writeMarker("removed")
	elements := regexp.MustCompile(`(?s)<disk type='vhostuser'.*?</disk>`).FindAllString(d.host.runVirsh("dumpxml", d.name), -1)
	require.Len(t, elements, 2)
	d.host.runVirsh("detach-disk", d.name, "vdc", "--live")
	d.WaitUntil("the guest has released the disk", func() bool { return !strings.Contains(d.host.runVirsh("domblklist", d.name), "vdc") })
	d.saveDomain()
	d.startSavedDomain()

	t.Log("the disk returns with other queues")
	require.Contains(t, elements[1], "queues='2'")
	writeFile(t, filepath.Join(d.host.directory, diskPath), strings.Replace(elements[1], "queues='2'", "queues='1'", 1))
	d.host.runVirsh("attach-device", d.name, diskPath, "--live")
	d.runInGuest("while [ ! -e /dev/vdc ]; do sleep 0.1; done")
	d.requireMarker("removed")
	d.writeMarker("attached")
	d.saveDomain()
	d.startSavedDomain()
	d.requireMarker("attached")
	require.Equal(t, bootID, d.getBootID())
}
