//go:build libvirt

package libvirt

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/knownissue"
)

func TestASaveOfAPausedDomainWithoutItsAgentAndHolder(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 1).createDomain("database")
	if !strings.Contains(d.host.runVirsh("version"), "QEMU 11.1.") {
		t.Skip("only QEMU 11.1 is known to crash")
	}
	d.boot()
	d.host.runVirsh("suspend", d.name)
	holderPID := d.host.findHolderPID()
	require.NotZero(t, holderPID)
	d.host.agent.Kill()
	require.NoError(t, syscall.Kill(holderPID, syscall.SIGKILL))
	d.WaitUntil("QEMU has noticed the disconnect", func() bool {
		return strings.Count(d.host.runVirsh("qemu-monitor-command", d.name, "--hmp", "info chardev"), "disconnected:unix:/run/drainless-libvirt/") == 2
	})
	output, err := d.host.tryVirsh("managedsave", d.name)
	var violation error
	if err != nil && d.host.runVirsh("domstate", d.name) == "shut off" {
		violation = fmt.Errorf("the save has ended the guest: %.100s", output)
	}
	d.restartAgent()
	knownissue.ExpectFailure(t, "save-in-paused-reconnect", violation)
}

func TestTheMonitorResumesAReleasedSourceWithoutAStartedDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 2).createDomain("database")
	d.boot()
	d.runInGuest("for disk in vdb vdc; do basename $(readlink /sys/block/$disk/device) >/sys/bus/virtio/drivers/virtio_blk/unbind; done")
	source := d.migrateWithoutConfirmation()
	d.observer.checkExclusion()
	var violation error
	if _, err := source.tryVirsh("qemu-monitor-command", d.name, "--hmp", "cont"); err == nil {
		violation = errors.New("the source has started its vCPUs beside the destination")
	}
	d.WaitUntil("the agent has killed the source", func() bool { return len(d.observer.listProcesses(d.name)) == 1 })
	d.observer.update(func() {
		d.observer.processes = slices.DeleteFunc(d.observer.processes, func(p *qemuProcess) bool { return p.host == source })
	})
	knownissue.ExpectFailure(t, "released-source-without-started-disk", violation)
}
