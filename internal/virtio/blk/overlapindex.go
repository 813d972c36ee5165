package blk

import "math/rand/v2"

// extent is a half-open range of blocks whose latest pending write is owner.
type extent struct {
	first, end  uint64
	owner       *request
	left, right *extent
	priority    uint64
}

// overlapIndex maps each block to its latest pending write. It is a treap of
// disjoint extents. A write adds at most two extents and removes those that it
// covers, so it costs amortized O(log n), whatever its length and however many
// pending writes share its blocks.
type overlapIndex struct {
	root *extent
	// free is linked through extent.right.
	free *extent
	// priorities has a fixed seed. It affects only the shape of the tree.
	priorities rand.PCG
}

// findExtent returns the lowest extent that ends after block, or nil.
func (x *overlapIndex) findExtent(block uint64) *extent {
	var found *extent
	for e := x.root; e != nil; {
		if e.end > block {
			found, e = e, e.left
		} else {
			e = e.right
		}
	}
	return found
}

// insertWrite makes write the owner of its blocks, and calls visit with the
// previous owner of each extent that it replaces or trims.
func (x *overlapIndex) insertWrite(write *request, visit func(previous *request)) {
	first, end := write.getBlocks()
	for e := x.findExtent(first); e != nil && e.first < end; e = x.findExtent(first) {
		visit(e.owner)
		switch previousEnd := e.end; {
		case e.first < first:
			if e.end = first; previousEnd > end {
				x.addExtent(end, previousEnd, e.owner)
			}
		case previousEnd > end:
			e.first = end
		default:
			x.removeExtent(e)
		}
	}
	x.addExtent(first, end, write)
}

// removeWrite removes the extents that write still owns.
func (x *overlapIndex) removeWrite(write *request) {
	for _, e := range write.extents {
		if e.owner == write {
			x.removeExtent(e)
		}
	}
	write.extents = write.extents[:0]
}

func (x *overlapIndex) addExtent(first, end uint64, owner *request) {
	added := x.free
	if added == nil {
		added = &extent{}
	}
	x.free = added.right
	*added = extent{first: first, end: end, owner: owner, priority: x.priorities.Uint64()}
	owner.extents = append(owner.extents, added)

	link := &x.root
	for *link != nil && (*link).priority > added.priority {
		link = (*link).getChildLink(first)
	}
	// Split the subtree at link into the two children of added.
	left, right := &added.left, &added.right
	for e := *link; e != nil; {
		if e.first < first {
			*left, left, e = e, &e.right, e.right
		} else {
			*right, right, e = e, &e.left, e.left
		}
	}
	*left, *right, *link = nil, nil, added
}

func (x *overlapIndex) removeExtent(removed *extent) {
	link := &x.root
	for *link != removed {
		link = (*link).getChildLink(removed.first)
	}
	// Merge the two children of removed into its position.
	left, right := removed.left, removed.right
	for left != nil && right != nil {
		if left.priority > right.priority {
			*link, link, left = left, &left.right, left.right
		} else {
			*link, link, right = right, &right.left, right.left
		}
	}
	if *link = left; left == nil {
		*link = right
	}
	*removed = extent{right: x.free}
	x.free = removed
}

func (e *extent) getChildLink(block uint64) **extent {
	if block < e.first {
		return &e.left
	}
	return &e.right
}
