package engine

import "drainless/internal/rpc/vdisk"

const (
	// DigestFanout is the number of digests of one level that a digest of the next covers.
	DigestFanout = 128
	// maxDigestLoadCount bounds the chunks whose index pages one listing of digests reads.
	maxDigestLoadCount = 8
)

var blockWeights, totalWeight = computeWeights()

func computeWeights() (weights [ChunkBlocks]uint64, total uint64) {
	for offset := range weights {
		weights[offset] = mixBits(uint64(offset)+1) | 1
		total += weights[offset]
	}
	return weights, total
}

// mixBits is a bijection that maps zero to zero.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func hashVersion(version vdisk.Version) uint64 {
	return mixBits(mixBits(uint64(version.Epoch)) + version.Sequence)
}

// getDigest returns isKnown false while the digest depends on entries that have not been read.
func (c *chunk) getDigest() (digest uint64, isKnown bool) {
	set := c.getPageSet()
	if set == nil || set.current.isEmpty() {
		return c.digest, true
	}
	return c.digest + set.digest, !set.needsResolution()
}

func computeDigest(extents []Extent) (digest uint64) {
	for _, extent := range extents {
		for block := extent.FirstBlock; block < extent.getEnd(); block++ {
			digest += blockWeights[getOffset(block)] * hashVersion(extent.Version)
		}
	}
	return digest
}

// getWeighted returns what a digest of level 0 adds to those above it.
func (d ChunkDigest) getWeighted() uint64 { return (mixBits(uint64(d.Chunk)+1<<32) | 1) * d.Digest }

// ListDigests returns the first maxCount digests from firstChunk on, in ascending order. If many
// chunks have changes that Maintain has not resolved yet, some get a digest that equals no other.
func (e *Engine) ListDigests(key SegmentKey, firstChunk uint32, maxCount int) []ChunkDigest {
	return e.ListLevelDigests(key, 0, firstChunk, maxCount)
}

// ListLevelDigests is ListDigests with one digest per aligned range of DigestFanout^level chunks.
func (e *Engine) ListLevelDigests(key SegmentKey, level int, firstChunk uint32, maxCount int) []ChunkDigest {
	rangeChunks := uint32(1)
	for range level {
		rangeChunks *= DigestFanout
	}
	firstChunk &^= rangeChunks - 1
	lister := digestLister{engine: e, key: key, nextChunk: uint64(firstChunk)}
	var digests []ChunkDigest
	// A further digest shows that the previous one is complete.
	for len(digests) <= maxCount {
		group, isFound := lister.readGroup(level == 0)
		if !isFound {
			break
		}
		group.Chunk &^= rangeChunks - 1
		switch last := len(digests) - 1; {
		case level == 0:
			for _, digest := range lister.chunks {
				if digest.Chunk >= firstChunk {
					digests = append(digests, digest)
				}
			}
		case last >= 0 && digests[last].Chunk == group.Chunk:
			digests[last].Digest += group.Digest
		case group.Digest != 0:
			digests = append(digests, group)
		}
	}
	return digests[:min(len(digests), maxCount)]
}

// digestLister reads the groups of a segment, with one hold of the engine's mutex for each.
type digestLister struct {
	engine    *Engine
	key       SegmentKey
	nextChunk uint64
	loadCount int
	// chunks has the digests of level 0 of the latest group.
	chunks []ChunkDigest
}

// readGroup returns the digest of the next group. It fills l.chunks if needsChunks is set.
func (l *digestLister) readGroup(needsChunks bool) (group ChunkDigest, isFound bool) {
	e := l.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := e.getSegment(l.key)
	position, _ := s.searchGroups(l.nextChunk)
	if position == len(s.groups) {
		return group, false
	}
	g := &s.groups[position]
	group.Chunk = g.index * DigestFanout
	if l.nextChunk = uint64(group.Chunk) + DigestFanout; g.hasDigest && !needsChunks {
		return ChunkDigest{group.Chunk, g.digest}, true
	}
	var unknownPositions []int
	l.chunks = l.chunks[:0]
	for i := range g.chunks {
		c := &g.chunks[i]
		digest, isKnown := c.getDigest()
		if !isKnown {
			digest, unknownPositions = mixBits(digest^e.index.incarnation)|1, append(unknownPositions, len(l.chunks))
		}
		for index := c.index; digest != 0 && index < c.index+c.count; index++ {
			l.chunks = append(l.chunks, ChunkDigest{index, digest})
		}
	}
	for ; len(unknownPositions) > 0 && l.loadCount < maxDigestLoadCount; l.loadCount++ {
		unknown := &l.chunks[popFront(&unknownPositions)]
		// The mutex is released meanwhile, so the group may move or change.
		extents, err := e.listSettled(l.key, unknown.Chunk)
		if g = nil; err == nil {
			unknown.Digest = computeDigest(extents)
		}
	}
	for _, digest := range l.chunks {
		group.Digest += digest.getWeighted()
	}
	if g != nil && len(unknownPositions) == 0 {
		g.digest, g.hasDigest = group.Digest, true
	}
	return group, true
}

// ListSettled returns the settled versions of one chunk, ordered by block. It may read index pages. If
// those are unavailable, it returns ErrIndexUnavailable, and versions that may be too low.
func (e *Engine) ListSettled(key SegmentKey, chunkIndex uint32) ([]Extent, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.listSettled(key, chunkIndex)
}

func (e *Engine) listSettled(key SegmentKey, chunkIndex uint32) (extents []Extent, err error) {
	err = e.visitChunk(key, uint64(chunkIndex), func(c *chunk, pages *loadedPages) {
		if c == nil {
			return
		}
		if pages != nil {
			e.index.resolveStale(c, pages)
		}
		single := *c
		single.index, single.count = chunkIndex, 1
		extents = single.listExtents(pages)
	})
	return extents, err
}
