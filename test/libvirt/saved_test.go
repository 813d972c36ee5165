//go:build libvirt

package libvirt

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/fault"
)

// compressorScript takes the role of gzip, and keeps a save in its copy of the memory while the file "hold" exists.
const compressorScript = `#!/bin/sh
while [ -e /var/guest/hold ]; do sleep 0.05; done
exec cat
`

// minPendingCount exceeds the requests that fio's start-up has on the read-only disk.
const minPendingCount = 64

// diskConnectionPattern matches a connection in /proc/net/unix that the agent or the socket holder has accepted.
var diskConnectionPattern = regexp.MustCompile(` 03 +([1-9]\d*) /\S+-\d+\.sock`)

// saveFault begins with pending requests on frozen store nodes, and ends with a domain that runs or is about to.
type saveFault struct {
	name string
	run  func(d *domain)
}

const shortSaveFaultCount = 2

var saveFaults = []saveFault{
	{"the agent is down at the stop", func(d *domain) {
		d.host.agent.Kill()
		client, finishSave := d.newHeldSave()
		require.NoError(d.T, client.Start())
		d.WaitUntil("the guest has stopped", func() bool { return !d.observer.listProcesses(d.name)[0].isRunning })
		d.restartAgent()
		d.waitForReconnect(nil)
		require.NoError(d.T, finishSave())
		d.startSavedDomain()
	}},
	{"the agent is down from the copy until after the save", func(d *domain) {
		finishSave := d.beginHeldSave()
		d.host.agent.Kill()
		require.NoError(d.T, finishSave())
		d.restartAgent()
		d.startSavedDomain()
	}},
	{"the agent restarts in the copy", func(d *domain) {
		finishSave := d.beginHeldSave()
		d.host.agent.Kill()
		d.restartAgent()
		time.Sleep(*faultDuration)
		require.NoError(d.T, finishSave())
		d.startSavedDomain()
	}},
	{"the agent restarts before the stop, and is replaced in the copy", func(d *domain) {
		d.host.agent.Kill()
		d.restartAgent()
		finishSave := d.beginHeldSave()
		require.NoError(d.T, d.host.agent.Replace(d.Context))
		require.NoError(d.T, finishSave())
		d.startSavedDomain()
	}},
	{"the agent restarts between a suspend and a resume", func(d *domain) {
		d.host.runVirsh("suspend", d.name)
		d.host.agent.Kill()
		d.restartAgent()
		d.host.runVirsh("resume", d.name)
	}},
	{"the agent is replaced between a reconnect and a resume", func(d *domain) {
		d.suspendWithoutAgent()
		d.restartAgent()
		d.waitForReconnect(nil)
		require.NoError(d.T, d.host.agent.Replace(d.Context))
		d.host.runVirsh("resume", d.name)
	}},
	{"the agent is down at a suspend before the save", func(d *domain) {
		d.suspendWithoutAgent()
		d.restartAgent()
		d.waitForReconnect(nil)
		d.saveDomain()
		d.startSavedDomain()
	}},
	{"the agent is down at a suspend before a resume", func(d *domain) {
		d.suspendWithoutAgent()
		d.restartAgent()
		d.waitForReconnect(nil)
		d.host.runVirsh("resume", d.name)
	}},
	{"the agent returns to a suspended domain before libvirtd", func(d *domain) {
		d.suspendWithoutAgent()
		connections := d.waitForReconnect(nil)
		d.host.libvirtd.kill()
		d.restartAgent()
		time.Sleep(*faultDuration)
		d.host.libvirtd.start()
		d.host.waitUntilReady()
		require.ElementsMatch(d.T, connections, d.waitForReconnect(nil), "the disks have stayed connected")
		d.saveDomain()
		d.startSavedDomain()
	}},
	{"the same, but the lease server has missed the suspend, and the save falls into the reconnect", func(d *domain) {
		d.host.leaseServer.kill()
		d.suspendWithoutAgent()
		d.host.leaseServer.start()
		holderConnections := d.waitForReconnect(nil)
		d.host.libvirtd.kill()
		d.restartAgent()
		d.waitForReconnect(holderConnections)
		time.Sleep(*faultDuration)
		d.host.libvirtd.start()
		d.WaitUntil("the agent has ended the connections", func() bool { return len(d.listDiskConnections()) == 0 })
		d.saveDomain()
		d.startSavedDomain()
	}},
	{"the agent returns to a suspended domain without a socket holder, and the save falls into the reconnect", func(d *domain) {
		d.suspendWithoutAgentAndHolder()
		d.restartAgent()
		d.host.waitUntilReady()
		d.saveDomain()
		d.startSavedDomain()
	}},
	{"the agent restarts after a restore that stays paused", func(d *domain) {
		d.host.runVirsh("managedsave", d.name, "--paused")
		d.startSavedDomain()
		d.host.agent.Kill()
		d.restartAgent()
		d.waitForReconnect(nil)
		d.saveDomain()
		d.startSavedDomain()
	}},
	{"libvirtd dies in the copy", func(d *domain) {
		finishSave := d.beginHeldSave()
		d.host.libvirtd.kill()
		require.Error(d.T, finishSave())
		d.host.libvirtd.start()
	}},
	{"the controller restarts, and a snapshot is taken of the saved domain", func(d *domain) {
		d.saveDomain()
		d.thawStores()
		d.waitForState(stateStopped)
		controller := d.GetNodes(pki.RoleController)[0]
		controller.Kill()
		require.NoError(d.T, controller.Start(d.Context))
		d.RunCommand("snapshot", "create", "saved", "--vm", d.name)
		d.startSavedDomain()
	}},
}

func TestASaveKeepsTheGuestThroughFaults(t *testing.T) {
	t.Parallel()
	d := startCluster(t, 1).createDomain("database")
	d.host.useCompressorScript()
	if testing.Short() {
		d.runSaveFaults(saveFaults[:shortSaveFaultCount])
	} else {
		d.runSaveFaults(saveFaults)
	}

	t.Log("an older image with the XML of the latest one")
	const olderPath, latestPath, xmlPath = "/var/guest/older.save", "/var/guest/latest.save", "/var/guest/latest.xml"
	bootID, imageID := d.getBootID(), d.waitForImageID("")
	d.host.runVirsh("save", d.name, olderPath)
	d.waitForState(stateStopped)
	d.host.runVirsh("restore", olderPath)
	d.writeMarker("latest")
	d.waitForImageID(imageID)
	d.host.runVirsh("save", d.name, latestPath)
	d.waitForState(stateStopped)
	writeFile(t, filepath.Join(d.host.directory, xmlPath), d.host.runVirsh("save-image-dumpxml", latestPath))
	output, err := d.host.tryVirsh("restore", olderPath, "--xml", xmlPath)
	require.Error(t, err, output)
	d.WaitUntil("the VM shows the cause", func() bool { return strings.Contains(d.GetVM(d.name).Reason, "older memory") })
	d.host.runVirsh("restore", latestPath)
	require.Equal(t, bootID, d.getBootID())
	d.requireMarker("latest")
}

// TestASaveOutlastsARestartOfTheAgentAtAnyTime has the default format, and holds no phase.
func TestASaveOutlastsARestartOfTheAgentAtAnyTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	var faults []saveFault
	for delay := 2 * time.Millisecond; delay < 2*time.Second; delay = delay * 3 / 2 {
		faults = append(faults, saveFault{fmt.Sprint("the agent dies after ", delay), func(d *domain) {
			client := d.host.newCommand(d.Context, "virsh", "managedsave", d.name)
			client.Stderr = d.T.Output()
			require.NoError(d.T, client.Start())
			time.Sleep(delay)
			d.host.agent.Kill()
			d.restartAgent()
			require.NoError(d.T, client.Wait())
			d.startSavedDomain()
		}})
	}
	startCluster(t, 1).createDomain("database").runSaveFaults(faults)
}

func TestASaveWithoutAnAgent(t *testing.T) {
	if testing.Short() {
		t.Skip("libvirt waits 20 s for the agent")
	}
	t.Parallel()
	startCluster(t, 1).createDomain("database").runSaveFaults([]saveFault{{"the agent is down throughout", func(d *domain) {
		d.host.agent.Kill()
		d.host.runVirsh("managedsave", d.name)
		d.restartAgent()
		d.startSavedDomain()
	}}})
}

func (d *domain) runSaveFaults(faults []saveFault) {
	d.boot()
	bootID, imageID := d.getBootID(), d.waitForImageID("")
	d.startFio(2)
	d.T.Cleanup(d.thawStores)
	for _, f := range faults {
		d.T.Log(f.name)
		d.freezeStores()
		f.run(d)
		d.thawStores()
		imageID = d.waitForImageID(imageID)
		require.Equal(d.T, bootID, d.getBootID())
		d.setStorageLatency(0)
		d.waitForPass()
	}
	d.stopFio()
}

func (h *host) useCompressorScript() {
	writeFile(h.t, filepath.Join(h.directory, "var/guest/gzip"), compressorScript)
	configPath := filepath.Join(h.directory, "etc/libvirt/qemu.conf")
	config, err := os.ReadFile(configPath)
	require.NoError(h.t, err)
	writeFile(h.t, configPath, string(config)+"save_image_format = \"gzip\"\n")
	h.libvirtd.kill()
	h.libvirtd.start()
	h.waitUntilReady()
}

// freezeStores follows completions that are out of order, so that the rings alone do not show which requests are pending.
func (d *domain) freezeStores() {
	for _, store := range d.GetNodes(pki.RoleStore) {
		require.NoError(d.T, store.UpdateFaults(d.Context, func(settings *fault.Settings) {
			settings.Storage.TailProbability, settings.Storage.TailMin, settings.Storage.TailMax = 0.5, time.Second, 2*time.Second
		}))
	}
	d.WaitUntil("requests are pending on frozen store nodes", func() bool {
		if d.thawStores(); d.countInflight() < minPendingCount {
			return false
		}
		d.signalStores(syscall.SIGSTOP)
		return d.countInflight() >= minPendingCount
	})
}

func (d *domain) thawStores() { d.signalStores(syscall.SIGCONT) }

func (d *domain) signalStores(signal syscall.Signal) {
	for _, store := range d.GetNodes(pki.RoleStore) {
		require.NoError(d.T, store.Signal(signal))
	}
}

func (d *domain) saveDomain() { d.host.runVirsh("managedsave", d.name, "--running") }

// newHeldSave returns a client whose save cannot end before finish.
func (d *domain) newHeldSave() (client *exec.Cmd, finish func() error) {
	holdPath := filepath.Join(d.host.directory, "var/guest/hold")
	writeFile(d.T, holdPath, "")
	client = d.host.newCommand(d.Context, "virsh", "managedsave", d.name)
	client.Stderr = d.T.Output()
	return client, func() error { return errors.Join(os.Remove(holdPath), client.Wait()) }
}

// beginHeldSave returns once the copy of the memory has begun.
func (d *domain) beginHeldSave() (finish func() error) {
	client, finish := d.newHeldSave()
	d.WaitForSignal("memory is copied", d.startUntilCopy(client))
	return finish
}

func (d *domain) suspendWithoutAgent() {
	d.host.agent.Kill()
	d.host.runVirsh("suspend", d.name)
}

func (d *domain) suspendWithoutAgentAndHolder() {
	d.host.runVirsh("suspend", d.name)
	holderPID := d.host.findHolderPID()
	require.NotZero(d.T, holderPID)
	d.host.agent.Kill()
	require.NoError(d.T, syscall.Kill(holderPID, syscall.SIGKILL))
	d.WaitUntil("QEMU has noticed the disconnect", func() bool {
		return strings.Count(d.host.runVirsh("qemu-monitor-command", d.name, "--hmp", "info chardev"), "disconnected:unix:/run/drainless-libvirt/") == 2
	})
}

func (d *domain) restartAgent() {
	d.thawStores()
	require.NoError(d.T, d.host.agent.Start(d.Context))
}

// waitForReconnect returns the inodes of the agent's ends of both disks' connections, once neither is in previous.
func (d *domain) waitForReconnect(previous []string) (inodes []string) {
	d.WaitUntil("QEMU has reconnected", func() bool {
		inodes = slices.DeleteFunc(d.listDiskConnections(), func(inode string) bool { return slices.Contains(previous, inode) })
		return len(inodes) == 2
	})
	return inodes
}

func (d *domain) listDiskConnections() (inodes []string) {
	table, err := os.ReadFile(fmt.Sprintf("/proc/%d/net/unix", d.host.namespacePID))
	require.NoError(d.T, err)
	for _, match := range diskConnectionPattern.FindAllStringSubmatch(string(table), -1) {
		inodes = append(inodes, match[1])
	}
	return inodes
}

// startSavedDomain accepts a VM that counts as lost, since an agent that was down has not learned why QEMU has ended.
func (d *domain) startSavedDomain() {
	d.thawStores()
	d.waitForEnd()
	d.host.runVirsh("start", d.name)
}
