//go:build libvirt

package libvirt

import (
	"bytes"
	"flag"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netns"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/tcpproxy"
)

const (
	// phaseCopy is while QEMU sends memory. The agents' phases are: the destination's hook "prepare", its hook
	// "started", its lease request, Commit or Running, and the guest's first step.
	phaseCopy fault.Phase = "copy"
	// noticeDelay is how long an attempt waits in its phase for other processes to react to a fault.
	noticeDelay = 500 * time.Millisecond
)

var faultDuration = flag.Duration("fault-duration", 3*time.Second, "time until a fault is repaired; 3s exceeds the deadline of the agents' exchange, and 18s their other timeouts")

var phases = []fault.Phase{fault.PhasePrepare, fault.PhasePrecopy, phaseCopy, fault.PhasePaused, fault.PhaseCommit, fault.PhaseReplay}

// faultCase is one fault in one migration. side is empty for the client and for libvirt's connection.
type faultCase struct {
	action, side, target string
	phase                fault.Phase
}

func (f faultCase) String() string {
	return strings.Join(strings.Fields(fmt.Sprintln(f.action, f.side, f.target, "in", f.phase)), "-")
}

func (f faultCase) isKill() bool { return strings.HasPrefix(f.action, "kill") }

// shortCases are in the two sequences of the short form.
var shortCases = [][]faultCase{
	{{"cut", "", "connection", fault.PhasePaused}, {"kill", "destination", "libvirtd", fault.PhasePaused}, {"freeze", "destination", "agent", fault.PhasePaused}},
	{{"kill", "source", "agent", fault.PhaseCommit}, {"kill", "destination", "qemu", fault.PhasePaused}, {"kill", "", "client", phaseCopy},
		{"kill-racing-commit", "destination", "qemu", fault.PhasePaused}},
}

// listSequences returns one sequence for each target.
func listSequences() (sequences [][]faultCase) {
	if testing.Short() {
		return shortCases
	}
	addSequence := func(side, target string, actions ...string) {
		var sequence []faultCase
		for _, action := range actions {
			for _, phase := range phases {
				sequence = append(sequence, faultCase{action, side, target, phase})
			}
		}
		sequences = append(sequences, sequence)
	}
	for _, side := range []string{"source", "destination"} {
		for _, target := range []string{"libvirtd", "qemu", "agent", "lease-server"} {
			addSequence(side, target, "kill", "freeze")
		}
		addSequence(side, "host", "cut")
	}
	var races []faultCase
	for _, target := range []string{"libvirtd", "qemu", "agent", "lease-server"} {
		races = append(races, faultCase{"kill-racing-commit", "destination", target, fault.PhasePaused})
	}
	sequences = append(sequences, races)
	addSequence("", "client", "kill", "freeze")
	addSequence("", "connection", "cut", "cut-peer-to-peer")
	return sequences
}

func TestFaults(t *testing.T) {
	t.Parallel()
	for _, sequence := range listSequences() {
		t.Run(sequence[0].String(), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 2)
			d := c.createDomain("database")
			d.boot()
			c.setStorageLatency(100 * time.Millisecond)
			d.startFio(2)
			for index, f := range sequence {
				marker := fmt.Sprint("marker-", index)
				d.writeMarker(marker)
				bootID, source := d.getBootID(), d.host
				migrationErr := d.migrateWithFault(f)
				outcome := d.waitForOutcome(f)
				t.Logf("%s: %s; moved: %t; virsh: %v", f, outcome, d.host != source, migrationErr)
				c.observer.checkExclusion()
				if outcome == "runs" {
					require.Equal(t, bootID, d.getBootID(), f)
					d.waitForPass()
				} else {
					d.boot()
					d.startFio(2)
				}
				d.requireMarker(marker)
			}
			d.migrate()
			d.stopFio()
		})
	}
}

// startProxy listens on the loopback of h.
func (h *host) startProxy(target string) *tcpproxy.Proxy {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	previous, err := netns.Get()
	require.NoError(h.t, err)
	defer previous.Close()
	namespace, err := netns.GetFromPid(h.namespacePID)
	require.NoError(h.t, err)
	defer namespace.Close()
	require.NoError(h.t, netns.Set(namespace))
	defer func() { require.NoError(h.t, netns.Set(previous)) }()
	proxy := tcpproxy.Start(h.t)
	proxy.SetTarget(target)
	return proxy
}

// migrateWithFault returns virsh's error once the fault has been repaired.
func (d *domain) migrateWithFault(f faultCase) error {
	destination := d.getOtherHost()
	proxy := d.host.startProxy(destination.address + ":16509")
	arguments := d.listMigrateArguments("qemu+tcp://" + proxy.Address + "/system")
	if f.action == "cut-peer-to-peer" || f.action == "freeze" && f.target != "client" {
		arguments = append(arguments, "--p2p")
	}
	client := d.host.newCommand(d.Context, append([]string{"virsh"}, arguments...)...)
	var output bytes.Buffer
	client.Stderr = &output
	affected, started, repairs := map[string]*host{"source": d.host, "destination": destination}[f.side], make(chan struct{}), make(chan func(), 1)
	inject := func() {
		<-started
		repairs <- d.injectFault(f, affected, client, proxy)
	}
	if f.phase == phaseCopy {
		d.observer.update(func() { d.observer.onCopy = inject })
	} else {
		d.OnPhase(f.phase, inject)
	}
	require.NoError(d.T, client.Start())
	close(started)
	ended := make(chan struct{})
	var err error
	go func() {
		err = client.Wait()
		close(ended)
	}()
	select {
	case repair := <-repairs:
		time.Sleep(*faultDuration)
		repair()
	case <-time.After(d.Timeout):
		d.WaitForSignal("virsh has ended", ended)
		require.FailNow(d.T, "the migration has not reached its phase", "%s: %s", f, &output)
	}
	d.WaitForSignal("virsh has ended", ended)
	for _, h := range d.hosts {
		h.waitUntilReady()
	}
	if err != nil {
		return fmt.Errorf("%w: %.250s", err, strings.Join(strings.Fields(output.String()), " "))
	}
	return nil
}

// injectFault runs while the attempt waits in its phase. A QEMU that does not exist in that phase is left alone.
func (d *domain) injectFault(f faultCase, h *host, client *exec.Cmd, proxy *tcpproxy.Proxy) (repair func()) {
	var pid int
	kill, restart := func() { _ = syscall.Kill(pid, syscall.SIGKILL) }, func() {}
	switch f.target {
	case "connection":
		for _, connection := range proxy.ListConnections() {
			connection.Close()
		}
		// The source's libvirt now resumes its domain, whatever the destination does.
		time.Sleep(noticeDelay)
		return func() {}
	case "host":
		assert.NoError(d.T, exec.Command("ip", "link", "set", h.managementPort, "nomaster").Run())
		return func() {
			runProgram(d.T, exec.Command("ip", "link", "set", h.managementPort, "master", managementBridge))
		}
	case "client":
		pid = client.Process.Pid
	case "libvirtd":
		pid, kill, restart = h.libvirtd.command.Process.Pid, h.libvirtd.kill, h.libvirtd.start
	case "lease-server":
		pid, kill, restart = h.leaseServer.command.Process.Pid, h.leaseServer.kill, h.leaseServer.start
	case "agent":
		pid, kill, restart = h.agent.GetPID(), h.agent.Kill, func() { require.NoError(d.T, h.agent.Start(d.Context)) }
	case "qemu":
		if pid = h.findDomainPID(d.name); pid == 0 {
			return func() {}
		}
		kill = func() {
			_ = syscall.Kill(pid, syscall.SIGKILL)
			for syscall.Kill(pid, 0) == nil {
				time.Sleep(time.Millisecond)
			}
		}
	}
	if f.isKill() {
		if kill(); f.side == "destination" && f.phase == fault.PhasePaused && f.action == "kill" {
			time.Sleep(noticeDelay) // In "kill-racing-commit", the agent may not have noticed the kill at the Commit.
		}
		return restart
	}
	_ = syscall.Kill(pid, syscall.SIGSTOP)
	return func() { _ = syscall.Kill(pid, syscall.SIGCONT) }
}

// waitForOutcome requires that the guest runs again by itself, unless the fault has ended a QEMU that had, or may have had, the only current memory.
func (d *domain) waitForOutcome(f faultCase) (outcome string) {
	isAfterCommit := f.phase == fault.PhaseCommit || f.phase == fault.PhaseReplay || f.action == "kill-racing-commit"
	mayLoseGuest := f.isKill() && f.target == "qemu" && (f.side == "source" || isAfterCommit)
	mayStayPaused := f.isKill() && f.side == "destination" && isAfterCommit
	d.WaitUntil(f.String()+" has an outcome", func() bool {
		vm, processes, migrations := d.GetVM(d.name), d.observer.listProcesses(d.name), d.listMigrations(d.name)
		switch {
		case vm.State == stateRunning && vm.MigrationId == 0 && len(processes) == 1 && processes[0].isRunning && processes[0].host.name == vm.Host:
			d.host, outcome = processes[0].host, "runs"
		case vm.State == apiv1.VmState_VM_STATE_LOST && vm.MigrationId == 0 && len(processes) == 0:
			require.True(d.T, mayLoseGuest, "%s: %s", f, vm.Reason)
			outcome = "lost"
		case slices.ContainsFunc(migrations, func(m *apiv1.Migration) bool { return m.State == apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE }) && len(processes) == 1 && mayStayPaused:
			require.False(d.T, processes[0].isRunning)
			d.RunCommand("migration", "resolve", fmt.Sprintf("%016x", vm.MigrationId), "--restart")
			outcome = "paused"
		}
		return outcome != ""
	})
	d.WaitUntil("libvirt has ended the other domains", func() bool {
		return !slices.ContainsFunc(d.hosts, func(h *host) bool { return (h != d.host || outcome != "runs") && h.runVirsh("list", "--name") != "" })
	})
	if outcome != "runs" {
		d.define(d.host, d.xml)
	}
	return outcome
}
