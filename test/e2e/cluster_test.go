// Package e2e tests whole clusters of real processes through the operator API.
package e2e

import (
	"bytes"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/history"
	"drainless/internal/testing/history/check"
)

const (
	vmName       = "database"
	waitTimeout  = 2 * time.Minute
	pollInterval = 10 * time.Millisecond
	// fullDepth is the number of requests that the VM keeps pending.
	fullDepth = 8 * 128
)

func TestMain(m *testing.M) {
	if binary := os.Getenv(filteredBinaryVariable); binary != "" {
		execWithoutSync(binary)
	}
	clustertest.Main(m)
}

// testCluster has two hosts, and one VM with full queues that starts on host-0.
type testCluster struct {
	*cluster.Cluster
	t                *testing.T
	ctx              context.Context
	historyDirectory string
	// phaseHandlers are served by one subscription per host, which cancelSubscription ends.
	phaseHandlers      map[fault.Phase]func()
	cancelSubscription context.CancelFunc
	// expectedStoreCrashCount applies to each store node.
	expectedStoreCrashCount int
}

func startCluster(t *testing.T, config cluster.Config) *testCluster {
	config.EnableFaults = true
	config.HistoryDirectory = t.TempDir()
	config.Faults.Storage.Latency = 200 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	c := &testCluster{Cluster: clustertest.Start(t, config), t: t, ctx: ctx, historyDirectory: config.HistoryDirectory}
	_, err := c.Operator.CreateVm(ctx, &apiv1.CreateVmRequest{Host: "host-0", Wait: true, Spec: &apiv1.VmSpec{
		Name:        vmName,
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
	c.requireProgress()
	return c
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(c.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (c *testCluster) controlGuest(action apiv1.GuestAction) *apiv1.GuestStatus {
	c.t.Helper()
	status, err := c.Operator.ControlGuest(c.ctx, &apiv1.ControlGuestRequest{Name: vmName, Action: action})
	require.NoError(c.t, err)
	return status
}

func (c *testCluster) getGuestStatus() *apiv1.GuestStatus {
	return c.controlGuest(apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED)
}

func (c *testCluster) getVM() *apiv1.Vm {
	c.t.Helper()
	vm, err := c.Operator.GetVm(c.ctx, &apiv1.GetVmRequest{Name: vmName})
	require.NoError(c.t, err)
	return vm
}

// requireProgress waits until the guest has completed a further queue's worth of requests.
func (c *testCluster) requireProgress() {
	c.t.Helper()
	expectedCount := c.getGuestStatus().CompletedCount + fullDepth
	c.waitUntil("the guest completes requests", func() bool { return c.getGuestStatus().CompletedCount >= expectedCount })
}

// onPhase runs action the first time that an attempt reaches phase, while the
// attempt waits. The returned channel is closed afterwards.
func (c *testCluster) onPhase(phase fault.Phase, action func()) <-chan struct{} {
	done := make(chan struct{})
	// A host has one subscriber, so each subscription must name all phases.
	handlers := map[fault.Phase]func(){}
	maps.Copy(handlers, c.phaseHandlers)
	handlers[phase] = sync.OnceFunc(func() {
		defer close(done)
		action()
	})
	if c.cancelSubscription != nil {
		c.cancelSubscription()
	}
	ctx, cancel := context.WithCancel(c.ctx)
	c.phaseHandlers, c.cancelSubscription = handlers, cancel
	for _, host := range c.GetNodes(pki.RoleHost) {
		require.NoError(c.t, host.SubscribePhases(ctx, slices.Collect(maps.Keys(handlers)), func(event fault.PhaseEvent) { handlers[event.Phase]() }))
	}
	return done
}

func (c *testCluster) waitForSignal(description string, signal <-chan struct{}) {
	c.t.Helper()
	select {
	case <-signal:
	case <-time.After(waitTimeout):
		require.FailNow(c.t, "timed out waiting until "+description)
	}
}

// startMigration starts one attempt to destination and returns its id.
func (c *testCluster) startMigration(destination string, maxPause time.Duration) uint64 {
	c.t.Helper()
	response, err := c.Operator.MigrateVm(c.ctx, &apiv1.MigrateVmRequest{
		Name: vmName, Destination: destination, MaxAttemptCount: 1,
		Options: &apiv1.HandoffOptions{MaxPauseNs: int64(maxPause)},
	})
	require.NoError(c.t, err)
	require.Len(c.t, response.Attempts, 1)
	return response.Attempts[0].Id
}

func (c *testCluster) waitForMigration(id uint64, expected apiv1.MigrationState) (migration *apiv1.Migration) {
	c.t.Helper()
	c.waitUntil("the migration is "+expected.String(), func() bool {
		var err error
		migration, err = c.Operator.GetMigration(c.ctx, &apiv1.GetMigrationRequest{Id: id})
		require.NoError(c.t, err)
		if migration.EndUnixNs != 0 {
			require.Equal(c.t, expected, migration.State, migration.Reason)
		}
		return migration.State == expected
	})
	return migration
}

// partitionNode holds everything that node receives from peers. No peers lifts it.
func (c *testCluster) partitionNode(node string, peers ...string) {
	assert.NoError(c.t, c.GetNode(node).UpdateFaults(c.ctx, func(settings *fault.Settings) {
		settings.Links = nil
		for _, peer := range peers {
			settings.Links = append(settings.Links, fault.LinkFault{Peer: peer, IsPartitioned: true})
		}
	}))
}

func (c *testCluster) waitForGuestCount(expectedCount int) {
	c.t.Helper()
	c.waitUntil("only the expected guest processes remain", func() bool {
		pids, err := c.ListGuestPIDs()
		require.NoError(c.t, err)
		return len(pids) == expectedCount
	})
}

// finishAndCheck reads every written block back and checks the whole history.
func (c *testCluster) finishAndCheck() *check.Report {
	c.t.Helper()
	for _, store := range c.GetNodes(pki.RoleStore) {
		require.NoError(c.t, store.UpdateFaults(c.ctx, func(settings *fault.Settings) { *settings = fault.Settings{} }))
	}
	c.waitUntil("the guest has finished", func() bool {
		return c.controlGuest(apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD).Phase == apiv1.GuestPhase_GUEST_PHASE_FINISHED
	})
	status := c.getGuestStatus()
	require.Equal(c.t, status.SubmittedCount, status.CompletedCount)
	require.Zero(c.t, status.ErrorCount)
	c.waitForGuestCount(1)
	for _, node := range c.Nodes {
		expectedCount := map[pki.Role]int{pki.RoleStore: c.expectedStoreCrashCount}[node.Role]
		require.Equal(c.t, expectedCount, node.GetCrashCount(), node.Name)
	}
	require.NoError(c.t, c.Stop())
	report, err := check.Run(c.historyDirectory)
	require.NoError(c.t, err)
	require.True(c.t, report.IsClean(), "%+v", report)
	require.Zero(c.t, report.UnreadBlockCount)
	return report
}

// countCompletions reads the guests' files, for tests that have no controller to ask.
func (c *testCluster) countCompletions() (count int) {
	paths, err := filepath.Glob(filepath.Join(c.historyDirectory, "*"))
	require.NoError(c.t, err)
	for _, path := range paths {
		if !history.IsGuestFile(path) {
			continue
		}
		contents, err := os.ReadFile(path)
		require.NoError(c.t, err)
		reader, err := history.NewGuestReader(bytes.NewReader(contents))
		require.NoError(c.t, err)
		for record, err := reader.ReadRecord(); err == nil; record, err = reader.ReadRecord() {
			if record.Kind == history.KindCompletion {
				count++
			}
		}
	}
	return count
}
