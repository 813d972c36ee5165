package core_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/handoff"
)

func TestMigrationWritesEachStepOnceAndRaisesTheGrant(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	require.EqualValues(t, 1, c.CreateVM("vm", "host-0").GrantNumber)
	before := c.WriteCount
	drain := c.WaitForDrain(c.DrainHosts(1, "host-0"))
	require.EqualValues(t, 1, drain.CompletedCount)
	// The drain: host, wave and request, then permit and release mark, then host and wave, then wave. The attempt: VM and attempt at the grant, the arrival and the end, the attempt at its result, and the wave's count.
	require.Equal(t, 8+8, c.WriteCount-before)

	migration := c.GetLastMigration()
	require.Equal(t, coretest.MigrationCompleted, migration.State)
	require.Equal(t, apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED, migration.Result.Outcome)
	require.Positive(t, migration.HoldNs)
	moved := c.GetVM("vm")
	require.Equal(t, "host-1", moved.Host)
	require.EqualValues(t, 2, moved.GrantNumber)
	require.EqualValues(t, 1, moved.MigrationCount)
}

func TestFailedAttemptRetriesOnAnotherDestination(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVM("vm", "host-0")
	c.Hosts[1].FailsLaunches = true
	response := c.MigrateVM("vm", "")
	require.Len(t, response.Attempts, 2)
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_REFUSED, response.Attempts[0].State)
	require.Equal(t, "host-2", response.Vm.Host)

	request := &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-1", MaxAttemptCount: 4, Wait: true}
	coretest.RequireRefusal(c, (*core.Core).MigrateVM, request, codes.Aborted, "could not be launched")
	c.Sleep(time.Minute)
	require.Len(t, c.ListMigrations(&apiv1.ListMigrationsRequest{}), 6)
	require.Zero(t, c.GetHost("host-1").UsedMemoryBytes)
}

func TestCancelEndsTheRequest(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.StartMigration("vm", "")
	id := c.GetLastMigration().Id
	cancelled := coretest.MustCall(c, (*core.Core).CancelMigration, &apiv1.CancelMigrationRequest{Id: id, Wait: true})
	require.Equal(t, apiv1.MigrationState_MIGRATION_STATE_CANCELLED, cancelled.State)
	c.Sleep(time.Minute)
	require.Equal(t, id, c.GetLastMigration().Id)
	require.Equal(t, "host-0", c.GetVM("vm").Host)
	coretest.RequireRefusal(c, (*core.Core).CancelMigration, &apiv1.CancelMigrationRequest{Id: id}, codes.FailedPrecondition, "already ended")
}

func TestInDoubtAttemptFreesItsSlotAndResolvesItself(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVMs(2, "host-0")
	destination := c.Hosts[1]
	c.InjectAt(destination, handoff.Kind_KIND_LOADED, func() { destination.IsIsolated = true })
	drainID := c.DrainHosts(1, "host-0")
	paused := c.WaitForVMState("vm-0", coretest.StatePaused)
	require.Contains(t, paused.Reason, "host-1 has not answered Commit")
	require.Contains(t, paused.Remedy, "migration resolve")
	c.WaitUntil("the other VM has moved", func() bool { return c.GetVM("vm-1").Host == "host-2" })

	c.RestartController(time.Second)
	c.Sleep(10 * time.Second)
	require.False(t, c.GetHost("host-0").IsSafeToReboot)
	require.Equal(t, "vm-0", c.GetDrain(drainID).Blockers[0].VmName)
	destination.IsIsolated = false
	require.EqualValues(t, 2, c.WaitForDrain(drainID).CompletedCount)
	c.WaitForAgreement()
}

func TestUnresolvableAttemptNeedsAnOperator(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.InjectAt(c.Hosts[0], handoff.Kind_KIND_COMMIT, c.Hosts[1].PowerOff)
	c.StartMigration("vm", "")
	c.WaitForMigrationState(coretest.MigrationInDoubt)
	c.Hosts[1].Start()
	migration := c.WaitForMigrationState(coretest.MigrationUnresolvable)
	c.Sleep(time.Minute)
	require.Equal(t, coretest.StatePaused, c.GetVM("vm").State)
	coretest.RequireRefusal(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"}, codes.FailedPrecondition, "--restart")
	coretest.RequireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm"}, codes.FailedPrecondition, "force")
	coretest.RequireRefusal(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: migration.Id}, codes.InvalidArgument, "restart")

	restarted := coretest.MustCall(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: migration.Id, Restart: true, Wait: true})
	require.EqualValues(t, 3, restarted.GrantNumber)
	require.Equal(t, coretest.MigrationAbandoned, c.GetLastMigration().State)
	c.WaitForAgreement()
}

func TestResolveWaitsForADestinationThatMightRunTheVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	created := c.CreateVM("vm", "host-0")
	destination := c.Hosts[1]
	c.InjectAt(destination, handoff.Kind_KIND_LOADED, func() {
		destination.IsIsolated = true
		c.SetReachable(destination, false)
	})
	c.StartMigration("vm", "host-1")
	migration := c.WaitForMigrationState(coretest.MigrationInDoubt)
	coretest.MustCall(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: migration.Id, Restart: true})
	c.Sleep(time.Minute)
	require.Empty(t, c.World.ListRunningHosts(created.Spec.Id))
	require.Contains(t, c.GetVM("vm").Remedy, "host confirm-down host-1")

	c.SetReachable(destination, true)
	c.WaitForVMState("vm", coretest.StateRunning)
	c.WaitForAgreement()
}

func TestMigrationIsNotCompleteBeforeBothSidesReport(t *testing.T) {
	for _, silentIndex := range []int{0, 1} {
		c := coretest.NewCluster(t, 1, 2, 3)
		c.CreateVM("vm", "host-0")
		silent := c.Hosts[silentIndex]
		c.InjectAt(c.Hosts[0], handoff.Kind_KIND_STATE, func() { c.SetReachable(silent, false) })
		drainID := c.DrainHosts(1, "host-0")
		c.Sleep(time.Minute)
		require.Equal(t, coretest.MigrationFinishing, c.GetLastMigration().State)
		require.Contains(t, c.GetLastMigration().Remedy, "confirm-down "+silent.Name)
		require.Equal(t, "host-1", c.GetVM("vm").Host)
		require.Zero(t, c.GetDrain(drainID).OpenCount)
		require.False(t, c.GetHost("host-0").IsSafeToReboot)

		c.SetReachable(silent, true)
		require.EqualValues(t, 1, c.WaitForDrain(drainID).CompletedCount)
	}
}

func TestNewLeaderFinishesAnAttemptWhoseArrivalOnlyTheVMRecords(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.InjectAt(c.Hosts[0], handoff.Kind_KIND_STATE, func() { c.SetReachable(c.Hosts[0], false) })
	c.StartMigration("vm", "host-1")
	c.WaitForMigrationState(coretest.MigrationFinishing)
	// The stop writes the VM with its new owner, and does not write the attempt.
	c.SetReachable(c.Hosts[1], false)
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm"})
	c.Sleep(time.Second)
	c.RestartController(time.Second)
	c.SetReachable(c.Hosts[0], true)
	c.SetReachable(c.Hosts[1], true)
	c.Sleep(time.Minute)
	require.Equal(t, coretest.StateStopped, c.GetVM("vm").State)
	require.Equal(t, coretest.MigrationCompleted, c.GetLastMigration().State)
}

func TestSourcePowerLossAtCommit(t *testing.T) {
	for name, test := range map[string]struct {
		sender    int
		kind      handoff.Kind
		vm        apiv1.VmState
		migration apiv1.MigrationState
	}{
		"before Commit": {1, handoff.Kind_KIND_LOADED, coretest.StateLost, coretest.MigrationAbandoned},
		"after Commit":  {0, handoff.Kind_KIND_COMMIT, coretest.StateRunning, coretest.MigrationCompleted},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			c.CreateVM("vm", "host-0")
			c.InjectAt(c.Hosts[test.sender], test.kind, func() {
				c.Hosts[0].PowerOff()
				c.World.Schedule(time.Second, c.Hosts[0].Start)
			})
			c.StartMigration("vm", "")
			c.WaitForMigrationState(test.migration)
			require.Equal(t, test.vm, c.GetVM("vm").State)
			coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true})
			c.WaitForAgreement()
		})
	}
}

func TestDestinationIsUnsafeWhileItsSourceHasNotAcknowledged(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVM("vm", "host-0")
	source := c.Hosts[0]
	c.InjectAt(source, handoff.Kind_KIND_COMMIT, func() { source.IsIsolated = true })
	c.MigrateVM("vm", "host-1")
	drainID := c.DrainHosts(1, "host-1")
	c.Sleep(time.Minute)
	require.Equal(t, "host-2", c.GetVM("vm").Host)
	require.Contains(t, c.GetHost("host-1").UnsafeReason, "host-0 has not acknowledged")

	source.PowerOff()
	c.Sleep(time.Second)
	c.ConfirmDown(source)
	require.EqualValues(t, 1, c.WaitForDrain(drainID).EmptiedHostCount)
}

func TestWronglyConfirmedSourceReturnsInDoubt(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	source := c.Hosts[0]
	c.InjectAt(source, handoff.Kind_KIND_COMMIT, func() {
		c.Hosts[1].PowerOff()
		c.Hosts[1].Start()
		c.SetReachable(source, false)
	})
	c.StartMigration("vm", "")
	c.Sleep(time.Second)
	c.ConfirmDown(source)
	c.WaitForVMState("vm", coretest.StateLost)
	c.SetReachable(source, true)
	migration := c.WaitForMigrationState(coretest.MigrationUnresolvable)
	coretest.MustCall(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: migration.Id, Restart: true, Wait: true})
	c.WaitForAgreement()
}

func TestHistoryIsBoundedAndPaged(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.Config.MigrationHistory = 5
	c.RestartController(0)
	c.CreateVM("vm", "")
	for range 12 {
		c.MigrateVM("vm", "")
	}
	for _, newestFirst := range []bool{false, true} {
		var sequences []uint64
		for page := (&apiv1.Page{Size: 2}); ; {
			response := coretest.ReadHistory(c, (*core.Core).ListMigrations, &apiv1.ListMigrationsRequest{Page: page, AfterSequence: 7, NewestFirst: newestFirst})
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
	c.RestartController(0)
	require.Len(t, c.ListMigrations(&apiv1.ListMigrationsRequest{}), 6)
}

func TestRestoredEtcdFollowsTheHosts(t *testing.T) {
	c := coretest.NewCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-0")
	backups := []map[string][]byte{maps.Clone(c.Etcd)}
	c.StartMigration("vm", "host-1")
	backups = append(backups, maps.Clone(c.Etcd))
	c.WaitForAgreement()
	c.MigrateVM("vm", "host-2")
	unknown := c.CreateVM("unknown", "host-3")

	for index, backup := range backups {
		current := c.GetVM("vm")
		c.RestoreEtcd(backup)
		c.WaitForAgreement()
		require.Equal(t, current.Host, c.GetVM("vm").Host)
		require.Greater(t, c.MigrateVM("vm", []string{"host-3", "host-0"}[index]).Vm.GrantNumber, current.GrantNumber)
	}
	require.Equal(t, []string{"host-3"}, c.World.ListRunningHosts(unknown.Spec.Id))
	require.Equal(t, "host-3", c.GetVM("unknown").Host)
	require.Equal(t, 2, c.Stores[0].GetReplicaCount())
}

func TestDiskWithoutARecordIsKept(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	backup := maps.Clone(c.Etcd)
	c.CreateDisks(1)
	c.WaitForRedundancy()
	replicaCount := c.Stores[0].GetReplicaCount()
	c.RestoreEtcd(backup)
	c.Sleep(time.Minute)
	require.Equal(t, replicaCount, c.Stores[0].GetReplicaCount())
	require.EqualValues(t, replicaCount, c.GetStore("store-0").OrphanSegmentCount)
}

func TestStaleRecordStartsNoSecondCopy(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	created := c.CreateVM("vm", "host-0")
	backup := maps.Clone(c.Etcd)
	c.MigrateVM("vm", "host-1")
	c.MigrateVM("vm", "host-2")
	c.SetReachable(c.Hosts[2], false)
	c.RestoreEtcd(backup)
	c.WaitForVMState("vm", apiv1.VmState_VM_STATE_UNKNOWN)
	require.EqualValues(t, 1, c.Term.Core.GetClusterStatus().LostVmCount)

	// Only the replicas know of host-2's grant.
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.Sleep(time.Minute)
	require.Contains(t, c.GetVM("vm").Reason, "host-2")
	c.SetReachable(c.Hosts[2], true)
	c.WaitForAgreement()
	require.Equal(t, []string{"host-2"}, c.World.ListRunningHosts(created.Spec.Id))
	require.EqualValues(t, 3, c.GetVM("vm").GrantNumber)
	c.MigrateVM("vm", "")
}

func TestStopBehindAnUnresolvableAttemptNamesItsRemedy(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.InjectAt(c.Hosts[0], handoff.Kind_KIND_COMMIT, c.Hosts[1].PowerOff)
	c.StartMigration("vm", "")
	c.WaitForMigrationState(coretest.MigrationInDoubt)
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm"})
	c.Hosts[1].Start()
	require.Contains(t, c.WaitForMigrationState(coretest.MigrationUnresolvable).Remedy, "vm stop vm --force")
	require.Equal(t, coretest.StateStopped, coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true, Wait: true}).State)
	c.WaitForAgreement()
}

func TestPeakOfOpenAttemptsSurvivesAFailover(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVMs(3, "host-0")
	drainID := c.DrainHosts(3, "host-0")
	c.WaitUntil("the attempts are written", func() bool {
		return len(slices.DeleteFunc(c.DecodeRecords(), func(value record.Record) bool { _, isAttempt := value.(*record.Attempt); return !isAttempt })) == 3
	})
	c.RestartController(0)
	require.EqualValues(t, 3, c.WaitForDrain(drainID).PeakOpenCount)
}
