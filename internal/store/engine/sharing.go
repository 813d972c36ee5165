package engine

import (
	"bytes"
	"slices"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// A recovery writes unsettled data again at a higher version, and frees nothing until its seal. So that
// repeated recoveries cannot fill a node, versions of one block that have equal bytes may share a page.
// The earlier version must remain: a later seal may void the rewrite and keep it.

// findEqualVersions returns, for each block of write, an intact unsettled version with the same bytes, or the
// zero Version. It reads their pages, so it returns nil for a guest's write and while a copy fits. It takes the mutex.
func (e *Engine) findEqualVersions(key SegmentKey, write *Write) []vdisk.Version {
	if write.Purpose == PurposeGuest || len(write.Data) == 0 {
		return nil
	}
	versions := e.findVersionsByChecksum(key, write)
	for start, end := 0, 1; start < len(versions); start, end = end, end+1 {
		for end < len(versions) && versions[end] == versions[start] {
			end++
		}
		if isZeroVersion(versions[start]) {
			continue
		}
		blocks, data := make([]Block, end-start), buffer.Get((end-start)*pageBytes)
		e.BeginRead(key, NewVersionView(versions[start]), write.FirstBlock+uint64(start), blocks, data.Bytes).Finish()
		for i, block := range blocks {
			if block.State != BlockData || !bytes.Equal(getPage(data.Bytes, i), getPage(write.Data, start+i)) {
				versions[start+i] = vdisk.Version{}
			}
		}
		data.Release()
	}
	return versions
}

func (e *Engine) findVersionsByChecksum(key SegmentKey, write *Write) []vdisk.Version {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.hasRecoveryReserve(write, AllocationLimitPercent) {
		return nil
	}
	versions := make([]vdisk.Version, write.BlockCount)
	for i, checksum := range write.Checksums {
		for node := range e.index.iterateVersions(e.getSegment(key), write.FirstBlock+uint64(i)) {
			if node.checksum == checksum && node.version != write.Version && node.location.hasPage() {
				versions[i] = node.version
				break
			}
		}
	}
	return versions
}

// locateSharedPages returns the current page of each result of findEqualVersions, or zeroLocation, and the number of pages.
func (x *index) locateSharedPages(s *segment, firstBlock uint64, versions []vdisk.Version) (locations []location, pageCount int) {
	locations = slices.Repeat([]location{zeroLocation}, len(versions))
	for i, version := range versions {
		for node := range x.iterateVersions(s, firstBlock+uint64(i)) {
			if node.version == version && node.location.hasPage() {
				testhook.MarkBranch("engine.shared-page")
				locations[i] = node.location
				pageCount++
			}
		}
	}
	return locations, pageCount
}

// sharePage adds a reference to a live page, for another version of its block. No index page refers to a shared page.
func (x *index) sharePage(l location) {
	if x.extraReferenceCounts == nil {
		x.extraReferenceCounts = map[location]int{}
	}
	x.extraReferenceCounts[l]++
}

// dropExtraReference returns false if the page has only one reference.
func (x *index) dropExtraReference(l location) bool {
	extraCount := x.extraReferenceCounts[l]
	if extraCount == 1 {
		delete(x.extraReferenceCounts, l)
	} else if extraCount > 1 {
		x.extraReferenceCounts[l]--
	}
	return extraCount > 0
}

// isExtraReference reports whether node shares its page with the entry that findPageEntry returns.
func (x *index) isExtraReference(s *segment, node *unsettledNode) bool {
	return node.location.hasPage() && x.findPageEntry(s, node.block, node.location) != &node.entry
}

// moveEntries changes the location of every entry in memory that block has at from, and reports whether there was one.
func (x *index) moveEntries(s *segment, block uint64, from, to location) (isFound bool) {
	for stored := x.findPageEntry(s, block, from); stored != nil && from != to; stored = x.findPageEntry(s, block, from) {
		stored.location, isFound = to, true
		if x.dropExtraReference(from) && to.hasPage() {
			x.sharePage(to)
		}
	}
	s.hasLostVersions = s.hasLostVersions || to == lostLocation
	return isFound
}
