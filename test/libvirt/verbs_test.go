//go:build libvirt

package libvirt

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

const (
	stateRunning = apiv1.VmState_VM_STATE_RUNNING
	stateStopped = apiv1.VmState_VM_STATE_STOPPED
)

// waitForImageID returns once the agent has marked the domain, which it does just after each start of the vCPUs.
func (d *domain) waitForImageID(previous string) (current string) {
	d.WaitUntil("the domain has a new image id", func() bool {
		var err error
		current, err = d.host.tryVirsh("metadata", d.name, "urn:drainless:libvirt:1", "--live")
		return err == nil && current != previous
	})
	return current
}

func TestVirshCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	d := c.createDomain("database")
	require.Equal(t, stateStopped, c.GetVM(d.name).State)
	d.boot()
	d.writeMarker("first")
	bootID := d.getBootID()
	c.setStorageLatency(200 * time.Millisecond)
	d.startFio(2)

	t.Log("suspend and resume, and migrations that would end paused")
	d.host.runVirsh("suspend", d.name)
	d.host.requireVirshError("drainless", d.listMigrateArguments(d.getOtherHost().getURI())...)
	require.Contains(t, d.waitForAttempt(apiv1.MigrationState_MIGRATION_STATE_REFUSED).Reason, "the domain is not running")
	d.host.runVirsh("resume", d.name)
	for _, mode := range []string{"--p2p", "--undefinesource"} {
		d.host.requireVirshError("omit --suspend", d.listMigrateArguments(d.getOtherHost().getURI(), "--suspend", mode)...)
		d.waitForAttempt(apiv1.MigrationState_MIGRATION_STATE_REFUSED)
	}
	imageID := d.waitForImageID("")
	d.waitForPass()

	t.Log("a replacement of the agent")
	require.NoError(t, d.host.agent.Replace(t.Context()))
	d.host.waitUntilReady()

	t.Log("domjobabort")
	migration := d.host.newCommand(t.Context(), append([]string{"virsh"}, d.listMigrateArguments(d.getOtherHost().getURI(), "--bandwidth=1")...)...)
	c.WaitForSignal("memory is copied", d.startUntilCopy(migration))
	d.host.runVirsh("domjobabort", d.name)
	require.Error(t, migration.Wait())
	d.waitForAttempt(apiv1.MigrationState_MIGRATION_STATE_REFUSED)

	t.Log("libvirt's job is aborted when the destination's agent dies")
	migration = d.host.newCommand(t.Context(), append([]string{"virsh"}, d.listMigrateArguments(d.getOtherHost().getURI(), "--bandwidth=1")...)...)
	c.WaitForSignal("memory is copied", d.startUntilCopy(migration))
	d.getOtherHost().agent.Kill()
	require.Error(t, migration.Wait())
	require.NoError(t, d.getOtherHost().agent.Start(t.Context()))
	d.waitForAttempt(apiv1.MigrationState_MIGRATION_STATE_REFUSED)

	t.Log("suspend during a migration")
	migration = d.host.newCommand(t.Context(), append([]string{"virsh"}, d.listMigrateArguments(d.getOtherHost().getURI(), "--bandwidth=1")...)...)
	c.WaitForSignal("memory is copied", d.startUntilCopy(migration))
	d.host.runVirsh("suspend", d.name)
	d.host.runVirsh("migrate-setspeed", d.name, "10000")
	require.NoError(t, migration.Wait())
	d.host = d.getOtherHost()
	d.waitForAttempt(apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	require.Equal(t, "running", d.host.runVirsh("domstate", d.name))
	d.waitForPass()

	t.Log("managedsave with pending requests")
	d.waitForImageID(imageID)
	d.host.runVirsh("managedsave", d.name)
	d.waitForState(stateStopped)
	imagePath, copyPath := "/var/lib/libvirt/qemu/save/"+d.name+".save", "/var/guest/old.save"
	require.NoError(t, os.Link(filepath.Join(d.host.directory, imagePath), filepath.Join(d.host.directory, copyPath)))
	d.host.runVirsh("start", d.name)
	d.waitForPass()
	d.stopFio()
	require.Equal(t, bootID, d.getBootID())

	t.Log("reboot")
	d.waitForBoot(func() { d.host.runVirsh("reboot", d.name) })
	d.requireMarker("first")

	t.Log("shutdown, and an outdated image")
	d.host.runVirsh("shutdown", d.name)
	d.waitForState(stateStopped)
	d.host.requireVirshError("have been used since this image was saved", "restore", copyPath)

	t.Log("destroy")
	d.host.runVirsh("start", d.name)
	d.host.runVirsh("destroy", d.name)
	d.waitForState(stateStopped)
}

// startUntilCopy starts migration. The channel is closed once its source sends memory.
func (d *domain) startUntilCopy(migration *exec.Cmd) <-chan struct{} {
	copying := make(chan struct{})
	d.observer.update(func() { d.observer.onCopy = func() { close(copying) } })
	require.NoError(d.T, migration.Start())
	return copying
}

// createIdleDomain has no kernel, so it starts at once.
func (c *testCluster) createIdleDomain(name string, flags ...string) *domain {
	d := c.createDomain(name, flags...)
	d.xml = removeElements(d.xml, "kernel", "initrd", "cmdline")
	d.define(d.host, d.xml)
	return d
}

func removeElements(xml string, names ...string) string {
	for _, name := range names {
		before, rest, _ := strings.Cut(xml, "<"+name)
		_, after, _ := strings.Cut(rest, "</"+strings.Fields(name)[0]+">")
		xml = before + after
	}
	return xml
}

func TestADomainRunsOnOneHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	d := c.createIdleDomain("database")
	d.define(c.hosts[1], d.xml)
	var group sync.WaitGroup
	outputs, errs := make([]string, 2), make([]error, 2)
	for index, h := range c.hosts {
		group.Go(func() { outputs[index], errs[index] = h.tryVirsh("start", d.name) })
	}
	group.Wait()
	require.NotEqual(t, errs[0] == nil, errs[1] == nil, outputs)
	d.findHost()
	require.Regexp(t, "(runs|is already starting) on "+d.host.name, strings.Join(outputs, ""))

	t.Log("a saved image outlasts a snapshot")
	first, second := d.host, d.getOtherHost()
	imageID := d.waitForImageID("")
	first.runVirsh("managedsave", d.name)
	d.waitForState(stateStopped)
	c.RunCommand("snapshot", "create", "saved", "--vm", d.name)
	require.Contains(t, first.runVirsh("dominfo", d.name), "Managed save:   yes")
	first.runVirsh("start", d.name)

	t.Log("a saved image is outdated by a boot on another host")
	d.waitForImageID(imageID)
	first.runVirsh("managedsave", d.name)
	d.waitForState(stateStopped)
	second.runVirsh("start", d.name)
	second.runVirsh("destroy", d.name)
	d.waitForState(stateStopped)
	first.requireVirshError("have been used since this image was saved", "start", d.name)
	first.runVirsh("managedsave-remove", d.name)

	t.Log("a start after the migration of only the definition")
	second.runVirsh("migrate", d.name, first.getURI(), "--offline", "--persistent")
	first.runVirsh("start", d.name)

	t.Log("a host whose agent is down may still run it")
	first.agent.Kill()
	second.requireVirshError("confirm-down "+first.name, "start", d.name)
	require.NoError(t, first.agent.Start(t.Context()))
	first.waitUntilReady()
	first.runVirsh("suspend", d.name)
	first.runVirsh("resume", d.name)
	c.RunCommand("vm", "stop", d.name, "--force")
	c.WaitUntil("libvirt has noticed the stop", func() bool { return first.runVirsh("domstate", d.name) == "shut off" })
}

func TestUnsafeDomainsAndHostsAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	d := c.createIdleDomain("database")
	h := d.host
	for expected, xml := range map[string]string{
		"no drainless lease":   removeElements(d.xml, "lease"),
		"needs queues='2'":     strings.Replace(d.xml, `queues="2"`, `queues="1"`, 1),
		"needs <reconnect":     removeElements(d.xml, "reconnect"),
		"reconnect timeout 0":  strings.Replace(d.xml, `timeout="1"`, `timeout="0"`, 1),
		"lacks disk":           removeElements(d.xml, "disk"),
		"expected at most the": strings.Replace(d.xml, ">256<", ">512<", 1),
	} {
		d.define(h, xml)
		h.requireVirshError(expected, "start", d.name)
		d.waitForState(stateStopped)
	}
	d.define(h, d.xml)
	for _, arguments := range [][]string{{"start", d.name}, {"update", d.name, "--auto-restart"}} {
		output, err := c.TryCommand(append([]string{"vm"}, arguments...)...)
		require.Error(t, err)
		require.Contains(t, output, "virsh start")
	}

	t.Log("a destination without the lock manager")
	h.runVirsh("start", d.name)
	other := d.getOtherHost()
	configPath := filepath.Join(other.directory, "etc/libvirt/qemu.conf")
	config, err := os.ReadFile(configPath)
	require.NoError(t, err)
	writeFile(t, configPath, "#"+string(config))
	other.libvirtd.kill()
	other.libvirtd.start()
	c.WaitUntil("only the setting is missing", func() bool {
		output, _ := other.tryProgram("drainless", "libvirt", "check")
		return strings.Contains(output, `set lock_manager = "lockd"`) && strings.Contains(output, "1 of 7 checks")
	})
	h.requireVirshError("has not registered the domain with the lease server", d.listMigrateArguments(other.getURI())...)
	d.waitForAttempt(apiv1.MigrationState_MIGRATION_STATE_REFUSED)
}

func TestAnImportedDomainHasItsData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	h, contents := c.hosts[0], []byte("imported\n")
	rawPath, qcow2Path, xmlPath := filepath.Join(h.directory, "first.raw"), filepath.Join(h.directory, "second.qcow2"), filepath.Join(h.directory, "old.xml")
	require.NoError(t, os.WriteFile(rawPath, append(contents, make([]byte, 1<<20-len(contents))...), 0o600))
	runProgram(t, exec.Command("qemu-img", "convert", "-f", "raw", "-O", "qcow2", rawPath, qcow2Path))
	d := c.newDomain("database", `<devices>
		<disk type='file'><driver name='qemu' type='raw'/><source file='`+rawPath+`'/><target dev='vdb' bus='virtio'/></disk>
		<disk type='file'><driver name='qemu' type='qcow2'/><source file='`+qcow2Path+`'/><target dev='vdc' bus='virtio'/></disk>`)
	d.define(h, d.xml)
	writeFile(t, xmlPath, h.runVirsh("dumpxml", d.name))
	converted, err := c.NewCommand(t.Context(), "libvirt", "import", d.name, xmlPath, "--queues=2").Output()
	require.NoError(t, err)
	require.NotContains(t, string(converted), h.directory)
	d.define(h, string(converted))
	d.boot()
	d.requireMarker("imported")
	c.RunCommand("vm", "stop", d.name)
	require.Equal(t, stateStopped, c.GetVM(d.name).State)
}
