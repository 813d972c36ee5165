package leader

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheLeaderOfALargeFleetGivesUpItsShareOfTheStreams(t *testing.T) {
	// The first count is the leader's.
	for name, test := range map[string]struct {
		nodeCounts     []int
		expectedName   string
		expectedExcess int
	}{
		"no gateway":                {},
		"small and even":            {nodeCounts: []int{500, 500, 500, 500, 500}},
		"small with a restart":      {[]int{100, 200, 0}, "controller-1", 68},
		"large with three":          {nodeCounts: []int{9000, 9000, 9000}},
		"large and even":            {[]int{9000, 9000, 9000, 9000, 9000}, "controller-0", 7000},
		"large after the moves":     {nodeCounts: []int{2000, 10750, 10750, 10750, 10750}},
		"large with a full gateway": {[]int{2000, 14000, 10000, 8000, 8000}, "controller-1", 2750},
	} {
		links := map[*gatewayLink]struct{}{}
		for index, nodeCount := range test.nodeCounts {
			link := &gatewayLink{controller: fmt.Sprint("controller-", index), nodes: map[uint64]*node{}}
			for session := range uint64(nodeCount) {
				link.nodes[session] = nil
			}
			links[link] = struct{}{}
		}
		overloaded, excessCount := findOverloadedGateway(links, "controller-0")
		require.Equal(t, test.expectedExcess, excessCount, name)
		if test.expectedExcess > 0 {
			require.Equal(t, test.expectedName, overloaded.controller, name)
		} else {
			require.Nil(t, overloaded, name)
		}
	}
}
