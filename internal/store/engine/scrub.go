package engine

import "drainless/internal/platform/buffer"

// maxScrubCount bounds the versions that one call of Scrub reads.
const maxScrubCount = 1024

// Scrub reads and verifies the stored versions with data, settled or not, of the
// blocks from firstBlock on. It stops after about maxCount versions. It does
// I/O, but not under the engine's lock.
func (e *Engine) Scrub(key SegmentKey, firstBlock uint64, maxCount int) ScrubResult {
	e.mutex.Lock()
	candidates, endBlock := e.index.selectScrubCandidates(e.getSegment(key), firstBlock, min(max(maxCount, 1), maxScrubCount))
	data := buffer.Get(len(candidates) * pageBytes)
	defer data.Release()
	read := PendingRead{blocks: make([]Block, len(candidates)), data: data.Bytes}
	for i, candidate := range candidates {
		read.blocks[i] = candidate.Block
	}
	e.locatePages(&read)
	e.mutex.Unlock()

	read.Finish()
	result := ScrubResult{VerifiedCount: len(candidates), NextBlock: endBlock, IsDone: endBlock == MaxBlockCount}
	for i, block := range read.blocks {
		if block.State == BlockCorrupt {
			result.Corrupt = append(result.Corrupt, CorruptBlock{candidates[i].number, block.Version})
		}
	}
	return result
}

type scrubCandidate struct {
	Block
	number uint64
}

// selectScrubCandidates returns the versions with data from firstBlock up to
// endBlock. They are at most maxCount settled ones, and the unsettled ones
// between them.
func (x *index) selectScrubCandidates(s *segment, firstBlock uint64, maxCount int) (candidates []scrubCandidate, endBlock uint64) {
	endBlock = MaxBlockCount
	offset, _ := s.searchChunks(firstBlock / ChunkBlocks)
	for ; offset < len(s.chunks) && endBlock == MaxBlockCount; offset++ {
		for block, stored := range x.iterateChunk(&s.chunks[offset]) {
			if block < firstBlock || stored.location == zeroLocation {
				continue
			}
			if len(candidates) == maxCount {
				endBlock = block
				break
			}
			candidates = append(candidates, scrubCandidate{newBlock(*stored, true), block})
		}
	}
	// A long backlog of unsettled versions is verified once it has settled.
	for _, reference := range s.unsettled.order {
		if node := x.nodes.get(reference); firstBlock <= node.block && node.block < endBlock && len(candidates) < 2*maxScrubCount {
			candidates = append(candidates, scrubCandidate{newBlock(node.entry, false), node.block})
		}
	}
	return candidates, endBlock
}
