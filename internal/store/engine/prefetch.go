package engine

import "runtime"

// prefetchGroupCount is the number of index entries whose cache misses overlap.
const prefetchGroupCount = 32

// entryPrefetcher loads index entries in a loop without dependencies between
// its iterations, so that the CPU waits for all of their cache misses at once.
// One by one, each miss would extend the hold on the engine's mutex.
type entryPrefetcher struct {
	entries [prefetchGroupCount]*entry
	count   int
	// files, if it is not nil, extends the prefetch to the owners of the entries' pages.
	files *fileTable
}

func (p *entryPrefetcher) addBlock(s *segment, block uint64) {
	if stored := s.findChunk(block / ChunkBlocks).findEntry(getOffset(block)); stored != nil {
		p.entries[p.count] = stored
		if p.count++; p.count == len(p.entries) {
			p.loadEntries()
		}
	}
}

func (p *entryPrefetcher) loadEntries() {
	var sum uint64
	for _, stored := range p.entries[:p.count] {
		sum += uint64(stored.location)
	}
	for _, stored := range p.entries[:p.count] {
		if p.files != nil && stored.location.hasPage() {
			file, page := p.files.resolveLocation(stored.location)
			sum += uint64(file.getOwner(page))
		}
	}
	runtime.KeepAlive(sum)
	p.count = 0
}

// prefetchReads prepares for selecting the first version of each of reads.
func (x *index) prefetchReads(s *segment, reads []*PendingRead) {
	var prefetcher entryPrefetcher
	for _, read := range reads {
		prefetcher.addBlock(s, read.firstBlock)
	}
	prefetcher.loadEntries()
}

// prefetchMoves prepares for moving pages of file.
func (x *index) prefetchMoves(file *logFile, pages []uint32) {
	var prefetcher entryPrefetcher
	for _, page := range pages {
		if owner := file.owners[page]; owner != 0 {
			s, block := x.resolveOwner(owner)
			prefetcher.addBlock(s, block)
		}
	}
	prefetcher.loadEntries()
}

// prefetchSettled prepares for settling the unsettled nodes at references.
func (x *index) prefetchSettled(s *segment, references []uint32) {
	prefetcher := entryPrefetcher{files: x.files}
	for _, reference := range references {
		prefetcher.addBlock(s, x.nodes.get(reference).block)
	}
	prefetcher.loadEntries()
}
