package segments_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
)

// A controller of release e5a5bb6 reads only this field.
func TestStoreRecordHasTheMachineID(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 1, 1)
	require.Equal(t, "machine-0", coretest.ListRecords[*record.Store](c)[0].MachineId)
}

func TestStoreKeepsABoundedNumberOfUnusedIncarnations(t *testing.T) {
	c := coretest.NewCluster(t, 1, 0, 1)
	for range 20 {
		c.Stores[0].Wipe()
		c.Stores[0].Start()
		c.Sleep(2 * coretest.ReconnectDelay)
	}
	require.Len(t, coretest.ListRecords[*record.Store](c)[0].FormerIncarnations, 16)
}

func TestEmptyStoreIsTrustedAgainAfterARestore(t *testing.T) {
	c := coretest.NewCluster(t, 1, 0, 1)
	backup := c.TakeSnapshot()
	c.SwitchStores(c.Stores, c.Stores)
	c.RestoreEtcd(backup)
	c.Sleep(5 * time.Second)
	require.False(t, coretest.ListRecords[*record.Store](c)[0].HasUnwitnessedBoot)
}

func TestWipedStoreCannotHaveMissedARecovery(t *testing.T) {
	c := coretest.NewCluster(t, 1, 0, 3)
	c.CreateDisks(1)
	backup := c.TakeSnapshot()
	c.Stores[0].Wipe()
	c.SwitchStores(c.Stores[1:], c.Stores[:1])
	c.RestoreEtcd(backup)
	c.Sleep(5 * time.Second)
	require.False(t, coretest.ListRecords[*record.Store](c)[0].MayHaveMissedRecovery)
}

func TestStoreThatOnlyAConfigurationNamesGetsARecord(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	backup, storeKey := c.TakeSnapshot(), (&record.Store{Name: "store-2"}).GetKey()
	delete(backup, storeKey)
	c.CreateVM("vm", "")
	c.Stores[2].Kill()
	c.RestoreEtcd(backup)
	c.WaitForVMCount(1)
	c.Sleep(time.Second)
	require.Contains(t, c.Etcd, storeKey)
}

func TestRecoveryAwaitsNoStoreThatItHasGivenUp(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	c.AddStores(2)
	c.SwitchStores(c.Stores[:2], nil)
	c.Sleep(time.Second)
	c.Repeat(coretest.NetworkLatency, func() {
		segment := c.GetSegment("disk-0")
		require.Empty(t, segment.ReplacedStores)
		require.Empty(t, segment.ReplacedVoters)
	})
	plan := coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk-0"})
	coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk-0", ConfirmationCode: plan.ConfirmationCode})
	c.WaitForRedundancy()
}

func TestExactPositionsAreStoredWithTheVersionsOfTheirConfigurations(t *testing.T) {
	c := coretest.NewCluster(t, 1, 0, 3)
	c.CreateDisks(1)
	coretest.MustCall(c, coretest.AsQuery((*core.Core).ReleaseDisk), coretest.NewImportCompletion(c.GrantDisk("disk-0")))
	require.Equal(t, []uint32{c.GetSegment("disk-0").Version}, coretest.ListRecords[*record.Disk](c)[0].ExactVersions)
}
