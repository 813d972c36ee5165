//go:build qemu

package qemu

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/fault"
)

const (
	sourceAgent      = "source agent"
	destinationAgent = "destination agent"
	destinationQEMU  = "destination QEMU"
)

var busyStorage = fault.StorageLatency{Latency: 100 * time.Millisecond}

// heldPauseOptions are for single attempts, which a test holds or cannot repeat.
var heldPauseOptions = &apiv1.HandoffOptions{MaxPauseNs: int64(time.Minute)}

// slowPrecopyOptions stretch the first round to minutes.
var slowPrecopyOptions = &apiv1.HandoffOptions{MaxPauseNs: heldPauseOptions.MaxPauseNs, BandwidthBytesPerSecond: 256 << 10}

type crash struct {
	phase  fault.Phase
	target string
}

func listCrashes() (crashes []crash) {
	if testing.Short() {
		return []crash{{fault.PhasePaused, sourceAgent}, {fault.PhasePaused, destinationQEMU}, {fault.PhaseCommit, destinationAgent}}
	}
	// The commit phase is reported before Commit or before Running, at random.
	for _, phase := range append([]fault.Phase{fault.PhaseCommit, fault.PhaseCommit}, fault.Phases...) {
		for _, target := range []string{sourceAgent, destinationAgent, destinationQEMU} {
			crashes = append(crashes, crash{phase, target})
		}
	}
	return crashes
}

// runAtPhase starts a migration, and runs action while it waits at phase.
func (v *testVM) runAtPhase(phase fault.Phase, options *apiv1.HandoffOptions, action func()) (id uint64) {
	ctx, cancel := context.WithCancel(v.getContext())
	defer cancel()
	done := make(chan struct{})
	handle := sync.OnceFunc(func() {
		defer close(done)
		action()
	})
	for _, host := range v.GetNodes(pki.RoleHost) {
		require.NoError(v.t, host.SubscribePhases(ctx, []fault.Phase{phase}, func(fault.PhaseEvent) { handle() }))
	}
	id = v.startMigration(options)
	select {
	case <-done:
	case <-ctx.Done():
		require.FailNow(v.t, "timed out waiting for the phase "+string(phase))
	}
	return id
}

// signalQEMU signals the QEMU on host, and reports whether it has one yet.
func (c *testCluster) signalQEMU(host string, signal syscall.Signal) bool {
	for _, directory := range c.listCopyDirectories(host) {
		contents, _ := os.ReadFile(filepath.Join(directory, "qemu.pid"))
		if pid, err := strconv.Atoi(strings.TrimSpace(string(contents))); err == nil {
			return syscall.Kill(pid, signal) == nil
		}
	}
	return false
}

// requireAtMostOneRunning asks the destination first. A source that still runs
// after that has run at the same time, since it may never resume then.
func (v *testVM) requireAtMostOneRunning(source string) {
	isRunningOn := func(host string) bool {
		directories := v.listCopyDirectories(host)
		return len(directories) > 0 && isGuestRunning(directories[0])
	}
	require.False(v.t, isRunningOn(getOtherHost(source)) && isRunningOn(source), "both copies run")
}

func (v *testVM) migrateWithCrash(c crash) *apiv1.Migration {
	source := v.getVM().Host
	destination := getOtherHost(source)
	if c.target == destinationQEMU && c.phase == fault.PhasePrepare {
		// The phase is reported before the launch, so this kills QEMU as soon as it exists.
		id := v.startMigration(nil)
		waitUntil(v.t, "QEMU exists", func() bool { return v.signalQEMU(destination, syscall.SIGKILL) })
		return v.waitForMigration(id)
	}
	if c.target == destinationQEMU {
		return v.waitForMigration(v.runAtPhase(c.phase, heldPauseOptions, func() { assert.True(v.t, v.signalQEMU(destination, syscall.SIGKILL)) }))
	}
	agent := v.GetNode(map[string]string{sourceAgent: source, destinationAgent: destination}[c.target])
	id := v.runAtPhase(c.phase, heldPauseOptions, agent.Kill)
	// QEMU gets the time to notice the broken stream, which is when it would resume by itself.
	time.Sleep(300 * time.Millisecond)
	v.requireAtMostOneRunning(source)
	if c.target == sourceAgent && (c.phase == fault.PhasePaused || c.phase == fault.PhaseCommit) {
		require.False(v.t, isGuestRunning(v.listCopyDirectories(source)[0]), "the source has resumed without its agent")
	}
	require.NoError(v.t, agent.Start(v.getContext()))
	v.requireAtMostOneRunning(source)
	require.NoError(v.t, v.WaitUntilReady(v.getContext()))
	return v.waitForMigration(id)
}

// killDestinationAfterRelease migrates until an attempt reports the commit phase on
// its source, before Commit, and sends the loaded QEMU signal then. After SIGSTOP it
// kills QEMU once the source is in doubt, and so with `cont` unread.
func (v *testVM) killDestinationAfterRelease(signal syscall.Signal) (migration *apiv1.Migration) {
	var isSignalled atomic.Bool
	for !isSignalled.Load() {
		source := v.getVM().Host
		ctx, cancel := context.WithCancel(v.getContext())
		require.NoError(v.t, v.GetNode(source).SubscribePhases(ctx, []fault.Phase{fault.PhaseCommit}, func(event fault.PhaseEvent) {
			isSignalled.Store(v.signalQEMU(event.Destination, signal))
			if signal == syscall.SIGSTOP {
				time.Sleep(200 * time.Millisecond) // The threads stop one by one.
			}
		}))
		id := v.startMigration(heldPauseOptions)
		waitUntil(v.t, "the migration has ended", func() bool {
			var err error
			migration, err = v.Operator.GetMigration(ctx, &apiv1.GetMigrationRequest{Id: id})
			require.NoError(v.t, err)
			if migration.State == apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT && isSignalled.Load() {
				v.signalQEMU(getOtherHost(source), syscall.SIGKILL)
			}
			return migration.EndUnixNs != 0
		})
		cancel()
		v.waitForProcessCount(1)
	}
	return migration
}

// The marker is a block beyond fio's range, which shows that saved data outlives the guest.
func (v *testVM) writeMarker(text string) {
	v.run("echo %s | dd of=/dev/vdb bs=4096 seek=100000 conv=sync,fsync", text)
}

func (v *testVM) requireMarker(expected string) {
	require.Equal(v.t, expected, v.run("dd if=/dev/vdb bs=4096 skip=100000 count=1 iflag=direct 2>/dev/null | head -n 1"))
}

func (v *testVM) runMonitorCommands(commands ...string) {
	m, err := dialMonitor(v.getDirectory())
	require.NoError(v.t, err)
	defer m.socket.Close()
	for _, command := range commands {
		require.NoError(v.t, m.execute(command, "{}", nil))
	}
}

func TestFaultsKeepThePromises(t *testing.T) { runOnEachVersion(t, testFaults) }

func testFaults(t *testing.T, cluster *testCluster) {
	v := cluster.createLinuxVM(2, "")
	v.waitForBootCount(1)
	startLoad := func() {
		v.startFio(4)
		v.setStorageLatency(busyStorage)
	}
	startLoad()
	var marker string
	for index, c := range listCrashes() {
		marker = "crash-" + strconv.Itoa(index)
		v.writeMarker(marker)
		v.waitForPendingRequests(100)
		migration := v.migrateWithCrash(c)
		t.Logf("%s killed at %s: %s", c.target, c.phase, migration.State)
		if c.target == destinationQEMU && migration.Result.GetOutcome() == apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED {
			// The guest had run on the destination, so its QEMU was the only copy.
			waitUntil(t, "the VM is lost", func() bool { return v.getVM().State == apiv1.VmState_VM_STATE_LOST })
			v.waitForProcessCount(0)
			v.setStorageLatency(fault.StorageLatency{})
			v.startCold(migration.Source)
			startLoad()
		}
		v.waitForProcessCount(1)
		v.requireMarker(marker)
		if !testing.Short() {
			v.stopFio()
			startLoad()
		}
	}

	t.Log("a released source resumes once the destination has aborted")
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		v.waitForPendingRequests(100)
		migration := v.killDestinationAfterRelease(signal)
		require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, migration.State, migration.Reason)
		v.requireMarker(marker)
	}

	t.Log("an agent restart with the guest stopped, then one during pre-copy")
	v.waitForPendingRequests(100)
	agent := v.GetNode(v.getVM().Host)
	v.runMonitorCommands("stop")
	agent.Kill()
	require.NoError(t, agent.Start(v.getContext()))
	require.NoError(t, v.WaitUntilReady(v.getContext()))
	v.requireMarker(marker)
	v.migrateWithCrash(crash{fault.PhasePrecopy, sourceAgent})
	v.requireMarker(marker)

	t.Log("a frozen destination QEMU costs a rollback")
	v.waitForPendingRequests(100)
	destination := getOtherHost(v.getVM().Host)
	migration := v.waitForMigration(v.runAtPhase(fault.PhasePaused, &apiv1.HandoffOptions{MaxPauseNs: int64(5 * time.Second)}, func() {
		v.signalQEMU(destination, syscall.SIGSTOP)
	}))
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK, migration.State, migration.Reason)
	v.waitForProcessCount(1)

	t.Log("stop and continue with requests pending")
	for range selectSize(2, 10) {
		v.waitForPendingRequests(100)
		v.runMonitorCommands("stop", "cont")
	}
	v.migrate()
	v.stopFio()
	if testing.Short() {
		return
	}

	t.Log("a guest reboot with requests pending, and a migration during the boot")
	startLoad()
	v.writeMarker("reboot")
	v.waitForPendingRequests(100)
	v.run("(sleep 0.2; echo b >/proc/sysrq-trigger) &")
	time.Sleep(500 * time.Millisecond)
	v.migrate()
	v.setStorageLatency(fault.StorageLatency{})
	v.waitForBootCount(2)
	v.requireMarker("reboot")
	startLoad()
	v.migrate()
	v.stopFio()
}
