package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// ErrCutInterrupted reports a cut that cannot be taken now, or that will never be confirmed. Another attempt needs a new id.
var ErrCutInterrupted = errors.New("the cut was interrupted")

// cutListing collects the cuts of a segment from a quorum: first in every session, which sends
// no watermark without them, and again to confirm each cut that the session takes.
type cutListing struct {
	isLearned bool
	// pending is the cut to confirm, or zero.
	pending vdisk.Cut
	// answered has the members that have listed their cuts, pending included. listed is the union of their lists.
	answered slotSet
	listed   []vdisk.Cut
}

func (l *cutListing) isOpen() bool { return !l.isLearned || l.pending.Snapshot != 0 }

// setCuts replaces the cuts that the segment's requests carry. cuts is immutable.
func (seg *segment) setCuts(cuts []vdisk.Cut) {
	if !slices.Equal(cuts, seg.cuts) {
		seg.context.Retire()
		seg.cuts, seg.context = cuts, nil
	}
}

// addListedCuts takes a vote at the session's epoch while the listing is open. Two members list
// each ready cut until it is deleted, so the result also forgets the deleted and abandoned ones.
func (s *session) addListedCuts(seg *segment, slot int, reply *wire.Message) {
	state := &s.segments[seg.index]
	l := &state.cuts
	var cuts []vdisk.Cut
	if reply.Flags&wire.FlagHasCuts != 0 {
		if reply.Kind.IsData() {
			if !l.isLearned && !l.answered.has(slot) {
				s.attachment.deferControl(seg, slot, wire.KindFence)
			}
			return
		}
		cuts = reply.Body.State.Cuts
	}
	if l.isLearned && !slices.Contains(cuts, l.pending) {
		return
	}
	for _, cut := range cuts {
		if !slices.Contains(l.listed, cut) {
			l.listed = append(l.listed, cut)
		}
	}
	mutation := testhook.SkipCutLearning
	if l.isLearned {
		mutation = testhook.ConfirmCutOnOneReply
	}
	if l.answered.add(slot); !seg.isQuorum(l.answered) && !testhook.IsMutated(mutation) {
		return
	}
	slices.SortFunc(l.listed, vdisk.Cut.Compare)
	seg.setCuts(l.listed)
	*l = cutListing{isLearned: true}
	s.advanceWatermark(state)
}

// sendReachedCut follows a rise of the watermark from previous, while a cut is pending.
func (s *session) sendReachedCut(state *segmentSession, previous vdisk.Version) {
	if cut := state.cuts.pending.Version; !previous.Less(cut) || state.watermark.Less(cut) {
		return
	}
	for index := range s.segments {
		if &s.segments[index] == state {
			s.attachment.queueControlToAll(&s.attachment.segments[index], wire.KindFence)
		}
	}
}

// UnwrapAttachment returns a. It gives the argument of CutDisks for any type that embeds an Attachment.
func (a *Attachment) UnwrapAttachment() *Attachment { return a }

// PendingCut is a cut across disks that the replicas have yet to confirm.
type PendingCut struct {
	snapshot vdisk.SnapshotID
	sessions []*session
}

// CutDisks takes one crash-consistent cut across attachments of one Client, and supersedes their unconfirmed ones.
// The snapshot has exactly the writes that have been submitted. It drains nothing, and takes constant time per segment.
// A repetition of the latest snapshot returns its cut, and that of an earlier one fails.
func CutDisks(snapshot vdisk.SnapshotID, attachments ...*Attachment) (*PendingCut, error) {
	attachments = slices.SortedFunc(slices.Values(attachments), func(a, b *Attachment) int { return cmp.Compare(a.id, b.id) })
	pending := &PendingCut{snapshot: snapshot}
	for _, a := range attachments {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if reason := a.explainCutRefusal(); reason != "" {
			return nil, fmt.Errorf("%w: disk %s %s", ErrCutInterrupted, a.grant.Disk, reason)
		}
		pending.sessions = append(pending.sessions, a.session)
	}
	// An id names one cut: a replica that drops a second one, which a peer lacks, would drop the first with it.
	if !slices.ContainsFunc(pending.sessions, func(s *session) bool { return s.snapshot != snapshot }) {
		return pending, nil
	}
	if index := slices.IndexFunc(attachments, func(a *Attachment) bool { return a.hasCut(snapshot) }); index >= 0 {
		return nil, fmt.Errorf("%w: disk %s already has a cut of snapshot %s", ErrCutInterrupted, attachments[index].grant.Disk, snapshot)
	}
	for _, s := range pending.sessions {
		s.takeCut(snapshot)
	}
	return pending, nil
}

func (a *Attachment) hasCut(snapshot vdisk.SnapshotID) bool {
	for index := range a.segments {
		if slices.ContainsFunc(a.segments[index].cuts, func(cut vdisk.Cut) bool { return cut.Snapshot == snapshot }) {
			return true
		}
	}
	return false
}

// explainCutRefusal returns "" once every write that is part of the disk's state has a version in the session's epoch, or is settled.
func (a *Attachment) explainCutRefusal() string {
	switch s := a.session; {
	case s == nil:
		return "has no session on this host"
	case !s.isReplayEnded && !testhook.IsMutated(testhook.CutBeforeReplay):
		return "has a device that is stopped, or has not replayed its requests yet"
	case s.unsealedCount > 0 && !testhook.IsMutated(testhook.CutBeforeSeal):
		return "is in recovery"
	case slices.ContainsFunc(s.segments, func(state segmentSession) bool { return !state.cuts.isLearned }):
		return "has a segment without a quorum"
	}
	return ""
}

func (s *session) takeCut(snapshot vdisk.SnapshotID) {
	s.snapshot, s.now = snapshot, s.attachment.client.environment.Now()
	for index := range s.segments {
		seg, state := &s.attachment.segments[index], &s.segments[index]
		state.lastSequence++
		cut, superseded := vdisk.Cut{Snapshot: snapshot, Version: vdisk.Version{Epoch: s.epoch, Sequence: state.lastSequence}}, state.cuts.pending
		seg.setCuts(append(slices.DeleteFunc(slices.Clone(seg.cuts), func(other vdisk.Cut) bool { return other == superseded }), cut))
		state.cuts = cutListing{isLearned: true, pending: cut}
		s.advanceWatermark(state)
	}
}

// CheckProgress reports whether a quorum of every segment has durably listed the cut, in answer to the
// session that took it. It returns ErrCutInterrupted if that can no longer happen.
func (p *PendingCut) CheckProgress() (isReady bool, err error) {
	isReady = true
	for _, s := range p.sessions {
		isConfirmed, err := s.checkCut(p.snapshot)
		if err != nil {
			return false, err
		}
		isReady = isReady && isConfirmed
	}
	return isReady, nil
}

func (s *session) checkCut(snapshot vdisk.SnapshotID) (isConfirmed bool, err error) {
	a := s.attachment
	a.mutex.Lock()
	defer a.mutex.Unlock()
	segments := s.segments
	if testhook.IsMutated(testhook.ConfirmCutOnOneSegment) {
		segments = segments[:1]
	}
	switch {
	case s.snapshot != snapshot:
		return false, fmt.Errorf("%w: disk %s has a later one", ErrCutInterrupted, a.grant.Disk)
	case !slices.ContainsFunc(segments, func(state segmentSession) bool { return state.cuts.isOpen() }):
		return true, nil
	case a.session != s:
		return false, fmt.Errorf("%w: the device of disk %s has stopped or moved", ErrCutInterrupted, a.grant.Disk)
	}
	return false, nil
}
