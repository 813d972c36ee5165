package image

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The model has one flag for each block, which is set if the block has data.
func TestOverlaysWithoutKnownZerosRestoreEverySnapshot(t *testing.T) {
	const regionBlocks = regionBytes / blockBytes
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var expected, restored []bool
		var encoded []byte
		for range 8 {
			baseBytes := int64(len(expected)) * blockBytes
			growth := make([]bool, 1+random.IntN(5*regionBlocks))
			expected, restored = append(expected, growth...), append(restored, growth...)
			regions := newDataMap(int64(len(expected)) * blockBytes)
			if random.IntN(8) == 0 {
				encoded = nil // The base is of release 0.4.0.
			}
			require.NoError(t, regions.loadBase(encoded, baseBytes))
			setBlocks := func(blocks []bool, offset, length int64, data []byte) {
				for index := range length / blockBytes {
					blocks[offset/blockBytes+index] = data != nil
				}
			}
			write := regions.omitKnownZeros(func(offset, length int64, data []byte) error {
				setBlocks(restored, offset, length, data)
				return nil
			})
			for block := int64(0); block < int64(len(expected)); {
				kind, count := random.IntN(4), min(int64(len(expected))-block, 1+random.Int64N(3*regionBlocks))
				var data []byte
				if kind == 0 {
					count, data = min(count, 3), []byte{1}
				}
				if kind < 3 {
					setBlocks(expected, block*blockBytes, count*blockBytes, data)
					require.NoError(t, write(block*blockBytes, count*blockBytes, data))
				}
				block += count
			}
			require.Equal(t, expected, restored, "seed %d", seed)
			encoded = regions.encode()
		}
	}
}

func TestTrimOfUnusedSpaceAddsNothingToAnOverlay(t *testing.T) {
	const sizeBytes = 1 << 40
	base, regions := newDataMap(sizeBytes), newDataMap(sizeBytes)
	base.addData(0, blockBytes)
	require.NoError(t, regions.loadBase(base.encode(), sizeBytes))
	var writtenBytes int64
	require.NoError(t, regions.omitKnownZeros(func(_, length int64, _ []byte) error {
		writtenBytes += length
		return nil
	})(0, sizeBytes, nil))
	require.EqualValues(t, regionBytes, writtenBytes)
}

func TestDamagedDataMapIsRefused(t *testing.T) {
	const sizeBytes = 64 * regionBytes
	base := newDataMap(sizeBytes)
	base.addData(regionBytes, blockBytes)
	for index := range base.encode() {
		encoded, regions := base.encode(), newDataMap(sizeBytes)
		encoded[index] ^= 4
		if regions.loadBase(encoded, sizeBytes) == nil {
			require.Equal(t, base.bits, regions.bits, "byte %d", index)
		}
	}
	require.Error(t, newDataMap(2*sizeBytes).loadBase(base.encode(), 2*sizeBytes))
}

// The ranges decide the checksum, by which later overlays identify their base.
func TestOverlayDoesNotDependOnTheOrderOfRanges(t *testing.T) {
	const sizeBytes = 2 * regionBytes
	for _, test := range []struct {
		baseMap       []byte
		expectedBytes int64
	}{{newDataMap(regionBytes).encode(), blockBytes}, {nil, 2 * blockBytes}} {
		for _, order := range [][]int64{{0, 1}, {1, 0}} {
			regions := newDataMap(sizeBytes)
			require.NoError(t, regions.loadBase(test.baseMap, regionBytes))
			var writtenBytes int64
			write := regions.omitKnownZeros(func(_, length int64, _ []byte) error {
				writtenBytes += length
				return nil
			})
			for _, block := range order {
				require.NoError(t, write(regionBytes+block*blockBytes, blockBytes, [][]byte{nil, {1}}[block]))
			}
			require.Equal(t, test.expectedBytes, writtenBytes, "order %v", order)
		}
	}
}
