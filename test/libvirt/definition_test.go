//go:build libvirt

package libvirt

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

// restartAsAtBoot makes the next libvirtd run its autostart, during which it answers no client, before the agent starts.
func (h *host) restartAsAtBoot() {
	h.libvirtd.kill()
	h.agent.Kill()
	require.NoError(h.t, os.Remove(h.getPath("/run/libvirt/qemu/autostarted")))
	h.libvirtd.start()
	require.NoError(h.t, h.agent.Start(h.t.Context()))
	h.waitUntilReady()
}

// requireFailedMove returns once every attempt of a `vm migrate` has named expected.
func (d *domain) requireFailedMove(expected string) {
	d.T.Helper()
	previousCount := len(d.listMigrations(d.name))
	_, err := d.TryCommand("vm", "migrate", d.name, "--max-pause=8s", "--attempts=1")
	require.Error(d.T, err)
	migrations := d.listMigrations(d.name)[previousCount:]
	require.NotEmpty(d.T, migrations)
	for _, migration := range migrations {
		require.Contains(d.T, migration.Reason, expected)
	}
}

func TestAMoveFollowsTheDomainsCurrentState(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	d := c.createIdleDomain("database")
	source, destination := c.hosts[0], c.hosts[1]
	const imagePath = "/var/guest/installer.iso"
	writeFile(t, filepath.Join(source.directory, imagePath), strings.Repeat("\x00", 1<<20))
	d.define(source, strings.Replace(d.xml, "</devices>", "<disk type='file' device='cdrom'><source file='"+imagePath+"'/><target dev='hda' bus='ide'/></disk></devices>", 1))

	t.Log("the autostart of a saved domain, which stays paused")
	source.runVirsh("autostart", d.name)
	source.runVirsh("start", d.name)
	d.waitForImageID("")
	source.runVirsh("managedsave", d.name, "--paused")
	d.waitForState(stateStopped)
	source.restartAsAtBoot()
	require.Equal(t, "paused", source.runVirsh("domstate", d.name))
	d.waitForState(stateRunning)
	for range 2 {
		d.requireFailedMove("the domain is not running")
	}
	source.runVirsh("resume", d.name)

	t.Log("a destination that lacks a file")
	d.requireFailedMove(imagePath)
	writeFile(t, filepath.Join(destination.directory, imagePath), strings.Repeat("\x00", 1<<20))

	t.Log("a destination that has not loaded the hook")
	hooksPath := filepath.Join(destination.directory, "etc/libvirt/hooks")
	require.NoError(t, os.Rename(hooksPath, hooksPath+".hidden"))
	destination.libvirtd.kill()
	destination.libvirtd.start()
	c.WaitUntil("libvirtd answers", func() bool { _, err := destination.tryVirsh("version"); return err == nil })
	require.NoError(t, os.Rename(hooksPath+".hidden", hooksPath))
	output, err := destination.tryProgram("drainless", "libvirt", "check")
	require.Error(t, err)
	require.Contains(t, output, "has not called the hook")
	d.requireFailedMove("has not called the hook")
	destination.libvirtd.kill()
	destination.libvirtd.start()
	destination.waitUntilReady()

	t.Log("the move takes the autostart along")
	c.RunCommand("vm", "migrate", d.name, "--max-pause=8s")
	c.WaitUntil("the destination has the autostart", func() bool { return destination.runVirsh("list", "--autostart", "--name") == d.name })
}

func TestAMoveNamesTheHooksRefusal(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs a guest that accepts devices")
	}
	t.Parallel()
	c := startCluster(t, 2)
	d := c.createDomain("database")
	d.define(d.host, strings.NewReplacer("<vcpu>", "<maxMemory slots='4' unit='MiB'>1024</maxMemory><vcpu>",
		"</cpu>", "<numa><cell id='0' cpus='0-1' memory='256' unit='MiB'/></numa></cpu>",
		"<serial type='file'>", "<interface type='bridge'><mac address='52:54:00:00:01:01'/><source bridge='guests'/><model type='virtio'/><rom enabled='no'/></interface><serial type='file'>").Replace(d.xml))
	d.boot()

	t.Log("frames are forwarded after the detachment of another interface")
	d.host.runVirsh("detach-interface", d.name, "bridge", "--mac=52:54:00:00:01:01", "--live")
	c.WaitUntil("the interface is gone", func() bool { return !strings.Contains(d.host.runVirsh("domiflist", d.name), "01:01") })
	finishDatagrams := d.startDatagramClient()
	require.Positive(t, d.migrate().Result.Metrics.ForwardedFrameCount)
	finishDatagrams()

	writeFile(t, filepath.Join(d.host.directory, "var/guest/dimm.xml"), "<memory model='dimm'><target><size unit='MiB'>128</size><node>0</node></target></memory>")
	d.host.runVirsh("attach-device", d.name, "/var/guest/dimm.xml", "--live")
	d.requireFailedMove("KiB of memory")
}

func TestMoreMigrationsThanLibvirtdHasWorkers(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts 24 domains")
	}
	t.Parallel()
	c := startCluster(t, 2)
	var domains []*domain
	for index := range 24 {
		d := c.createIdleDomain(fmt.Sprint("domain-", index))
		d.host.runVirsh("start", d.name)
		domains = append(domains, d)
	}
	var group sync.WaitGroup
	for _, d := range domains {
		group.Go(func() {
			output, err := d.host.tryVirsh(d.listMigrateArguments(c.hosts[1].getURI(), "--p2p")...)
			assert.NoError(t, err, output)
		})
	}
	group.Wait()
	for _, d := range domains {
		d.host = c.hosts[1]
		d.waitForAttempt(apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	}
}
