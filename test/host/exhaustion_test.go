package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// limitDescriptors leaves an agent freeCount descriptors besides its open ones.
func limitDescriptors(c *clustertest.LoadedFixture, name string, freeCount int) {
	pid := c.GetNode(name).GetPID()
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	require.NoError(c.T, err)
	var limit unix.Rlimit
	require.NoError(c.T, unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &limit))
	limit.Cur = uint64(len(entries) + freeCount)
	require.NoError(c.T, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &limit, nil))
}

// FinishAndCheck requires that no agent has crashed.
func TestAgentAtItsDescriptorLimitRefusesNewVMsAndServesTheRest(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	_, err := c.Operator.CreateVm(c.Context, &apiv1.CreateVmRequest{Host: "host-1", Wait: true, Spec: &apiv1.VmSpec{
		Name: "incoming", MemoryBytes: 16 << 20, Disks: []*apiv1.DiskSpec{{SizeBytes: 4 << 20}},
		Vmm: &apiv1.VmSpec_Standin{Standin: &apiv1.StandinSpec{Iops: 10, ReadRatio: 1}},
	}})
	require.NoError(t, err)
	for _, freeCount := range []int{1, 2, 3, 40} {
		limitDescriptors(c, "host-0", freeCount)
		response, err := c.Operator.MigrateVm(c.Context, &apiv1.MigrateVmRequest{Name: "incoming", Destination: "host-0", MaxAttemptCount: 1})
		require.NoError(t, err)
		migration := c.WaitForMigration(response.Attempts[0].Id, apiv1.MigrationState_MIGRATION_STATE_REFUSED)
		clustertest.RequireTransientFailure(t, migration, handoff.SideDestination, unix.EMFILE.Error())
		c.RequireProgress()
	}
	c.MigrateAndWait("host-1")
	_, err = c.Operator.StopVm(c.Context, &apiv1.StopVmRequest{Name: "incoming", Wait: true})
	require.NoError(t, err)
	c.FinishAndCheck()
}

func TestHostReservesMemoryAndGuestsHaveHigherOOMScoresThanTheAgent(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	var info unix.Sysinfo_t
	require.NoError(t, unix.Sysinfo(&info))
	totalBytes := info.Totalram * uint64(info.Unit)
	host, err := c.Operator.GetHost(c.Context, &apiv1.GetHostRequest{Name: "host-0"})
	require.NoError(t, err)
	require.Less(t, host.MemoryBytes, totalBytes-totalBytes/16)

	readAdjustment := func(pid int) int {
		contents, err := os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid))
		require.NoError(t, err)
		adjustment, err := strconv.Atoi(strings.TrimSpace(string(contents)))
		require.NoError(t, err)
		return adjustment
	}
	// A difference of 1,000 outweighs all of the machine's memory.
	require.Equal(t, min(1000, readAdjustment(c.GetNode("host-0").GetPID())+1000), readAdjustment(c.FindGuestPID()))
}

// limitRuntimeDirectory restarts host-1 on a small file system, which fillDirectory exhausts.
func limitRuntimeDirectory(c *clustertest.LoadedFixture) (fillDirectory func()) {
	t, full := c.T, c.GetNode("host-1")
	full.Kill()
	err := unix.Mount("tmpfs", full.RuntimeDirectory, "tmpfs", 0, "size=1m,mode=700")
	if errors.Is(err, unix.EPERM) {
		t.Skip("mounting needs CAP_SYS_ADMIN")
	}
	require.NoError(t, err)
	// After the unmount, nothing would find the guests of this host.
	t.Cleanup(func() { _, _ = full.PowerOff(), unix.Unmount(full.RuntimeDirectory, unix.MNT_DETACH) })
	require.NoError(t, full.Start(c.Context))
	c.WaitUntil("host-1 has reserved the space for its floors", func() bool {
		info, err := os.Stat(filepath.Join(full.RuntimeDirectory, "floors"))
		return err == nil && info.Sys().(*syscall.Stat_t).Blocks > 0
	})
	require.NoError(t, c.WaitUntilReady(c.Context))
	return func() {
		require.ErrorIs(t, os.WriteFile(filepath.Join(full.RuntimeDirectory, "filler"), make([]byte, 2<<20), 0o600), unix.ENOSPC)
	}
}

func TestDamagedRecordIsRebuiltInAFullRuntimeDirectory(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	fillDirectory := limitRuntimeDirectory(c)
	c.MigrateAndWait("host-1")
	damageRecord(c, "host-1", c.GetVM(clustertest.VMName).Spec.Id, 10)
	fillDirectory()
	require.NoError(t, c.GetNode("host-1").Start(c.Context))
	c.RequireProgress()
	c.MigrateAndWait("host-0")
	c.RequireProgress()
}

func TestDamagedRecordIsRebuiltWithoutAFreeInode(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	limitRuntimeDirectory(c)
	c.MigrateAndWait("host-1")
	host, vmID := c.GetNode("host-1"), c.GetVM(clustertest.VMName).Spec.Id
	damageRecord(c, host.Name, vmID, 10)
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(host.RuntimeDirectory, &usage))
	limitInodes := func(inodeCount uint64) {
		require.NoError(t, unix.Mount("tmpfs", host.RuntimeDirectory, "tmpfs", unix.MS_REMOUNT, fmt.Sprintf("nr_inodes=%d", inodeCount)))
	}
	limitInodes(usage.Files - usage.Ffree)
	require.NoError(t, host.Start(c.Context))
	c.RequireProgress()
	require.NoFileExists(t, filepath.Join(host.RuntimeDirectory, "records", fmt.Sprintf("%x.damaged", vmID)))
	limitInodes(usage.Files)
	c.MigrateAndWait("host-0")
}

func TestStartLeavesAHostWithAFullRuntimeDirectory(t *testing.T) {
	t.Parallel()
	c := clustertest.StartLoaded(t, cluster.Config{})
	limitRuntimeDirectory(c)()

	// host-1 is the emptiest.
	created, err := c.Operator.CreateVm(c.Context, &apiv1.CreateVmRequest{Wait: true, Spec: &apiv1.VmSpec{
		Name: "other", MemoryBytes: 16 << 20, Disks: []*apiv1.DiskSpec{{SizeBytes: 4 << 20}},
		Vmm: &apiv1.VmSpec_Standin{Standin: &apiv1.StandinSpec{Iops: 10, ReadRatio: 1}},
	}})
	require.NoError(t, err)
	require.Equal(t, "host-0", created.Host)
}
