package replica

import (
	"maps"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// A comparison descends the engine's tree of digests where the two replicas differ,
// so its cost follows the differences and not the size of the segment.

const (
	maxDigestLevel = 2
	// maxAbsentChunkCount bounds a pull of chunks that the replica lacks entirely. The replies
	// to one step are sequential, so dense data needs several steps to fill the window.
	maxAbsentChunkCount = 16
)

// getDigestBlocks returns the number of blocks that one digest of level covers.
func getDigestBlocks(level int) uint64 {
	blockCount := uint64(engine.ChunkBlocks)
	for range level {
		blockCount *= engine.DigestFanout
	}
	return blockCount
}

func getChunk(block uint64) uint32      { return uint32(block / engine.ChunkBlocks) }
func getChunkStart(chunk uint32) uint64 { return uint64(chunk) * engine.ChunkBlocks }

// hasDigestTree is false for a peer that lists only the digests of chunks, and serves one chunk per pull.
func (p *pair) hasDigestTree() bool { return p.peer.link.GetVersion() > wire.MinProtocolVersion }

// newRootComparison returns the comparison of the whole segment, at the lowest level that has few digests.
func (p *pair) newRootComparison() step {
	root, segmentBlocks := step{kind: wire.KindCompare}, wire.GetSegmentBlocks(&p.segment.config)
	for p.hasDigestTree() && root.level < maxDigestLevel && segmentBlocks > getDigestBlocks(root.level+1) {
		root.level++
	}
	return root
}

// listDigests answers a comparison.
func (s *segment) listDigests(request, reply *wire.Message) {
	level := int(min(request.Sequence, maxDigestLevel))
	digests := s.listRangeDigests(level, request.FirstBlock, uint64(request.BlockCount), wire.MaxDigestCount+1)
	if len(digests) > wire.MaxDigestCount {
		reply.Flags |= wire.FlagMore
		reply.FirstBlock = getChunkStart(digests[wire.MaxDigestCount].Chunk)
		digests = digests[:wire.MaxDigestCount]
	}
	for _, digest := range digests {
		reply.Body.Digests = append(reply.Body.Digests, wire.Digest{Chunk: digest.Chunk, Value: digest.Digest})
	}
}

// listRangeDigests continues to the end of the segment if blockCount is zero.
func (s *segment) listRangeDigests(level int, firstBlock, blockCount uint64, maxCount int) []engine.ChunkDigest {
	if blockCount == 0 {
		return s.node.engine.ListLevelDigests(s.key, level, getChunk(firstBlock), maxCount)
	}
	digests := s.node.engine.ListLevelDigests(s.key, level, getChunk(firstBlock), min(maxCount, int((blockCount-1)/getDigestBlocks(level))+1))
	for len(digests) > 0 && getChunkStart(digests[len(digests)-1].Chunk) >= firstBlock+blockCount {
		digests = digests[:len(digests)-1]
	}
	return digests
}

// listNextSteps returns the comparisons and pulls that follow from one page of the peer's digests.
func (p *pair) listNextSteps(level int, digests []wire.Digest) (steps []step) {
	s, digestBlocks := p.segment, getDigestBlocks(level)
	maps.DeleteFunc(s.corrupt, func(damaged blockVersion, _ bool) bool { return !s.hasVersion(damaged) })
	if len(digests) == 0 {
		return nil
	}
	hasDamage := map[uint64]bool{}
	for damaged := range s.corrupt {
		hasDamage[damaged.block/digestBlocks] = true
	}
	// A digest beyond the local page only looks absent, which costs a pull.
	pageStart, pageEnd := getChunkStart(digests[0].Chunk), getChunkStart(digests[len(digests)-1].Chunk)+digestBlocks
	local := s.listRangeDigests(level, pageStart, pageEnd-pageStart, 2*wire.MaxDigestCount)
	wasAbsent := false
	for index, digest := range digests {
		for len(local) > 0 && local[0].Chunk < digest.Chunk {
			local = local[1:]
		}
		start, isAbsent := getChunkStart(digest.Chunk), len(local) == 0 || local[0].Chunk != digest.Chunk
		if !isAbsent && local[0].Digest == digest.Value && !hasDamage[start/digestBlocks] {
			continue
		}
		// maxStepBlocks is the size up to which the previous step may grow by this range.
		next, maxStepBlocks := step{kind: wire.KindPullSettled, firstBlock: start, endBlock: start + digestBlocks}, uint64(0)
		switch {
		case level > 1 || level == 1 && !isAbsent:
			next.kind, next.level = wire.KindCompare, level-1
		case !p.hasDigestTree() || index == 0:
		case level == 0 && digests[index-1].Value == digest.Value, level == 1 && wasAbsent:
			// Adjacent chunks have equal digests if one zero range covers them.
			maxStepBlocks = vdisk.MaxZeroBlocks
		case isAbsent && wasAbsent:
			maxStepBlocks = maxAbsentChunkCount * engine.ChunkBlocks
		}
		if last := len(steps) - 1; last >= 0 && steps[last].endBlock == start && next.endBlock-steps[last].firstBlock <= maxStepBlocks {
			steps[last].endBlock = next.endBlock
		} else {
			steps = append(steps, next)
		}
		wasAbsent = isAbsent
	}
	return steps
}
