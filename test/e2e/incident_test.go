package e2e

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
	"drainless/internal/testing/fault"
)

// These tests repeat, on real processes, the failures that operators of other
// live migration systems have reported.

func (c *testCluster) migrateAndWait(destination string) *apiv1.Migration {
	c.t.Helper()
	return c.waitForMigration(c.startMigration(destination, waitTimeout), apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
}

func (c *testCluster) startDrain(host string, options *apiv1.HandoffOptions) {
	c.t.Helper()
	options.MaxPauseNs = int64(waitTimeout)
	_, err := c.Operator.DrainHosts(c.ctx, &apiv1.DrainHostsRequest{Names: []string{host}, Options: options})
	require.NoError(c.t, err)
}

func (c *testCluster) isSafeToReboot(name string) bool {
	c.t.Helper()
	host, err := c.Operator.GetHost(c.ctx, &apiv1.GetHostRequest{Name: name})
	require.NoError(c.t, err)
	return host.IsSafeToReboot
}

// evacuateAndReboot powers the host off the moment that it is reported safe.
func (c *testCluster) evacuateAndReboot(name string) {
	c.t.Helper()
	c.startDrain(name, &apiv1.HandoffOptions{})
	c.waitUntil(name+" is safe to reboot", func() bool { return c.isSafeToReboot(name) })
	require.NoError(c.t, c.GetNode(name).PowerOff())
	c.requireProgress()
	require.NoError(c.t, c.GetNode(name).Start(c.ctx))
	_, err := c.Operator.UncordonHosts(c.ctx, &apiv1.UncordonHostsRequest{Names: []string{name}})
	require.NoError(c.t, err)
}

func TestFullQueuesSurviveRepeatedMigrations(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	for index := range 6 {
		c.migrateAndWait(fmt.Sprintf("host-%d", (index+1)%2))
	}
	require.Empty(t, c.finishAndCheck().LostGuests)
}

func TestStartAfterTheControllerMissedAHandoffCreatesNoSecondCopy(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	controller, destination := c.GetNodes(pki.RoleController)[0], c.GetNode("host-1")
	started := make(chan struct{})
	killed := c.onPhase(fault.PhasePrepare, func() { <-started; controller.Kill() })
	resumed := c.onPhase(fault.PhaseReplay, func() {})
	id := c.startMigration("host-1", waitTimeout)
	close(started)
	c.waitForSignal("the controller is dead", killed)
	c.waitForSignal("the guest runs on the destination", resumed)
	c.waitForGuestCount(1)
	// The record still names the source, and the destination cannot correct it.
	destination.Kill()
	require.NoError(t, controller.Start(c.ctx))
	c.waitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_FINISHING)
	_, err := c.Operator.StartVm(c.ctx, &apiv1.StartVmRequest{Name: vmName, Host: "host-0"})
	require.NoError(t, err)
	time.Sleep(time.Second)

	require.NoError(t, destination.Start(c.ctx))
	c.waitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	require.Equal(t, "host-1", c.getVM().Host)
	report := c.finishAndCheck()
	require.Empty(t, report.LostGuests)
	require.Zero(t, report.OverlappingBootCount)
}

func TestAgentRestartsAfterTheCommitKeepTheMovedVM(t *testing.T) {
	for _, phase := range []fault.Phase{fault.PhaseCommit, fault.PhaseReplay} {
		t.Run(string(phase), func(t *testing.T) {
			c := startCluster(t, cluster.Config{})
			source, destination := c.GetNode("host-0"), c.GetNode("host-1")
			killed := c.onPhase(phase, func() { source.Kill(); destination.Kill() })
			id := c.startMigration("host-1", waitTimeout)
			c.waitForSignal("both agents are dead", killed)
			require.NoError(t, source.Start(c.ctx))
			_, _ = c.Operator.StartVm(c.ctx, &apiv1.StartVmRequest{Name: vmName, Host: "host-0"}) // It may be refused, or wait.
			require.NoError(t, destination.Start(c.ctx))
			c.waitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
			require.Equal(t, "host-1", c.getVM().Host)
			c.requireProgress()
			report := c.finishAndCheck()
			require.Empty(t, report.LostGuests)
			require.Zero(t, report.OverlappingBootCount)
		})
	}
}

func TestDrainWorksWithAFailedAndWithAHealedReplica(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.GetNode("store-0").Kill()
	c.evacuateAndReboot("host-0")
	require.NoError(t, c.GetNode("store-0").Start(c.ctx))
	// Every quorum now includes the replica that missed a handoff and its writes.
	c.GetNode("store-1").Kill()
	c.evacuateAndReboot("host-1")
	require.NoError(t, c.GetNode("store-1").Start(c.ctx))
	require.Empty(t, c.finishAndCheck().LostGuests)
}

func TestHostIsNotSafeDuringItsDrain(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	var checked []<-chan struct{}
	for _, phase := range []fault.Phase{fault.PhasePrepare, fault.PhasePrecopy, fault.PhasePaused, fault.PhaseCommit, fault.PhaseReplay} {
		checked = append(checked, c.onPhase(phase, func() {
			if phase == fault.PhasePaused {
				c.partitionNode("host-1", storeNames...)
			}
			host, err := c.Operator.GetHost(c.ctx, &apiv1.GetHostRequest{Name: "host-0"})
			assert.NoError(t, err)
			assert.False(t, host.GetIsSafeToReboot(), phase)
		}))
	}
	c.startDrain("host-0", &apiv1.HandoffOptions{})
	for _, done := range checked {
		c.waitForSignal("the attempt has passed each phase", done)
	}
	c.waitForGuestCount(1)
	require.False(t, c.isSafeToReboot("host-0"), "the destination does not hold the disk yet")
	c.partitionNode("host-1")
	c.evacuateAndReboot("host-0")
	require.Empty(t, c.finishAndCheck().LostGuests)
}

// The destination's links are then still waiting to redial.
func TestMigrationIsNotRefusedJustAfterTheStoreReturns(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.migrateAndWait("host-1") // Both hosts now have links to the store.
	stores := c.GetNodes(pki.RoleStore)
	for index := range 3 {
		for _, store := range stores {
			store.Kill()
		}
		time.Sleep(600 * time.Millisecond) // The redial backoff reaches its maximum.
		var group errgroup.Group
		for _, store := range stores {
			group.Go(func() error { return store.Start(c.ctx) })
		}
		require.NoError(t, group.Wait())
		for _, store := range stores {
			c.waitUntil(store.Name+" listens", func() bool {
				connection, err := net.Dial("tcp", store.Address)
				return err == nil && connection.Close() == nil
			})
		}
		c.migrateAndWait(fmt.Sprintf("host-%d", index%2))
	}
	require.Empty(t, c.finishAndCheck().LostGuests)
}
