package replica

import (
	"slices"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// A comparison descends the engine's tree of digests where the two replicas differ,
// so its cost follows the differences and not the size of the segment.

const maxDigestLevel = 2

// getDigestBlocks returns the number of blocks that one digest of level covers.
func getDigestBlocks(level uint64) uint64 {
	blockCount := uint64(engine.ChunkBlocks)
	for range level {
		blockCount *= engine.DigestFanout
	}
	return blockCount
}

func getChunk(block uint64) uint32      { return uint32(block / engine.ChunkBlocks) }
func getChunkStart(chunk uint32) uint64 { return uint64(chunk) * engine.ChunkBlocks }

// newRootComparison returns the comparison of the whole segment, at the lowest level that has few digests.
func (s *segment) newRootComparison() step {
	root := step{kind: wire.KindCompare}
	for root.level < maxDigestLevel && wire.GetSegmentBlocks(&s.config) > getDigestBlocks(root.level+1) {
		root.level++
	}
	return root
}

// listDigests answers a comparison.
func (s *segment) listDigests(request, reply *wire.Message) {
	reply.SetDigestLevel(min(request.GetDigestLevel(), maxDigestLevel))
	digests := s.listRangeDigests(request.Body.Floor, reply.GetDigestLevel(), request.FirstBlock, uint64(request.BlockCount), wire.MaxDigestCount+1)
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
func (s *segment) listRangeDigests(floor vdisk.Version, level, firstBlock, blockCount uint64, maxCount int) []engine.ChunkDigest {
	if blockCount > 0 {
		maxCount = min(maxCount, int((blockCount-1)/getDigestBlocks(level))+1)
	}
	digests := s.node.engine.ListLayerDigests(s.key, floor, int(level), getChunk(firstBlock), maxCount)
	return slices.DeleteFunc(digests, func(digest engine.ChunkDigest) bool {
		return blockCount > 0 && getChunkStart(digest.Chunk) >= firstBlock+blockCount
	})
}

// listDifferingDigests returns those of one page of a peer's digests beneath which something must be pulled.
func (s *segment) listDifferingDigests(floor vdisk.Version, level uint64, digests []wire.Digest) (differing []wire.Digest) {
	s.pruneCorrupt()
	if len(digests) == 0 {
		return nil
	}
	digestBlocks, hasDamage := getDigestBlocks(level), map[uint64]bool{}
	for damaged := range s.corrupt {
		hasDamage[damaged.block/digestBlocks] = true
	}
	// A digest beyond the local page only looks different, which costs one request.
	start, end := getChunkStart(digests[0].Chunk), getChunkStart(digests[len(digests)-1].Chunk)+digestBlocks
	local := s.listRangeDigests(floor, level, start, end-start, 2*wire.MaxDigestCount)
	for _, digest := range digests {
		for len(local) > 0 && local[0].Chunk < digest.Chunk {
			local = local[1:]
		}
		if len(local) == 0 || local[0] != (engine.ChunkDigest{Chunk: digest.Chunk, Digest: digest.Value}) || hasDamage[getChunkStart(digest.Chunk)/digestBlocks] {
			differing = append(differing, digest)
		}
	}
	return differing
}

// listNextSteps returns the comparisons or the pulls that follow from the reply to a comparison.
func (p *pair) listNextSteps(floor vdisk.Version, reply *wire.Message) (steps []step) {
	level := min(reply.GetDigestLevel(), maxDigestLevel)
	digests := p.segment.listDifferingDigests(floor, level, reply.Body.Digests)
	if level == 0 {
		return listPulls(digests)
	}
	for _, digest := range digests {
		start := getChunkStart(digest.Chunk)
		next := step{kind: wire.KindCompare, firstBlock: start, endBlock: start + getDigestBlocks(level), level: level - 1}
		// One comparison covers as much as one pull of a zero range can.
		if last := len(steps) - 1; last >= 0 && steps[last].endBlock == start && start%vdisk.MaxZeroBlocks != 0 {
			steps[last].endBlock = next.endBlock
		} else {
			steps = append(steps, next)
		}
	}
	// Two sources start at opposite ends, so that each sends half of the data, and then finds equal digests.
	if slices.Index(p.segment.pairs, p)%2 == 1 {
		slices.Reverse(steps)
	}
	return steps
}

// listPulls returns a step per chunk. Adjacent chunks have equal digests if one zero
// range covers them, and share a step.
func listPulls(digests []wire.Digest) (steps []step) {
	for len(digests) > 0 {
		first, count := digests[0], uint32(1)
		next := step{kind: wire.KindPullSettled, firstBlock: getChunkStart(first.Chunk)}
		for int(count) < min(len(digests), vdisk.MaxZeroBlocks/engine.ChunkBlocks) &&
			digests[count] == (wire.Digest{Chunk: first.Chunk + count, Value: first.Value}) {
			count++
			next.endBlock = getChunkStart(first.Chunk + count)
		}
		steps, digests = append(steps, next), digests[count:]
	}
	return steps
}
