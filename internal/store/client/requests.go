package client

import (
	"fmt"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// queueControl queues a control request. If the link is not up, resendControl
// queues it for the next connection.
func (a *Attachment) queueControl(seg *segment, slot int, kind wire.Kind) {
	if m := &seg.members[slot]; m.lane.state == linkUp {
		m.queuedKinds.add(kind)
		m.lane.controlSegments |= 1 << seg.index
		m.lane.markReady(priorityControl)
	}
}

func (a *Attachment) queueControlToAll(seg *segment, kind wire.Kind) {
	for slot := range seg.members {
		a.queueControl(seg, slot, kind)
	}
}

// resendControl queues every control request that a member may have missed.
func (a *Attachment) resendControl(seg *segment, slot int) {
	if a.registration != nil && !a.registration.segments[seg.index].accepted.has(slot) {
		a.queueControl(seg, slot, wire.KindRegister)
	}
	if a.query != nil && !a.query.answered[seg.index].has(slot) || a.isIdleOwner() {
		a.queueControl(seg, slot, wire.KindQuery)
	}
	if a.session != nil {
		a.queueControl(seg, slot, a.session.getFenceKind(seg.index))
	}
}

// deferControl repeats a control request after retryDelay.
func (a *Attachment) deferControl(seg *segment, slot int, kind wire.Kind) {
	seg.members[slot].deferredKinds.add(kind)
	a.armDeadline(&a.retryDeadline, retryDelay)
}

func (a *Attachment) retryDeferred(now time.Duration) {
	for index := range a.segments {
		seg := &a.segments[index]
		for slot := range seg.members {
			for kinds := &seg.members[slot].deferredKinds; *kinds != 0; {
				a.queueControl(seg, slot, kinds.takeFirst())
			}
		}
	}
	if a.session != nil {
		a.session.retryOperations(now)
	}
}

// initializeRequest overwrites message with the fields that every request has.
func (a *Attachment) initializeRequest(message *wire.Message, kind wire.Kind, seg *segment, slot int, seal wire.Seal) {
	if seg.context == nil || seg.context.Seal != seal {
		seg.context.Retire()
		seg.context = &wire.Context{Grant: a.config.Grant, Config: seg.token, Seal: seal, Cuts: seg.cuts}
	}
	*message = wire.Message{
		Kind: kind, Attachment: a.id, Disk: a.grant.Disk, Segment: uint32(seg.index), ConfigVersion: seg.version,
		Context: seg.context,
	}
	if !testhook.IsMutated(testhook.DropOwnerPositions) {
		a.setRequestPosition(message, seg, slot)
	}
}

// appendControlRequest appends nothing if the request has become obsolete.
func (a *Attachment) appendControlRequest(batch []wire.Message, seg *segment, slot int, kind wire.Kind) []wire.Message {
	var message wire.Message
	switch {
	case a.session != nil && a.session.reader != nil:
		return a.session.reader.appendListRequest(batch, seg, slot)
	case kind == wire.KindRegister && a.registration != nil:
		a.initializeRequest(&message, kind, seg, slot, wire.Seal{})
		message.ID = a.registration.id
	case kind == wire.KindQuery && (a.query != nil || a.isIdleOwner()):
		a.initializeRequest(&message, kind, seg, slot, wire.Seal{})
		if a.query != nil {
			message.ID = a.query.id
		}
		if a.isIdleOwner() {
			message.Epoch = a.state.getEpoch()
		}
	case (kind == wire.KindFence || kind == wire.KindCollect) && a.session != nil:
		a.session.buildFenceRequest(&message, seg, slot)
	case a.isIdleOwner():
		a.deferControl(seg, slot, wire.KindQuery)
		return batch
	default:
		return batch
	}
	return append(batch, message)
}

// handleReply discards what answers an earlier configuration, round or session.
func (a *Attachment) handleReply(l *lane, reply *wire.Message) {
	if reply.Kind == wire.KindPing {
		a.handleEchoReply(l, reply)
		return
	}
	if !reply.IsReply() || reply.Disk != a.grant.Disk || int64(reply.Segment) >= int64(len(a.segments)) {
		return
	}
	seg := &a.segments[reply.Segment]
	slots := seg.findSlots(l)
	if reply.Kind.IsData() {
		slots &= seg.dataSlots
	}
	if slots == 0 || reply.ConfigVersion != seg.version {
		return
	}
	// A vote is that of one incarnation. Any other reply is the node's.
	if reply.Status == wire.StatusOK && reply.Kind != wire.KindQuery {
		if voter := slots & seg.findIncarnation(reply.Position.Incarnation); voter != 0 {
			slots = voter
		} else {
			reply.Status = wire.StatusUnavailable
		}
	}
	if reply.Body == nil && (reply.Status != wire.StatusOK || !reply.Kind.IsData()) {
		reply.Body = &emptyBody
	}
	if reply.Status == wire.StatusStaleConfig && a.adoptReportedConfig(seg, reply.Body.Config) {
		return
	}
	for slot := range slots.iterate {
		a.handleMemberReply(seg, slot, reply)
	}
}

func (a *Attachment) handleMemberReply(seg *segment, slot int, reply *wire.Message) {
	if reply.Status != wire.StatusOK {
		a.recordRefusal(&seg.members[slot], reply)
	} else if reply.Kind != wire.KindQuery {
		seg.members[slot].connectionBoot = reply.Position.Boot
	}
	switch {
	case reply.Kind == wire.KindRegister:
		a.handleRegisterReply(seg, slot, reply)
	case reply.Kind == wire.KindQuery:
		a.handleQueryReply(seg, slot, reply)
	case a.session == nil || reply.Epoch != a.session.epoch:
		a.handleStoppedSessionReply(seg, slot, reply)
	case reply.Status == wire.StatusFenced:
		a.depose(reply.Body.State.Fence)
	default:
		a.session.handleReply(seg, slot, reply)
	}
}

var emptyBody wire.Body

func (a *Attachment) adoptReportedConfig(seg *segment, token []byte) bool {
	config, err := a.verifyConfig(token)
	// Only the controller knows whether a recovery with a later time has replaced this one or was abandoned.
	isOtherRecovery := seg.recoveryUnixMs != 0 && config.RecoveryUnixMs != seg.recoveryUnixMs
	if err != nil || int(config.Index) != seg.index || isOtherRecovery || !a.installConfig(&config, token) {
		return false
	}
	queueCallback(a, a.config.OnSegment, token)
	return true
}

func (a *Attachment) depose(fence vdisk.Epoch) {
	testhook.MarkBranch("client.deposed")
	a.startErr = fmt.Errorf("disk %s rejected epoch %s with its fence at %s", a.grant.Disk, a.session.epoch, fence)
	a.stopSession()
	queueCallback(a, a.config.OnDeposed, fence)
}
