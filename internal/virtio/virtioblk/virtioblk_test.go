package virtioblk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/virtio/virtioblk"
)

func TestConfigSpaceHasTheOffsetsOfTheSpecification(t *testing.T) {
	config := virtioblk.ConfigSpace{
		CapacitySectors: 1, MaxSegmentBytes: 2, MaxSegmentCount: 3, BlockBytes: 4, PhysicalBlockExponent: 5, MinIOBlocks: 6, QueueCount: 7,
		MaxDiscardSectors: 8, MaxDiscardRanges: 9, DiscardAlignmentSectors: 10, MaxWriteZeroesSectors: 11, MaxWriteZeroesRanges: 12, WriteZeroesMayUnmap: true,
	}
	expected := [virtioblk.ConfigSpaceBytes]byte{0: 1, 8: 2, 12: 3, 20: 4, 24: 5, 26: 6, 34: 7, 36: 8, 40: 9, 44: 10, 48: 11, 52: 12, 56: 1}
	require.Equal(t, expected[:], config.Encode())
	decoded, err := virtioblk.DecodeConfigSpace(expected[:])
	require.NoError(t, err)
	require.Equal(t, config, decoded)
}

func TestRequestsHaveTheOffsetsOfTheSpecification(t *testing.T) {
	require.Equal(t, virtioblk.Header{Type: virtioblk.TypeDiscard, Sector: 2}, virtioblk.DecodeHeader([]byte{0: 11, 4: 0xff, 8: 2, 15: 0}))
	require.Equal(t, virtioblk.SectorRange{Sector: 1, SectorCount: 2, Flags: 3}, virtioblk.DecodeSectorRange([]byte{0: 1, 8: 2, 12: 3, 15: 0}))
}
