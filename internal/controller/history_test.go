package controller_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
)

func TestArchivedAttemptsAreListedAfterAFailover(t *testing.T) {
	const vmCount, roundCount = 400, 4
	c := startCluster(t, 3, 8)
	c.createVMs(vmCount, 4)
	var firstDrain []*apiv1.Migration
	for round := range roundCount {
		names := listHostNames(8)[4*(round%2):][:4]
		require.NoError(t, getError(c.client.DrainHosts(c.ctx, &apiv1.DrainHostsRequest{Names: names, Concurrency: vmCount})))
		c.waitForSafeHosts(names)
		require.NoError(t, getError(c.client.UncordonHosts(c.ctx, &apiv1.UncordonHostsRequest{Names: names})))
		if round == 0 {
			var err error
			firstDrain, err = c.client.ListAllMigrations(c.ctx, nil)
			require.NoError(t, err)
		}
	}
	c.findLeader().kill()

	migrations, err := c.client.ListAllMigrations(c.ctx, &apiv1.ListMigrationsRequest{Page: &apiv1.Page{Size: 150}, DrainId: firstDrain[0].DrainId})
	require.NoError(t, err)
	require.Len(t, migrations, len(firstDrain))
	for index, expected := range firstDrain {
		require.True(t, proto.Equal(expected, migrations[index]), "expected %v, got %v", expected, migrations[index])
	}
	oldest, err := c.client.GetMigration(c.ctx, &apiv1.GetMigrationRequest{Id: firstDrain[0].Id})
	require.NoError(t, err)
	require.True(t, proto.Equal(firstDrain[0], oldest))
	migrations, err = c.client.ListAllMigrations(c.ctx, &apiv1.ListMigrationsRequest{States: []apiv1.MigrationState{apiv1.MigrationState_MIGRATION_STATE_COMPLETED}})
	require.NoError(t, err)
	require.Len(t, migrations, vmCount*roundCount)
}

func TestControllerThatIsBehindEtcdsLogCatchesUpAndLeads(t *testing.T) {
	// Each call is one entry of etcd's log, which keeps at most 1,100. Another 512 can be in flight.
	const diskCount = 2000
	c := startCluster(t, 3, 1)
	index := (slices.Index(c.controllers, c.findLeader()) + 1) % len(c.controllers)
	lagging := c.controllers[index]
	lagging.signal(syscall.SIGSTOP)
	databasePath := filepath.Join(lagging.dataDirectory, "etcd", "member", "snap", "db")
	database, err := os.Open(databasePath)
	require.NoError(t, err)
	defer database.Close()
	c.waitUntil("the others have dropped the controller and have its store nodes", func() bool {
		result := c.getStatus()
		return !result.Controllers[index].IsConnected && result.ConnectedStoreCount == storeCount
	})
	for diskIndex := range diskCount {
		c.createDisk(fmt.Sprint("disk-", diskIndex))
	}
	lagging.signal(syscall.SIGCONT)
	for leader := c.findLeader(); leader != lagging; leader = c.findLeader() {
		leader.kill()
		require.NotEqual(t, leader.name, c.getStatus().Leader)
		leader.start()
	}
	require.EqualValues(t, diskCount, c.getStatus().DiskCount)
	var stat syscall.Stat_t
	require.NoError(t, syscall.Fstat(int(database.Fd()), &stat))
	require.Zero(t, stat.Nlink, "expected a snapshot to replace %s", databasePath)
}
