package snapshots

import (
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
)

// Index finds snapshots by name, cut and disk. A follower keeps it current, and its Manager continues it.
type Index struct {
	// countSegments returns zero for a disk without a record.
	countSegments func(diskID uint64) int
	// byName includes the unknown snapshots.
	byName  btree.Map[string, *snapshot]
	byCutID map[uint64]*snapshot
	byDisk  map[uint64][]*snapshot
	// unready has the snapshots that have a record and are not ready, by name.
	unready map[string]*snapshot
	// usage is the sum over the snapshots that have a record.
	usage usage
}

// NewIndex returns an empty Index.
func NewIndex(countSegments func(diskID uint64) int) *Index {
	return &Index{countSegments: countSegments, byCutID: map[uint64]*snapshot{}, byDisk: map[uint64][]*snapshot{}, unready: map[string]*snapshot{}}
}

// Put takes ownership of value, which replaces any record of its name.
func (x *Index) Put(value *record.Snapshot) {
	if previous := x.addSnapshot(&snapshot{Snapshot: value}); previous != nil {
		x.unlinkSnapshot(previous)
	}
}

// Delete removes the record of name, if there is one.
func (x *Index) Delete(name string) {
	if s, exists := x.byName.Get(name); exists {
		x.unindexSnapshot(s)
	}
}

// CountRecords is for an Index without a Manager.
func (x *Index) CountRecords() int { return x.byName.Len() }

// AppendRecords is for an Index without a Manager.
func (x *Index) AppendRecords(records []record.Record) []record.Record {
	for _, s := range x.byName.Values() {
		records = append(records, s.Snapshot)
	}
	return records
}

// addSnapshot returns the snapshot that had the name of s, or nil.
func (x *Index) addSnapshot(s *snapshot) (previous *snapshot) {
	if s.CutId != 0 {
		x.byCutID[s.CutId] = s
	}
	if !s.isUnknown {
		s.usage = x.computeUsage(s.Snapshot)
		x.usage = x.usage.add(s.usage, 1)
		if x.shareFields(s); !s.IsReady {
			x.unready[s.Name] = s
		}
		for _, d := range s.Disks {
			x.byDisk[d.Id] = append(x.byDisk[d.Id], s)
		}
	}
	previous, _ = x.byName.Load(s.Name, s)
	return previous
}

// shareFields halves the memory of s if an earlier snapshot has the same disks. Nobody modifies the Disks of a ready snapshot in place.
func (x *Index) shareFields(s *snapshot) {
	for _, other := range slices.Backward(x.byDisk[s.Disks[0].Id]) {
		if other != s && other.IsReady && s.IsReady && other.VmName == s.VmName &&
			slices.EqualFunc(other.Disks, s.Disks, func(a, b *record.SnapshotDisk) bool { return proto.Equal(a, b) }) {
			s.VmName, s.Disks = other.VmName, other.Disks
			return
		}
	}
}

func (x *Index) unindexSnapshot(s *snapshot) {
	x.byName.Delete(s.Name)
	x.unlinkSnapshot(s)
}

// unlinkSnapshot keeps the entries that a replacement of s has taken.
func (x *Index) unlinkSnapshot(s *snapshot) {
	s.isRemoved = true
	x.usage, s.usage = x.usage.add(s.usage, -1), usage{}
	if x.byCutID[s.CutId] == s {
		delete(x.byCutID, s.CutId)
	}
	if x.unready[s.Name] == s {
		delete(x.unready, s.Name)
	}
	for _, d := range s.Disks {
		if x.byDisk[d.Id] = slices.DeleteFunc(x.byDisk[d.Id], func(other *snapshot) bool { return other == s }); len(x.byDisk[d.Id]) == 0 {
			delete(x.byDisk, d.Id)
		}
	}
}

// findOnDisk returns the snapshot of the disk with snapshotID, or nil.
func (x *Index) findOnDisk(diskID, snapshotID uint64) *snapshot {
	if index := slices.IndexFunc(x.byDisk[diskID], func(s *snapshot) bool { return s.Id == snapshotID }); index >= 0 {
		return x.byDisk[diskID][index]
	}
	return nil
}
