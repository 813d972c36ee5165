package engine

type pageKey struct {
	set       *pageSet
	pageIndex int
}

type cachedPage struct {
	key          pageKey
	contents     indexPage
	isReferenced bool
}

// pageCache keeps index pages that reads have needed, and evicts them by the clock
// algorithm. A page is valid only while the engine's mutex stays held.
type pageCache struct {
	maxPageCount int
	positions    map[pageKey]int
	pages        []cachedPage
	nextPosition int
}

// findPage returns nil for a page that is not cached.
func (c *pageCache) findPage(set *pageSet, pageIndex int) indexPage {
	position, isFound := c.positions[pageKey{set, pageIndex}]
	if !isFound || set.isUnreadable() {
		return nil
	}
	c.pages[position].isReferenced = true
	return c.pages[position].contents
}

// fillPages reports whether it had all pages with entries.
func (c *pageCache) fillPages(pages *loadedPages) bool {
	for pageIndex := range pages.set.countEntryPages() {
		if pages.contents[pageIndex] = c.findPage(pages.set, pageIndex); pages.contents[pageIndex] == nil {
			return false
		}
	}
	return true
}

func (c *pageCache) addPages(pages *loadedPages) {
	for pageIndex, contents := range pages.contents[:pages.set.countEntryPages()] {
		if contents != nil && !pages.hasFailed && !pages.set.isUnreadable() && c.maxPageCount > 0 && c.findPage(pages.set, pageIndex) == nil {
			position := c.evictPage()
			page := &c.pages[position]
			page.key = pageKey{pages.set, pageIndex}
			copy(page.contents, contents)
			c.positions[page.key] = position
		}
	}
}

// evictPage returns an unused position.
func (c *pageCache) evictPage() int {
	if len(c.pages) < c.maxPageCount {
		c.pages = append(c.pages, cachedPage{contents: make(indexPage, pageBytes)})
		return len(c.pages) - 1
	}
	for {
		c.nextPosition = (c.nextPosition + 1) % len(c.pages)
		page := &c.pages[c.nextPosition]
		if !page.isReferenced {
			delete(c.positions, page.key)
			return c.nextPosition
		}
		page.isReferenced = false
	}
}
