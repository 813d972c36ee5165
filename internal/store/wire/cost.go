package wire

import "drainless/internal/rpc/vdisk"

// The cost of a request estimates the work that it causes, in bytes of payload.
const (
	// RequestCost is the part that does not depend on the size.
	RequestCost = vdisk.BlockBytes
	// indexEntryCost is that of a block whose payload is not transferred.
	indexEntryCost = 64
	// maxCostBlocks bounds the cost of a zero range, which a node stores as extents.
	maxCostBlocks = vdisk.MaxDataBlocks
)

// GetCost returns the cost of a request for blockCount blocks.
func GetCost(blockCount uint32, hasPayload bool) int {
	blockCost := indexEntryCost
	if hasPayload {
		blockCost = vdisk.BlockBytes
	}
	return RequestCost + int(min(blockCount, maxCostBlocks))*blockCost
}

// GetCost returns the cost of a read or write request.
func (m *Message) GetCost() int {
	return GetCost(m.BlockCount, m.Kind == KindWrite || m.Flags&FlagData != 0)
}
