//go:build testhooks

package simulation

import (
	"time"

	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// copiedSourceRollback takes a source back to before a joint configuration, once a
// learner has copied from it. The source's own reports are late, so only the replies
// of the copy have told the learner of a position that the source has lost.
type copiedSourceRollback struct {
	source  *storetest.Node
	endTime time.Duration
	// learner is the process to which the source has sent copyReply.
	learner   *replica.Node
	copyReply wire.Message
	// isMerged is set once the learner has merged that reply or a later one.
	isMerged, isRolledBack bool
	// bootCheckID is that of the restarted source's latest report to the learner.
	bootCheckID uint64
}

func (w *world) rollBackCopiedSource(source, removed *storetest.Node) bool {
	const duration = time.Second
	w.takeStoreSnapshot(source)
	w.network.cutRoute(source.Name, controllerName, duration)
	w.faults.copiedSource = &copiedSourceRollback{source: source, endTime: w.Now() + duration}
	w.scheduleFaultEnd(duration, func() { w.faults.copiedSource = nil })
	return w.removeNode(removed)
}

// filterPacket accepts a nil receiver.
func (r *copiedSourceRollback) filterPacket(w *world, packet *storetest.Packet) {
	message := &packet.Message
	switch {
	case r == nil || message.Kind < wire.KindWitness:
	case packet.From == r.source.Name:
		r.filterSourcePacket(w, packet)
	case packet.To != r.source.Name || r.learner == nil || w.GetNode(packet.From).Replica != r.learner:
	case !r.isMerged && message.Kind == wire.KindPullSettled && !message.IsReply() &&
		message.Segment == r.copyReply.Segment && message.ConfigVersion == r.copyReply.ConfigVersion:
		r.isMerged = true
		w.Schedule(0, func() { r.rollBack(w) })
	case r.bootCheckID != 0 && message.Kind == wire.KindWitness && message.IsReply() && message.ID == r.bootCheckID && message.Status == wire.StatusOK:
		if r.copyReply.Position.IsAfter(message.Position) {
			w.reportViolation(Membership, "%s has copied from %s at %v, and confirms its rolled-back disk with %v", packet.From, packet.To, r.copyReply.Position, message.Position)
		}
	}
}

func (r *copiedSourceRollback) filterSourcePacket(w *world, packet *storetest.Packet) {
	message, receiver := &packet.Message, w.GetNode(packet.To).Replica
	switch isReport := message.Kind == wire.KindWitness && !message.IsReply(); {
	case isReport && !r.isRolledBack:
		packet.Delay += max(0, r.endTime-w.Now())
	case isReport && receiver == r.learner && message.Position.Incarnation == r.copyReply.Position.Incarnation:
		r.bootCheckID = message.ID
	case r.learner == nil && message.Kind == wire.KindPullUnsettled && message.IsReply() && message.Status == wire.StatusOK:
		r.learner, r.copyReply = receiver, wire.Message{Segment: message.Segment, ConfigVersion: message.ConfigVersion, Position: message.Position}
	}
}

func (r *copiedSourceRollback) rollBack(w *world) {
	config := &w.members.getSegment(r.copyReply.Segment).latest
	if !config.IsJoint() || config.Version != r.copyReply.ConfigVersion || w.faults.storeSnapshotNode != r.source {
		return
	}
	member := config.ListMembers()[len(config.Members)]
	// A catch-up, which follows the copy, is no witness.
	if node := w.findIncarnation(member); node != nil && node.Replica == r.learner && !w.findReport(member, config).IsCopied {
		r.isRolledBack = w.restoreStoreSnapshot(time.Millisecond)
	}
}
