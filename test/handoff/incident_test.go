package handoff

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

// These tests repeat, on real processes, the failures that operators of other
// live migration systems have reported.

func startDrain(c *clustertest.LoadedFixture, host string, options *apiv1.HandoffOptions) {
	c.T.Helper()
	options.MaxPauseNs = int64(clustertest.WaitTimeout)
	_, err := c.Operator.DrainHosts(c.Context, &apiv1.DrainHostsRequest{Names: []string{host}, Options: options})
	require.NoError(c.T, err)
}

func isSafeToReboot(c *clustertest.LoadedFixture, name string) bool {
	c.T.Helper()
	host, err := c.Operator.GetHost(c.Context, &apiv1.GetHostRequest{Name: name})
	require.NoError(c.T, err)
	return host.IsSafeToReboot
}

// evacuateAndReboot powers the host off the moment that it is reported safe.
func evacuateAndReboot(c *clustertest.LoadedFixture, name string) {
	c.T.Helper()
	startDrain(c, name, &apiv1.HandoffOptions{})
	c.WaitUntil(name+" is safe to reboot", func() bool { return isSafeToReboot(c, name) })
	require.NoError(c.T, c.GetNode(name).PowerOff())
	c.RequireProgress()
	require.NoError(c.T, c.GetNode(name).Start(c.Context))
	_, err := c.Operator.UncordonHosts(c.Context, &apiv1.UncordonHostsRequest{Names: []string{name}})
	require.NoError(c.T, err)
}

func TestFullQueuesSurviveRepeatedMigrations(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	for index := range 6 {
		c.MigrateAndWait(fmt.Sprintf("host-%d", (index+1)%2))
	}
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

func TestStartAfterTheControllerMissedAHandoffCreatesNoSecondCopy(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	controller, destination := c.GetNodes(pki.RoleController)[0], c.GetNode("host-1")
	started := make(chan struct{})
	killed := c.OnPhase(fault.PhasePrepare, func() { <-started; controller.Kill() })
	resumed := c.OnPhase(fault.PhaseReplay, func() {})
	id := c.StartMigration("host-1", clustertest.WaitTimeout)
	close(started)
	c.WaitForSignal("the controller is dead", killed)
	c.WaitForSignal("the guest runs on the destination", resumed)
	c.WaitForGuestCount(1)
	// The record still names the source, and the destination cannot correct it.
	destination.Kill()
	require.NoError(t, controller.Start(c.Context))
	c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_FINISHING)
	_, err := c.Operator.StartVm(c.Context, &apiv1.StartVmRequest{Name: clustertest.VMName, Host: "host-0"})
	require.NoError(t, err)
	time.Sleep(time.Second)

	require.NoError(t, destination.Start(c.Context))
	c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	require.Equal(t, "host-1", c.GetVM(clustertest.VMName).Host)
	report := c.FinishAndCheck()
	require.Empty(t, report.LostGuests)
	require.Zero(t, report.OverlappingBootCount)
}

func TestAgentRestartsAfterTheCommitKeepTheMovedVM(t *testing.T) {
	for _, phase := range []fault.Phase{fault.PhaseCommit, fault.PhaseReplay} {
		t.Run(string(phase), func(t *testing.T) {
			c := clustertest.StartLoaded(t, cluster.Config{})
			source, destination := c.GetNode("host-0"), c.GetNode("host-1")
			killed := c.OnPhase(phase, func() { source.Kill(); destination.Kill() })
			id := c.StartMigration("host-1", clustertest.WaitTimeout)
			c.WaitForSignal("both agents are dead", killed)
			require.NoError(t, source.Start(c.Context))
			_, _ = c.Operator.StartVm(c.Context, &apiv1.StartVmRequest{Name: clustertest.VMName, Host: "host-0"}) // It may be refused, or wait.
			require.NoError(t, destination.Start(c.Context))
			c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
			require.Equal(t, "host-1", c.GetVM(clustertest.VMName).Host)
			c.RequireProgress()
			report := c.FinishAndCheck()
			require.Empty(t, report.LostGuests)
			require.Zero(t, report.OverlappingBootCount)
		})
	}
}

func TestDrainWorksWithAFailedAndWithAHealedReplica(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	c.GetNode("store-0").Kill()
	evacuateAndReboot(c, "host-0")
	require.NoError(t, c.GetNode("store-0").Start(c.Context))
	// Every quorum now includes the replica that missed a handoff and its writes.
	c.GetNode("store-1").Kill()
	evacuateAndReboot(c, "host-1")
	require.NoError(t, c.GetNode("store-1").Start(c.Context))
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

func TestHostIsNotSafeDuringItsDrain(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	var checked []<-chan struct{}
	for _, phase := range []fault.Phase{fault.PhasePrepare, fault.PhasePrecopy, fault.PhasePaused, fault.PhaseCommit, fault.PhaseReplay} {
		checked = append(checked, c.OnPhase(phase, func() {
			if phase == fault.PhasePaused {
				c.PartitionNode("host-1", storeNames...)
			}
			host, err := c.Operator.GetHost(c.Context, &apiv1.GetHostRequest{Name: "host-0"})
			assert.NoError(t, err)
			assert.False(t, host.GetIsSafeToReboot(), phase)
		}))
	}
	startDrain(c, "host-0", &apiv1.HandoffOptions{})
	for _, done := range checked {
		c.WaitForSignal("the attempt has passed each phase", done)
	}
	c.WaitForGuestCount(1)
	require.False(t, isSafeToReboot(c, "host-0"), "the destination does not hold the disk yet")
	c.PartitionNode("host-1")
	evacuateAndReboot(c, "host-0")
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

// The destination's links are then still waiting to redial.
func TestMigrationIsNotRefusedJustAfterTheStoreReturns(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	c.MigrateAndWait("host-1") // Both hosts now have links to the store.
	stores := c.GetNodes(pki.RoleStore)
	for index := range 3 {
		for _, store := range stores {
			store.Kill()
		}
		time.Sleep(600 * time.Millisecond) // The redial backoff reaches its maximum.
		var group errgroup.Group
		for _, store := range stores {
			group.Go(func() error { return store.Start(c.Context) })
		}
		require.NoError(t, group.Wait())
		for _, store := range stores {
			c.WaitUntil(store.Name+" listens", func() bool {
				connection, err := net.Dial("tcp", store.Address)
				return err == nil && connection.Close() == nil
			})
		}
		c.MigrateAndWait(fmt.Sprintf("host-%d", index%2))
	}
	require.Empty(t, c.FinishAndCheck().LostGuests)
}
