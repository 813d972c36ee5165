package core_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

// maxResidentCount is the latest attempts, and those that do not fill an archive yet.
const maxResidentCount = 5 * archiveSize

func (c *cluster) countRecords(kind string) (count int) {
	for key := range c.etcd {
		if strings.HasPrefix(key, kind+"/") {
			count++
		}
	}
	return count
}

// migrateRepeatedly moves a VM that is on host-0 to host-1 and back until it has made attemptCount attempts.
func (c *cluster) migrateRepeatedly(name string, attemptCount int) {
	for index := range attemptCount {
		c.migrateVM(name, fmt.Sprintf("host-%d", (index+1)%2))
	}
}

func (c *cluster) listAllPages(request *apiv1.ListMigrationsRequest, pageSize uint32) (migrations []*apiv1.Migration) {
	for request.Page = (&apiv1.Page{Size: pageSize}); ; {
		response := readHistory(c, (*core.Core).ListMigrations, request)
		migrations = append(migrations, response.Migrations...)
		if request.Page.Token = response.NextPageToken; response.NextPageToken == "" {
			return migrations
		}
		require.Len(c.t, response.Migrations, int(pageSize))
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
	c := newCluster(t, 1, 4, 3)
	c.config.ArchiveSize = 1 << 20
	c.restartController(0)
	c.createVMs(12, "")
	c.hosts[3].FailsLaunches = true
	var drainID uint64
	for round := range 12 {
		name := c.hosts[round%3].Name
		drainID = c.waitForDrain(c.drainHosts(4, name)).Id
		c.uncordonHosts(name)
	}
	history := c.listMigrations(&apiv1.ListMigrationsRequest{})
	require.Equal(t, len(history), c.countRecords("attempt"))

	c.config.ArchiveSize = 16
	c.restartController(0)
	c.createVM("mover", "host-0")
	for index := range 90 {
		history = append(history, c.migrateVM("mover", fmt.Sprintf("host-%d", (index+1)%2)).Attempts...)
		if index%20 == 0 {
			c.restartController(0)
		}
	}
	require.LessOrEqual(t, c.countRecords("attempt"), 5*16)

	refused := apiv1.MigrationState_MIGRATION_STATE_REFUSED
	for request, matches := range map[*apiv1.ListMigrationsRequest]func(*apiv1.Migration) bool{
		{}:                  func(*apiv1.Migration) bool { return true },
		{VmName: "vm-0"}:    func(m *apiv1.Migration) bool { return m.VmName == "vm-0" },
		{Host: "host-2"}:    func(m *apiv1.Migration) bool { return m.Source == "host-2" || m.Destination == "host-2" },
		{DrainId: drainID}:  func(m *apiv1.Migration) bool { return m.DrainId == drainID },
		{AfterSequence: 21}: func(m *apiv1.Migration) bool { return m.Sequence > 21 },
		{States: []apiv1.MigrationState{migrationInDoubt, refused}}: func(m *apiv1.Migration) bool { return m.State == refused },
	} {
		expected := slices.DeleteFunc(slices.Clone(history), func(m *apiv1.Migration) bool { return !matches(m) })
		require.NotEmpty(t, expected, request)
		for _, request.NewestFirst = range []bool{false, true} {
			for _, pageSize := range []uint32{1, 7, 16, 1000} {
				requireEqualMigrations(t, expected, c.listAllPages(request, pageSize))
			}
			slices.Reverse(expected)
		}
	}
	for _, expected := range history {
		require.True(t, proto.Equal(expected, readHistory(c, (*core.Core).GetMigration, &apiv1.GetMigrationRequest{Id: expected.Id})))
	}
}

func TestListReadsOnlyTheArchivesThatItNeeds(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	c.createVMs(2, "host-0")
	c.migrateVM("vm-1", "host-2")
	c.migrateRepeatedly("vm-0", 60)
	for request, expectedCount := range map[*apiv1.ListMigrationsRequest]int{
		{VmName: "vm-1"}: 1, {Host: "host-2"}: 1, {Page: &apiv1.Page{Size: 2}}: 1,
		{DrainId: 1}: 0, {OnlyOpen: true}: 0, {AfterSequence: 50}: 0, {States: []apiv1.MigrationState{migrationAbandoned}}: 0,
		{Page: &apiv1.Page{Size: 10}, NewestFirst: true}: 0,
	} {
		c.archiveReadCount = 0
		c.listMigrations(request)
		require.Equal(t, expectedCount, c.archiveReadCount, request)
	}
}

func TestAttemptsThatCanStillChangeAreArchivedLater(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.createVM("mover", "host-0")
	c.createVM("delayed", "host-2")
	destination := c.hosts[3]
	destination.FailsLaunches = true
	request := &apiv1.MigrateVmRequest{Name: "delayed", Destination: destination.Name, MaxAttemptCount: 10}
	mustCall(c, (*core.Core).MigrateVM, request)
	refused := c.waitForMigrationState(apiv1.MigrationState_MIGRATION_STATE_REFUSED)
	destination.FailsLaunches = false
	c.injectAt(destination, handoff.Kind_KIND_LOADED, func() { destination.IsIsolated = true })
	c.waitForMigrationState(migrationInDoubt)
	c.migrateRepeatedly("mover", 40)
	cancellation := &apiv1.CancelMigrationRequest{Id: refused.Id}
	mustCall(c, (*core.Core).CancelMigration, cancellation)
	requireAllSequences := func(count int) {
		for _, isNewestFirst := range []bool{false, true} {
			migrations := c.listAllPages(&apiv1.ListMigrationsRequest{NewestFirst: isNewestFirst}, 3)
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
	c.waitForAgreement()
	c.migrateRepeatedly("mover", 10)
	require.NotContains(t, c.etcd, "attempt/0000000000000002")
	c.restartController(0)
	requireAllSequences(52)
	// These two repeat requests that were applied.
	require.Equal(t, refused.Id, mustCall(c, (*core.Core).CancelMigration, cancellation).Id)
	request.Wait = true
	require.Len(t, mustCall(c, (*core.Core).MigrateVM, request).Attempts, 2)
	requireRefusal(c, (*core.Core).CancelMigration, &apiv1.CancelMigrationRequest{Id: refused.Id}, codes.FailedPrecondition, "already ended")
	requireRefusal(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: refused.Id, Restart: true}, codes.FailedPrecondition, "not in doubt")
	requireRefusal(c, (*core.Core).CancelMigration, &apiv1.CancelMigrationRequest{Id: 1}, codes.NotFound, "does not exist")
	requireRefusal(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: 1, Restart: true}, codes.NotFound, "does not exist")
}

func TestStaleReportDoesNotAdoptAnArchivedAttempt(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVMs(2, "host-0")
	archived := c.migrateVM("vm-1", "host-1").Attempts[0]
	c.migrateRepeatedly("vm-0", 2*maxResidentCount)
	c.term.apply(func(running *core.Core) {
		running.HandleHostMessage("host-1", &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: &nodepb.CopyReport{
			VmId: archived.VmId, State: nodepb.CopyState_COPY_STATE_RELEASED, GrantNumber: archived.GrantNumber,
			AttemptId: archived.Id, OutgoingAttemptId: archived.Id,
		}}})
	})
	require.Empty(t, c.listMigrations(&apiv1.ListMigrationsRequest{OnlyOpen: true}))
}

func TestArchivesAreEvictedBeyondTheHistoryLimit(t *testing.T) {
	const historyLimit = 30
	c := newCluster(t, 1, 2, 3)
	c.config.MigrationHistory = historyLimit
	endCounts := map[uint64]int{}
	c.config.OnAttemptEnded = func(migration *apiv1.Migration) { endCounts[migration.Id]++ }
	c.restartController(0)
	c.createVM("vm", "host-0")
	c.migrateRepeatedly("vm", historyLimit)
	request := &apiv1.GetMigrationRequest{Id: c.listMigrations(&apiv1.ListMigrationsRequest{})[0].Id}
	earlierQuery := read(c, (*core.Core).GetMigration, request)
	for range 25 {
		c.migrateRepeatedly("vm", 2)
		migrations := c.listMigrations(&apiv1.ListMigrationsRequest{})
		require.GreaterOrEqual(t, len(migrations), historyLimit)
		require.LessOrEqual(t, len(migrations), historyLimit+archiveSize)
		require.EqualValues(t, len(migrations)-1, migrations[len(migrations)-1].Sequence-migrations[0].Sequence)
		require.LessOrEqual(t, c.countRecords("attempt"), maxResidentCount)
		require.Equal(t, c.countRecords("archive"), c.countRecords("archivecontent"))
		c.restartController(0)
	}
	require.Equal(t, slices.Repeat([]int{1}, historyLimit+50), slices.Collect(maps.Values(endCounts)))
	requireRefusal(c, (*core.Core).GetMigration, request, codes.NotFound, "does not exist")
	_, err := earlierQuery.AddArchived(nil, c.readArchive)
	require.Equal(t, codes.NotFound, status.Code(err))
}

func TestAttemptsLeaveAtMostOneTimerPerVM(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.config.AttemptTimeout = time.Hour
	c.restartController(0)
	c.createVM("vm", "host-0")
	// Each short timer that fires during an attempt is followed by one for its timeout.
	for index, end := 0, c.world.Now().Add(3*time.Minute); c.world.Now().Before(end); index++ {
		name := c.hosts[index%2].Name
		c.waitForDrain(c.drainHosts(1, name))
		c.uncordonHosts(name)
	}
	c.sleep(5 * time.Minute)
	require.LessOrEqual(t, c.term.core.GetTimerCount(), 1)
}
