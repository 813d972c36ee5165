package core

import (
	"strings"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/snapshots"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
)

// Index has the records of disks, VMs and snapshots in the structures that a Core continues. A follower keeps it current,
// since building it takes a large fleet's leader many seconds.
//
// It reads only names, ids, NICs, segments and a snapshot's readiness, so record.MarkRestored may change its records in place.
// The changes of one transaction may come in any order, and a renamed record may then briefly exist twice.
type Index struct {
	writes       *writes.Group
	grants       *grants.Manager
	segments     *segments.Index
	snapshots    *snapshots.Index
	disks        map[uint64]*disk
	disksByName  btree.Map[string, *disk]
	vms          map[uint64]*vm
	vmsByName    btree.Map[string, *vm]
	vmsByNIC     map[nicKey]*vm
	segmentCount int
}

// NewIndex returns an empty Index.
func NewIndex() *Index {
	disks := map[uint64]*disk{}
	x := &Index{writes: writes.NewGroup(nil), grants: &grants.Manager{}, disks: disks, vms: map[uint64]*vm{}, vmsByNIC: map[nicKey]*vm{}}
	x.segments = segments.NewIndex(x.writes)
	x.snapshots = snapshots.NewIndex(func(diskID uint64) int {
		if d := disks[diskID]; d != nil {
			return len(d.Segments)
		}
		return 0
	})
	return x
}

// Put reports whether it has taken ownership of value, which replaces any record of its key.
func (x *Index) Put(value record.Record) bool {
	switch value := value.(type) {
	case *record.Disk:
		stored := x.segments.AddDisk(value)
		d := &disk{Disk: stored, ledger: x.grants.NewLedger(stored)}
		x.disks[d.Id], x.segmentCount = d, x.segmentCount+len(d.Segments)
		x.unlinkDisk(x.disksByName.Load(d.Name, d))
	case *record.Vm:
		v := allocateVM(value, x.writes)
		x.unlinkVM(x.vmsByName.Load(v.Spec.Name, v))
		x.vms[v.Spec.Id] = v
		indexNICs(x.vmsByNIC, v)
	case *record.Snapshot:
		x.snapshots.Put(value)
	default:
		return false
	}
	return true
}

// Delete removes the record of key, if x has it.
func (x *Index) Delete(key string) {
	if name, isDisk := strings.CutPrefix(key, (&record.Disk{}).GetKey()); isDisk {
		x.unlinkDisk(x.disksByName.Delete(name))
	} else if name, isVM := strings.CutPrefix(key, (&record.Vm{}).GetKey()); isVM {
		x.unlinkVM(x.vmsByName.Delete(name))
	} else if name, isSnapshot := strings.CutPrefix(key, (&record.Snapshot{}).GetKey()); isSnapshot {
		x.snapshots.Delete(name)
	}
}

func (x *Index) unlinkDisk(d *disk, exists bool) {
	if !exists {
		return
	}
	x.segments.RemoveDisk(d.Disk)
	if x.segmentCount -= len(d.Segments); x.disks[d.Id] == d {
		delete(x.disks, d.Id)
	}
}

func (x *Index) unlinkVM(v *vm, exists bool) {
	if !exists {
		return
	}
	if unindexNICs(x.vmsByNIC, v); x.vms[v.Spec.Id] == v {
		delete(x.vms, v.Spec.Id)
	}
}

// AppendRecords appends the records that x has taken.
func (x *Index) AppendRecords(records []record.Record) []record.Record {
	for _, d := range x.disksByName.Values() {
		records = append(records, d.Disk.Disk)
	}
	records = x.snapshots.AppendRecords(records)
	for _, v := range x.vmsByName.Values() {
		records = append(records, v.Vm)
	}
	return records
}

// CountRecords returns the number of records that x has taken.
func (x *Index) CountRecords() int {
	return x.disksByName.Len() + x.vmsByName.Len() + x.snapshots.CountRecords()
}

// AddCounts adds its disks, segments and VMs to status.
func (x *Index) AddCounts(status *apiv1.ClusterStatus) {
	status.DiskCount += uint32(x.disksByName.Len())
	status.SegmentCount += uint32(x.segmentCount)
	status.VmCount += uint32(x.vmsByName.Len())
}
