package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

// newClusterWithUnheldVM has moved "vm" from host-0 to host-1, which cannot hold its disks.
func newClusterWithUnheldVM(t *testing.T, hostCount int) *cluster {
	c := newCluster(t, 1, hostCount, 3)
	c.createVM("vm", "host-0")
	c.hosts[1].LosesStoreAtResume = true
	c.startMigration("vm", "host-1")
	c.sleep(10 * time.Second)
	require.Equal(t, migrationFinishing, c.getLastMigration().State)
	return c
}

func TestMigrationSupersedesAnAttemptWhoseDestinationHasNoStore(t *testing.T) {
	c := newClusterWithUnheldVM(t, 2)
	requireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-1"}, codes.FailedPrecondition, "already on")
	superseded := c.getLastMigration()
	require.Contains(t, superseded.Remedy, "vm migrate vm")
	require.Equal(t, "host-0", c.migrateVM("vm", "").Vm.Host)
	require.Equal(t, migrationAbandoned, readHistory(c, (*core.Core).GetMigration, &apiv1.GetMigrationRequest{Id: superseded.Id}).State)
	c.waitForAgreement()
}

func TestDrainSupersedesAnAttemptWhoseDestinationHasNoStore(t *testing.T) {
	c := newClusterWithUnheldVM(t, 2)
	c.waitForDrain(c.drainHosts(1, "host-1"))
	require.Equal(t, "host-0", c.getVM("vm").Host)
}

func TestSourceOfASupersededAttemptIsUnsafeUntilTheDisksAreHeld(t *testing.T) {
	for name, endWait := range map[string]func(*cluster){
		"migration": func(c *cluster) { c.migrateVM("vm", "host-3") },
		"stop":      func(c *cluster) { mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithUnheldVM(t, 4)
			drainID := c.drainHosts(1, "host-0")
			c.hosts[2].LosesStoreAtResume = true
			c.startMigration("vm", "host-2")
			for range 2 {
				c.sleep(20 * time.Second)
				require.Equal(t, "host-2", c.getVM("vm").Host)
				require.Zero(t, c.getDrain(drainID).EndUnixNs)
				require.False(t, c.getHost("host-0").IsSafeToReboot)
				c.restartController(time.Second)
			}
			c.sleep(20 * time.Second)
			endWait(c)
			c.waitForDrain(drainID)
			require.True(t, c.getHost("host-0").IsSafeToReboot)
		})
	}
}

func TestSupersededMigrationReportsThatTheVMHasMoved(t *testing.T) {
	c := newClusterWithUnheldVM(t, 2)
	request := &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-1", RequestId: c.getLastMigration().RequestId, Wait: true}
	c.drainHosts(1, "host-1")
	requireRefusal(c, (*core.Core).MigrateVM, request, codes.Aborted, "was superseded: the VM has moved to host-1")
}

func TestFailedMigrationOfAStalledVMReportsTheAttemptsReason(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.hosts[0].LosesStoreAtResume, c.hosts[1].FailsLaunches = true, true
	c.createVM("vm", "host-0")
	c.waitForVMState("vm", apiv1.VmState_VM_STATE_STALLED)
	requireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Wait: true}, codes.Aborted, "could not be launched")
}
