package etcd

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

func TestNodeIsRefusedOnlyByRecordsThatLackItsWrites(t *testing.T) {
	runTerm := func(previous *record.Leadership, term, acceptedTerm uint64) *record.Leadership {
		return &record.Leadership{Term: term, Lineage: advanceLineage(startLineage(previous, term, acceptedTerm), []record.Change{{Key: diskKeyPrefix + "first"}})}
	}
	earlierRelease := &record.Leadership{Term: 10}
	snapshot := runTerm(earlierRelease, 20, 0)
	current := runTerm(snapshot, 30, 0)
	position := &nodepb.LogPosition{LeaderTerm: current.Term, RecordsId: current.Lineage.RecordsId, WriteCount: current.Lineage.WriteCount}
	for name, test := range map[string]struct {
		leadership *record.Leadership
		isRefused  bool
	}{
		"a failover":                          {runTerm(current, 40, 0), false},
		"a gateway that lags":                 {snapshot, false},
		"a leader of an earlier release":      {&record.Leadership{Term: 40}, false},
		"the leader after an earlier release": {runTerm(&record.Leadership{Term: 40}, 50, 0), false},
		"a restore":                           {runTerm(&record.Leadership{}, 40, 0), false},
		"a failover after accepted records":   {runTerm(runTerm(snapshot, 40, 35), 50, 0), false},
		"empty records":                       {runTerm(nil, 40, 0), true},
		"a rollback with later writes":        {runTerm(runTerm(snapshot, 40, 0), 50, 0), true},
		"a rollback to before the upgrade":    {runTerm(earlierRelease, 40, 0), true},
	} {
		require.Equal(t, test.isRefused, record.CheckPosition(test.leadership, position) != nil, name)
		require.NoError(t, record.CheckPosition(test.leadership, nil), name)
	}
}
