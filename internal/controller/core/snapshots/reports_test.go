package snapshots

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

func TestEncodedReportsMatchAMapOfMessages(t *testing.T) {
	type replicaKey struct {
		session *storeSession
		index   uint32
	}
	random := rand.New(rand.NewPCG(1, 1))
	drawBytes := func() uint64 {
		return random.Uint64() >> (1 + random.IntN(64)) &^ uint64(random.IntN(2)*(vdisk.BlockBytes-1))
	}
	var reports diskReports
	var sessions sessionList
	expected := map[replicaKey]*nodepb.SnapshotReport{}
	for step := range 3000 {
		if step%10 == 0 {
			sessions = append(sessions, &storeSession{number: len(sessions)})
			if number := len(sessions) - 5; number >= 0 {
				sessions[number] = nil
			}
		}
		key := replicaKey{sessions[len(sessions)-1-random.IntN(min(len(sessions), 4))], random.Uint32N(3) * 31}
		report := &nodepb.SnapshotReport{Index: key.index, RetainedBytes: drawBytes(), CurrentBytes: drawBytes()}
		for _, offset := range random.Perm(100)[:random.IntN(4)*random.IntN(20)] {
			report.Snapshots = append(report.Snapshots, &nodepb.SnapshotSpace{Id: uint64(step/7 + offset), ExclusiveBytes: drawBytes(), HasManifest: random.IntN(2) == 0})
		}
		reports.setReport(sessions, key.session, report)
		expected[key] = report
		var listedIDs []uint64
		for key, report := range expected {
			if sessions[key.session.number] == nil || len(report.Snapshots) == 0 {
				delete(expected, key)
				continue
			}
			for _, listed := range report.Snapshots {
				listedIDs = append(listedIDs, listed.Id)
			}
		}
		if step%3 == 0 {
			reports.dropUnlistedCuts(sessions)
			slices.Sort(listedIDs)
			require.Equal(t, slices.Compact(listedIDs), slices.Sorted(slices.Values(reports.cutIDs)), "step %d", step)
		}
		require.Equal(t, len(expected), reports.countReplicas(sessions), "step %d", step)
		for actual := range reports.iterateReplicas(sessions) {
			require.True(t, proto.Equal(expected[replicaKey{actual.session, actual.index}], actual.buildMessage(0)), "step %d", step)
		}
	}
}
