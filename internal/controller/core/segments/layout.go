package segments

import (
	"cmp"
	"math/bits"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/cells"
	"drainless/internal/controller/record"
	"drainless/internal/platform/intmath"
	"drainless/internal/rpc/vdisk"
)

const (
	minSegmentBytes = 64 << 20
	// A striped disk has more than minStripeCount segments only to keep each at most
	// maxStripedSegmentBytes, and at most 1/minSegmentsPerStore of a store node.
	minStripeCount, maxStripeCount = 4, 16
	maxStripedSegmentBytes         = 256 << 30
	minSegmentsPerStore            = 32
)

// In a cluster that has largeClusterSegmentCount segments, a contiguous disk is not split.
const largeClusterSegmentCount = 250_000

// GetSegmentBytes returns a power of two that splits a disk that is too small for stripes into at most one segment per store node.
func GetSegmentBytes(sizeBytes uint64, storeCount int, clusterSegmentCount uint64) uint64 {
	segmentCount := max(uint64(storeCount), 1)
	if clusterSegmentCount >= largeClusterSegmentCount {
		segmentCount = 1
	}
	return max(uint64(1)<<bits.Len64(intmath.DivideRoundingUp(sizeBytes, segmentCount)-1), minSegmentBytes)
}

// getStripeCount returns the number of segments of a striped disk. capacityBytes is that of a store node, or zero if unknown.
func getStripeCount(sizeBytes uint64, storeCount int, capacityBytes uint64) int {
	segmentBytes := uint64(maxStripedSegmentBytes)
	if capacityBytes != 0 {
		segmentBytes = max(min(segmentBytes, capacityBytes/minSegmentsPerStore), minSegmentBytes)
	}
	// More segments than store nodes would spread the data no further.
	return max(min(int(intmath.DivideRoundingUp(sizeBytes, segmentBytes)), storeCount, maxStripeCount), minStripeCount)
}

// chooseLayout sets the layout of a new disk, and returns its number of segments.
func (m *Manager) chooseLayout(value *record.Disk, key cells.Key) int {
	order := m.listOrders(key)[0]
	if value.SizeBytes <= minStripeCount*minSegmentBytes {
		value.SegmentBytes = GetSegmentBytes(value.SizeBytes, order.Len(), uint64(m.counts.Segments))
		return int(intmath.DivideRoundingUp(value.SizeBytes, value.SegmentBytes))
	}
	var capacityBytes uint64
	if s, exists := order.Min(); exists {
		capacityBytes = s.heartbeat.GetCapacityBytes()
	}
	value.StripeBytes = vdisk.StripeBytes
	return getStripeCount(value.SizeBytes, order.Len(), capacityBytes)
}

// getSegmentBytes returns the size that placement assumes for each of the segmentCount segments of value.
func getSegmentBytes(value *record.Disk, segmentCount int) int64 {
	unitBytes := cmp.Or(value.StripeBytes, value.SegmentBytes)
	if value.StripeBytes == 0 && value.LayoutBytes == 0 {
		return int64(unitBytes)
	}
	return int64(intmath.DivideRoundingUp(value.SizeBytes, unitBytes*uint64(segmentCount)) * unitBytes)
}

func (d *Disk) getSegmentBytes() int64 { return getSegmentBytes(d.Disk, len(d.Segments)) }

// newConfig returns the fields of a token that all segments of the disk share.
func newConfig(value *record.Disk) vdisk.SegmentConfig {
	config := vdisk.SegmentConfig{Disk: vdisk.ID(value.Id), DiskBytes: cmp.Or(value.LayoutBytes, value.SizeBytes), SegmentBytes: value.SegmentBytes, StripeBytes: value.StripeBytes}
	if value.StripeBytes != 0 {
		config.SegmentCount = uint32(len(value.Segments))
	}
	return config
}

// CheckGrowthLayout refuses a size at which a segment of d would exceed every store node, if a new disk would spread over more nodes. It accepts nil.
func (m *Manager) CheckGrowthLayout(d *Disk, sizeBytes *uint64) error {
	if sizeBytes == nil || *sizeBytes <= max(d.SizeBytes, d.RequestedBytes) {
		return nil
	}
	var capacityBytes uint64
	storeCount, segmentCount := 0, len(d.Segments)
	for _, s := range m.stores.Values() {
		if !s.IsRemoved {
			capacityBytes, storeCount = max(capacityBytes, s.heartbeat.GetCapacityBytes()), storeCount+1
		}
	}
	maxBytes := capacityBytes * uint64(segmentCount)
	if capacityBytes == 0 || *sizeBytes <= maxBytes || storeCount <= vdisk.ReplicaCount*segmentCount || getStripeCount(*sizeBytes, storeCount, capacityBytes) <= segmentCount {
		return nil
	}
	return apicall.NewStateError("disk %q keeps its %d segments when it grows, and above %d bytes each would exceed the largest store node; "+
		"for a larger disk on more nodes, run `disk export` and then `disk import --size` under a new name", d.Name, segmentCount, maxBytes)
}
