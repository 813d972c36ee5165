package client

import (
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// TaggedPosition is a position with the node's proof of it.
type TaggedPosition struct {
	wire.Position
	Tag uint64
}

// SegmentPositions has the entries of one segment. An unused entry is zero.
type SegmentPositions [maxMemberCount]TaggedPosition

// DecodePositions returns the positions in a result of ExportState or MergeStates, by segment index.
// They are all zero if exported is empty or invalid.
func DecodePositions(disk vdisk.ID, segmentCount int, exported []byte) []SegmentPositions {
	positions := make([]SegmentPositions, segmentCount)
	for index, decoded := range decodeSnapshotOrEmpty(exported, disk, segmentCount).segments {
		for entry, position := range decoded.positions {
			positions[index][entry] = TaggedPosition{position.Position, position.tag}
		}
	}
	return positions
}

// EncodePositions returns a state for ImportPositions: exported, which may be empty, with other positions.
func EncodePositions(disk vdisk.ID, exported []byte, positions []SegmentPositions) []byte {
	result := decodeSnapshotOrEmpty(exported, disk, len(positions))
	for index := range positions {
		for entry, position := range positions[index] {
			result.segments[index].positions[entry] = taggedPosition{position.Position, position.Tag}
		}
	}
	return result.encode()
}

func decodeSnapshotOrEmpty(exported []byte, disk vdisk.ID, segmentCount int) *snapshot {
	if decoded, err := decodeSnapshot(exported, disk, segmentCount); err == nil {
		return decoded
	}
	return &snapshot{disk: disk, segments: make([]segmentSnapshot, segmentCount)}
}
