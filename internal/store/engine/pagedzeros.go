package engine

// Each zero run has its own version, which must still win against an older write that another replica has.
// So a chunk with many runs pages them, as one entry with zeroLocation per block.

// isZero reports whether the paged entry at offset has no data.
func (p *pageSet) isZero(offset uint16) bool { return p.zeros != nil && p.zeros.hasOffset(offset) }

func (p *pageSet) addZero(offset uint16) {
	if p.zeros == nil {
		p.zeros = new(blockMask)
	}
	p.zeros.addOffset(offset)
}

func (p *pageSet) removeZero(offset uint16) {
	if p.zeros.removeOffset(offset); p.zeros.isEmpty() {
		p.zeros = nil
	}
}

// getDataMask returns the blocks whose paged entry has data.
func (p *pageSet) getDataMask() blockMask {
	mask := p.current
	if p.zeros != nil {
		for i, word := range p.zeros {
			mask[i] &^= word
		}
	}
	return mask
}

func (p *pageSet) countDataEntries() int {
	mask := p.getDataMask()
	return mask.countBelow(ChunkBlocks)
}

// hasPagedData reports whether the block at offset has a paged entry with data. The chunk may be nil.
func (c *chunk) hasPagedData(offset uint16) bool {
	return c.isPaged(offset) && !c.detail.paged.isZero(offset)
}

// shouldPageRuns leaves a few runs in memory, where their reads need no index page.
func (x *index) shouldPageRuns(c *chunk) bool { return 2*len(c.detail.runs) >= x.minMergeWeight }

// appendRunEntries appends an entry for each block that has only a run, in order.
func (c *chunk) appendRunEntries(entries []entry) []entry {
	for _, run := range c.detail.runs {
		for offset := run.start; offset < run.end; offset++ {
			if !c.detail.mask.hasOffset(offset) && !c.isPaged(offset) {
				entries = append(entries, entry{version: run.version, offset: offset})
			}
		}
	}
	return entries
}

// absorbRuns switches to the new pages the blocks that still have the run of snapshot, and
// removes the runs that no block needs afterwards. It requires beginChange.
func (c *chunk) absorbRuns(snapshot []entry) {
	d, set := c.detail, c.detail.paged
	for _, stored := range snapshot {
		if stored.location == zeroLocation && !d.mask.hasOffset(stored.offset) && c.getZeroRun(stored.offset).version == stored.version {
			c.markPaged(stored)
			set.addZero(stored.offset)
		}
	}
	d.runs = deleteAndShrink(d.runs, func(run zeroRun) bool {
		for offset := run.start; offset < run.end; offset++ {
			// In a contested set, the run may be the winner.
			if !d.mask.hasOffset(offset) && (set.isContested || !set.current.hasOffset(offset)) {
				return false
			}
		}
		return true
	})
}

// listZeroExtents returns the zero ranges above the chunk's base, including those that have lost. pages is as for iterateEntries.
func (c *chunk) listZeroExtents(pages *loadedPages) (extents []Extent) {
	for _, run := range c.listRuns() {
		extents = append(extents, c.getExtent(run))
	}
	if set := c.getPageSet(); pages != nil && set.zeros != nil {
		pages.visitEntries(set.zeros, nil, func(stored entry) {
			extents = appendExtent(extents, Extent{stored.version, c.getBlock(stored.offset), 1, true})
		})
	}
	return extents
}
