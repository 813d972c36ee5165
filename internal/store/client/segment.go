package client

import (
	"math/bits"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// segment is the current configuration of one segment.
type segment struct {
	index          int
	version        uint32
	recoveryUnixMs int64
	blockCount     uint64
	token          []byte
	// members has the voters, then the learner of a joint configuration.
	members []member
	// sharedSlots has the learner and the voter that it replaces, or is empty.
	sharedSlots slotSet
	// dataSlots has the members that get reads and writes: all but a voter whose
	// node is the learner's, since a node has one incarnation at a time.
	dataSlots slotSet
	// fenced has the members that have answered at any epoch of the grant, until they are a quorum.
	fenced   slotSet
	isFenced bool
	// context is the one that the latest request used, or nil.
	context *wire.Context
	// cuts are those that the requests carry.
	cuts []vdisk.Cut
}

type member struct {
	lane        *lane
	incarnation uint64
	// connectionBoot is the boot of its latest vote on the current connection, or zero.
	connectionBoot uint64
	// queuedKinds has the control requests to send, and deferredKinds those that
	// wait for a retry. A request takes its contents when it is sent.
	queuedKinds, deferredKinds kindSet
	refusal                    refusal
}

type kindSet uint16

func (s *kindSet) add(kind wire.Kind) { *s |= 1 << kind }

func (s *kindSet) takeFirst() wire.Kind {
	kind := wire.Kind(bits.TrailingZeros16(uint16(*s)))
	*s &^= 1 << kind
	return kind
}

// installConfig adopts a configuration if it is newer. A quorum counts replies
// of one configuration only, so everything unfinished starts again.
func (a *Attachment) installConfig(config *vdisk.SegmentConfig, token []byte) (isNewer bool) {
	seg := &a.segments[config.Index]
	if config.Version <= seg.version || config.RecoveryUnixMs < seg.recoveryUnixMs {
		return false
	}
	if a.session != nil {
		testhook.MarkBranch("client.configuration-changed")
		a.session.forgetReplies(seg)
	}
	if a.listener != nil {
		a.listener.changedSegments |= 1 << seg.index
	}
	previousMembers := seg.members
	seg.context.Retire()
	*seg = segment{
		index: int(config.Index), version: config.Version, blockCount: wire.GetSegmentBlocks(config), token: slices.Clone(token),
		recoveryUnixMs: config.RecoveryUnixMs, isFenced: seg.isFenced, cuts: seg.cuts,
	}
	a.openMembers(seg, config)
	for _, previous := range previousMembers {
		a.releaseLane(previous.lane)
	}
	if a.registration != nil {
		a.registration.segments[seg.index] = segmentRegistration{}
	}
	if a.query != nil {
		a.query.answered[seg.index] = 0
	}
	for slot := range seg.members {
		a.resendControl(seg, slot)
	}
	if a.session != nil {
		a.session.restartOperations(seg)
		a.scheduleOutageReport()
	}
	a.checkRounds()
	return true
}

func (a *Attachment) openMembers(seg *segment, config *vdisk.SegmentConfig) {
	if a.grant.Snapshot != 0 {
		config.Learner = vdisk.Member{} // Every quorum has two voters, and a reader needs no other member.
	}
	for slot, configured := range config.ListMembers() {
		seg.members = append(seg.members, member{lane: a.acquireLane(configured), incarnation: configured.Incarnation})
		seg.dataSlots.add(slot)
	}
	seg.sharedSlots = slotSet(config.GetSharedMask())
	if config.IsJoint() && config.Learner.Node == config.Members[config.LearnerSlot].Node {
		seg.dataSlots &^= 1 << config.LearnerSlot
	}
}

func (a *Attachment) acquireLane(configured vdisk.Member) *lane {
	index := slices.IndexFunc(a.lanes, func(l *lane) bool { return l.peer.isLinkTo(configured) })
	if index < 0 {
		index = len(a.lanes)
		a.lanes = append(a.lanes, a.client.openLane(a, configured))
	}
	a.lanes[index].memberCount++
	return a.lanes[index]
}

func (a *Attachment) releaseLane(l *lane) {
	if l.memberCount--; l.memberCount == 0 {
		l.isClosed = true
		a.client.closeLane(l)
		a.lanes = slices.DeleteFunc(a.lanes, func(other *lane) bool { return other == l })
	}
}

// setLinkState sends everything that is unanswered on each new connection.
func (a *Attachment) setLinkState(l *lane, state linkState) {
	l.state = state
	a.forgetConnectionBoots(l)
	if state == linkDown {
		l.disconnectTime = a.client.environment.Now()
		l.dequeueAll()
		a.scheduleOutageReport()
		a.checkRounds()
		return
	}
	for index := range a.segments {
		for slot := range a.segments[index].findSlots(l).iterate {
			a.resendControl(&a.segments[index], slot)
			if s := a.session; s != nil && s.segments[index].reportedDownSlots.has(slot) {
				s.reportDownSlots(&a.segments[index])
			}
		}
	}
	if a.session != nil {
		a.session.resendOperations(func(op *operation, slot int) bool { return op.segment.members[slot].lane == l })
	}
	a.advanceProbe()
	l.peer.link.Wake()
}
