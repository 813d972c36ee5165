package core_test

import (
	"log/slog"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/core/snapshots"
)

func TestSnapshotsAtTheClusterLimitFitTheLeader(t *testing.T) {
	const hostCount, snapshotsPerVM, maxTotalMebibytes = 120, 7, 4096
	measureLeader := func(snapshotsPerVM int) float64 {
		baseMebibytes, fleet := measureHeapMebibytes(), buildFleet(t, "", hostCount, snapshotsPerVM)
		index, records, _ := decodeRecords(t, []*benchmarkFleet{fleet})
		leader, err := index.NewCore(core.Config{Sink: coretest.DiscardSink{}, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}, records, time.Now())
		require.NoError(t, err)
		leader.Start(time.Now())
		fleet.connectStores(leader)
		fleet.reportSnapshots(leader)
		defer runtime.KeepAlive(leader)
		return measureHeapMebibytes() - baseMebibytes
	}
	require.GreaterOrEqual(t, snapshots.DefaultLimits.SnapshotCount, 40_000*vmsPerHost*snapshotsPerVM)
	snapshotMebibytes := (measureLeader(snapshotsPerVM) - measureLeader(0)) / (hostCount * vmsPerHost * snapshotsPerVM)
	require.Less(t, snapshotMebibytes*float64(snapshots.DefaultLimits.SnapshotCount), float64(maxTotalMebibytes))
}
