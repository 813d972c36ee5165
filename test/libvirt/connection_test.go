//go:build libvirt

package libvirt

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/fault"
)

// connectionFault begins and ends with a guest that runs fio.
type connectionFault struct {
	name string
	run  func(d *domain)
}

const shortConnectionFaultCount = 2

var connectionFaults = []connectionFault{
	{"a migration that stops the guest follows a restart of the agent", func(d *domain) {
		d.host.agent.Kill()
		d.restartAgent()
		d.host.waitUntilReady()
		destination := d.getOtherHost()
		d.host.runVirsh("migrate", d.name, destination.getURI(), "--persistent")
		d.host = destination
		d.WaitUntil("the attempt has ended", func() bool { return d.GetVM(d.name).MigrationId == 0 })
	}},
	{"another process connects to a disk", func(d *domain) {
		path := d.host.getPath(regexp.MustCompile(`path="(/run/drainless-libvirt/[^"]+)"`).FindStringSubmatch(d.xml)[1])
		d.host.agent.Kill()
		d.restartAgent()
		d.host.waitUntilReady()
		target, err := os.Readlink(path)
		require.NoError(d.T, err)
		// A back end accepts no connection while it has QEMU's, but its socket holder does.
		conn, err := net.Dial("unix", d.host.getPath(strings.TrimSuffix(target, ".held")+".held"))
		require.NoError(d.T, err)
		defer conn.Close()
		require.NoError(d.T, conn.SetDeadline(time.Now().Add(d.Timeout)))
		_, _ = conn.Write([]byte{1, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0}) // GET_FEATURES
		_, err = conn.Read(make([]byte, 1))
		require.Error(d.T, err)
		require.NotErrorIs(d.T, err, os.ErrDeadlineExceeded)
	}},
	{"libvirtd restarts while a frozen agent keeps QEMU from stopping", func(d *domain) {
		require.NoError(d.T, d.host.agent.Signal(syscall.SIGSTOP))
		client := d.host.newCommand(d.Context, "virsh", "suspend", d.name)
		require.NoError(d.T, client.Start())
		d.WaitUntil("libvirt waits for QEMU", func() bool { return strings.HasPrefix(d.host.runVirsh("domcontrol", d.name), "occupied") })
		time.Sleep(noticeDelay)
		d.host.libvirtd.kill()
		require.Error(d.T, client.Wait())
		d.host.libvirtd.start()
		time.Sleep(*faultDuration)
		require.NoError(d.T, d.host.agent.Signal(syscall.SIGCONT))
		d.host.waitUntilReady()
		d.WaitUntil("libvirtd has reconnected to the domain", func() bool { return d.host.runVirsh("domstate", d.name) == "paused" })
		d.host.runVirsh("resume", d.name)
	}},
	{"the agent dies after a suspend in a migration", func(d *domain) {
		client := d.host.newCommand(d.Context, append([]string{"virsh"}, d.listMigrateArguments(d.getOtherHost().getURI(), "--bandwidth=1")...)...)
		d.WaitForSignal("memory is copied", d.startUntilCopy(client))
		d.host.runVirsh("suspend", d.name)
		// The destination would end the copy before QEMU saves its devices.
		require.NoError(d.T, d.getOtherHost().agent.Signal(syscall.SIGSTOP))
		d.host.agent.Kill()
		d.host.runVirsh("migrate-setspeed", d.name, "10000")
		d.WaitUntil("QEMU has sent its devices, or has crashed", func() bool {
			processes := d.observer.listProcesses(d.name)
			return processes[0].host != d.host || !processes[0].migratedTime.IsZero()
		})
		require.NoError(d.T, d.getOtherHost().agent.Signal(syscall.SIGCONT))
		d.restartAgent()
		require.Error(d.T, client.Wait())
		d.WaitUntil("the guest runs", func() bool {
			_, _ = d.host.tryVirsh("resume", d.name) // libvirt may have resumed it.
			return d.host.runVirsh("domstate", d.name) == "running" && d.GetVM(d.name).MigrationId == 0
		})
	}},
	{"the socket holder dies, and then the agent of the suspended guest", func(d *domain) {
		pid := d.host.findHolderPID()
		require.NoError(d.T, syscall.Kill(pid, syscall.SIGKILL))
		d.WaitUntil("another holder runs", func() bool { return d.host.findHolderPID() != pid && d.host.findHolderPID() != 0 })
		d.host.runVirsh("suspend", d.name)
		d.host.agent.Kill()
		d.saveDomain()
		d.restartAgent()
		d.startSavedDomain()
	}},
	{"the socket holder is frozen when the agent restarts", func(d *domain) {
		require.NoError(d.T, syscall.Kill(d.host.findHolderPID(), syscall.SIGSTOP))
		d.host.agent.Kill()
		d.restartAgent()
	}},
	{"the lease server is down at a resume", func(d *domain) {
		finishSave := d.beginHeldSave()
		d.host.leaseServer.kill()
		d.host.runVirsh("domjobabort", d.name)
		require.Error(d.T, finishSave())
		d.host.leaseServer.start()
		d.WaitUntil("the agent has resumed the guest", func() bool { return d.host.runVirsh("domstate", d.name) == "running" })
	}},
}

func TestTheDisksStayConnectedThroughFaults(t *testing.T) {
	t.Parallel()
	d := startCluster(t, 2).createDomain("database")
	for _, h := range d.hosts {
		h.useCompressorScript()
	}
	d.boot()
	bootID := d.getBootID()
	d.startFio(2)
	faults := connectionFaults
	if testing.Short() {
		faults = faults[:shortConnectionFaultCount]
	}
	for _, f := range faults {
		t.Log(f.name)
		f.run(d)
		require.Equal(t, bootID, d.getBootID())
		d.waitForPass()
	}
	d.stopFio()

	t.Log("a snapshot of a suspended domain")
	d.writeMarker("suspended")
	d.host.runVirsh("suspend", d.name)
	d.RunCommand("snapshot", "create", "suspended", "--vm", d.name)
	d.host.runVirsh("resume", d.name)
	d.writeMarker("resumed")

	t.Log("the monitor resumes a source that has handed its guest over")
	source := d.migrateWithoutConfirmation()
	d.observer.checkExclusion()
	output, err := source.tryVirsh("qemu-monitor-command", d.name, "--hmp", "cont")
	require.Error(t, err, "QEMU is killed before it answers: %s", output)
	d.requireMarker("resumed")
	d.forgetProcesses(source)
}

// findHolderPID returns that of the host's only socket holder, or zero.
func (h *host) findHolderPID() (pid int) {
	paths, _ := filepath.Glob(h.getPath("/run/drainless/*/*/socket-holder.pid"))
	otherPaths, _ := filepath.Glob(h.getPath("/run/drainless/*/socket-holder.pid"))
	for _, path := range append(paths, otherPaths...) {
		contents, _ := os.ReadFile(path)
		_, _ = fmt.Sscan(string(contents), &pid)
	}
	return pid
}

// migrateWithoutConfirmation kills the client in its last step, so that libvirt keeps the paused source.
func (d *domain) migrateWithoutConfirmation() (source *host) {
	source, destination := d.host, d.getOtherHost()
	client := source.newCommand(d.Context, append([]string{"virsh"}, d.listMigrateArguments(destination.getURI())...)...)
	started := make(chan struct{})
	d.OnPhase(fault.PhaseCommit, func() {
		<-started
		_ = client.Process.Signal(syscall.SIGSTOP)
	})
	require.NoError(d.T, client.Start())
	close(started)
	d.WaitUntil("the destination runs", func() bool {
		processes := d.observer.listProcesses(d.name)
		return len(processes) == 2 && processes[1].isRunning
	})
	require.Error(d.T, errors.Join(client.Process.Kill(), client.Wait()))
	d.host = destination
	return source
}
