package clustertest

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/history"
	"drainless/internal/testing/history/check"
)

// The VM of a LoadedFixture, and the number of requests that it keeps pending.
const (
	VMName    = "database"
	FullDepth = 8 * 128
)

// LoadedFixture has storage that takes 200 ms, and one VM with full queues that starts on host-0.
type LoadedFixture struct{ *Fixture }

// StartLoaded returns once the VM completes requests.
func StartLoaded(t *testing.T, config cluster.Config) *LoadedFixture {
	config.EnableFaults = true
	config.HistoryDirectory = t.TempDir()
	config.Faults.Storage.Latency = 200 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	c := &LoadedFixture{StartFixture(t, config)}
	c.Context = ctx
	_, err := c.Operator.CreateVm(ctx, &apiv1.CreateVmRequest{Host: "host-0", Wait: true, Spec: &apiv1.VmSpec{
		Name:        VMName,
		MemoryBytes: 16 << 20,
		Disks:       []*apiv1.DiskSpec{{SizeBytes: 32 << 20}},
		Vmm: &apiv1.VmSpec_Standin{Standin: &apiv1.StandinSpec{
			Seed:                1,
			DirtyBytesPerSecond: 1 << 20,
			ReadRatio:           0.5,
			BlockSizes:          []*apiv1.BlockSizeWeight{{SizeBytes: 4096, Weight: 1}},
			AccessPattern:       apiv1.AccessPattern_ACCESS_PATTERN_UNIFORM,
		}},
	}})
	require.NoError(t, err)
	c.RequireProgress()
	return c
}

// RequireProgress waits until the guest has completed FullDepth more requests.
func (c *LoadedFixture) RequireProgress() {
	c.T.Helper()
	c.WaitForRequests(VMName, FullDepth)
}

// StartMigration starts one attempt to destination and returns its id.
func (c *LoadedFixture) StartMigration(destination string, maxPause time.Duration) uint64 {
	c.T.Helper()
	response, err := c.Operator.MigrateVm(c.Context, &apiv1.MigrateVmRequest{
		Name: VMName, Destination: destination, MaxAttemptCount: 1,
		Options: &apiv1.HandoffOptions{MaxPauseNs: int64(maxPause)},
	})
	require.NoError(c.T, err)
	require.Len(c.T, response.Attempts, 1)
	return response.Attempts[0].Id
}

// WaitForMigration fails the test if the attempt ends in another state than expected.
func (c *LoadedFixture) WaitForMigration(id uint64, expected apiv1.MigrationState) (migration *apiv1.Migration) {
	c.T.Helper()
	c.WaitUntil("the migration is "+expected.String(), func() bool {
		var err error
		migration, err = c.Operator.GetMigration(c.Context, &apiv1.GetMigrationRequest{Id: id})
		require.NoError(c.T, err)
		if migration.EndUnixNs != 0 {
			require.Equal(c.T, expected, migration.State, migration.Reason)
		}
		return migration.State == expected
	})
	return migration
}

// MigrateAndWait makes one attempt, which must complete.
func (c *LoadedFixture) MigrateAndWait(destination string) *apiv1.Migration {
	c.T.Helper()
	return c.WaitForMigration(c.StartMigration(destination, WaitTimeout), apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
}

// RestartAgent kills the agent of the VM's host, and returns once it has reconnected.
func (c *LoadedFixture) RestartAgent(name string) {
	c.GetNode(name).Kill()
	c.WaitUntil("the agent is disconnected", func() bool { return !c.GetVM(VMName).IsHostConnected })
	require.NoError(c.T, c.GetNode(name).Start(c.Context))
	c.WaitUntil("the agent is connected", func() bool { return c.GetVM(VMName).IsHostConnected })
}

// FinishAndCheck lifts the faults of the store nodes, and continues with Fixture.FinishAndCheck.
func (c *LoadedFixture) FinishAndCheck() *check.Report {
	c.T.Helper()
	for _, store := range c.GetNodes(pki.RoleStore) {
		require.NoError(c.T, store.UpdateFaults(c.Context, func(settings *fault.Settings) { *settings = fault.Settings{} }))
	}
	return c.Fixture.FinishAndCheck(VMName)
}

// CountCompletions reads the guests' files, for tests that have no controller to ask.
func (c *LoadedFixture) CountCompletions() (count int) {
	paths, err := filepath.Glob(filepath.Join(c.HistoryDirectory, "*"))
	require.NoError(c.T, err)
	for _, path := range paths {
		if !history.IsGuestFile(path) {
			continue
		}
		contents, err := os.ReadFile(path)
		require.NoError(c.T, err)
		reader, err := history.NewGuestReader(bytes.NewReader(contents))
		require.NoError(c.T, err)
		for record, err := reader.ReadRecord(); err == nil; record, err = reader.ReadRecord() {
			if record.Kind == history.KindCompletion {
				count++
			}
		}
	}
	return count
}

// RequireTransientFailure checks the side and reason of a failed attempt that may be retried.
func RequireTransientFailure(t *testing.T, migration *apiv1.Migration, expectedSide apiv1.FailureSide, expectedReason string) {
	t.Helper()
	require.Contains(t, migration.Reason, expectedReason)
	require.Equal(t, expectedSide, migration.Result.FailureSide)
	require.False(t, migration.Result.IsFailurePermanent)
}
