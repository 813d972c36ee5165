package lifecycle

import (
	"fmt"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryInputMatchesExactlyOneRow(t *testing.T) {
	ended, running := []OwnerState{OwnerStopped, OwnerLost}, []OwnerState{OwnerSending, OwnerRunning}
	// A pattern has the bits HasStop, HasStart, HasMove, HasOpenAttempt, HasAutoRestart and MayLackStop.
	rows := []struct {
		owners   []OwnerState
		expected map[string]Action
	}{
		{ended, map[string]Action{"??10??": DropMove, "1?00??": AdvanceStop, "1??1??": AdvanceStop, "0??1??": AwaitReport, "0100??": AdvanceStart}},
		{[]OwnerState{OwnerStopped}, map[string]Action{"0000??": AwaitReport}},
		{[]OwnerState{OwnerLost}, map[string]Action{"00000?": AwaitReport, "000010": RequestRestart, "000011": AwaitReport}},
		{[]OwnerState{OwnerUndecided}, map[string]Action{"??10??": DropMove, "??00??": AwaitReport, "???1??": AwaitReport}},
		{[]OwnerState{OwnerUnconfirmed}, map[string]Action{"1?10??": DropMove, "1?00??": AdvanceStop, "1??1??": AdvanceStop, "0?????": AwaitReport}},
		{running, map[string]Action{"?1????": CompleteStart, "1010??": DropMove, "1000??": AdvanceStop, "10?1??": AdvanceStop, "00?1??": AwaitReport}},
		{[]OwnerState{OwnerSending}, map[string]Action{"00?0??": AwaitReport}},
		{[]OwnerState{OwnerRunning}, map[string]Action{"0010??": AdvanceMove, "0000??": OfferToWave}},
	}
	for owner := range OwnerRunning + 1 {
		for number := range 1 << 6 {
			bits := fmt.Sprintf("%06b", number)
			var expected []Action
			for _, row := range rows {
				for pattern, action := range row.expected {
					if isMatch, _ := path.Match(pattern, bits); isMatch && slices.Contains(row.owners, owner) {
						expected = append(expected, action)
					}
				}
			}
			intent := Intent{HasStop: bits[0] == '1', HasStart: bits[1] == '1', HasMove: bits[2] == '1', HasAutoRestart: bits[4] == '1'}
			facts := Facts{Owner: owner, HasOpenAttempt: bits[3] == '1', MayLackStop: bits[5] == '1'}
			require.Equal(t, expected, []Action{Plan(intent, facts)}, "%+v %+v", intent, facts)
		}
	}
}
