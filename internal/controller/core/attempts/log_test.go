package attempts_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

// maxResidentCount is the latest attempts, and those that do not fill an archive yet.
const maxResidentCount = 5 * coretest.ArchiveSize

func countRecords(c *coretest.Cluster, kind string) (count int) {
	for key := range c.Etcd {
		if strings.HasPrefix(key, kind+"/") {
			count++
		}
	}
	return count
}

// migrateRepeatedly moves a VM that is on host-0 to host-1 and back until it has made attemptCount attempts.
func migrateRepeatedly(c *coretest.Cluster, name string, attemptCount int) {
	for index := range attemptCount {
		c.MigrateVM(name, fmt.Sprintf("host-%d", (index+1)%2))
	}
}

func listAllPages(c *coretest.Cluster, request *apiv1.ListMigrationsRequest, pageSize uint32) (migrations []*apiv1.Migration) {
	for request.Page = (&apiv1.Page{Size: pageSize}); ; {
		response := coretest.ReadHistory(c, (*core.Core).ListMigrations, request)
		migrations = append(migrations, response.Migrations...)
		if request.Page.Token = response.NextPageToken; response.NextPageToken == "" {
			return migrations
		}
		require.Len(c.T, response.Migrations, int(pageSize))
	}
}

func requireEqualMigrations(t *testing.T, expected, actual []*apiv1.Migration) {
	t.Helper()
	require.Len(t, actual, len(expected))
	for index := range expected {
		require.True(t, proto.Equal(expected[index], actual[index]), "expected %v, got %v", expected[index], actual[index])
	}
}

// The records of a leader that archives nothing are those of format version 1.
func TestArchivingAVersion1HistoryChangesNoAnswer(t *testing.T) {
	c := coretest.NewCluster(t, 1, 4, 3)
	c.Config.ArchiveSize = 1 << 20
	c.RestartController(0)
	c.CreateVMs(12, "")
	c.Hosts[3].FailsLaunches = true
	var drainID uint64
	for round := range 12 {
		name := c.Hosts[round%3].Name
		drainID = c.WaitForDrain(c.DrainHosts(4, name)).Id
		c.UncordonHosts(name)
	}
	history := c.ListMigrations(&apiv1.ListMigrationsRequest{})
	require.Equal(t, len(history), countRecords(c, "attempt"))

	c.Config.ArchiveSize = 16
	c.RestartController(0)
	c.CreateVM("mover", "host-0")
	for index := range 90 {
		history = append(history, c.MigrateVM("mover", fmt.Sprintf("host-%d", (index+1)%2)).Attempts...)
		if index%20 == 0 {
			c.RestartController(0)
		}
	}
	require.LessOrEqual(t, countRecords(c, "attempt"), 5*16)

	refused := apiv1.MigrationState_MIGRATION_STATE_REFUSED
	for request, matches := range map[*apiv1.ListMigrationsRequest]func(*apiv1.Migration) bool{
		{}:                  func(*apiv1.Migration) bool { return true },
		{VmName: "vm-0"}:    func(m *apiv1.Migration) bool { return m.VmName == "vm-0" },
		{Host: "host-2"}:    func(m *apiv1.Migration) bool { return m.Source == "host-2" || m.Destination == "host-2" },
		{DrainId: drainID}:  func(m *apiv1.Migration) bool { return m.DrainId == drainID },
		{AfterSequence: 21}: func(m *apiv1.Migration) bool { return m.Sequence > 21 },
		{States: []apiv1.MigrationState{coretest.MigrationInDoubt, refused}}: func(m *apiv1.Migration) bool { return m.State == refused },
	} {
		expected := slices.DeleteFunc(slices.Clone(history), func(m *apiv1.Migration) bool { return !matches(m) })
		require.NotEmpty(t, expected, request)
		for _, request.NewestFirst = range []bool{false, true} {
			for _, pageSize := range []uint32{1, 7, 16, 1000} {
				requireEqualMigrations(t, expected, listAllPages(c, request, pageSize))
			}
			slices.Reverse(expected)
		}
	}
	for _, expected := range history {
		require.True(t, proto.Equal(expected, coretest.ReadHistory(c, (*core.Core).GetMigration, &apiv1.GetMigrationRequest{Id: expected.Id})))
	}
}

func TestListReadsOnlyTheArchivesThatItNeeds(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	c.CreateVMs(2, "host-0")
	c.MigrateVM("vm-1", "host-2")
	migrateRepeatedly(c, "vm-0", 60)
	for request, expectedCount := range map[*apiv1.ListMigrationsRequest]int{
		{VmName: "vm-1"}: 1, {Host: "host-2"}: 1, {Page: &apiv1.Page{Size: 2}}: 1,
		{DrainId: 1}: 0, {OnlyOpen: true}: 0, {AfterSequence: 50}: 0, {States: []apiv1.MigrationState{coretest.MigrationAbandoned}}: 0,
		{Page: &apiv1.Page{Size: 10}, NewestFirst: true}: 0,
	} {
		c.ArchiveReadCount = 0
		c.ListMigrations(request)
		require.Equal(t, expectedCount, c.ArchiveReadCount, request)
	}
}

func TestAttemptsThatCanStillChangeAreArchivedLater(t *testing.T) {
	c := coretest.NewCluster(t, 1, 4, 3)
	c.CreateVM("mover", "host-0")
	c.CreateVM("delayed", "host-2")
	destination := c.Hosts[3]
	destination.FailsLaunches = true
	request := &apiv1.MigrateVmRequest{Name: "delayed", Destination: destination.Name, MaxAttemptCount: 10}
	coretest.MustCall(c, (*core.Core).MigrateVM, request)
	refused := c.WaitForMigrationState(apiv1.MigrationState_MIGRATION_STATE_REFUSED)
	destination.FailsLaunches = false
	c.InjectAt(destination, handoff.Kind_KIND_LOADED, func() { destination.IsIsolated = true })
	c.WaitForMigrationState(coretest.MigrationInDoubt)
	migrateRepeatedly(c, "mover", 40)
	cancellation := &apiv1.CancelMigrationRequest{Id: refused.Id}
	coretest.MustCall(c, (*core.Core).CancelMigration, cancellation)
	requireAllSequences := func(count int) {
		for _, isNewestFirst := range []bool{false, true} {
			migrations := listAllPages(c, &apiv1.ListMigrationsRequest{NewestFirst: isNewestFirst}, 3)
			if require.Len(t, migrations, count); isNewestFirst {
				slices.Reverse(migrations)
			}
			for index, migration := range migrations {
				require.EqualValues(t, index+1, migration.Sequence)
			}
		}
	}
	requireAllSequences(42)

	destination.IsIsolated = false
	c.WaitForAgreement()
	migrateRepeatedly(c, "mover", 10)
	require.NotContains(t, c.Etcd, "attempt/0000000000000002")
	c.RestartController(0)
	requireAllSequences(52)
	// These two repeat requests that were applied.
	require.Equal(t, refused.Id, coretest.MustCall(c, (*core.Core).CancelMigration, cancellation).Id)
	request.Wait = true
	require.Len(t, coretest.MustCall(c, (*core.Core).MigrateVM, request).Attempts, 2)
	coretest.RequireRefusal(c, (*core.Core).CancelMigration, &apiv1.CancelMigrationRequest{Id: refused.Id}, codes.FailedPrecondition, "already ended")
	coretest.RequireRefusal(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: refused.Id, Restart: true}, codes.FailedPrecondition, "not in doubt")
	coretest.RequireRefusal(c, (*core.Core).CancelMigration, &apiv1.CancelMigrationRequest{Id: 1}, codes.NotFound, "does not exist")
	coretest.RequireRefusal(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: 1, Restart: true}, codes.NotFound, "does not exist")
}

func TestStaleReportDoesNotAdoptAnArchivedAttempt(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVMs(2, "host-0")
	archived := c.MigrateVM("vm-1", "host-1").Attempts[0]
	migrateRepeatedly(c, "vm-0", 2*maxResidentCount)
	c.Term.Apply(func(running *core.Core) {
		running.HandleHostMessage("host-1", &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: &nodepb.CopyReport{
			VmId: archived.VmId, State: nodepb.CopyState_COPY_STATE_RELEASED, GrantNumber: archived.GrantNumber,
			AttemptId: archived.Id, OutgoingAttemptId: archived.Id,
		}}})
	})
	require.Empty(t, c.ListMigrations(&apiv1.ListMigrationsRequest{OnlyOpen: true}))
}

func TestArchivesAreEvictedBeyondTheHistoryLimit(t *testing.T) {
	const historyLimit = 30
	c := coretest.NewCluster(t, 1, 2, 3)
	c.Config.MigrationHistory = historyLimit
	endCounts := map[uint64]int{}
	c.Config.OnAttemptEnded = func(migration *apiv1.Migration) { endCounts[migration.Id]++ }
	c.RestartController(0)
	c.CreateVM("vm", "host-0")
	migrateRepeatedly(c, "vm", historyLimit)
	request := &apiv1.GetMigrationRequest{Id: c.ListMigrations(&apiv1.ListMigrationsRequest{})[0].Id}
	earlierQuery := coretest.Read(c, (*core.Core).GetMigration, request)
	for range 25 {
		migrateRepeatedly(c, "vm", 2)
		migrations := c.ListMigrations(&apiv1.ListMigrationsRequest{})
		require.GreaterOrEqual(t, len(migrations), historyLimit)
		require.LessOrEqual(t, len(migrations), historyLimit+coretest.ArchiveSize)
		require.EqualValues(t, len(migrations)-1, migrations[len(migrations)-1].Sequence-migrations[0].Sequence)
		require.LessOrEqual(t, countRecords(c, "attempt"), maxResidentCount)
		require.Equal(t, countRecords(c, "archive"), countRecords(c, "archivecontent"))
		c.RestartController(0)
	}
	require.Equal(t, slices.Repeat([]int{1}, historyLimit+50), slices.Collect(maps.Values(endCounts)))
	coretest.RequireRefusal(c, (*core.Core).GetMigration, request, codes.NotFound, "does not exist")
	_, err := earlierQuery.AddArchived(nil, c.ReadArchive)
	require.Equal(t, codes.NotFound, status.Code(err))
}
