package controller_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/backup"
	"drainless/internal/controller/etcd/etcdtest"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/simhost"
)

func (c *cluster) updateStores(update func(*simhost.Store), names ...string) {
	c.fleet.Update(func(world *simhost.World) {
		for _, name := range names {
			update(world.GetStore(name))
		}
	})
}

func (c *cluster) waitForCordonError(text string) {
	c.waitForCallError(text, func(client *apiclient.Client) error {
		return getError(client.CordonHosts(c.ctx, &apiv1.CordonHostsRequest{Names: listHostNames(1)}))
	})
}

func TestAnsweredWriteHasAWitness(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.waitForWitnesses(storeNames...)
	for _, name := range []string{"first", "second", "third"} {
		previousCount, savedCount := c.getRecords().WriteCount, uint64(0)
		c.createDisk(name)
		for _, store := range storeNames {
			savedCount = max(savedCount, nodelink.ReadPosition(c.getPositionPath(store)).GetWriteCount())
		}
		require.Greater(t, savedCount, previousCount)
	}
}

func TestLeaderWithoutAWitnessAnswersOnlyReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.waitForWitnesses(storeNames...)
	c.createDisk("first")
	c.updateStores((*simhost.Store).Kill, storeNames...)
	c.waitForCordonError("start one with its data, or run `drainless cluster reconcile`")
	require.Equal(t, []string{"first"}, c.listDiskNames())
	c.updateStores((*simhost.Store).Start, storeNames...)
	c.waitForNodes()
	c.createDisk("second")
}

func TestRestartedControllersWaitForAnAbsentWitnessOrAConfirmation(t *testing.T) {
	for _, name := range []string{"embedded", "external"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			if name == "external" {
				c.etcd = etcdtest.Start(t, c.authority, reserveAddress(t))
			}
			c.startNodes(1, 1)
			c.createDisk("first")
			single, generation := c.controllers[0], c.getRecords().Generation
			restartWithoutWitness := func() {
				c.waitForWitnesses(storeNames...)
				single.kill()
				c.updateStores((*simhost.Store).Kill, "store-1")
				single.start()
				c.waitForCordonError("store node store-1 is absent")
				require.EqualValues(t, 1, c.getStatus().DiskCount)
			}
			restartWithoutWitness()
			c.updateStores((*simhost.Store).Start, "store-1")
			c.waitForNodes()
			require.Equal(t, generation, c.getRecords().Generation)

			restartWithoutWitness()
			require.ErrorContains(t, getError(c.client.ReconcileCluster(c.ctx, &apiv1.ReconcileClusterRequest{ConfirmationCode: "wrong"})), "not the current one")
			c.confirmRecords(apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES)
			require.Equal(t, []string{"first"}, c.listDiskNames())
			c.waitForWitnesses("store-0", "store-2")
		})
	}
}

// The machine of a host that was reported safe may reboot at any time, and records from before that do not know it.
func TestRecordsFromBeforeAReleaseServeNothingUntilConfirmed(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"backup", "snapshot"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 2)
			single, backupPath := c.controllers[0], filepath.Join(t.TempDir(), "backup")
			c.createWitnessedDisk("first")
			require.NoError(t, getError(backup.Save(c.ctx, c.client.GetBackupService(), backupPath, false)))
			restore := c.saveLiveSnapshot(single)
			require.NoError(t, getError(c.client.DrainHosts(c.ctx, &apiv1.DrainHostsRequest{Names: []string{"host-0"}})))
			c.waitForSafeHosts([]string{"host-0"})
			single.kill()
			c.fleet.Update(func(world *simhost.World) { world.GetHost("host-0").Kill() })
			if restore(); source == "backup" {
				require.NoError(t, os.RemoveAll(single.dataDirectory))
				single.arguments = append(single.arguments, "--restore-from", backupPath)
			}
			single.start()
			c.waitForCallError("drainless cluster reconcile", func(client *apiclient.Client) error {
				err := getError(client.DrainHosts(c.ctx, &apiv1.DrainHostsRequest{Names: []string{"host-1"}}))
				require.Error(t, err)
				return err
			})
			require.Zero(t, c.getStatus().ConnectedHostCount)
			c.confirmRecords(awaitingConfirmation)
			require.Equal(t, []string{"first"}, c.listDiskNames())
		})
	}
}

func TestRevokedHostCannotDisproveTheRecords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2)
	credentials := c.authority.Issue(pki.RoleHost, "removed")
	sendHello := func(vms ...*nodepb.CopyReport) (nodepb.HostService_ConnectHostClient, func() error) {
		connection, err := transport.New(credentials, nil).NewClient(c.addresses, pki.RoleController)
		require.NoError(t, err)
		stream, err := nodepb.NewHostServiceClient(connection).ConnectHost(c.ctx)
		require.NoError(t, err)
		hello := &nodepb.HostHello{BootId: 1, HandoffAddress: "127.0.0.1:1", MemoryBytes: 1 << 30, CpuCount: 1, Features: feature.ListNames(), Copies: vms}
		require.NoError(t, stream.Send(&nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: hello}}))
		return stream, connection.Close
	}
	_, disconnect := sendHello()
	c.waitUntil("the host has joined", func() bool { return c.getStatus().HostCount == 3 })
	require.NoError(t, disconnect())
	c.waitUntil("the host is removed", func() bool {
		_, _ = c.client.ConfirmHostDown(c.ctx, &apiv1.ConfirmHostDownRequest{Name: "removed"}) // The removal fails without it.
		return getError(c.client.RemoveHost(c.ctx, &apiv1.RemoveHostRequest{Name: "removed"})) == nil
	})

	// Records without a disk or a VM close as soon as a node of the cluster reports one.
	stream, disconnect := sendHello(&nodepb.CopyReport{VmId: 1, GrantNumber: 1})
	defer func() { require.NoError(t, disconnect()) }()
	require.ErrorContains(t, getError(stream.Recv()), "revoked")
	records := c.getRecords()
	require.Equal(t, apiv1.RecordsState_RECORDS_STATE_OPEN, records.State)
	require.Empty(t, records.ConfirmationCode)
}

func TestReleasedWitnessIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2)
	c.waitForWitnesses(storeNames...)
	c.fleet.Update(func(world *simhost.World) {
		host, store := world.GetHost("host-0"), world.GetStore("store-0")
		host.Kill()
		store.Kill()
		host.Origin = &nodepb.Origin{MachineId: "shared"}
		store.Origin = host.Origin
		host.Start()
		store.Start()
	})
	c.waitForNodes()
	c.waitForWitnesses(storeNames...)
	require.NoError(t, getError(c.client.DrainHosts(c.ctx, &apiv1.DrainHostsRequest{Names: []string{"host-0"}})))
	c.waitForSafeHosts([]string{"host-0"})
	c.waitForWitnesses("store-1", "store-2")
	require.EqualValues(t, storeCount, c.getStatus().ConnectedStoreCount)
}
