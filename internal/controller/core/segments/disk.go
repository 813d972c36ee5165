package segments

import (
	"cmp"
	"fmt"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/summary"
	"drainless/internal/rpc/vdisk"
)

// Disk is a disk's record with the state of its segments.
type Disk struct {
	*record.Disk
	manager *Manager
	// tracked is indexed by segment. It is nil while no segment is tracked.
	tracked   []*segment
	updateID  uint64
	isDeleted bool
	// importBytes is what a running import has reserved on each store.
	importBytes map[*Store]int64
}

// AddDisk saves a new record, and applies what the store nodes have reported of the disk.
func (m *Manager) AddDisk(value *record.Disk) *Disk {
	m.PackSegments(value)
	d := m.LoadDisk(value)
	m.config.Save(value)
	for index := range uint32(d.GetSegmentCount()) {
		// No summary has covered it.
		seg := m.trackSegment(d, index)
		for slot := range seg.getVoters() {
			seg.replicas[slot].replicaState = replicaState{}
		}
		m.queueSegment(seg)
	}
	m.claimOrphans(d)
	return d
}

// RemoveDisk makes the stores delete the data of d. The caller deletes its record.
func (m *Manager) RemoveDisk(d *Disk) {
	d.isDeleted = true
	delete(m.disks, d.Id)
	d.EndImport()
	m.counts.Segments -= d.GetSegmentCount()
	for index := range uint32(d.GetSegmentCount()) {
		seg := m.trackSegment(d, index)
		m.updateMove(seg)
		for _, former := range seg.formerReplicas {
			m.queueDiskDeletion(former.store, d.Id)
		}
		for _, r := range seg.getMembers() {
			m.queueDiskDeletion(r.store, d.Id)
		}
		m.detachSegment(seg)
	}
	m.releaseGroups(d.GroupIds)
	// A waiting call may still build the view of d.
	d.Segments, d.GroupIds, d.Versions = nil, nil, nil
}

// BeginImport reserves space for dataBytes that replace the contents of d, unless it has done so already.
func (d *Disk) BeginImport(dataBytes uint64) error {
	if d.importBytes != nil {
		return nil
	}
	var stores []*Store
	segmentBytes, liveBytes, addedBytes := map[*Store]int64{}, map[*Store]int64{}, map[*Store]int64{}
	for seg := range d.iterateSegments() {
		for _, r := range seg.getVoters() {
			stores = append(stores, r.store)
			segmentBytes[r.store] += int64(d.SegmentBytes)
			liveBytes[r.store] += seg.estimateLiveBytes()
		}
	}
	for _, s := range stores {
		addedBytes[s] = max(min(segmentBytes[s], int64(dataBytes))-liveBytes[s], 0)
		// The stores report a replica's size only to within an eighth.
		if addedBytes[s] > liveBytes[s]/8 && !s.hasSpace(addedBytes[s], newDiskShare) {
			return fmt.Errorf("up to %d more bytes of disk %q would fill store node %s above %.0f%%", addedBytes[s], d.Name, s.Name, 100*newDiskShare)
		}
	}
	d.importBytes = addedBytes
	for s, byteCount := range addedBytes {
		s.reservedBytes += byteCount
	}
	return nil
}

// EndImport releases what BeginImport has reserved.
func (d *Disk) EndImport() {
	for s, byteCount := range d.importBytes {
		s.reservedBytes -= byteCount
	}
	d.importBytes = nil
}

// GetUpdateID returns a digest of the versions of the segments. It is zero while none has changed.
func (d *Disk) GetUpdateID() uint64 { return d.updateID }

// hashVersion returns one segment's term of updateID.
func (d *Disk) hashVersion(index, version uint32) uint64 {
	if version <= 1 {
		return 0
	}
	return summary.HashSegment(d.Id, index, version)
}

// IsInstalled reports whether a quorum of every segment has reported its replica.
func (d *Disk) IsInstalled() bool {
	return d.findDegradedSegment(func(seg *segment) bool {
		return seg.countVoters(func(r *replica) bool { return r.reportedVersion != 0 }) < vdisk.Quorum
	}) == nil
}

// findDegradedSegment returns the first degraded segment that matches, or nil.
func (d *Disk) findDegradedSegment(matches func(*segment) bool) *segment {
	for index := range uint32(d.GetSegmentCount()) {
		if g := d.getGroup(index); d.findTracked(index) == nil && g.degradedCount == 0 && !g.isQueued {
			continue
		}
		if seg := d.getSegment(index); seg.isDegraded && matches(seg) {
			return seg
		}
	}
	return nil
}

// IsDegraded reports whether some segment is.
func (d *Disk) IsDegraded() bool {
	return d.findDegradedSegment(func(*segment) bool { return true }) != nil
}

// DescribeWait returns why requests of d wait, as far as the store nodes' reports show, or "".
func (d *Disk) DescribeWait() string {
	if seg := d.findDegradedSegment(func(seg *segment) bool { return seg.isWaiting }); seg != nil {
		return fmt.Sprintf("segment %d of disk %q has no quorum: %s", seg.index, d.Name, seg.describeProblem())
	}
	return ""
}

// BuildView returns the disk as the operator API shows it, without its VM.
func (d *Disk) BuildView() *apiv1.Disk {
	view := &apiv1.Disk{
		Id: d.Id, Name: d.Name, SizeBytes: d.SizeBytes, CreateUnixNs: d.CreateUnixNs, IsIncomplete: d.IsIncomplete,
		SegmentBytes: d.SegmentBytes, StripeBytes: d.StripeBytes, SegmentCount: uint32(d.GetSegmentCount()), Problem: d.DescribeWait(),
	}
	for seg := range d.iterateSegments() {
		if seg.isWaiting {
			view.WaitingSegmentCount++
		}
		if seg.isDegraded {
			if view.DegradedSegmentCount++; view.DegradedSegmentCount == 1 {
				view.Problem = cmp.Or(view.Problem, seg.describeProblem())
			}
		}
		for _, r := range seg.getMembers() {
			view.Stores = append(view.Stores, r.store.Name)
		}
	}
	slices.Sort(view.Stores)
	view.Stores = slices.Compact(view.Stores)
	return view
}
