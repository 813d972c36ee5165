package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/storetest"
)

func TestSizesOfSnapshotsAreReportedAtABoundedRate(t *testing.T) {
	const segmentCount, segmentBlocks, secondCount = 64, 128, 100
	for snapshotCount, maxReportCount := range map[int]int{
		1:  (4096 + 128*secondCount) / 9,        // The node's rate applies.
		20: segmentCount * (secondCount/20 + 1), // Each replica's rate applies.
	} {
		f := newCustomFixture(t, storetest.Config{}, segmentCount*segmentBlocks, segmentBlocks)
		o := f.coldStart("a")
		for index := range snapshotCount {
			f.takeSnapshot(o, vdisk.SnapshotID(index+1))
		}
		session := f.openAdmittedSession()
		require.Len(t, f.takeSnapshotReports(session), segmentCount)

		reportCount, latest := 0, map[uint32]*nodepb.SnapshotReport{}
		runSecond := func() {
			f.RunFor(time.Second - quietPeriod)
			for _, report := range f.takeSnapshotReports(session) {
				reportCount, latest[report.Index] = reportCount+1, report
			}
		}
		for second := range uint64(secondCount) {
			for index := range uint64(segmentCount) {
				f.write(o, index*segmentBlocks+second, 1)
			}
			runSecond()
		}
		require.LessOrEqual(t, reportCount, maxReportCount+maxReportCount/4, "the writes take virtual time too")
		require.Len(t, latest, segmentCount, "a replica is starved")

		for range 30 {
			runSecond()
		}
		for index, report := range latest {
			require.Equal(t, f.Nodes[0].Engine.GetLiveBytes(f.disk.GetKey(int(index))), report.CurrentBytes+report.RetainedBytes)
		}
		f.takeSnapshot(o, 100)
		require.Len(t, f.takeSnapshotReports(session), segmentCount, "a new cut does not wait")
	}
}
