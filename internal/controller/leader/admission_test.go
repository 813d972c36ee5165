package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALaterHelloReplacesASession(t *testing.T) {
	now, link, otherLink := time.Now(), &gatewayLink{}, &gatewayLink{}
	connected := &node{stamp: 10, helloNumber: 2, link: link}
	endedLongAgo := &node{stamp: 10, helloNumber: 2, endTime: now.Add(-stampLifetime)}
	unnumbered := &node{stamp: 10, link: link}
	for name, test := range map[string]struct {
		previous, candidate *node
		isStale             bool
	}{
		"a later stream":                             {connected, &node{stamp: 11, helloNumber: 1, link: otherLink}, false},
		"an earlier stream":                          {connected, &node{stamp: 9, helloNumber: 5, link: otherLink}, true},
		"a later replay":                             {connected, &node{stamp: 10, helloNumber: 3, link: otherLink}, false},
		"an earlier replay":                          {connected, &node{stamp: 10, helloNumber: 1, link: otherLink}, true},
		"an earlier replay, long after the end":      {endedLongAgo, &node{stamp: 10, helloNumber: 1, link: otherLink}, true},
		"a clock that has gone back":                 {endedLongAgo, &node{stamp: 9, helloNumber: 1, link: otherLink}, false},
		"an earlier release replays on another link": {unnumbered, &node{stamp: 10, link: otherLink}, true},
		"an earlier release relays a second Hello":   {unnumbered, &node{stamp: 10, link: link}, false},
	} {
		require.Equal(t, test.isStale, test.candidate.isStale(test.previous, now), name)
	}
}
