package replica

import (
	"errors"
	"fmt"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// No watermark travels without the cuts below it, and a replica adopts only cuts above its own watermark. So until a
// ready snapshot is deleted, each voter lists its cut or has yet to reach it. See docs/internals/snapshots.md.

// maxDeletedCutCount bounds cutState.deleted.
const maxDeletedCutCount = 2 * vdisk.MaxSnapshotCount

// cutState is a replica's part in the snapshots of its disk.
type cutState struct {
	// all is the result of Engine.ListCuts. It is immutable.
	all []vdisk.Cut
	// deleted has the latest snapshots that are known to be deleted, although a peer or a host may still list them.
	deleted []vdisk.SnapshotID
}

// listCuts returns the cuts that the watermark has reached.
func (s *segment) listCuts() []vdisk.Cut {
	cuts := s.cuts.all
	for len(cuts) > 0 && s.watermark.Less(cuts[len(cuts)-1].Version) {
		cuts = cuts[:len(cuts)-1]
	}
	return cuts
}

func (s *segment) setCuts(cuts []vdisk.Cut) error {
	if err := s.recordMutation(s.node.engine.SetCuts(s.key, cuts)); err != nil {
		return err
	}
	s.cuts.all, s.statePosition = s.node.engine.ListCuts(s.key), s.position
	s.queueReport()
	return nil
}

// listLackingCuts returns those of offered, up to limit, that the replica neither has nor knows to be deleted.
func (s *segment) listLackingCuts(offered []vdisk.Cut, limit vdisk.Version) []vdisk.Cut {
	return slices.DeleteFunc(slices.Clone(offered), func(cut vdisk.Cut) bool {
		return limit.Less(cut.Version) || cut.Snapshot == 0 || slices.Contains(s.cuts.all, cut) || slices.Contains(s.cuts.deleted, cut.Snapshot)
	})
}

// getCutFloor returns the version above which the replica can adopt a cut. The earlier data
// of a learner may be from a log that has lost the record of a watermark.
func (s *segment) getCutFloor() vdisk.Version {
	floor := s.node.engine.GetWatermark(s.key)
	if s.isLearnerCopying() {
		return slices.MaxFunc([]vdisk.Version{floor, s.node.engine.GetHighestSettled(s.key)}, vdisk.Version.Compare)
	}
	return floor
}

func (s *segment) isLearnerCopying() bool { return s.phase == phaseLearning && s.needsCopy() }

// adoptCuts precedes a rise to watermark. offered is in ascending order.
func (s *segment) adoptCuts(offered []vdisk.Cut, watermark vdisk.Version) error {
	if len(offered) == 0 || !s.watermark.Less(offered[len(offered)-1].Version) {
		return nil
	}
	added := s.listLackingCuts(offered, watermark)
	if len(added) > 0 {
		floor := s.getCutFloor()
		added = slices.DeleteFunc(added, func(cut vdisk.Cut) bool { return !floor.Less(cut.Version) })
	}
	if len(added) == 0 {
		return nil
	}
	testhook.MarkBranch("replica.cut-adopted")
	for _, cut := range added {
		s.lag.addWrite(cut.Version) // A cut takes a sequence number.
	}
	return s.setCuts(slices.Concat(s.cuts.all, added))
}

// deleteCuts keeps the replica from adopting snapshots again, and drops their cuts.
func (s *segment) deleteCuts(snapshots []vdisk.SnapshotID) error {
	for _, snapshot := range snapshots {
		if !slices.Contains(s.cuts.deleted, snapshot) {
			s.cuts.deleted = append(s.cuts.deleted[max(len(s.cuts.deleted)+1-maxDeletedCutCount, 0):], snapshot)
		}
	}
	kept := slices.DeleteFunc(slices.Clone(s.cuts.all), func(cut vdisk.Cut) bool { return slices.Contains(snapshots, cut.Snapshot) })
	if len(kept) == len(s.cuts.all) {
		return nil
	}
	return s.setCuts(kept)
}

// DeleteSnapshots drops the cuts of snapshots from the node's replicas of disk. It works on a full node.
func (n *Node) DeleteSnapshots(disk vdisk.ID, snapshots ...vdisk.SnapshotID) (err error) {
	defer n.commitSegments()
	for index := range uint32(vdisk.MaxSegmentCount) {
		if s := n.findSegment(engine.SegmentKey{Disk: disk, Index: index}); s != nil {
			s.mutex.Lock()
			if !s.isDeleted {
				err = errors.Join(err, s.deleteCuts(snapshots))
			}
			s.mutex.Unlock()
		}
	}
	if err != nil {
		return fmt.Errorf("delete snapshots %s of disk %s: %w", snapshots, disk, err)
	}
	return nil
}

// listCutsMissingFrom returns those that source has passed and does not list. It has deleted them, and may no longer have their versions.
func (s *segment) listCutsMissingFrom(source *wire.SegmentState) (missing []vdisk.SnapshotID) {
	for _, cut := range s.cuts.all {
		if !source.Watermark.Less(cut.Version) && !slices.Contains(source.Cuts, cut) {
			missing = append(missing, cut.Snapshot)
		}
	}
	return missing
}

// dropCutsWithoutQuorum follows a catch-up. No reader can use a cut that both other voters have deleted, and no
// peer can repair a version that only such a cut retains. An intact replica keeps it for the operator.
func (s *segment) dropCutsWithoutQuorum() {
	if len(s.corrupt) == 0 || s.phase != phaseVoting || s.config.IsJoint() || !s.hasSearchedVoters() {
		return
	}
	var missing []vdisk.SnapshotID
	for _, cut := range s.cuts.all {
		lackingCount := 0
		for _, result := range s.search.voters {
			if slices.Contains(result.missingCuts, cut.Snapshot) {
				lackingCount++
			}
		}
		if lackingCount >= vdisk.Quorum {
			missing = append(missing, cut.Snapshot)
		}
	}
	if len(missing) > 0 {
		_ = s.deleteCuts(missing) // The next catch-up repeats it.
	}
}

// dropCutsMissingFrom follows each reply of a source on which the replica's completeness depends.
func (s *segment) dropCutsMissingFrom(source *wire.SegmentState) error {
	missing := s.listCutsMissingFrom(source)
	if len(missing) == 0 || testhook.IsMutated(testhook.KeepCutWithoutSource) {
		return nil
	}
	testhook.MarkBranch("replica.cut-dropped")
	return s.deleteCuts(missing)
}

// discardBlocksWithoutCuts empties a learner whose earlier data is past a cut of its source that it lacks, and starts its
// copy again. No read depends on that data, because every quorum has two voters.
func (s *segment) discardBlocksWithoutCuts(source *wire.SegmentState) error {
	if len(source.Cuts) == 0 || !s.isLearnerCopying() || testhook.IsMutated(testhook.KeepLearnerWithoutCut) {
		return nil
	}
	if lacking := s.listLackingCuts(source.Cuts, source.Watermark); len(lacking) == 0 || s.getCutFloor().Less(lacking[0].Version) {
		return nil
	}
	testhook.MarkBranch("replica.learner-emptied")
	// Otherwise two sources that each list an unconfirmed cut of their own would empty the learner in turn.
	if err := s.dropCutsMissingFrom(source); err != nil {
		return err
	}
	if err := s.retireBlocks(); err != nil {
		return err
	}
	s.watermark, s.corrupt, s.cuts.all = vdisk.Version{}, nil, nil
	s.repairRound++
	s.markChanged(true)
	next := s.metadata
	next.wasComplete = false
	return s.saveConfig(&s.config, next)
}

// layerPass takes a transfer through the layers of its source, one after the other from the top.
// The deletion of a cut moves versions down, so this order cannot miss one.
type layerPass struct {
	isPlanned bool
	// floor is the wire.Body.Floor of the requests, and remainingFloors has those of the next layers, the lowest first.
	floor           vdisk.Version
	remainingFloors []vdisk.Version
}

// planLayers takes the cuts of the first reply that follows the unsettled writes.
func (l *layerPass) planLayers(cuts []vdisk.Cut) {
	l.isPlanned, l.remainingFloors = true, []vdisk.Version{{}}
	for _, cut := range cuts {
		l.remainingFloors = append(l.remainingFloors, cut.Version)
	}
	if testhook.IsMutated(testhook.DropRetainedCopy) {
		l.remainingFloors = l.remainingFloors[len(cuts):]
	}
}

// advanceLayer adds the first steps of the next layer, if the transfer has finished the current one.
func (t *transfer) advanceLayer() {
	l := &t.layers
	last := len(l.remainingFloors) - 1
	if !t.isDone() || last < 0 {
		return
	}
	l.floor, l.remainingFloors = l.remainingFloors[last], l.remainingFloors[:last]
	for _, unreadable := range t.unreadableChunks {
		t.steps = append(t.steps, step{kind: wire.KindPullSettled, firstBlock: getChunkStart(unreadable.Chunk)})
	}
	if len(t.steps) == 0 {
		t.steps = append(t.steps, t.pair.segment.newRootComparison())
	}
}
