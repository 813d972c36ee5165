package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/replica"
)

// openAdmittedSession returns a session of the first node, which reports its snapshots.
func (f *fixture) openAdmittedSession() *replica.Session {
	session, _ := f.Nodes[0].Replica.OpenSession()
	require.NoError(f.t, session.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Admit{Admit: &nodepb.AdmitStore{}}}))
	return session
}

// exchangeManifests returns the reports that follow exchange within quietPeriod.
func (f *fixture) exchangeManifests(session *replica.Session, exchange *nodepb.ExchangeManifests) []*nodepb.SnapshotReport {
	exchange.DiskId = uint64(f.disk.ID)
	require.NoError(f.t, session.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_ExchangeManifests{ExchangeManifests: exchange}}))
	return f.takeSnapshotReports(session)
}

func (f *fixture) takeSnapshotReports(session *replica.Session) []*nodepb.SnapshotReport {
	f.RunFor(quietPeriod)
	heartbeat, err := session.CreateHeartbeat()
	require.NoError(f.t, err)
	return heartbeat.Snapshots
}

func TestManifestIsReportedOnceDurableAndEndsWithItsCut(t *testing.T) {
	f := newFixture(t)
	f.overwriteSnapshot(f.coldStart("a"))
	node, session := f.Nodes[0], f.openAdmittedSession()
	keyCount := len(node.Engine.ListSegments())

	node.SetCommitStalled(true)
	reports := f.exchangeManifests(session, &nodepb.ExchangeManifests{Manifests: []*nodepb.SnapshotManifest{{CutId: 1, Name: "daily"}, {CutId: 2, Name: "absent"}}})
	require.False(t, reports[0].Snapshots[0].HasManifest)
	node.SetCommitStalled(false)
	require.True(t, f.takeSnapshotReports(session)[0].Snapshots[0].HasManifest)

	node.Crash()
	node.Start()
	session = f.openAdmittedSession()
	reports = f.exchangeManifests(session, &nodepb.ExchangeManifests{RequestedCutIds: []uint64{1, 2}})
	require.Len(t, reports[0].Manifests, 1)
	require.Equal(t, "daily", reports[0].Manifests[0].Name)

	renaming := &nodepb.ExchangeManifests{Manifests: []*nodepb.SnapshotManifest{{CutId: 1, Name: "daily-1"}}}
	f.exchangeManifests(session, renaming)
	reports = f.exchangeManifests(session, &nodepb.ExchangeManifests{RequestedCutIds: []uint64{1}})
	require.Equal(t, "daily-1", reports[0].Manifests[0].Name)
	f.RunFor(5 * time.Second)
	f.takeSnapshotReports(session) // A delayed report is without the manifest.
	require.Empty(t, f.exchangeManifests(session, renaming), "a report would make the controller send it again")

	f.deleteSnapshot(1, 0)
	require.Empty(t, f.takeSnapshotReports(session)[0].Snapshots)
	require.Len(t, node.Engine.ListSegments(), keyCount)
}
