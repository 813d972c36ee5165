//go:build testhooks

package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/virtio/virtioblk"
)

const (
	diskName   = vmName + "-0"
	readerName = "backup"
	// maxLiveSnapshotCount keeps the deletions frequent.
	maxLiveSnapshotCount = 4
	snapshotReadTimeout  = 2 * time.Second
)

// diskOperator resizes, limits and snapshots the VM's disk, one call at a time, beside the handoffs and their faults.
type diskOperator struct {
	*world
	isCalling, hasEnded bool
	// sizeBytes is the latest size that was requested.
	sizeBytes uint64
	// snapshots has those whose creation has succeeded, and whose deletion was never requested.
	snapshots     []*confirmedSnapshot
	snapshotCount int
}

// confirmedSnapshot is a read of all hot sectors that lasts as long as its creation.
type confirmedSnapshot struct {
	name               string
	startTime, endTime uint64
	sectors            [hotSectorCount]register
	// contents is nil until the first read.
	contents  []byte
	readCount int
}

// runWithDiskOperations creates the disk without some of its hot blocks, which the guest uses once a growth has returned.
func (w *world) runWithDiskOperations() {
	w.unusableSectorCount = sectorsPerBlock
	if w.getSegmentCount() == 1 {
		w.unusableSectorCount *= hotBlockCount - 1
	}
	w.startVM()
	d := &diskOperator{world: w, sizeBytes: w.getUsableBytes()}
	d.scheduleOperation()
	w.moveVMUntil(HandoffsPerSeed)
	d.hasEnded = true
	w.settleCluster(true)
	w.faults.isSettling = true
	w.waitUntil("the last disk operation has ended", func() bool { return !d.isCalling })
	d.checkSettings()
	d.checkAndDeleteSnapshots()
}

func (w *world) getUsableSectorCount() int { return hotSectorCount - w.unusableSectorCount }

func (w *world) getUsableBytes() uint64 {
	return (w.getFirstHotSector() + uint64(w.getUsableSectorCount())) * virtioblk.SectorBytes
}

// clampRequest moves r to the part of the disk that the guest may use.
func (w *world) clampRequest(r *request) {
	r.sectorCount = min(r.sectorCount, w.getUsableSectorCount())
	r.firstSector = min(r.firstSector, w.getUsableSectorCount()-r.sectorCount)
}

func (d *diskOperator) scheduleOperation() {
	d.Schedule(d.DrawDuration(0, drawChoice(d.Scheduler, 5*time.Millisecond, 200*time.Millisecond)), func() {
		if d.scheduleOperation(); d.faults.isSettling {
			d.deleteUnrepairableSnapshots()
		}
		if d.isCalling || d.hasEnded || d.faults.isSettling {
			return
		}
		d.addDemand(2)
		switch draw := d.Random.IntN(20); {
		case draw == 0 || draw < 10 && d.hasLearner():
			d.growDisk()
		case draw == 1:
			d.limitDisk()
		case draw < 8 && len(d.snapshots) > 0:
			d.readSnapshot(drawChoice(d.Scheduler, d.snapshots...))
		case len(d.snapshots) >= maxLiveSnapshotCount:
			d.deleteSnapshot(drawChoice(d.Scheduler, d.snapshots...).name)
		default:
			d.createSnapshot()
		}
	})
}

// startCall is an operator's client: it repeats start in each new term, and passes the answer to finish once that is durable.
func startCall[Response any](d *diskOperator, description string, start func(*core.Core) (core.Query[Response], error), finish func(error)) {
	c := &d.controller
	var term *leaderTerm
	var query core.Query[Response]
	var isReady, isAnswered bool
	var err error
	var poll func(interval time.Duration)
	poll = func(interval time.Duration) {
		if !isAnswered && c.takesCalls() && (term != c.term || !isReady) {
			c.applyInput(func(leader *core.Core) {
				if term != c.term {
					d.recordEvent("operator: %s", description)
					term = c.term
					query, err = start(leader)
				}
				if err == nil {
					_, isReady, err = query.Poll()
				}
			})
			if isReady = isReady || err != nil; isReady {
				c.answerCall(func() { isAnswered = true })
			}
		}
		if !isAnswered {
			d.Schedule(interval, func() { poll(min(2*interval, maxPollInterval)) })
			return
		}
		d.recordEvent("operator: %s: error %v", description, err)
		d.isCalling = false
		finish(err)
	}
	d.isCalling = true
	poll(200 * time.Microsecond)
}

func (d *diskOperator) updateDisk(request *apiv1.UpdateDiskRequest, finish func(error)) {
	request.Name, request.RequestId = diskName, d.Random.Uint64()
	startCall(d, fmt.Sprint("update the disk: ", request.GetSizeBytes(), request.GetMaxIops()), func(leader *core.Core) (core.Query[*apiv1.Disk], error) {
		return leader.UpdateDisk(request)
	}, finish)
}

func (d *diskOperator) hasLearner() bool {
	return slices.ContainsFunc(d.members.segments, func(seg *segmentHistory) bool { return seg.latest.IsJoint() })
}

func (d *diskOperator) growDisk() {
	d.sizeBytes += vdisk.BlockBytes
	hasLearner := d.hasLearner()
	d.updateDisk(&apiv1.UpdateDiskRequest{SizeBytes: new(d.sizeBytes)}, func(err error) {
		// A guest that was wrongly confirmed down is told nothing.
		if err != nil || d.faults.hasWrongConfirmation {
			return
		}
		if d.incrementCount("disk.grown"); hasLearner {
			d.incrementCount("disk.grown-beside-learner")
		}
		for d.unusableSectorCount > 0 && d.getUsableBytes() < d.sizeBytes {
			d.unusableSectorCount -= sectorsPerBlock
		}
		d.addDemand(slotCount)
	})
}

func (d *diskOperator) limitDisk() {
	d.updateDisk(&apiv1.UpdateDiskRequest{MaxIops: new(drawChoice[uint64](d.Scheduler, 0, 500, 5000))}, func(err error) {
		if err == nil {
			d.incrementCount("disk.limited")
		}
	})
}

// checkSettings requires that the running copy gets the size and the limit of the records.
func (d *diskOperator) checkSettings() {
	d.waitUntil("the guest has the settings of the disk", func() bool {
		if !d.isMigratable() || len(d.oracle.runningGuests) != 1 || d.oracle.runningGuests[0].backend == nil {
			return false
		}
		recorded, applied := d.getDisk(), d.oracle.runningGuests[0].backend.files.assignment.Spec.Disks[0]
		return recorded.SizeBytes >= d.getUsableBytes() && applied.SizeBytes == recorded.SizeBytes && applied.MaxIops == recorded.MaxIops
	})
}

func (d *diskOperator) createSnapshot() {
	o := &d.oracle
	d.snapshotCount++
	created := &confirmedSnapshot{name: fmt.Sprint("snapshot-", d.snapshotCount), startTime: o.advanceTime()}
	// A pending read keeps the registers from forgetting what the snapshot may have.
	read := &request{id: created.startTime, boot: &boot{endTime: never}, kind: virtioblk.TypeRead}
	o.pending = append(o.pending, read)
	creation := &apiv1.CreateSnapshotRequest{Name: created.name, VmName: vmName, RequestId: d.Random.Uint64()}
	startCall(d, "create "+created.name, func(leader *core.Core) (core.Query[*apiv1.Snapshot], error) {
		return leader.Snapshots.CreateSnapshot(creation)
	}, func(err error) {
		o.pending = slices.DeleteFunc(o.pending, func(other *request) bool { return other == read })
		if err != nil {
			d.incrementCount("snapshot.failed")
			return
		}
		d.incrementCount("snapshot.created")
		for index := range o.sectors {
			created.sectors[index].writes = slices.Clone(o.sectors[index].writes)
		}
		created.endTime, d.snapshots = o.advanceTime(), append(d.snapshots, created)
	})
}

func (d *diskOperator) deleteSnapshot(name string) {
	d.snapshots = slices.DeleteFunc(d.snapshots, func(other *confirmedSnapshot) bool { return other.name == name })
	d.callAPI("delete "+name, func(leader *core.Core) error {
		_, err := leader.Snapshots.DeleteSnapshot(&apiv1.DeleteSnapshotRequest{Name: name})
		return err
	})
}

// readSnapshot starts a read, unless the leader grants none.
func (d *diskOperator) readSnapshot(taken *confirmedSnapshot) {
	var grant *apiv1.GrantSnapshotResponse
	if !d.callAPI("read "+taken.name, func(leader *core.Core) (err error) {
		grant, err = leader.Snapshots.GrantSnapshot(&apiv1.GrantSnapshotRequest{Name: taken.name, DiskName: diskName}, readerName)
		return err
	}) {
		return
	}
	d.controller.answerCall(func() {
		process := d.NewHost(vdisk.GetOperatorHolder(readerName))
		d.Schedule(snapshotReadTimeout, process.Crash)
		reader, err := process.Client.OpenSnapshot(grant.Grant, grant.Segments, func(finished []*vdisk.Request) {
			if d.checkError("read "+taken.name, finished[0].Err) {
				d.checkContents(taken, finished[0].Data.Bytes)
			}
		})
		if firstBlock := d.getFirstHotSector() / sectorsPerBlock; d.checkError("open "+taken.name, err) {
			reader.SubmitRead(&vdisk.Request{FirstBlock: firstBlock, BlockCount: uint32(min(grant.SizeBytes/vdisk.BlockBytes-firstBlock, hotBlockCount))})
		}
	})
}

// checkContents takes the sectors beyond the snapshot's size for zeros.
func (d *diskOperator) checkContents(taken *confirmedSnapshot, data []byte) {
	contents := make([]byte, hotSectorCount*virtioblk.SectorBytes)
	copy(contents, data)
	if taken.contents == nil {
		d.oracle.checkSectors(taken.name, taken.sectors[:], 0, taken.startTime, taken.endTime, contents)
	} else if !bytes.Equal(contents, taken.contents) {
		d.reportViolation(Durability, "%s has other contents than at its first read", taken.name)
	}
	taken.contents = contents
	taken.readCount++
	d.incrementCount("snapshot.read")
}

// listSnapshots returns nil while there is no leader.
func (d *diskOperator) listSnapshots() []*apiv1.Snapshot {
	if d.controller.core == nil {
		return nil
	}
	response, err := d.controller.core.Snapshots.ListSnapshots(&apiv1.ListSnapshotsRequest{})
	d.checkError("list the snapshots", err)
	return response.GetSnapshots()
}

// deleteUnrepairableSnapshots follows the documentation: no peer can repair the blocks that only an unconfirmed cut retains.
func (d *diskOperator) deleteUnrepairableSnapshots() {
	for _, listed := range d.listSnapshots() {
		if listed.State == apiv1.SnapshotState_SNAPSHOT_STATE_UNKNOWN && listed.ReplicaCount < vdisk.Quorum && strings.Contains(d.getDisk().Problem, "no intact copy") {
			d.deleteSnapshot(listed.Name)
		}
	}
}

// getDisk requires a leader.
func (d *diskOperator) getDisk() *apiv1.Disk {
	response, _ := d.controller.core.ListDisks(&apiv1.ListDisksRequest{})
	return response.Disks[0]
}

// checkAndDeleteSnapshots requires that each snapshot can be read, also after a restore has lost its record, and that no cut outlasts the deletions.
func (d *diskOperator) checkAndDeleteSnapshots() {
	for _, taken := range d.snapshots {
		readCount := taken.readCount
		d.waitUntil(taken.name+" is read", func() bool {
			d.readSnapshot(taken)
			return d.RunUntil(snapshotReadTimeout, func() bool { return taken.readCount > readCount })
		})
	}
	d.waitUntil("no voter has a cut", func() bool {
		for _, listed := range d.listSnapshots() {
			d.deleteSnapshot(listed.Name)
		}
		return !slices.ContainsFunc(d.members.segments, d.hasCut)
	})
}

func (d *diskOperator) hasCut(seg *segmentHistory) bool {
	return slices.ContainsFunc(seg.latest.Members[:], func(member vdisk.Member) bool {
		node := d.findIncarnation(member)
		return node != nil && len(node.Engine.ListCuts(engine.SegmentKey{Disk: seg.latest.Disk, Index: seg.latest.Index})) > 0
	})
}
