package engine

import (
	"cmp"
	"iter"
	"slices"

	"drainless/internal/rpc/vdisk"
)

// maxIdleUnsettledCapacity is the size above which an empty unsettledSet gives
// up its memory.
const maxIdleUnsettledCapacity = 8192

// settleStepBlockCount scattered versions take about two milliseconds to settle.
const settleStepBlockCount = 2048

// unsettledNode is one unsettled version of a block with data.
type unsettledNode struct {
	entry
	block uint64
	// next is another version of the same block.
	next uint32
}

// unsettledSet holds the versions of a segment above its watermark.
type unsettledSet struct {
	// heads has the first node of each block.
	heads map[uint64]uint32
	// order has all nodes, by version and then by block. Versions arrive nearly
	// in order, so insertions are close to the end.
	order []uint32
	// zeros has the zero ranges in the order of compareExtents.
	zeros []Extent
}

func compareExtents(a, b Extent) int {
	return cmp.Or(a.Version.Compare(b.Version), cmp.Compare(a.FirstBlock, b.FirstBlock), cmp.Compare(a.BlockCount, b.BlockCount))
}

// iterateVersions yields the unsettled nodes of a block, in no particular order.
func (x *index) iterateVersions(s *segment, block uint64) iter.Seq[*unsettledNode] {
	return func(yield func(*unsettledNode) bool) {
		for reference := s.unsettled.heads[block]; reference != 0; {
			node := x.nodes.get(reference)
			if !yield(node) {
				return
			}
			reference = node.next
		}
	}
}

// searchOrder returns the offset in order at which a node is or belongs.
func (x *index) searchOrder(order []uint32, version vdisk.Version, block uint64) (int, bool) {
	if len(order) == 0 || x.nodes.get(order[len(order)-1]).version.Less(version) {
		return len(order), false
	}
	return slices.BinarySearchFunc(order, block, func(reference uint32, block uint64) int {
		node := x.nodes.get(reference)
		return cmp.Or(node.version.Compare(version), cmp.Compare(node.block, block))
	})
}

func (x *index) putUnsettled(s *segment, block uint64, stored entry) {
	set := &s.unsettled
	offset, isFound := x.searchOrder(set.order, stored.version, block)
	if isFound {
		if node := x.nodes.get(set.order[offset]); stored.location.hasPage() {
			x.releasePage(s, block, node.location)
			node.entry = stored
		}
		return
	}
	if set.heads == nil {
		set.heads = map[uint64]uint32{}
	}
	reference := x.nodes.allocate(unsettledNode{entry: stored, block: block, next: set.heads[block]})
	set.heads[block] = reference
	set.order = slices.Insert(set.order, offset, reference)
}

func (x *index) putUnsettledZero(s *segment, extent Extent) {
	if offset, isFound := slices.BinarySearchFunc(s.unsettled.zeros, extent, compareExtents); !isFound {
		s.unsettled.zeros = slices.Insert(s.unsettled.zeros, offset, extent)
		x.imageBytes += writeRecordBytes
		// The index grows now, while the write can be refused. Settling it cannot.
		x.ensureExtentChunks(s, extent, func(*chunk) {})
	}
}

// removeNode frees a node and returns its contents. The caller updates order.
func (x *index) removeNode(set *unsettledSet, reference uint32) unsettledNode {
	node := *x.nodes.get(reference)
	switch head := set.heads[node.block]; {
	case head != reference:
		previous := x.nodes.get(head)
		for previous.next != reference {
			previous = x.nodes.get(previous.next)
		}
		previous.next = node.next
	case node.next != 0:
		set.heads[node.block] = node.next
	default:
		delete(set.heads, node.block)
	}
	x.nodes.free(reference)
	return node
}

// selectNextWatermark returns the next step toward watermark.
func (x *index) selectNextWatermark(s *segment, watermark vdisk.Version) vdisk.Version {
	if order := s.unsettled.order; len(order) > settleStepBlockCount {
		if version := x.nodes.get(order[settleStepBlockCount-1]).version; version.Epoch == watermark.Epoch && version.Less(watermark) {
			return version
		}
	}
	return watermark
}

// settle raises the watermark and folds the versions at or below it.
func (x *index) settle(s *segment, watermark vdisk.Version) {
	if !s.watermark.Less(watermark) {
		return
	}
	s.watermark = watermark
	set := &s.unsettled
	nodeCount, _ := x.searchOrder(set.order, watermark, MaxBlockCount)
	x.prefetchSettled(s, set.order[:nodeCount])
	// From the highest version down, a node is near the head of its block's list.
	for _, reference := range slices.Backward(set.order[:nodeCount]) {
		node := x.removeNode(set, reference)
		x.settleEntry(s, node.block, node.entry, false)
	}
	set.order = slices.Delete(set.order, 0, nodeCount)
	if len(set.order) == 0 && cap(set.order) > maxIdleUnsettledCapacity {
		set.order, set.heads = nil, nil
	}
	zeroCount := 0
	for ; zeroCount < len(set.zeros) && !watermark.Less(set.zeros[zeroCount].Version); zeroCount++ {
		x.putSettledZero(x.selectLayer(s, set.zeros[zeroCount]), set.zeros[zeroCount])
	}
	set.zeros = slices.Delete(set.zeros, 0, zeroCount)
	x.imageBytes -= zeroCount * writeRecordBytes
}

func (x *index) discardWrites(s *segment, low, high vdisk.Version) {
	x.dropUnsettled(s, func(version vdisk.Version) bool { return low.Less(version) && version.Less(high) })
}

func (x *index) dropUnsettled(s *segment, isDropped func(vdisk.Version) bool) {
	x.dropNodes(s, func(node *unsettledNode) bool { return isDropped(node.version) })
	x.dropZeros(s, func(extent Extent) bool { return isDropped(extent.Version) })
}

func (x *index) dropNodes(s *segment, isDropped func(*unsettledNode) bool) {
	set := &s.unsettled
	set.order = slices.DeleteFunc(set.order, func(reference uint32) bool {
		if !isDropped(x.nodes.get(reference)) {
			return false
		}
		node := x.removeNode(set, reference)
		x.releasePage(s, node.block, node.location)
		return true
	})
}

func (x *index) dropZeros(s *segment, isDropped func(Extent) bool) {
	previousCount := len(s.unsettled.zeros)
	s.unsettled.zeros = slices.DeleteFunc(s.unsettled.zeros, isDropped)
	x.imageBytes -= (previousCount - len(s.unsettled.zeros)) * writeRecordBytes
}

// eraseUnsettled serves applyMutations.
func (x *index) eraseUnsettled(s *segment, block uint64, isErased func(vdisk.Version) bool) {
	if s.unsettled.heads[block] != 0 {
		x.dropNodes(s, func(node *unsettledNode) bool { return node.block == block && isErased(node.version) })
	}
	x.dropZeros(s, func(extent Extent) bool {
		return extent.FirstBlock <= block && block < extent.getEnd() && isErased(extent.Version)
	})
}

func (x *index) listUnsettled(s *segment) []Extent {
	return x.listExtents(s.unsettled.order, s.unsettled.zeros)
}

// countBelow takes parts of an unsettledSet, and counts their elements below version.
func (x *index) countBelow(order []uint32, zeros []Extent, version vdisk.Version) (nodeCount, zeroCount int) {
	nodeCount, _ = x.searchOrder(order, version, 0)
	zeroCount, _ = slices.BinarySearchFunc(zeros, Extent{Version: version}, compareExtents)
	return nodeCount, zeroCount
}

// listExtents takes parts of an unsettledSet.
func (x *index) listExtents(order []uint32, zeros []Extent) []Extent {
	var extents []Extent
	for _, reference := range order {
		node := x.nodes.get(reference)
		extents = appendExtent(extents, Extent{Version: node.version, FirstBlock: node.block, BlockCount: 1})
	}
	if len(zeros) > 0 {
		extents = append(extents, zeros...)
		slices.SortFunc(extents, compareExtents)
	}
	return extents
}
