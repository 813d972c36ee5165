package check_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/history"
	"drainless/internal/testing/history/check"
	"drainless/internal/testing/history/historytest"
)

func TestSnapshotMustBeOfOneInstantOfItsCommand(t *testing.T) {
	directory := t.TempDir()
	guest := historytest.Boot(t, directory, historytest.NewHeader(1), 0)
	// Write i goes to block 0 of disk i%2 at time 10*(i+1).
	var stamps []history.Stamp
	for index := range 5 {
		guest.Now, guest.DiskIndex = time.Duration(10*(index+1)), uint16(index%2)
		stamps = append(stamps, history.Stamp{WriteID: guest.Write(0)})
	}
	for name, test := range map[string]struct {
		first, second history.Stamp
		expected      string
	}{
		"at the start":       {stamps[0], stamps[1], ""},
		"in the middle":      {stamps[2], stamps[1], ""},
		"at the end":         {stamps[2], stamps[3], ""},
		"lacks early write":  {stamps[0], history.Stamp{Kind: history.StampZero}, "precedes the start of its command"},
		"has late write":     {stamps[4], stamps[3], "the end of its command, precedes"},
		"torn across disks":  {stamps[0], stamps[3], "the completion of write 1:3"},
		"has foreign write":  {stamps[1], stamps[1], "no write has stored"},
		"has corrupt blocks": {stamps[0], history.Stamp{Kind: history.StampCorrupt}, "no write has stored"},
	} {
		violations, err := check.FindSnapshotViolations(directory, []check.Snapshot{{
			Name: name, Start: 25, End: 45, Blocks: map[uint64][]history.Stamp{historytest.DiskID: {test.first}, historytest.DiskID + 1: {test.second}},
		}})
		require.NoError(t, err)
		if test.expected == "" {
			require.Empty(t, violations)
		} else {
			require.Len(t, violations, 1, name)
			require.Contains(t, violations[0], test.expected)
		}
	}
}
