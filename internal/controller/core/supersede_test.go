package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

// newClusterWithUnheldVM has moved "vm" from host-0 to host-1, which cannot hold its disks.
func newClusterWithUnheldVM(t *testing.T, hostCount int) *coretest.Cluster {
	c := coretest.NewCluster(t, 1, hostCount, 3)
	c.CreateVM("vm", "host-0")
	c.Hosts[1].LosesStoreAtResume = true
	c.StartMigration("vm", "host-1")
	c.Sleep(10 * time.Second)
	require.Equal(t, coretest.MigrationFinishing, c.GetLastMigration().State)
	return c
}

func TestMigrationSupersedesAnAttemptWhoseDestinationHasNoStore(t *testing.T) {
	c := newClusterWithUnheldVM(t, 2)
	coretest.RequireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-1"}, codes.FailedPrecondition, "already on")
	superseded := c.GetLastMigration()
	require.Contains(t, superseded.Remedy, "vm migrate vm")
	require.Equal(t, "host-0", c.MigrateVM("vm", "").Vm.Host)
	require.Equal(t, coretest.MigrationAbandoned, coretest.ReadHistory(c, (*core.Core).GetMigration, &apiv1.GetMigrationRequest{Id: superseded.Id}).State)
	c.WaitForAgreement()
}

func TestDrainSupersedesAnAttemptWhoseDestinationHasNoStore(t *testing.T) {
	c := newClusterWithUnheldVM(t, 2)
	c.WaitForDrain(c.DrainHosts(1, "host-1"))
	require.Equal(t, "host-0", c.GetVM("vm").Host)
}

func TestSourceOfASupersededAttemptIsUnsafeUntilTheDisksAreHeld(t *testing.T) {
	for name, endWait := range map[string]func(*coretest.Cluster){
		"migration": func(c *coretest.Cluster) { c.MigrateVM("vm", "host-3") },
		"stop": func(c *coretest.Cluster) {
			coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithUnheldVM(t, 4)
			drainID := c.DrainHosts(1, "host-0")
			c.Hosts[2].LosesStoreAtResume = true
			c.StartMigration("vm", "host-2")
			for range 2 {
				c.Sleep(20 * time.Second)
				require.Equal(t, "host-2", c.GetVM("vm").Host)
				require.Zero(t, c.GetDrain(drainID).EndUnixNs)
				require.False(t, c.GetHost("host-0").IsSafeToReboot)
				c.RestartController(time.Second)
			}
			c.Sleep(20 * time.Second)
			endWait(c)
			c.WaitForDrain(drainID)
			require.True(t, c.GetHost("host-0").IsSafeToReboot)
			require.Empty(t, findOnlyVMRecord(c).UnfencedSources)
		})
	}
}

func TestSupersededMigrationReportsThatTheVMHasMoved(t *testing.T) {
	c := newClusterWithUnheldVM(t, 2)
	request := &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-1", RequestId: c.GetLastMigration().RequestId, Wait: true}
	c.DrainHosts(1, "host-1")
	coretest.RequireRefusal(c, (*core.Core).MigrateVM, request, codes.Aborted, "was superseded: the VM has moved to host-1")
}

func TestFailedMigrationOfAStalledVMReportsTheAttemptsReason(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.Hosts[0].LosesStoreAtResume, c.Hosts[1].FailsLaunches = true, true
	c.CreateVM("vm", "host-0")
	c.WaitForVMState("vm", apiv1.VmState_VM_STATE_STALLED)
	coretest.RequireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Wait: true}, codes.Aborted, "could not be launched")
}
