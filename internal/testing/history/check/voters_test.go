package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVotersFollowAReplacement(t *testing.T) {
	newVoter := func(node string, first, last int64) Voter {
		return Voter{node, time.Unix(first, 0), time.Unix(last, 0)}
	}
	voters := SegmentVoters{newVoter("replaced", 0, 10), newVoter("a", 0, 99), newVoter("b", 0, 99), newVoter("new", 50, 99)}
	require.ElementsMatch(t, []string{"a", "b", "replaced"}, voters.ListNodes(time.Unix(49, 0)))
	require.ElementsMatch(t, []string{"a", "b", "new"}, voters.ListNodes(time.Unix(50, 0)))
}
