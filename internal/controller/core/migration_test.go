package core_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
	"drainless/internal/testing/simhost"
)

const (
	stateRunning = apiv1.VmState_VM_STATE_RUNNING
	stateLost    = apiv1.VmState_VM_STATE_LOST
	stateStopped = apiv1.VmState_VM_STATE_STOPPED
	statePaused  = apiv1.VmState_VM_STATE_PAUSED

	migrationCompleted    = apiv1.MigrationState_MIGRATION_STATE_COMPLETED
	migrationInDoubt      = apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT
	migrationUnresolvable = apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE
	migrationFinishing    = apiv1.MigrationState_MIGRATION_STATE_FINISHING
	migrationAbandoned    = apiv1.MigrationState_MIGRATION_STATE_ABANDONED
)

// injectAt runs fault once, just after h has sent its next message of kind.
func (c *cluster) injectAt(h *simhost.Host, kind handoff.Kind, fault func()) {
	h.OnPhase = func(sent handoff.Kind) {
		if sent == kind {
			h.OnPhase = nil
			c.world.Schedule(0, fault)
		}
	}
}

func (c *cluster) startMigration(name, destination string) {
	c.t.Helper()
	mustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: name, Destination: destination})
}

func (c *cluster) migrateVM(name, destination string) *apiv1.MigrateVmResponse {
	c.t.Helper()
	return mustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: name, Destination: destination, Wait: true})
}

func TestMigrationWritesTwiceAndRaisesTheGrant(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	require.EqualValues(t, 1, c.createVM("vm", "host-0").GrantNumber)
	before := c.writeCount
	drain := c.waitForDrain(c.drainHosts(1, "host-0"))
	require.EqualValues(t, 1, drain.CompletedCount)
	// The drain: host, wave and request, then host and wave, then wave. The attempt: VM and attempt, twice, and the wave's count.
	require.Equal(t, 6+5, c.writeCount-before)

	migration := c.getLastMigration()
	require.Equal(t, migrationCompleted, migration.State)
	require.Equal(t, apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED, migration.Result.Outcome)
	require.Positive(t, migration.HoldNs)
	moved := c.getVM("vm")
	require.Equal(t, "host-1", moved.Host)
	require.EqualValues(t, 2, moved.GrantNumber)
	require.EqualValues(t, 1, moved.MigrationCount)
}

func TestFailedAttemptRetriesOnAnotherDestination(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.createVM("vm", "host-0")
	c.hosts[1].FailsLaunches = true
	response := c.migrateVM("vm", "")
	require.Len(t, response.Attempts, 2)
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_REFUSED, response.Attempts[0].State)
	require.Equal(t, "host-2", response.Vm.Host)

	request := &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-1", MaxAttemptCount: 4, Wait: true}
	requireRefusal(c, (*core.Core).MigrateVM, request, codes.Aborted, "could not be launched")
	c.sleep(time.Minute)
	require.Len(t, c.listMigrations(&apiv1.ListMigrationsRequest{}), 6)
	require.Zero(t, c.getHost("host-1").UsedMemoryBytes)
}

func TestCancelEndsTheRequest(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	c.startMigration("vm", "")
	id := c.getLastMigration().Id
	cancelled := mustCall(c, (*core.Core).CancelMigration, &apiv1.CancelMigrationRequest{Id: id, Wait: true})
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_CANCELLED, cancelled.State)
	c.sleep(time.Minute)
	require.Equal(t, id, c.getLastMigration().Id)
	require.Equal(t, "host-0", c.getVM("vm").Host)
	requireRefusal(c, (*core.Core).CancelMigration, &apiv1.CancelMigrationRequest{Id: id}, codes.FailedPrecondition, "already ended")
}

func TestInDoubtAttemptFreesItsSlotAndResolvesItself(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.createVMs(2, "host-0")
	destination := c.hosts[1]
	c.injectAt(destination, handoff.Kind_KIND_LOADED, func() { destination.IsIsolated = true })
	drainID := c.drainHosts(1, "host-0")
	paused := c.waitForVMState("vm-0", statePaused)
	require.Contains(t, paused.Reason, "host-1 has not answered Commit")
	require.Contains(t, paused.Remedy, "migration resolve")
	c.waitUntil("the other VM has moved", func() bool { return c.getVM("vm-1").Host == "host-2" })

	c.restartController(time.Second)
	c.sleep(10 * time.Second)
	require.False(t, c.getHost("host-0").IsSafeToReboot)
	require.Equal(t, "vm-0", c.getDrain(drainID).Blockers[0].VmName)
	destination.IsIsolated = false
	require.EqualValues(t, 2, c.waitForDrain(drainID).CompletedCount)
	c.waitForAgreement()
}

func TestUnresolvableAttemptNeedsAnOperator(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	c.injectAt(c.hosts[0], handoff.Kind_KIND_COMMIT, c.hosts[1].PowerOff)
	c.startMigration("vm", "")
	c.waitForMigrationState(migrationInDoubt)
	c.hosts[1].Start()
	migration := c.waitForMigrationState(migrationUnresolvable)
	c.sleep(time.Minute)
	require.Equal(t, statePaused, c.getVM("vm").State)
	requireRefusal(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"}, codes.FailedPrecondition, "--restart")
	requireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm"}, codes.FailedPrecondition, "force")
	requireRefusal(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: migration.Id}, codes.InvalidArgument, "restart")

	restarted := mustCall(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: migration.Id, Restart: true, Wait: true})
	require.EqualValues(t, 3, restarted.GrantNumber)
	require.Equal(t, migrationAbandoned, c.getLastMigration().State)
	c.waitForAgreement()
}

func TestResolveWaitsForADestinationThatMightRunTheVM(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	created := c.createVM("vm", "host-0")
	destination := c.hosts[1]
	c.injectAt(destination, handoff.Kind_KIND_LOADED, func() {
		destination.IsIsolated = true
		c.setReachable(destination, false)
	})
	c.startMigration("vm", "host-1")
	migration := c.waitForMigrationState(migrationInDoubt)
	mustCall(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: migration.Id, Restart: true})
	c.sleep(time.Minute)
	require.Empty(t, c.world.ListRunningHosts(created.Spec.Id))
	require.Contains(t, c.getVM("vm").Remedy, "host confirm-down host-1")

	c.setReachable(destination, true)
	c.waitForVMState("vm", stateRunning)
	c.waitForAgreement()
}

func TestMigrationIsNotCompleteBeforeBothSidesReport(t *testing.T) {
	for _, silentIndex := range []int{0, 1} {
		c := newCluster(t, 1, 2, 3)
		c.createVM("vm", "host-0")
		silent := c.hosts[silentIndex]
		c.injectAt(c.hosts[0], handoff.Kind_KIND_STATE, func() { c.setReachable(silent, false) })
		drainID := c.drainHosts(1, "host-0")
		c.sleep(time.Minute)
		require.Equal(t, migrationFinishing, c.getLastMigration().State)
		require.Contains(t, c.getLastMigration().Remedy, "confirm-down "+silent.Name)
		require.Equal(t, "host-1", c.getVM("vm").Host)
		require.Zero(t, c.getDrain(drainID).OpenCount)
		require.False(t, c.getHost("host-0").IsSafeToReboot)

		c.setReachable(silent, true)
		require.EqualValues(t, 1, c.waitForDrain(drainID).CompletedCount)
	}
}

func TestNewLeaderFinishesAnAttemptWhoseArrivalOnlyTheVMRecords(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	c.injectAt(c.hosts[0], handoff.Kind_KIND_STATE, func() { c.setReachable(c.hosts[0], false) })
	c.startMigration("vm", "host-1")
	c.waitForMigrationState(migrationFinishing)
	// The stop writes the VM with its new owner, and does not write the attempt.
	c.setReachable(c.hosts[1], false)
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm"})
	c.sleep(time.Second)
	c.restartController(time.Second)
	c.setReachable(c.hosts[0], true)
	c.setReachable(c.hosts[1], true)
	c.sleep(time.Minute)
	require.Equal(t, stateStopped, c.getVM("vm").State)
	require.Equal(t, migrationCompleted, c.getLastMigration().State)
}

func TestSourcePowerLossAtCommit(t *testing.T) {
	for name, test := range map[string]struct {
		sender    int
		kind      handoff.Kind
		vm        apiv1.VmState
		migration apiv1.MigrationState
	}{
		"before Commit": {1, handoff.Kind_KIND_LOADED, stateLost, migrationAbandoned},
		"after Commit":  {0, handoff.Kind_KIND_COMMIT, stateRunning, migrationCompleted},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2, 3)
			c.createVM("vm", "host-0")
			c.injectAt(c.hosts[test.sender], test.kind, func() {
				c.hosts[0].PowerOff()
				c.world.Schedule(time.Second, c.hosts[0].Start)
			})
			c.startMigration("vm", "")
			c.waitForMigrationState(test.migration)
			require.Equal(t, test.vm, c.getVM("vm").State)
			mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true})
			c.waitForAgreement()
		})
	}
}

func TestDestinationIsUnsafeWhileItsSourceHasNotAcknowledged(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.createVM("vm", "host-0")
	source := c.hosts[0]
	c.injectAt(source, handoff.Kind_KIND_COMMIT, func() { source.IsIsolated = true })
	c.migrateVM("vm", "host-1")
	drainID := c.drainHosts(1, "host-1")
	c.sleep(time.Minute)
	require.Equal(t, "host-2", c.getVM("vm").Host)
	require.Contains(t, c.getHost("host-1").UnsafeReason, "host-0 has not acknowledged")

	source.PowerOff()
	c.sleep(time.Second)
	c.confirmDown(source)
	require.EqualValues(t, 1, c.waitForDrain(drainID).EmptiedHostCount)
}

func TestWronglyConfirmedSourceReturnsInDoubt(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	source := c.hosts[0]
	c.injectAt(source, handoff.Kind_KIND_COMMIT, func() {
		c.hosts[1].PowerOff()
		c.hosts[1].Start()
		c.setReachable(source, false)
	})
	c.startMigration("vm", "")
	c.sleep(time.Second)
	c.confirmDown(source)
	c.waitForVMState("vm", stateLost)
	c.setReachable(source, true)
	migration := c.waitForMigrationState(migrationUnresolvable)
	mustCall(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: migration.Id, Restart: true, Wait: true})
	c.waitForAgreement()
}

func TestHistoryIsBoundedAndPaged(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.config.MigrationHistory = 5
	c.restartController(0)
	c.createVM("vm", "")
	for range 12 {
		c.migrateVM("vm", "")
	}
	for _, newestFirst := range []bool{false, true} {
		var sequences []uint64
		for page := (&apiv1.Page{Size: 2}); ; {
			response := readHistory(c, (*core.Core).ListMigrations, &apiv1.ListMigrationsRequest{Page: page, AfterSequence: 7, NewestFirst: newestFirst})
			for _, migration := range response.Migrations {
				sequences = append(sequences, migration.Sequence)
			}
			if page.Token = response.NextPageToken; page.Token == "" {
				break
			}
		}
		require.ElementsMatch(t, []uint64{8, 9, 10, 11, 12}, sequences)
		require.Equal(t, newestFirst, sequences[0] == 12)
	}
	c.restartController(0)
	require.Len(t, c.listMigrations(&apiv1.ListMigrationsRequest{}), 6)
}

// restoreEtcd restarts the controller on an earlier copy of its records.
func (c *cluster) restoreEtcd(backup map[string][]byte) {
	c.term, c.etcd = nil, maps.Clone(backup)
	c.startController()
}

func TestRestoredEtcdFollowsTheHosts(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.createVM("vm", "host-0")
	backups := []map[string][]byte{maps.Clone(c.etcd)}
	c.startMigration("vm", "host-1")
	backups = append(backups, maps.Clone(c.etcd))
	c.waitForAgreement()
	c.migrateVM("vm", "host-2")
	unknown := c.createVM("unknown", "host-3")

	for index, backup := range backups {
		current := c.getVM("vm")
		c.restoreEtcd(backup)
		c.waitForAgreement()
		require.Equal(t, current.Host, c.getVM("vm").Host)
		require.Greater(t, c.migrateVM("vm", []string{"host-3", "host-0"}[index]).Vm.GrantNumber, current.GrantNumber)
	}
	require.Equal(t, []string{"host-3"}, c.world.ListRunningHosts(unknown.Spec.Id))
	require.Equal(t, "host-3", c.getVM("unknown").Host)
	require.Equal(t, 2, c.stores[0].GetReplicaCount())
}

func TestDiskWithoutARecordIsKept(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	backup := maps.Clone(c.etcd)
	c.createDisks(1)
	c.waitForRedundancy()
	replicaCount := c.stores[0].GetReplicaCount()
	c.restoreEtcd(backup)
	c.sleep(time.Minute)
	require.Equal(t, replicaCount, c.stores[0].GetReplicaCount())
	require.EqualValues(t, replicaCount, c.getStore("store-0").OrphanSegmentCount)
}

func TestStaleRecordStartsNoSecondCopy(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	created := c.createVM("vm", "host-0")
	backup := maps.Clone(c.etcd)
	c.migrateVM("vm", "host-1")
	c.migrateVM("vm", "host-2")
	c.setReachable(c.hosts[2], false)
	c.restoreEtcd(backup)
	c.waitForVMState("vm", apiv1.VmState_VM_STATE_UNKNOWN)
	require.EqualValues(t, 1, c.term.core.GetClusterStatus().LostVmCount)

	// Only the replicas know of host-2's grant.
	mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.sleep(time.Minute)
	require.Contains(t, c.getVM("vm").Reason, "host-2")
	c.setReachable(c.hosts[2], true)
	c.waitForAgreement()
	require.Equal(t, []string{"host-2"}, c.world.ListRunningHosts(created.Spec.Id))
	require.EqualValues(t, 3, c.getVM("vm").GrantNumber)
	c.migrateVM("vm", "")
}

func TestStopBehindAnUnresolvableAttemptNamesItsRemedy(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	c.injectAt(c.hosts[0], handoff.Kind_KIND_COMMIT, c.hosts[1].PowerOff)
	c.startMigration("vm", "")
	c.waitForMigrationState(migrationInDoubt)
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm"})
	c.hosts[1].Start()
	require.Contains(t, c.waitForMigrationState(migrationUnresolvable).Remedy, "vm stop vm --force")
	require.Equal(t, stateStopped, mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true, Wait: true}).State)
	c.waitForAgreement()
}
