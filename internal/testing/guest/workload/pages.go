package workload

import "drainless/internal/vmm/standin/spec"

// Page is one page of guest memory.
type Page [spec.PageBytes / 8]uint64

// PageSet is the data area of guest memory: incompressible pages that the guest
// keeps overwriting.
//
// The writes visit all pages in a new random order in each pass. The expected
// contents of every page therefore follow from the number of writes alone,
// without a table of versions that would itself dirty a second page per write.
type PageSet struct {
	Pages []Page
	Seed  uint64
}

// FillPage gives a page the contents that precede the first write.
func (s PageSet) FillPage(index uint64) {
	random, page := s.getContents(index, 0), &s.Pages[index]
	for word := range page {
		page[word] = random.DrawWord()
	}
}

// Overwrite performs the write that follows writeCount earlier ones. It returns
// the page's index and whether its previous contents were the expected ones.
func (s PageSet) Overwrite(writeCount uint64) (index uint64, isIntact bool) {
	pageCount := uint64(len(s.Pages))
	pass := writeCount / pageCount
	index = s.getPageIndex(pass, writeCount%pageCount)
	expected, next := s.getContents(index, pass), s.getContents(index, pass+1)
	page := &s.Pages[index]
	var difference uint64
	for word := range page {
		difference |= page[word] ^ expected.DrawWord()
		page[word] = next.DrawWord()
	}
	return index, difference == 0
}

// Verify checks the page at position in the order of the current pass, after
// writeCount writes. The positions from 0 to len(Pages)-1 cover every page.
func (s PageSet) Verify(writeCount, position uint64) (index uint64, isIntact bool) {
	pageCount := uint64(len(s.Pages))
	generation := writeCount / pageCount
	index = s.getPageIndex(generation, position)
	if position < writeCount%pageCount {
		generation++
	}
	expected := s.getContents(index, generation)
	var difference uint64
	for _, word := range &s.Pages[index] {
		difference |= word ^ expected.DrawWord()
	}
	return index, difference == 0
}

func (s PageSet) getPageIndex(pass, position uint64) uint64 {
	return PermuteIndex(position, uint64(len(s.Pages)), uint64(NewRandom(s.Seed, pass)))
}

func (s PageSet) getContents(index, generation uint64) Random {
	return NewRandom(uint64(NewRandom(s.Seed, index)), generation)
}
