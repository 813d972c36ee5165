//go:build testhooks

package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/virtio/virtioblk"
)

// oracle checks the promises. Its inputs are what the guests do and see, the
// writes that the replicas accept, and each owner's claim to hold the disk. It
// reads no state of the code under test.
type oracle struct {
	world *world
	// time is logical: it advances with every submission and completion.
	time          uint64
	sectors       [hotSectorCount]register
	pending       []*request
	boots         []*boot
	runningGuests []*guest

	heldEpoch vdisk.Epoch
	// lateWrites has, for each write below heldEpoch, a node that accepted it after the hold.
	lateWrites map[lateWrite]string
	// lastBlockValue is the content of the last whole block that was written.
	lastBlockValue uint64
}

// boot is one life of the guest, from a cold start through all of its handoffs.
type boot struct {
	number    uint64
	stepCount uint64
	// epoch is that of the latest start of its device, or precedes the first.
	epoch vdisk.Epoch
	// endTime is when another boot took the disk for good, or never.
	endTime                uint64
	demand, submittedCount int
	// forcedWriteCount is how many of the next requests are writes of one block.
	forcedWriteCount int
}

// request is a request as the guest sees it. Its id is the time of its submission.
type request struct {
	id                       uint64
	boot                     *boot
	kind                     virtioblk.RequestType
	firstSector, sectorCount int
	// changeIDs has the times at which the guest changed the payload of a write, each to that value.
	changeIDs []uint64
	// onCompletion may be nil.
	onCompletion func()
}

type lateWrite struct {
	segment, configVersion uint32
	epoch, sequence        uint64
}

func (r *request) isWrite() bool {
	return r.kind == virtioblk.TypeWrite || r.kind == virtioblk.TypeWriteZeroes
}

func (r *request) String() string {
	return fmt.Sprintf("request %d of boot %d (type %d, sectors %d to %d)", r.id, r.boot.number, r.kind, r.firstSector, r.firstSector+r.sectorCount-1)
}

func (o *oracle) initialize(w *world) {
	o.world, o.lateWrites = w, map[lateWrite]string{}
	for index := range o.sectors {
		o.sectors[index] = newRegister()
	}
}

func (o *oracle) advanceTime() uint64 {
	o.time++
	return o.time
}

func (o *oracle) getSectors(r *request) []register { return o.sectors[r.firstSector:][:r.sectorCount] }

// recordBoot starts a new boot. It ends the earlier ones at once, unless a wrong
// confirm-down lets one of them run on until the store fences it.
func (o *oracle) recordBoot(hostName string, grantNumber uint32) *boot {
	w := o.world
	created := &boot{number: uint64(len(o.boots) + 1), epoch: vdisk.NewEpoch(grantNumber, 0), endTime: never}
	w.recordEvent("boot %d starts on %s", created.number, hostName)
	w.incrementCount("boot")
	if len(o.boots) > 0 && !w.faults.mayLoseGuest {
		w.reportViolation(SingleRun, "boot %d started on %s, but no fault had destroyed the guest", created.number, hostName)
	}
	if !w.faults.hasWrongConfirmation {
		for _, earlier := range o.boots {
			o.endBoot(earlier)
		}
	}
	o.boots = append(o.boots, created)
	return created
}

// endBoot decides the pending writes of b: each has taken effect by now or never will.
func (o *oracle) endBoot(b *boot) {
	if b.endTime != never {
		return
	}
	b.endTime = o.advanceTime()
	for _, r := range o.pending {
		if r.boot == b && r.isWrite() {
			o.endWrite(r, false)
		}
	}
}

func (o *oracle) endWrite(r *request, isCertain bool) {
	sectors := o.getSectors(r)
	for index := range sectors {
		sectors[index].endWrite(r.id, o.time, isCertain && len(r.changeIDs) == 0)
		for position, id := range r.changeIDs {
			sectors[index].endWrite(id, o.time, isCertain && position == len(r.changeIDs)-1)
		}
	}
}

// dropEndedRequests forgets the requests of ended boots. No such boot may be running.
func (o *oracle) dropEndedRequests() {
	o.pending = slices.DeleteFunc(o.pending, func(r *request) bool { return r.boot.endTime != never })
}

func (o *oracle) recordStart(b *boot, epoch vdisk.Epoch) {
	if o.world.isTraced() {
		o.world.recordEvent("boot %d starts its device at epoch %s", b.number, epoch)
	}
	if epoch.GrantNumber() < b.epoch.GrantNumber() {
		o.world.reportViolation(SingleRun, "a copy of boot %d resumed at epoch %s after the boot had moved on to %s", b.number, epoch, b.epoch)
	} else if epoch <= b.epoch {
		o.world.reportViolation(Fencing, "boot %d started at epoch %s, expected one above %s", b.number, epoch, b.epoch)
	}
	b.epoch = epoch
}

func (o *oracle) recordHold(holder *boot, epoch vdisk.Epoch) {
	if o.world.isTraced() {
		o.world.recordEvent("boot %d holds the disk at epoch %s", holder.number, epoch)
	}
	o.heldEpoch = max(o.heldEpoch, epoch)
	for _, other := range o.boots {
		if other != holder && other.epoch < epoch && holder.endTime == never {
			o.endBoot(other)
		}
	}
	o.world.reachPhase(phaseHeld)
}

func (o *oracle) recordResume(g *guest) {
	w, b := o.world, g.getBoot()
	for _, other := range o.runningGuests {
		if other.getBoot() == b || !w.faults.hasWrongConfirmation {
			w.reportViolation(SingleRun, "boot %d runs on %s while boot %d runs on %s", b.number, g.host.name, other.getBoot().number, other.host.name)
		}
	}
	o.runningGuests = append(o.runningGuests, g)
}

func (o *oracle) recordPause(g *guest) {
	o.runningGuests = slices.DeleteFunc(o.runningGuests, func(other *guest) bool { return other == g })
}

// recordStep detects a copy whose memory is not the latest, and a boot that
// resumes after its successor has started.
func (o *oracle) recordStep(g *guest, b *boot, stepCount uint64) {
	switch w := o.world; {
	case stepCount != b.stepCount:
		w.reportViolation(SingleRun, "boot %d took step %d on %s, expected step %d", b.number, stepCount, g.host.name, b.stepCount)
	case b.endTime != never && !w.faults.hasWrongConfirmation:
		w.reportViolation(SingleRun, "boot %d ran on %s after the start of a later boot", b.number, g.host.name)
	}
	b.stepCount++
}

func (o *oracle) recordSubmission(r *request) {
	r.id = o.advanceTime()
	r.boot.submittedCount++
	o.pending = append(o.pending, r)
	if o.world.isTraced() {
		o.world.recordEvent("guest submits %s", r)
	}
	// A write of an ended boot stays out of the registers, so no read may return it.
	if !r.isWrite() || r.boot.endTime != never {
		return
	}
	var value uint64
	if r.kind == virtioblk.TypeWrite {
		value = r.id
	}
	oldestRead := r.id
	if index := slices.IndexFunc(o.pending, func(other *request) bool { return other.kind == virtioblk.TypeRead }); index >= 0 {
		oldestRead = o.pending[index].id
	}
	sectors := o.getSectors(r)
	for index := range sectors {
		sectors[index].dropOverwritten(oldestRead)
		sectors[index].beginWrite(r.id, value, r.id)
	}
}

// recordCompletion checks a completion. data begins with the payload of a read.
func (o *oracle) recordCompletion(requestID uint64, status virtioblk.Status, data []byte) {
	w := o.world
	index := slices.IndexFunc(o.pending, func(r *request) bool { return r.id == requestID })
	if index < 0 {
		w.reportViolation(ExactlyOnce, "request %d completed twice", requestID)
		return
	}
	r := o.pending[index]
	o.pending = slices.Delete(o.pending, index, index+1)
	o.advanceTime()
	w.addToHash(requestID)
	w.incrementCount("request.completed")
	if r.onCompletion != nil {
		r.onCompletion()
	}
	if w.isTraced() {
		w.recordEvent("guest sees %s complete at logical time %d", r, o.time)
	}
	switch {
	case status == unwrittenStatus:
		w.reportViolation(ExactlyOnce, "%s completed without a status", r)
	case status != virtioblk.StatusOK:
		w.reportViolation(Durability, "%s failed with status %d", r, status)
	case r.kind == virtioblk.TypeFlush:
	case r.id > r.boot.endTime:
		w.reportViolation(Fencing, "%s was submitted after a later boot held the disk, and succeeded", r)
	case r.isWrite():
		o.endWrite(r, true)
		if w.Now() < w.faults.shortRollbackEndTime {
			w.faults.shortRollbackEndTime = 0
			w.scheduleFault(0, w.rollBackLastWrite)
		}
		if r.kind == virtioblk.TypeWrite && r.firstSector%sectorsPerBlock == 0 && r.sectorCount >= sectorsPerBlock {
			o.lastBlockValue = r.id
			if w.Now() < w.faults.lastCommitCorruptionEndTime {
				w.faults.lastCommitCorruptionEndTime = 0
				w.scheduleFault(0, w.corruptLastCommit)
			}
		}
	default:
		o.checkSectors(r, o.getSectors(r), r.firstSector, r.id, o.time, data)
	}
}

// checkSectors checks the data that subject has read between startTime and endTime.
func (o *oracle) checkSectors(subject any, sectors []register, firstSector int, startTime, endTime uint64, data []byte) {
	for index := range sectors {
		sector := data[index*virtioblk.SectorBytes:][:virtioblk.SectorBytes]
		value := binary.LittleEndian.Uint64(sector)
		if !bytes.Equal(sector[8:], sector[:len(sector)-8]) {
			o.world.reportViolation(Durability, "%s returned damaged data in sector %d", subject, firstSector+index)
		} else if !sectors[index].checkRead(value, startTime, endTime) {
			o.world.reportViolation(Durability, "%s returned the data of request %d in sector %d, whose writes are %+v",
				subject, value, firstSector+index, sectors[index].writes)
		}
	}
}

// replicaObserver is the replica.Recorder of one store node.
type replicaObserver struct {
	oracle *oracle
	node   string
	engine *engine.Engine
}

// RecordFence implements replica.Recorder.
func (r *replicaObserver) RecordFence(state vdisk.RecordedReplica) {
	r.oracle.world.members.getSegment(state.Segment).fences[r.engine.GetNodeState().Incarnation] = vdisk.Epoch(state.Fence)
	if w := r.oracle.world; w.isTraced() && w.Cluster != nil {
		w.recordEvent("%s has fence %s in %+v", r.node, vdisk.Epoch(state.Fence), state)
	}
}

// RecordRecovery implements replica.RecoveryRecorder.
func (r *replicaObserver) RecordRecovery(state vdisk.RecordedReplica) {
	fences, incarnation := r.oracle.world.members.getSegment(state.Segment).fences, r.engine.GetNodeState().Incarnation
	fences[incarnation] = max(fences[incarnation], vdisk.Epoch(state.Fence))
}

// RecordWrite implements replica.Recorder. After a hold, only the one voter
// that the fence has not reached may accept an older write.
func (r *replicaObserver) RecordWrite(state vdisk.RecordedReplica, write vdisk.RecordedWrite) {
	o, epoch := r.oracle, vdisk.Epoch(write.Epoch)
	w := o.world
	if w.isTraced() {
		w.recordEvent("%s gets write %s/%d of %d blocks at %d, accepted: %t", r.node, epoch, write.Sequence, write.BlockCount, write.FirstBlock, write.IsAccepted)
	}
	if write.IsAccepted {
		w.members.recordAcceptance(state.Segment, write)
	}
	// A rolled-back node has forgotten its fence until it is detected.
	if !write.IsAccepted || epoch >= o.heldEpoch || w.faults.hasStoreRollback || !w.members.isVoterAtHold(r.node, state, epoch) {
		return
	}
	key := lateWrite{segment: state.Segment, configVersion: state.ConfigVersion, epoch: write.Epoch, sequence: write.Sequence}
	if other, exists := o.lateWrites[key]; exists && other != r.node {
		w.reportViolation(Fencing, "%s and %s accepted a write of epoch %s after epoch %s held the disk", other, r.node, epoch, o.heldEpoch)
	}
	o.lateWrites[key] = r.node
}
