package segments

import (
	"cmp"
	"hash/maphash"
	"slices"

	"drainless/internal/controller/record"
	"drainless/internal/platform/parallel"
	"drainless/internal/rpc/vdisk"
)

// A new leader visits every segment of the fleet, at a cache miss or more for each. So it sorts them into
// shared groups in parallel, by the address of their records, which record.SegmentInterner has made equal.
// Only the work for each group is sequential. The result depends neither on the addresses nor on the processors.

// loadedSegment is a segment of the disk at diskIndex of the slice that is being loaded.
type loadedSegment struct {
	config           *record.Segment
	diskIndex, index uint32
}

// loadedGroup has the segments whose records have one address.
type loadedGroup struct {
	first        loadedSegment
	segmentCount int
	segments     []segmentID
	// The rest is set only if the segments can share a group, and each member has a store.
	group      *group
	key        record.SegmentKey
	stores     [vdisk.ReplicaCount]*Store
	copysetKey copysetKey
	load       int64
}

// NewDisk returns a disk that LoadDisks has yet to index. It is safe for concurrent use.
func (m *Manager) NewDisk(value *record.Disk) *Disk {
	d := &Disk{Disk: value, writes: m.config.Writes, groups: make([]*group, len(value.Segments)), segmentStates: make([]segmentState, len(value.Segments))}
	d.dropMergedExactState()
	for _, config := range value.Segments {
		d.changeCount += uint64(max(config.Version, 1) - 1)
	}
	return d
}

// LoadDisks indexes the disks at the start of a term. Other goroutines may read their records meanwhile, except for the segments.
func (m *Manager) LoadDisks(disks []*Disk) {
	m.disks = make(map[uint64]*Disk, len(disks))
	parallel.RunAll(func() { m.addLoadedGroups(m.sortSegments(disks)) }, func() {
		for _, d := range disks {
			m.disks[d.Id] = d
		}
	})
}

// LoadDisk indexes one more record.
func (m *Manager) LoadDisk(value *record.Disk) *Disk {
	d := m.NewDisk(value)
	m.disks[d.Id] = d
	for index := range d.Segments {
		m.loadSegment(segmentID{d, uint32(index)})
	}
	return d
}

func (m *Manager) loadSegment(id segmentID) {
	config := id.disk.Segments[id.index]
	if !config.IsSettled() {
		m.addGroup(id)
		return
	}
	g := m.getOrAddSharedGroup(config)
	m.addSharedSegment(g, id)
	for slot := range g.getVoters() {
		m.addLoad(g.replicas[slot].store, id.disk, 1)
	}
}

// sortSegments returns the groups in the order of their first segments.
func (m *Manager) sortSegments(disks []*Disk) []*loadedGroup {
	partCount, seed := parallel.CountParts(len(disks)), maphash.MakeSeed()
	// buckets is indexed by the part of the disks, and then by the part of the addresses.
	buckets := make([][][]loadedSegment, partCount)
	parallel.RunParts(partCount, func(part int) {
		start, end := parallel.GetRange(part, partCount, len(disks))
		segmentCount := 0
		for _, d := range disks[start:end] {
			segmentCount += len(d.groups)
		}
		for range partCount {
			buckets[part] = append(buckets[part], make([]loadedSegment, 0, segmentCount/partCount*9/8))
		}
		for diskIndex := start; diskIndex < end; diskIndex++ {
			for index, config := range disks[diskIndex].Segments {
				bucket := &buckets[part][maphash.Comparable(seed, config)%uint64(partCount)]
				*bucket = append(*bucket, loadedSegment{config, uint32(diskIndex), uint32(index)})
			}
		}
	})
	groupsByPart := make([][]*loadedGroup, partCount)
	parallel.RunParts(partCount, func(part int) {
		var lists [][]loadedSegment
		for _, byAddress := range buckets {
			lists = append(lists, byAddress[part])
		}
		groupsByPart[part] = m.buildGroups(disks, lists)
	})
	// With the key beside each pointer, a comparison has no cache miss.
	type sortEntry struct {
		key    uint64
		loaded *loadedGroup
	}
	entries := parallel.Map(slices.Concat(groupsByPart...), func(loaded *loadedGroup) sortEntry {
		return sortEntry{uint64(loaded.first.diskIndex)<<32 | uint64(loaded.first.index), loaded}
	})
	slices.SortFunc(entries, func(a, b sortEntry) int { return cmp.Compare(a.key, b.key) })
	return parallel.Map(entries, func(entry sortEntry) *loadedGroup { return entry.loaded })
}

// buildGroups writes only to the listed segments.
func (m *Manager) buildGroups(disks []*Disk, lists [][]loadedSegment) (groups []*loadedGroup) {
	byAddress := map[*record.Segment]*loadedGroup{}
	for _, list := range lists {
		for _, segment := range list {
			loaded := byAddress[segment.config]
			if loaded == nil {
				loaded = &loadedGroup{first: segment}
				byAddress[segment.config], groups = loaded, append(groups, loaded)
			}
			loaded.segmentCount++
		}
	}
	for _, loaded := range groups {
		loaded.segments = make([]segmentID, 0, loaded.segmentCount)
		config := loaded.first.config
		for slot, member := range config.Members {
			loaded.stores[slot], _ = m.stores.Get(member.Store)
		}
		if config.IsSettled() && !slices.Contains(loaded.stores[:], nil) {
			loaded.group, loaded.key = newSharedGroup(config), config.BuildKey()
			loaded.copysetKey = newCopysetKey(loaded.stores[0], loaded.stores[1], loaded.stores[2])
		}
	}
	for _, list := range lists {
		for _, segment := range list {
			loaded, id := byAddress[segment.config], segmentID{disks[segment.diskIndex], segment.index}
			if g := loaded.group; g != nil {
				id.disk.groups[id.index], id.getState().listIndex = g, uint32(len(loaded.segments))
				g.sharing.hashSum += id.getName().computeHash()
				loaded.load += getLoad(id.disk.getSegmentBytes())
			}
			loaded.segments = append(loaded.segments, id)
		}
	}
	for _, loaded := range groups {
		if g := loaded.group; g != nil {
			g.sharing.segments, g.segmentID = loaded.segments, loaded.segments[0]
		}
	}
	return groups
}

func (m *Manager) addLoadedGroups(groups []*loadedGroup) {
	var shared, others []*loadedGroup
	m.sharedGroups = make(map[record.SegmentKey]*group, len(groups))
	for _, loaded := range groups {
		if loaded.group == nil || m.sharedGroups[loaded.key] != nil {
			others = append(others, loaded)
		} else {
			m.sharedGroups[loaded.key], shared = loaded.group, append(shared, loaded)
		}
	}
	parallel.RunAll(func() {
		for _, loaded := range shared {
			for slot, s := range loaded.stores {
				loaded.group.linkStore(slot, s, replicaState{})
				s.segmentCount += loaded.segmentCount
				m.updateStoreOrder(s, loaded.load)
			}
			m.addSegmentCounts(loaded.group, loaded.segmentCount)
		}
	}, func() {
		m.copysets = make(map[copysetKey]*copyset, len(shared))
		for _, loaded := range shared {
			m.joinCopyset(loaded.group, loaded.copysetKey)
		}
	})
	for _, loaded := range others {
		for _, id := range loaded.segments {
			m.loadSegment(id)
		}
	}
}
