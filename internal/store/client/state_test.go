package client

import (
	"encoding/binary"
	"math/rand/v2"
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
	state.setPosition(mergedSegmentCount-1, vdisk.ReplicaCount-1, taggedPosition{position, position.Log})
	return state.takeSnapshot().encode()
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

func encodeWords(t *testing.T, words ...uint64) []byte {
	encoded, err := binary.Append(nil, binary.LittleEndian, words)
	require.NoError(t, err)
	return encoded
}

func TestStateOfVersion2IsOpenedImportedAndExported(t *testing.T) {
	epoch := vdisk.NewEpoch(1, 4)
	// The last entry of the first segment is in its second bank.
	mapped := encodeWords(t, 2, 1, uint64(epoch), 1,
		5, 4, 3, 2, 11, 12, 13, 21, 22, 23, 31, 99, bankBit|33,
		9, 8, 7, 6, 41, 42, 43, 51, 52, 53, 61, 62, 63,
		14, 0, 0, 24, 0, 0, 99, 32, 34,
		44, 0, 0, 54, 0, 0, 64, 0, 0)
	exported := encodeWords(t, 2, 1, uint64(epoch), 1,
		5, 4, 3, 2, 11, 12, 13, 21, 22, 23, 31, 32, 33,
		9, 8, 7, 6, 41, 42, 43, 51, 52, 53, 61, 62, 63,
		14, 24, 34, 44, 54, 64)
	h := newHarness(t)
	config := newTestConfig(1, 1, 2)
	copy(config.State, mapped)
	opened, imported := h.attach(config), h.attach(newTestConfig(1, 2, 2))
	require.NoError(t, imported.ImportState(exported))
	for _, a := range []*Attachment{opened, imported} {
		require.Equal(t, epoch, a.GetEpoch())
		require.Equal(t, wire.Seal{Epoch: 5, Watermark: vdisk.Version{Epoch: 4, Sequence: 3}, Previous: 2}, a.state.getSeal(0))
		require.Equal(t, taggedPosition{wire.Position{Incarnation: 31, Boot: 32, Log: 33}, 34}, a.state.getPosition(0, 2))
		require.Equal(t, exported, a.ExportState())
	}
}

func TestEveryBitOfEveryEntryRoundTrips(t *testing.T) {
	h, random := newHarness(t), rand.New(rand.NewPCG(1, 1))
	source, destination := h.attach(newTestConfig(1, 1, vdisk.MaxSegmentCount)), h.attach(newTestConfig(1, 2, vdisk.MaxSegmentCount))
	var expected [vdisk.MaxSegmentCount][maxMemberCount]taggedPosition
	for range 10000 {
		index, entry := random.IntN(len(expected)), random.IntN(maxMemberCount)
		expected[index][entry] = taggedPosition{wire.Position{Incarnation: random.Uint64(), Boot: random.Uint64(), Log: random.Uint64()}, random.Uint64()}
		source.state.setPosition(index, entry, expected[index][entry])
	}
	exported := source.ExportState()
	require.NoError(t, destination.ImportState(exported))
	for index := range expected {
		listed := ListPositions(1, vdisk.MaxSegmentCount, exported, index)
		for entry, position := range expected[index] {
			require.Equal(t, position, destination.state.getPosition(index, entry))
			require.Equal(t, position.Position, listed[entry])
		}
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
