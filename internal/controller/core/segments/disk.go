package segments

import (
	"cmp"
	"fmt"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/cells"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// Disk is a disk's record with the replica groups of its segments.
type Disk struct {
	*record.Disk
	writes *writes.Group
	// groups and segmentStates have an entry for each segment. A shared group may occur more than once.
	groups        []*group
	segmentStates []segmentState
	changeCount   uint64
	// isDeleted is set once it has no groups. formerStores had their replicas.
	isDeleted      bool
	formerStores   []*Store
	finalPositions finalPositions
	// importBytes is what a running import has reserved on each store.
	importBytes map[*Store]int64
	importSize  ImportSize
	// segmentsWithCuts has a bit for each segment whose latest report of snapshots lists any.
	segmentsWithCuts uint64
	// tombstoneIncarnations are those of the stores that have reported the disk as deleted in this term.
	tombstoneIncarnations map[uint64]bool
}

func newCapacityError(domainCount int) error {
	return fmt.Errorf("a disk needs connected store nodes with free space in %d failure domains, and there are %d; new data may fill a node to %.0f%%",
		vdisk.ReplicaCount, domainCount, 100*newDiskShare)
}

// CheckCapacity returns an error unless PlaceSegments can succeed for an empty disk.
func (m *Manager) CheckCapacity() error {
	_, err := m.chooseNewMembers(0, func(s *Store) bool { return s.hasSpace(0, newDiskShare) })
	return err
}

// PlaceSegments gives the record of a new disk its segments, on stores that have space for
// dataBytes wherever in the disk those are. It prefers the cell of key, and changes no other record.
func (m *Manager) PlaceSegments(value *record.Disk, size ImportSize, key cells.Key) error {
	m.updateCells()
	segmentCount := m.chooseLayout(value, key)
	segmentBytes := getSegmentBytes(value, segmentCount)
	// Each choice must see the load of the earlier segments, before AddDisk counts it.
	plannedBytes, load := map[*Store]int64{}, getLoad(segmentBytes)
	defer func() {
		for s, byteCount := range plannedBytes {
			m.updateStoreOrder(s, -byteCount/segmentBytes*load)
		}
	}()
	for range segmentCount {
		members, err := m.chooseNewMembers(key, func(s *Store) bool {
			return s.hasSpace(size.getShare(plannedBytes[s]+segmentBytes, value.SizeBytes), newDiskShare)
		})
		if err != nil {
			return err
		}
		config := &record.Segment{Version: 1}
		for _, s := range members {
			config.Members = append(config.Members, s.newMember(1))
			plannedBytes[s] += segmentBytes
			m.updateStoreOrder(s, load)
		}
		value.Segments = append(value.Segments, config)
	}
	return nil
}

// addGroup gives a segment its first group, which is not shared.
func (m *Manager) addGroup(id segmentID) *group {
	g := &group{Segment: id.disk.Segments[id.index], segmentID: id, groupHealth: unreportedHealth}
	id.disk.groups[id.index], m.unsharedGroups[g] = g, true
	m.addSegmentCounts(g, 1)
	m.addReplacedCounts(g, 1)
	for memberIndex := range g.getMembers() {
		m.attachReplica(g, memberIndex, replicaState{})
	}
	m.setCopyset(g, nil, nil)
	return g
}

// AddDisk saves a new record, and applies what the store nodes have reported of the disk.
func (m *Manager) AddDisk(value *record.Disk) *Disk {
	d := m.newDisk(value)
	m.disks[d.Id] = d
	for index := range value.Segments {
		m.queueGroup(m.addGroup(segmentID{d, uint32(index)}))
	}
	m.config.Writes.Create(value)
	m.claimOrphans(d)
	return d
}

// RemoveDisk makes the stores delete the data of d. The caller deletes its record.
func (m *Manager) RemoveDisk(d *Disk) {
	delete(m.disks, d.Id)
	m.removeGroups(d)
	for _, s := range d.formerStores {
		m.queueDiskDeletion(s, d.Id)
	}
}

// IsDeleted reports whether the disk's replicas are gone, even if it has a record.
func (d *Disk) IsDeleted() bool { return d.isDeleted }

func (m *Manager) removeGroups(d *Disk) {
	m.splitDisk(d)
	d.isDeleted = true
	d.EndImport()
	for _, g := range d.groups {
		m.addSegmentCounts(g, -1)
		g.isWaiting = false
		m.addReplacedCounts(g, -1)
		m.updateMove(g)
		m.releaseCopyset(g)
		delete(m.unsharedGroups, g)
		for _, former := range g.formerReplicas {
			d.formerStores = append(d.formerStores, former.store)
		}
		for index := range g.getMembers() {
			d.formerStores = append(d.formerStores, g.replicas[index].store)
			m.detachReplica(&g.replicas[index])
		}
	}
	d.groups = nil
}

// BeginImport reserves space for dataBytes that replace the contents of d, unless it has done so already.
func (d *Disk) BeginImport(size ImportSize) error {
	if d.importBytes != nil {
		return nil
	}
	stores, addedBytes, liveBytes := d.measureImport(size)
	for _, s := range stores {
		// The stores report a replica's size only to within an eighth.
		if addedBytes[s] > liveBytes[s]/8 && !s.hasSpace(addedBytes[s], newDiskShare) {
			err := fmt.Errorf("up to %d more bytes of disk %q would fill store node %s above %.0f%%", addedBytes[s], d.Name, s.Name, 100*newDiskShare)
			if d.segmentsWithCuts != 0 {
				err = fmt.Errorf("%w; its snapshots keep its current data until they are deleted", err)
			}
			return err
		}
	}
	d.ReserveImport(size)
	return nil
}

// ReserveImport replaces any reservation of d, without BeginImport's check for space.
func (d *Disk) ReserveImport(size ImportSize) {
	d.EndImport()
	_, d.importBytes, _ = d.measureImport(size)
	d.importSize = size
	for s, byteCount := range d.importBytes {
		s.reservedBytes += byteCount
	}
}

// UpdateImport replaces the reservation of a running import with what it has yet to add, since the stores count the rest as live.
func (d *Disk) UpdateImport() {
	if d.importBytes != nil {
		d.ReserveImport(d.importSize)
	}
}

// measureImport returns the store of each voter, what an import of size adds there, and the data that it replaces.
func (d *Disk) measureImport(size ImportSize) (stores []*Store, addedBytes, liveBytes map[*Store]int64) {
	segmentBytes := map[*Store]int64{}
	addedBytes, liveBytes = map[*Store]int64{}, map[*Store]int64{}
	replacedBytes, previous := map[*Store]int64{}, ImportSize{IndexBytes: min(d.ImportIndexBytes, size.IndexBytes)}
	for index, g := range d.groups {
		for _, r := range g.getVoters() {
			stores = append(stores, r.store)
			segmentBytes[r.store] += d.getSegmentBytes()
			// An overwrite frees nothing that a snapshot has, which may be all of the data.
			if d.segmentsWithCuts>>index&1 == 0 {
				liveBytes[r.store] += segmentID{d, uint32(index)}.getLiveBytes()
				replacedBytes[r.store] += d.getSegmentBytes()
			}
		}
	}
	for _, s := range stores {
		addedBytes[s] = max(size.getShare(segmentBytes[s], d.SizeBytes)-liveBytes[s]-previous.getShare(replacedBytes[s], d.SizeBytes), 0)
	}
	return stores, addedBytes, liveBytes
}

func (m *Manager) applySnapshotReport(report *nodepb.SnapshotReport) {
	if d := m.disks[report.DiskId]; d != nil {
		if d.segmentsWithCuts &^= 1 << report.Index; len(report.Snapshots) > 0 {
			d.segmentsWithCuts |= 1 << report.Index
		}
	}
}

// EndImport releases what BeginImport has reserved.
func (d *Disk) EndImport() {
	for s, byteCount := range d.importBytes {
		s.reservedBytes -= byteCount
	}
	d.importBytes = nil
}

// GetChangeCount returns a number that grows with each new configuration of a segment, from zero.
func (d *Disk) GetChangeCount() uint64 { return d.changeCount }

// IsInstalled reports whether a quorum of every segment has reported its replica.
func (d *Disk) IsInstalled() bool {
	return !slices.ContainsFunc(d.groups, func(g *group) bool {
		return g.countVoters(func(r *replica) bool { return r.reportedVersion != 0 }) < vdisk.Quorum
	})
}

// IsDegraded reports whether some segment is.
func (d *Disk) IsDegraded() bool {
	return slices.ContainsFunc(d.groups, func(g *group) bool { return g.isDegraded })
}

// DescribeWait returns why requests of d wait, as far as the store nodes' reports show, or "".
func (d *Disk) DescribeWait() string {
	if d.isDeleted {
		return fmt.Sprintf("disk %q was deleted, and only outdated records have it; delete its VM, if it has one, and run `disk delete %[1]s`", d.Name)
	}
	for index, g := range d.groups {
		if g.isWaiting {
			return fmt.Sprintf("segment %d of disk %q has no quorum: %s", index, d.Name, g.describeProblem())
		}
	}
	return ""
}

// BuildView returns the disk as the operator API shows it, without its VM.
func (d *Disk) BuildView() *apiv1.Disk {
	view := &apiv1.Disk{
		Id: d.Id, Name: d.Name, SizeBytes: d.SizeBytes, CreateUnixNs: d.CreateUnixNs, IsIncomplete: d.IsIncomplete,
		SegmentBytes: uint64(d.getSegmentBytes()), StripeBytes: d.StripeBytes, SegmentCount: uint32(len(d.groups)), Problem: d.DescribeWait(),
	}
	for _, g := range d.groups {
		if g.isWaiting {
			view.WaitingSegmentCount++
			view.IsRecoveryBlocked = view.IsRecoveryBlocked || g.hasUnreadableSeed()
		}
		if g.isDegraded {
			if view.DegradedSegmentCount++; view.DegradedSegmentCount == 1 {
				view.Problem = cmp.Or(view.Problem, g.describeProblem())
			}
		}
		for _, r := range g.getMembers() {
			view.Stores = append(view.Stores, r.store.Name)
		}
	}
	slices.Sort(view.Stores)
	view.Stores = slices.Compact(view.Stores)
	return view
}
