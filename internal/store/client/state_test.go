package client

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

const mergedDisk, mergedSegmentCount = 7, 2

// exportPosition returns a state in which only the last member has a position. Its tag is position.Log.
func exportPosition(t *testing.T, epoch vdisk.Epoch, position wire.Position) []byte {
	state, err := openState(make([]byte, StateBytes), mergedDisk, mergedSegmentCount)
	require.NoError(t, err)
	state.setEpoch(epoch)
	state.raisePosition(mergedSegmentCount-1, vdisk.ReplicaCount-1, position, position.Log)
	return state.export()
}

func requireMergedState(t *testing.T, expected, stored, received []byte) {
	t.Helper()
	merged, err := MergeStates(mergedDisk, mergedSegmentCount, stored, received)
	require.NoError(t, err)
	require.Equal(t, expected, merged)
}

func TestMergeStatesKeepsTheLaterPositionInEitherOrder(t *testing.T) {
	lowerEpochPosition := wire.Position{Incarnation: 1, Boot: 2, Log: 50}
	for name, test := range map[string]struct {
		higherEpochPosition wire.Position
		isKept              bool
	}{
		"later log position":   {wire.Position{Incarnation: 1, Boot: 2, Log: 60}, true},
		"earlier log position": {wire.Position{Incarnation: 1, Boot: 2, Log: 40}, false},
		"later boot":           {wire.Position{Incarnation: 1, Boot: 3, Log: 40}, true},
		"earlier boot":         {wire.Position{Incarnation: 1, Boot: 1, Log: 60}, false},
		"another incarnation":  {wire.Position{Incarnation: 2, Boot: 1, Log: 1}, true},
		"no position":          {wire.Position{}, false},
	} {
		t.Run(name, func(t *testing.T) {
			lower, higher := exportPosition(t, 1, lowerEpochPosition), exportPosition(t, 2, test.higherEpochPosition)
			expected := exportPosition(t, 2, lowerEpochPosition)
			if test.isKept {
				expected = higher
			}
			requireMergedState(t, expected, lower, higher)
			requireMergedState(t, expected, higher, lower)
			requireMergedState(t, expected, expected, higher)
			require.Equal(t, exportPosition(t, 2, test.higherEpochPosition), higher, "MergeStates modified an argument")
		})
	}
}

func TestMergeStatesConvertsVersion1(t *testing.T) {
	exportWithoutTag := func(epoch vdisk.Epoch) []byte {
		return exportPosition(t, epoch, wire.Position{Incarnation: 1, Boot: 2})
	}
	tagged := exportPosition(t, 2, wire.Position{Incarnation: 1, Boot: 1, Log: 50})
	for _, epoch := range []vdisk.Epoch{1, 3} {
		version1 := exportWithoutTag(epoch)[:getSealIndex(mergedSegmentCount)*wordBytes]
		binary.LittleEndian.PutUint64(version1, 1)
		requireMergedState(t, exportWithoutTag(max(epoch, 2)), version1, tagged)
		requireMergedState(t, exportWithoutTag(max(epoch, 2)), tagged, version1)
	}
}

func TestMergeStatesRefusesAnInvalidReceivedStateAndDropsAnInvalidStoredOne(t *testing.T) {
	valid := exportPosition(t, 1, wire.Position{Incarnation: 1, Boot: 1, Log: 50})
	for _, invalid := range [][]byte{nil, {1}, valid[:len(valid)-1], make([]byte, len(valid))} {
		requireMergedState(t, valid, invalid, valid)
		_, err := MergeStates(mergedDisk, mergedSegmentCount, valid, invalid)
		require.Error(t, err)
	}
}
