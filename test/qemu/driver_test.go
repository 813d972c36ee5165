//go:build qemu

package qemu

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/history/check"
)

var ringSeed = flag.Int("ring-seed", 1, "seed of the guest that writes random ring contents")

// maxAgentBytes is the bound of docs/internals/virtio.md for an agent with one faulty disk.
const maxAgentBytes = 512 << 20

// createFaultyVM starts guest/faulty.c with one of its defects.
func (c *testCluster) createFaultyVM(defect string, flags ...string) *testVM {
	v := c.createVM(defect, 1, append([]string{"--memory=24MiB", "--kernel=faulty", "--kernel-command-line=" + defect}, flags...)...)
	waitUntil(c.t, "the driver has started", func() bool { return strings.Contains(v.readConsole(), "driver ready") })
	return v
}

// drainHost moves every VM from the host of v to the other one.
func (v *testVM) drainHost() {
	v.t.Helper()
	host := v.getVM().Host
	v.runCommand("host", "drain", host, "--max-pause=30s")
	v.runCommand("host", "uncordon", host)
	require.Equal(v.t, getOtherHost(host), v.getVM().Host)
}

// requireHealthyAgents requires that no attempt has failed, and that no agent has crashed
// or exceeded its bounds on memory and log output.
func (c *testCluster) requireHealthyAgents() {
	migrations, err := c.Operator.ListAllMigrations(c.getContext(), &apiv1.ListMigrationsRequest{})
	require.NoError(c.t, err)
	for _, migration := range migrations {
		require.Equal(c.t, apiv1.MigrationState_MIGRATION_STATE_COMPLETED, migration.State, migration.Reason)
	}
	for _, host := range c.GetNodes(pki.RoleHost) {
		require.Zero(c.t, host.GetCrashCount())
		process, err := procfs.NewProc(host.GetPID())
		require.NoError(c.t, err)
		status, err := process.NewStatus()
		require.NoError(c.t, err)
		log, err := os.ReadFile(host.LogPath)
		require.NoError(c.t, err)
		lineCount := strings.Count(string(log), "\n")
		c.t.Logf("%s after %d migrations: peak memory %d MiB, %d log lines", host.Name, len(migrations), status.VmHWM>>20, lineCount)
		require.Less(c.t, status.VmHWM, uint64(maxAgentBytes))
		require.Less(c.t, lineCount, 50+20*len(migrations))
	}
}

func TestFaultyDriverBlocksNoDrain(t *testing.T) { runOnEachVersion(t, testFaultyDrivers) }

func testFaultyDrivers(t *testing.T, c *testCluster) {
	for _, definition := range []string{
		"long-chains --queues=32 --queue-depth=1024",
		"discard-flood --queues=64 --queue-depth=1024 --disk-size=1TiB",
		"write-and-reset --queues=8 --disk-size=64MiB",
		"discard-and-reset --queues=8 --disk-size=1GiB",
		"malformed-and-reset",
		"used-index --queues=2",
		"ring-outside-memory",
	} {
		t.Log(definition)
		words := strings.Fields(definition)
		v := c.createFaultyVM(words[0], words[1:]...)
		v.drainHost()
		v.drainHost()
		c.runCommand("vm", "delete", v.name, "--force", "--delete-disks")
	}
	c.requireHealthyAgents()

	// No QEMU can load this ring, so the VM is paused only once.
	v := c.createFaultyVM("used-index-before-start")
	result := v.waitForMigration(v.startMigration(heldPauseOptions)).Result
	require.Contains(t, result.Reason, "the guest's driver")
	require.Equal(t, apiv1.FailureSide_FAILURE_SIDE_SOURCE, result.FailureSide)
	require.True(t, result.IsFailurePermanent)
}

func TestRandomRingContentsHarmNoOtherVM(t *testing.T) {
	runOnEachVersion(t, testRandomRings, func(config *cluster.Config) { config.HistoryDirectory = config.Directory + "/history" })
}

func testRandomRings(t *testing.T, c *testCluster) {
	for _, name := range standinNames {
		c.runCommand("vm", "create", name, "--host=host-0", "--memory=16MiB", "--disk-size=32MiB")
	}
	v := c.createFaultyVM(fmt.Sprint("seed-", *ringSeed), "--queues=4", "--disk-size=16MiB")
	for range selectSize(15, 200) {
		v.drainHost()
	}
	c.runCommand("vm", "stop", v.name, "--force")
	c.finishStandins()
	c.requireHealthyAgents()
	require.NoError(t, c.Stop())
	report, err := check.Run(c.directory + "/history")
	require.NoError(t, err)
	require.True(t, report.IsClean(), "%+v", report)
	require.Zero(t, report.UnreadBlockCount)
}
