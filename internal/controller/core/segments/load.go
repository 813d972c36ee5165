package segments

import (
	"maps"
	"slices"
	"strings"

	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
)

// Index has the disks and their shared groups. A follower keeps it current, so that its takeover visits no settled segment.
type Index struct {
	// manager has neither an Environment nor stores until NewManager.
	manager *Manager
	// unsettledDisks have segments without a group.
	unsettledDisks map[*Disk]bool
}

// NewIndex returns an empty Index. writeGroup must be the Config.Writes of its Manager.
func NewIndex(writeGroup *writes.Group) *Index {
	return &Index{unsettledDisks: map[*Disk]bool{}, manager: &Manager{
		config: Config{Writes: writeGroup}, disks: map[uint64]*Disk{}, sharedGroups: map[record.SegmentKey]*group{}, copysets: map[copysetKey]*copyset{},
		unloadedStores: map[string]*Store{},
	}}
}

func (m *Manager) newDisk(value *record.Disk) *Disk {
	d := &Disk{Disk: value, writes: m.config.Writes, groups: make([]*group, len(value.Segments)), segmentStates: make([]segmentState, len(value.Segments))}
	d.dropMergedExactState()
	for _, config := range value.Segments {
		d.changeCount += uint64(max(config.Version, 1) - 1)
	}
	return d
}

// AddDisk takes ownership of value. An earlier disk with its id still needs RemoveDisk.
func (x *Index) AddDisk(value *record.Disk) *Disk {
	m := x.manager
	d := m.newDisk(value)
	m.disks[d.Id] = d
	for index, config := range d.Segments {
		if !config.IsSettled() {
			x.unsettledDisks[d] = true
			continue
		}
		g := m.getOrAddSharedGroupOn(config, x.getOrAddStore)
		m.addSharedSegment(g, segmentID{d, uint32(index)})
		g.addUnorderedLoad(d, 1)
	}
	return d
}

// RemoveDisk undoes AddDisk.
func (x *Index) RemoveDisk(d *Disk) {
	m := x.manager
	if delete(x.unsettledDisks, d); m.disks[d.Id] == d {
		delete(m.disks, d.Id)
	}
	for index, g := range d.groups {
		if g != nil {
			g.addUnorderedLoad(d, -1)
			m.addSegmentCounts(g, -1)
			m.removeSharedSegment(g, segmentID{d, uint32(index)})
		}
	}
}

// addUnorderedLoad is addLoad for voters that are in no storeOrder.
func (g *group) addUnorderedLoad(d *Disk, delta int) {
	load := int64(delta) * getLoad(d.getSegmentBytes())
	for slot := range g.getVoters() {
		g.replicas[slot].store.segmentCount += delta
		g.replicas[slot].store.load += load
	}
}

func (x *Index) getOrAddStore(name string) *Store {
	s := x.manager.unloadedStores[name]
	if s == nil {
		s = &Store{Store: &record.Store{Name: name}}
		x.manager.unloadedStores[name] = s
	}
	return s
}

// LoadRemainingGroups follows NewManager, and ends the use of x.
func (x *Index) LoadRemainingGroups() {
	m := x.manager
	for _, name := range slices.Sorted(maps.Keys(m.unloadedStores)) {
		if len(m.unloadedStores[name].replicas) > 0 {
			m.GetOrAddStore(name)
		}
	}
	m.unloadedStores = nil
	for _, d := range slices.SortedFunc(maps.Keys(x.unsettledDisks), func(a, b *Disk) int { return strings.Compare(a.Name, b.Name) }) {
		for index, g := range d.groups {
			if g == nil {
				m.addGroup(segmentID{d, uint32(index)})
			}
		}
	}
	x.unsettledDisks = nil
}

// LoadDisk indexes a record whose segments are settled, without a write.
func (m *Manager) LoadDisk(value *record.Disk) *Disk {
	d := m.newDisk(value)
	m.disks[d.Id] = d
	for index, config := range d.Segments {
		g := m.getOrAddSharedGroup(config)
		m.addSharedSegment(g, segmentID{d, uint32(index)})
		for slot := range g.getVoters() {
			m.addLoad(g.replicas[slot].store, d, 1)
		}
	}
	return d
}
