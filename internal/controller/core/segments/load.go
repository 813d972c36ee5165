package segments

import (
	"fmt"
	"sync"

	"drainless/internal/controller/record"
)

// NewDisk returns an object for LoadDisks.
func (m *Manager) NewDisk(value *record.Disk) *Disk { return &Disk{Disk: value, manager: m} }

// LoadDisks indexes the records at the start of a term. Other goroutines may read the disks' records meanwhile.
func (m *Manager) LoadDisks(groups []*record.Group, disks []*Disk) error {
	var indexer sync.WaitGroup
	defer indexer.Wait()
	indexer.Go(func() {
		m.disks = make(map[uint64]*Disk, len(disks))
		for _, d := range disks {
			m.disks[d.Id] = d
		}
	})
	m.groupsByKey = make(map[uint64]*group, len(groups))
	for _, value := range groups {
		m.indexGroup(value)
	}
	// The disks name groups at random. This table fits a processor's cache, and the groups do not.
	lists, entryCounts := make([]entryList, len(m.groups)), make([]int32, len(m.groups))
	for _, d := range disks {
		for _, id := range d.GroupIds {
			if id != 0 && (int(id) >= len(m.groups) || m.groups[id] == nil) {
				return fmt.Errorf("disk %q names replica group %d, which has no record", d.Name, id)
			}
			entryCounts[id]++
		}
	}
	for id, entryCount := range entryCounts {
		lists[id].entries = make([]groupEntry, 0, entryCount)
	}
	for _, d := range disks {
		m.loadSegments(d, func(groupID uint32) *entryList { return &lists[groupID] })
	}
	for id, g := range m.groups {
		if g != nil {
			g.entryList = lists[id]
			m.countLoadedEntries(g, len(g.entries))
		} else if id != 0 {
			m.freeGroupIDs = append(m.freeGroupIDs, uint32(id))
		}
	}
	return nil
}

// LoadDisk indexes one more record that PackSegments has produced.
func (m *Manager) LoadDisk(value *record.Disk) *Disk {
	d := m.NewDisk(value)
	m.disks[d.Id] = d
	m.loadSegments(d, func(groupID uint32) *entryList {
		m.countLoadedEntries(m.groups[groupID], 1)
		return &m.groups[groupID].entryList
	})
	return d
}

func (m *Manager) loadSegments(d *Disk, getList func(groupID uint32) *entryList) {
	m.counts.Segments += d.GetSegmentCount()
	ungrouped := d.Segments
	for index := range uint32(d.GetSegmentCount()) {
		version := d.GetVersion(index)
		if len(d.GroupIds) > 0 && d.GroupIds[index] != 0 {
			getList(d.GroupIds[index]).addEntry(groupEntry{diskID: d.Id, index: uint8(index)}, version)
		} else {
			m.attachSegment(&segment{Segment: ungrouped[0], disk: d, index: index})
			version, ungrouped = ungrouped[0].Version, ungrouped[1:]
		}
		d.updateID += d.hashVersion(index, version)
	}
	if len(d.StoreState) > 0 {
		// The next health check schedules the queue.
		m.disksWithState.items = append(m.disksWithState.items, d)
	}
}

// countLoadedEntries counts them as waiting until the group is reconciled.
func (m *Manager) countLoadedEntries(g *group, entryCount int) {
	for _, count := range []*int{&g.referenceCount, &g.degradedCount, &g.waitingCount, &m.counts.DegradedSegments, &m.counts.WaitingSegments} {
		*count += entryCount
	}
}
