package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckPosition(t *testing.T) {
	newBoot := func(bootCount, random uint64) uint64 { return bootCount<<32 | random }
	// The history has the even boot counts. Boot n ends at 100n.
	var full BootHistory
	for index := range uint64(MaxBootCount) {
		full = append(full, BootRecord{Boot: newBoot(2*index+2, 7), End: 200 * (index + 1)})
	}
	full[MaxBootCount-1].End = 0
	for name, test := range map[string]struct {
		history   BootHistory
		boot, log uint64
		expected  PositionState
	}{
		"the end of a boot":                {full, newBoot(4, 7), 400, PositionPresent},
		"the running process":              {full, newBoot(2*MaxBootCount, 7), 1 << 40, PositionPresent},
		"beyond the end of a boot":         {full, newBoot(4, 7), 401, PositionMissing},
		"a boot of another copy":           {full, newBoot(4, 6), 300, PositionMissing},
		"a later boot":                     {full, newBoot(2*MaxBootCount+1, 7), 1, PositionMissing},
		"an evicted boot":                  {full, newBoot(3, 7), 300, PositionUnknown},
		"beyond the end of a later boot":   {full, newBoot(3, 7), 401, PositionMissing},
		"absent from a history with space": {full[1:], newBoot(3, 7), 300, PositionMissing},
	} {
		require.Equal(t, test.expected, test.history.CheckPosition(test.boot, test.log), name)
	}
}
