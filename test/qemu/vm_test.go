//go:build qemu

package qemu

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
)

const (
	kernelCommandLine = "console=ttyS0 quiet mitigations=off no_timer_check tsc=reliable cryptomgr.notests"
	// multifdMemoryMiB is the smallest memory that the agents copy themselves.
	multifdMemoryMiB = 256
	linuxMemoryMiB   = 192
	readyLine        = "guest ready: boot"
)

// kernelProblemPattern matches what Linux logs about a failed request or a broken ring.
var kernelProblemPattern = regexp.MustCompile(`(?im)^.*(I/O error|is not a head|out of range|virtio.*(error|fail|broken)|EXT4-fs (error|warning)|WARNING:|BUG:|Oops|segfault|general protection).*$`)

// testVM is a QEMU VM. A Linux one has the root image as vda and an empty disk as vdb.
type testVM struct {
	*testCluster
	name      string
	vcpuCount int
	// console has everything that was read since the last cold start.
	console       []byte
	consoleOffset uint64
	// rollbackCount counts the attempts that exceeded the pause deadline.
	rollbackCount int
	mayPanic      bool
}

// selectMemoryMiB returns the size of a guest that needs minMiB. QEMU's own stream then carries the memory
// on 7.2 and, in the short form, on 10.0. The other clusters use multifd where their QEMU has it.
func (c *testCluster) selectMemoryMiB(minMiB int) int {
	if c.qemuVersion == "7.2" || c.qemuVersion == "10.0" && testing.Short() {
		return minMiB
	}
	return multifdMemoryMiB
}

// createLinuxVM returns once QEMU runs, on host-0. Linux uses one queue per vCPU.
func (c *testCluster) createLinuxVM(vcpuCount int, kernelParameters string) *testVM {
	c.runCommand("disk", "import", "root", filepath.Join(*guestDirectory, "root.img"))
	return c.createVM("linux", vcpuCount, append(getLinuxFlags(kernelParameters), fmt.Sprintf("--memory=%dMiB", c.selectMemoryMiB(linuxMemoryMiB)))...)
}

func getLinuxFlags(kernelParameters string) []string {
	return []string{"--attach=root", "--disks=1", "--disk-size=512MiB", fmt.Sprintf("--memory=%dMiB", multifdMemoryMiB),
		"--kernel=vmlinuz", "--initrd=initrd", "--kernel-command-line=" + kernelCommandLine + " " + kernelParameters}
}

func (c *testCluster) createVM(name string, vcpuCount int, flags ...string) *testVM {
	c.runCommand(append([]string{"vm", "create", name, "--vmm=qemu", "--accelerator=" + *accelerator, "--host=host-0",
		fmt.Sprint("--vcpus=", vcpuCount), fmt.Sprint("--queues=", vcpuCount)}, flags...)...)
	v := &testVM{testCluster: c, name: name, vcpuCount: vcpuCount}
	c.t.Cleanup(func() {
		if c.t.Failed() {
			c.t.Logf("console of %s:\n%s", name, v.console[max(0, len(v.console)-4096):])
		}
	})
	return v
}

func (v *testVM) getVM() *apiv1.Vm {
	v.t.Helper()
	vm, err := v.Operator.GetVm(v.getContext(), &apiv1.GetVmRequest{Name: v.name})
	require.NoError(v.t, err)
	return vm
}

func (v *testVM) getDirectory() string {
	vm := v.getVM()
	return filepath.Join(v.GetNode(vm.Host).RuntimeDirectory, "copies", fmt.Sprintf("%x-%d", vm.Spec.Id, vm.GrantNumber))
}

func (v *testVM) run(format string, arguments ...any) string {
	v.t.Helper()
	return runInGuest(v.t, v.getDirectory(), fmt.Sprintf(format, arguments...))
}

// startCommand runs a command that may never return.
func (v *testVM) startCommand(command string) {
	v.t.Helper()
	v.run("echo '%s' >/tmp/deferred", command)
}

func (v *testVM) readNumber(command string) int {
	v.t.Helper()
	number, err := strconv.Atoi(v.run("%s", command))
	require.NoError(v.t, err)
	return number
}

// readConsole requires that the log continues without a gap, and reports no failure.
func (v *testVM) readConsole() string {
	v.t.Helper()
	status, err := v.Operator.ControlGuest(v.getContext(), &apiv1.ControlGuestRequest{Name: v.name, Action: apiv1.GuestAction_GUEST_ACTION_READ_CONSOLE})
	require.NoError(v.t, err)
	newBytes := status.ConsoleEndOffset - v.consoleOffset
	require.LessOrEqual(v.t, newBytes, uint64(len(status.Console)))
	v.console, v.consoleOffset = append(v.console, status.Console[len(status.Console)-int(newBytes):]...), status.ConsoleEndOffset
	text := string(v.console)
	require.False(v.t, strings.Contains(text, "workload failed") || !v.mayPanic && strings.Contains(text, "Kernel panic"), "the console reports a failure")
	return text
}

func (v *testVM) waitForBootCount(count int) {
	v.t.Helper()
	waitUntil(v.t, "the guest has booted", func() bool { return strings.Count(v.readConsole(), readyLine) == count })
}

func (v *testVM) startCold(host string) {
	v.runCommand("vm", "start", v.name, "--host="+host)
	v.console, v.consoleOffset = nil, 0
	v.waitForBootCount(1)
}

// startMigration starts one attempt to the other host.
func (v *testVM) startMigration(options *apiv1.HandoffOptions) (id uint64) {
	v.t.Helper()
	request := &apiv1.MigrateVmRequest{
		RequestId: rand.Uint64(), Name: v.name, Destination: getOtherHost(v.getVM().Host), MaxAttemptCount: 1, Options: options,
	}
	waitUntil(v.t, "the attempt has started", func() bool {
		response, err := v.Operator.MigrateVm(v.getContext(), request)
		require.NoError(v.t, err)
		for _, attempt := range response.Attempts {
			id = attempt.Id
		}
		return id != 0
	})
	return id
}

func (v *testVM) waitForMigration(id uint64) (migration *apiv1.Migration) {
	v.t.Helper()
	defer func() {
		if migration.GetEndUnixNs() == 0 {
			v.t.Log(migration)
		}
	}()
	waitUntil(v.t, "the migration has ended", func() bool {
		var err error
		migration, err = v.Operator.GetMigration(v.getContext(), &apiv1.GetMigrationRequest{Id: id})
		require.NoError(v.t, err)
		return migration.EndUnixNs != 0
	})
	return migration
}

// migrate requires that the first attempt completes. Its pause deadline is long, so a
// loaded machine causes no rollback, and a handoff that hangs in its pause fails the test.
func (v *testVM) migrate() *apiv1.AttemptMetrics {
	v.t.Helper()
	return v.requireCompleted(v.startMigration(heldPauseOptions))
}

// retryAttempt repeats startAttempt after a rollback at the pause deadline, and
// accepts no other failure.
func (v *testVM) retryAttempt(startAttempt func() (id uint64)) *apiv1.AttemptMetrics {
	v.t.Helper()
	for attemptCount := 1; ; attemptCount++ {
		id := startAttempt()
		if attemptCount == maxAttemptCount || !strings.Contains(v.waitForMigration(id).Reason, "pause deadline") {
			return v.requireCompleted(id)
		}
		v.rollbackCount++
	}
}

func (v *testVM) requireCompleted(id uint64) *apiv1.AttemptMetrics {
	v.t.Helper()
	migration := v.waitForMigration(id)
	require.Equal(v.t, apiv1.MigrationState_MIGRATION_STATE_COMPLETED, migration.State, migration.Reason)
	return migration.Result.Metrics
}

// startFio returns once the job has had pending requests, and has then completed a write on a store
// without added latency. Each job covers jobMiB per pass.
func (v *testVM) startFio(jobMiB int) {
	const countWrites = "awk '{ print $5 }' /sys/block/vdb/stat"
	// On a fast store, every request completes before the only vCPU can count it.
	v.setStorageLatency(fault.StorageLatency{Latency: 50 * time.Millisecond})
	v.run("workload start-fio %d %d", v.vcpuCount, jobMiB)
	v.waitForPendingRequests(1)
	v.setStorageLatency(fault.StorageLatency{})
	previousCount := v.readNumber(countWrites)
	waitUntil(v.t, "fio has completed a write", func() bool {
		v.readConsole()
		return v.readNumber(countWrites) > previousCount
	})
}

func (v *testVM) waitForPendingRequests(minCount int) {
	v.t.Helper()
	waitUntil(v.t, "requests are pending", func() bool {
		v.readConsole()
		return v.readNumber("workload count-inflight") >= minCount
	})
}

// stopWorkload waits for the workload's current pass, which a lost request would
// block, and requires that nothing is pending and nothing has failed.
func (v *testVM) stopWorkload() {
	v.t.Helper()
	v.run("workload stop")
	v.readConsole()
	v.requireCleanKernelLog()
}

func (v *testVM) stopFio() (passCount int) {
	v.t.Helper()
	v.stopWorkload()
	require.Zero(v.t, v.readNumber("workload count-inflight"))
	return v.readNumber("cat /tmp/passes")
}

func (v *testVM) requireCleanKernelLog() {
	v.t.Helper()
	require.Empty(v.t, kernelProblemPattern.FindAllString(v.run("dmesg -r | grep '^<[0-4]>' || :"), 5))
}

// formatSpread returns the minimum, median and maximum of values.
func formatSpread[T ~int64 | ~uint32](values []T) string {
	return fmt.Sprintf("min %v, median %v, max %v", slices.Min(values), getMedian(values), slices.Max(values))
}

func getMedian[T ~int64 | ~uint32](values []T) T {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

func roundDuration(duration time.Duration) time.Duration {
	return duration.Round(100 * time.Microsecond)
}
