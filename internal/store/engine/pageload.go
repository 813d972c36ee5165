package engine

import (
	"crypto/subtle"
	"fmt"
	"math/bits"

	"drainless/internal/platform/buffer"
)

// pageSelection has one bit for each page of a set.
type pageSelection uint16

func (p *pageSet) selectWithParity() pageSelection { return 1<<len(p.pages) - 1 }
func (p *pageSet) selectEntryPages() pageSelection { return p.selectWithParity() >> parityPageCount }

// loadedPages has pages of one set.
type loadedPages struct {
	chunkReference
	set       *pageSet
	selection pageSelection
	// contents is nil for the pages that are not selected.
	contents [maxSetPageCount]indexPage
	// isDamaged is set if a page is corrupt or unreadable. hasFailed is set if the parity did
	// not restore it, or the process lacked the resources to read it.
	isDamaged, hasFailed bool
}

func (p *loadedPages) getError() error {
	return fmt.Errorf("%w: chunk %d of segment %s", ErrIndexUnavailable, p.index, p.segment.key)
}

// getEntry requires the page of offset, and the engine's mutex.
func (p *loadedPages) getEntry(offset uint16) entry {
	return p.contents[p.set.findPage(offset)].getEntry(offset, p.set.findMove(offset))
}

// getEntry takes the result of pageSet.findMove.
func (p indexPage) getEntry(offset uint16, moved location) entry {
	rows := p.getRows()
	stored := rows.decodeRow(p.findRow(offset), offset)
	if moved != zeroLocation {
		stored.location = moved
	}
	return stored
}

// visitEntries decodes the entries in mask in order. moves
// must be within mask. It requires all pages, and no lock.
func (p *loadedPages) visitEntries(mask *blockMask, moves []pageMove, visit func(entry)) {
	for _, contents := range p.contents[:p.set.countEntryPages()] {
		rows, row := contents.getRows(), 0
		for wordIndex, selected := range mask {
			for word := littleEndian.Uint64(contents[8*wordIndex:]); word != 0; word, row = word&(word-1), row+1 {
				if selected&word&-word == 0 {
					continue
				}
				stored := rows.decodeRow(row, uint16(64*wordIndex+bits.TrailingZeros64(word)))
				if len(moves) > 0 && moves[0].getOffset() == stored.offset {
					stored.location, moves = moves[0].getLocation(), moves[1:]
				}
				visit(stored)
			}
		}
	}
}

// pageLoad reads index pages of several chunks together.
type pageLoad struct {
	sets []loadedPages
	read PendingRead
	data *buffer.Buffer
	// generation is the result of fileTable.beginLoad.
	generation uint64
}

// addPages returns the position of the set in l.sets.
func (l *pageLoad) addPages(reference chunkReference, set *pageSet, selection pageSelection) int {
	if len(l.sets) == 0 || l.sets[len(l.sets)-1].set != set {
		l.sets = append(l.sets, loadedPages{chunkReference: reference, set: set})
	}
	if set.isUnreadable() || set.isLost() {
		selection |= set.selectEntryPages() // A chunk answers for all of its paged blocks, or for none.
	}
	l.sets[len(l.sets)-1].selection |= selection
	return len(l.sets) - 1
}

// beginLoad prepares l.read. Until endLoad, no file that is in use now is reused, so the
// data that the pages refer to stays readable even if it is overwritten meanwhile.
func (e *Engine) beginLoad(l *pageLoad) {
	var targets []*indexPage
	for i := range l.sets {
		pages := &l.sets[i]
		for pageIndex, page := range pages.set.pages {
			if pages.selection>>pageIndex&1 != 0 {
				l.read.blocks, targets = append(l.read.blocks, newBlock(page, true)), append(targets, &pages.contents[pageIndex])
			}
		}
	}
	l.data = buffer.Get(len(targets) * pageBytes)
	for i, target := range targets {
		*target = getPage(l.data.Bytes, i)
	}
	l.read.data, l.generation = l.data.Bytes, e.files.beginLoad()
	e.locatePages(&l.read)
	e.indexReadCount += uint64(len(targets))
}

// endLoad follows l.read.Finish, and restores damaged pages, for which it releases
// the engine's mutex. The caller releases l.data.
func (e *Engine) endLoad(l *pageLoad) {
	defer e.files.endLoad(l.generation)
	blocks := l.read.blocks
	for i := range l.sets {
		pages := &l.sets[i]
		pageCount := bits.OnesCount16(uint16(pages.selection))
		e.restorePages(pages, blocks[:pageCount])
		blocks = blocks[pageCount:]
	}
}

// restorePages takes the results of the reads of the selected pages.
func (e *Engine) restorePages(pages *loadedPages, blocks []Block) {
	worstState := BlockData
	for pageIndex, contents := range pages.contents {
		if contents == nil {
			continue
		}
		state := blocks[0].State
		if blocks = blocks[1:]; state == BlockCorrupt {
			pages.isDamaged = true
		}
		if pageIndex >= pages.set.countEntryPages() {
			continue
		}
		if state == BlockCorrupt {
			state = e.restoreIndexPage(pages, pageIndex)
		}
		worstState = max(worstState, state)
	}
	pages.hasFailed = worstState != BlockData
	if worstState != BlockUnavailable {
		e.recordLoadResult(pages)
	}
}

// restoreIndexPage computes a page, which Finish has filled with zeros, from the others of its parity.
func (e *Engine) restoreIndexPage(pages *loadedPages, pageIndex int) BlockState {
	const evenPages pageSelection = 0x5555
	selection := evenPages << (pageIndex % parityPageCount) & pages.set.selectWithParity() &^ (1 << pageIndex)
	others := pageLoad{sets: []loadedPages{{chunkReference: pages.chunkReference, set: pages.set, selection: selection}}}
	e.beginLoad(&others)
	defer others.data.Release()
	defer e.files.endLoad(others.generation)
	e.runUnlocked(others.read.Finish)
	contents := pages.contents[pageIndex]
	for i, block := range others.read.blocks {
		if block.State == BlockUnavailable {
			return BlockUnavailable
		}
		subtle.XORBytes(contents, contents, getPage(others.read.data, i))
	}
	if ComputeChecksum(contents) != pages.set.pages[pageIndex].checksum {
		return BlockCorrupt
	}
	return BlockData
}

// loadPages reads the pages of l with finishRead, and releases the engine's mutex
// meanwhile. The caller checks hasFailed of each set, and releases l.data.
func (e *Engine) loadPages(l *pageLoad, finishRead func(PendingRead)) {
	if len(l.sets) > 0 {
		e.beginLoad(l)
		e.runUnlocked(func() { finishRead(l.read) })
		e.endLoad(l)
	}
}

// awaitedRead is a ReadJob for which its submitter waits.
type awaitedRead struct {
	read     PendingRead
	isLoaded chan struct{}
}

func (a *awaitedRead) GetPendingRead() PendingRead { return a.read }
func (a *awaitedRead) Run()                        { close(a.isLoaded) }

// finishInParallel is read.Finish with all transfers pending at once.
func (e *Engine) finishInParallel(read PendingRead) {
	e.loadInParallel(read)
	read.Finish()
}

// loadInParallel sets isLoaded in the runs that the engine's queue has read, if it has one. The queue's
// other jobs may wait for any lock of the engine's owner, so only Open, Maintain and the scrub use it.
func (e *Engine) loadInParallel(read PendingRead) {
	if queue := e.options.ReadQueue; queue != nil && read.needsIO {
		job := &awaitedRead{read, make(chan struct{})}
		queue.Submit(job)
		<-job.isLoaded
	}
}

// visitChunk calls visit with a chunk, which may be nil, and all of its index pages. It
// releases the engine's mutex before that if it has to read them. With an error, visit has got no pages.
func (e *Engine) visitChunk(key SegmentKey, chunkIndex uint64, visit func(*chunk, *loadedPages)) error {
	for {
		s := e.getSegment(key)
		c := s.findChunk(chunkIndex)
		set := c.getPageSet()
		if set == nil || set.current.isEmpty() {
			visit(c, nil)
			return nil
		}
		pages := &loadedPages{chunkReference: chunkReference{s, c.index}, set: set}
		if e.cache.fillPages(pages) {
			visit(c, pages)
			return nil
		}
		var load pageLoad
		load.addPages(pages.chunkReference, set, set.selectEntryPages())
		e.loadPages(&load, PendingRead.Finish)
		c = e.getSegment(key).findChunk(chunkIndex)
		isCurrent := c.getPageSet() == set
		if isCurrent && load.sets[0].hasFailed {
			load.data.Release()
			visit(c, nil)
			return pages.getError()
		}
		if isCurrent {
			e.cache.addPages(&load.sets[0])
			visit(c, &load.sets[0])
		}
		if load.data.Release(); isCurrent {
			return nil
		}
	}
}
