package segments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

func TestOnlyAVerifiedAnswerToTheRequestIsAFinalPosition(t *testing.T) {
	final := finalPositions{requestID: 1, grantNumber: 2, positions: map[replicaKey]*nodepb.WitnessedPosition{}}
	s := &Store{Store: &record.Store{Name: "store-0", Position: &nodepb.StorePosition{BootId: 1}}}
	description := &nodepb.SegmentDescription{RequestId: 1}
	for name, report := range map[string]*nodepb.SegmentReport{
		"an earlier request":    {IsVoting: true, Description: &nodepb.SegmentDescription{RequestId: 7}},
		"an unverified replica": {IsVoting: true, IsUnverified: true, Description: description},
		"a learner":             {Description: description},
	} {
		final.addAnswer(s, report)
		require.Empty(t, final.positions, name)
	}
	final.addAnswer(s, &nodepb.SegmentReport{IsVoting: true, Description: description})
	require.Len(t, final.positions, 1)
}
