package segments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

func TestOnlyAReplicaWithTheStopMarkHasAnExactPosition(t *testing.T) {
	mark := stopMark{requestID: 1, grantNumber: 2, positions: map[replicaKey]*nodepb.WitnessedPosition{}}
	s := &Store{Store: &record.Store{Name: "store-0", Position: &nodepb.StorePosition{BootId: 1}}}
	description := &nodepb.SegmentDescription{RequestId: 1, HighestGrantNumber: 1, GrantHolders: []string{"host-0"}}
	report := &nodepb.SegmentReport{IsVoting: true, Description: description}
	mark.addAnswer(s, report)
	require.Empty(t, mark.positions, "the answer of release 1396873")

	description.Grants = []*nodepb.KnownGrant{{Number: 2, Holder: vdisk.NewStopMark(1, 2).Host}}
	mark.addAnswer(s, report)
	require.Len(t, mark.positions, 1)
}
