package witness_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/record"
)

func TestConfirmedRecordsPermitStartsOnlyOnceTheAbsentWitnessAgrees(t *testing.T) {
	for name, test := range map[string]struct {
		disturb     func(c *cluster, absent *storeNode)
		isPermitted bool
	}{
		"it returns": {func(*cluster, *storeNode) {}, true},
		"it has witnessed a lost write": {func(c *cluster, absent *storeNode) {
			earlier := c.etcd
			c.writeRecord()
			c.savePosition(absent)
			c.etcd = earlier
		}, false},
		"it is empty": {(*cluster).wipeStore, false},
		"the records are from a backup": {func(c *cluster, _ *storeNode) {
			c.etcd.leadership = &record.Leadership{Lineage: c.etcd.leadership.Lineage}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(3)
			test.disturb(c, c.stores[2])
			c.restartControllers(c.etcd)
			c.connectStores(c.stores[:2]...)
			require.NoError(t, c.confirmRecords())
			c.connectStores(c.stores[:2]...)
			require.True(t, c.tracker.IsOpen())
			require.False(t, c.etcd.leadership.Lineage.NeedsStartPermits)
			c.connectStores(c.stores[2])
			require.Equal(t, test.isPermitted, c.etcd.leadership.Lineage.NeedsStartPermits)
		})
	}
}

func TestStartPermitUndoesOnlyTheLatestConfirmation(t *testing.T) {
	running, stopping, restoredEarlier := &record.Vm{}, &record.Vm{Stop: &record.StopRequest{}}, &record.Vm{}
	record.MarkRestored(restoredEarlier)
	for _, vm := range []*record.Vm{running, stopping, restoredEarlier} {
		record.MarkRestored(vm)
		record.AllowAutomaticStart(vm)
		require.Equal(t, vm != running, vm.NeedsManualStart)
	}
}
