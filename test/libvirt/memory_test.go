//go:build libvirt

package libvirt

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADomainWithManyDIMMsKeepsItsDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest twice")
	}
	t.Parallel()
	const dimmCount, dimmPath = 12, "/var/guest/dimm.xml"
	d := startCluster(t, 2).createDomain("database", "--memory=2GiB")
	d.define(d.host, strings.NewReplacer("<vcpu>", "<maxMemory slots='16' unit='GiB'>4</maxMemory><vcpu>",
		"Westmere</model>", "Westmere</model><numa><cell id='0' cpus='0-1' memory='256' unit='MiB'/></numa>").Replace(d.xml))
	d.boot()
	bootID := d.getBootID()
	d.startFio(2)
	writeFile(t, filepath.Join(d.host.directory, dimmPath), "<memory model='dimm'><target><size unit='MiB'>128</size><node>0</node></target></memory>")
	for range dimmCount {
		d.host.runVirsh("attach-device", d.name, dimmPath, "--live")
	}
	d.host.agent.Kill()
	d.restartAgent()
	d.waitForPass()
	require.NoError(t, d.host.agent.Replace(d.Context))
	d.waitForPass()
	d.migrate()
	imageID := d.waitForImageID("")
	d.suspendWithoutAgent()
	d.restartAgent()
	d.saveDomain()
	d.startSavedDomain()
	d.waitForImageID(imageID)
	d.waitForPass()
	d.stopFio()
	require.Equal(t, bootID, d.getBootID())

	t.Log("the firmware changes the regions while it has started the disks")
	d.writeMarker("plugged")
	d.waitForBoot(func() { d.host.runVirsh("reset", d.name) })
	d.requireMarker("plugged")
}
