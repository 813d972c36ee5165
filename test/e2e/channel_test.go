package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

func TestMigrationOverChannelsSurvivesADestinationCrash(t *testing.T) {
	const memoryBytes, usedBytes = 512 << 20, 80 << 20
	c := startClusterWithMemory(t, cluster.Config{}, memoryBytes, memoryBytes-usedBytes)
	source, destination := c.GetNode("host-0"), c.GetNode("host-1")
	descriptorCount := source.GetResourceUsage().DescriptorCount
	// At this rate, the first round lasts minutes.
	response, err := c.Operator.MigrateVm(c.ctx, &apiv1.MigrateVmRequest{
		Name: vmName, Destination: destination.Name, MaxAttemptCount: 1, Options: &apiv1.HandoffOptions{BandwidthBytesPerSecond: 1 << 20},
	})
	require.NoError(t, err)
	c.waitForGuestCount(2)
	c.requireProgress()
	c.requireProgress()
	destination.Kill()
	require.NoError(t, destination.Start(c.ctx))
	c.waitForMigration(response.Attempts[0].Id, apiv1.MigrationState_MIGRATION_STATE_REFUSED)
	c.waitForGuestCount(1)
	c.waitUntil("the source has closed its channels", func() bool { return source.GetResourceUsage().DescriptorCount <= descriptorCount })
	require.NoError(t, c.WaitUntilReady(c.ctx))

	migration := c.waitForMigration(c.startMigration(destination.Name, waitTimeout), apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	require.Less(t, migration.Result.Metrics.SentBytes, uint64(memoryBytes))
	c.requireProgress()
	c.finishAndCheck()
}

func TestLargeGuestMovesFromAndToTheRelease(t *testing.T) {
	c := startClusterWithMemory(t, cluster.Config{InitialProgram: clustertest.BuildRelease(t)}, 256<<20, 0)
	moveGuest := func(destination string) {
		c.waitForMigration(c.startMigration(destination, waitTimeout), apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
		c.waitForGuestCount(1)
	}
	upgradeHost := func(name string) {
		require.NoError(t, c.GetNode(name).Restart(c.ctx, cluster.Program{Binary: clustertest.Build(t)}))
		require.NoError(t, c.WaitUntilReady(c.ctx))
	}
	upgradeHost("host-1")
	moveGuest("host-1")
	moveGuest("host-0")
	upgradeHost("host-0")
	moveGuest("host-1") // The release's guest process leaves over channels.
	c.finishAndCheck()
}
