package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// ErrUnreachable reports that the links to a quorum of some segment are down.
var ErrUnreachable = errors.New("store quorum is unreachable")

// GrantTooLowError reports that a replica knows a grant that is not below this one.
type GrantTooLowError struct{ Highest uint32 }

func (e *GrantTooLowError) Error() string {
	return fmt.Sprintf("the store already knows grant number %d", e.Highest)
}

// Registration is the outcome of Register.
type Registration struct {
	// KnownGrants has the grants that the replicas know, from their fence upward,
	// in ascending order. It includes this one.
	KnownGrants []vdisk.Grant
}

// registration is one round of KindRegister. After it has succeeded, it stays
// until the third replicas have it too.
type registration struct {
	id        uint64
	startTime time.Duration
	segments  []segmentRegistration
	grants    []vdisk.Grant
	// waiters is empty once the round has succeeded.
	waiters []func(Registration, error)
}

type segmentRegistration struct {
	accepted, denied slotSet
	// unused has the members that know no earlier grant and no fence.
	unused slotSet
}

// fenceQuery is one round of KindQuery.
type fenceQuery struct {
	id       uint64
	answered []slotSet
	fence    vdisk.Epoch
	waiters  []func(vdisk.Epoch)
}

// Register makes the grant durable on a quorum of every segment. It fails with
// ErrUnreachable only when links are down, never because the store is slow, and
// with a *GrantTooLowError, also for a grant that an earlier call registered.
// Only replies to requests sent after the call count. If the disk was never
// attached, it also clears the pending recovery. done is not called after Close.
func (a *Attachment) Register(done func(Registration, error)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return
	}
	a.lastRoundID++
	r := &registration{id: a.lastRoundID, startTime: a.client.environment.Now(), segments: make([]segmentRegistration, len(a.segments))}
	a.scheduleStallCheck(r.startTime)
	if a.registration != nil {
		r.waiters = a.registration.waiters
	}
	r.waiters, a.registration = append(r.waiters, done), r
	for index := range a.segments {
		a.queueControlToAll(&a.segments[index], wire.KindRegister)
	}
	a.checkRegistration()
	a.deferNotification()
}

func (a *Attachment) handleRegisterReply(seg *segment, slot int, reply *wire.Message) {
	r := a.registration
	if r == nil || reply.ID != r.id {
		return
	}
	state := &reply.Body.State
	switch reply.Status {
	case wire.StatusOK:
		r.segments[seg.index].accepted.add(slot)
		if state.Fence == 0 && state.LowestGrant == a.grant.Number {
			r.segments[seg.index].unused.add(slot)
		}
		for _, grant := range state.Grants {
			if !slices.Contains(r.grants, grant) {
				r.grants = append(r.grants, grant)
			}
		}
		a.checkRegistration()
	case wire.StatusGrantTooLow:
		a.endRegistration(&GrantTooLowError{Highest: state.GetHighestGrant()})
	case wire.StatusDenied:
		// After a restore of the controllers, a minority may have deleted a disk that the others serve.
		denied := &r.segments[seg.index].denied
		if denied.add(slot); seg.isQuorum(seg.dataSlots &^ *denied) {
			a.checkRegistration()
			return
		}
		a.endRegistration(fmt.Errorf("store node %q refused grant %d of disk %s: %q",
			seg.members[slot].lane.peer.node, a.grant.Number, a.grant.Disk, reply.Body.Reason))
	default:
		a.deferControl(seg, slot, wire.KindRegister)
	}
}

func (a *Attachment) checkRegistration() {
	r := a.registration
	if r == nil || len(r.waiters) == 0 {
		return
	}
	isComplete, isUnused := true, true
	for index, progress := range r.segments {
		seg := &a.segments[index]
		if down := seg.getSlotsInState(linkDown); !seg.isQuorum(progress.accepted | seg.dataSlots&^(down|progress.denied)) {
			a.endRegistration(fmt.Errorf("segment %d of disk %s: %w: no link to %v", index, a.grant.Disk, ErrUnreachable, seg.listNodes(down)))
			return
		}
		isComplete = isComplete && seg.isQuorum(progress.accepted)
		isUnused = isUnused && seg.isQuorum(progress.unused)
	}
	if !isComplete {
		return
	}
	// An earlier owner needed a quorum to register, and every quorum now refuses
	// lower grants, so no write exists and none is in flight.
	if isUnused && a.state.getEpoch() == 0 {
		testhook.MarkBranch("client.never-attached")
		a.state.markRecovered()
	}
	a.endRegistration(nil)
}

func (a *Attachment) endRegistration(err error) {
	r := a.registration
	var result Registration
	if err == nil {
		result.KnownGrants = slices.Clone(r.grants)
		slices.SortStableFunc(result.KnownGrants, func(x, y vdisk.Grant) int { return cmp.Compare(x.Number, y.Number) })
	} else {
		a.registration = nil
	}
	for _, done := range r.waiters {
		a.callbacks = append(a.callbacks, func() { done(result, err) })
	}
	r.waiters = nil
}

// QueryFence reports the highest fence, once every replica whose link is not
// down has answered, or any has a fence of a later grant. done is not called after Close.
func (a *Attachment) QueryFence(done func(vdisk.Epoch)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return
	}
	if a.query == nil {
		a.lastRoundID++
		a.query = &fenceQuery{id: a.lastRoundID, answered: make([]slotSet, len(a.segments))}
		for index := range a.segments {
			a.queueControlToAll(&a.segments[index], wire.KindQuery)
		}
	}
	a.query.waiters = append(a.query.waiters, done)
	a.checkQuery()
	a.deferNotification()
}

func (a *Attachment) handleQueryReply(seg *segment, slot int, reply *wire.Message) {
	if q := a.query; q != nil && reply.ID == q.id {
		q.answered[seg.index].add(slot)
		q.fence = max(q.fence, reply.Body.State.Fence)
		if a.checkQuery(); a.query != nil {
			// A replica with a hung disk keeps the query open, and this fence may rise meanwhile.
			a.deferControl(seg, slot, wire.KindQuery)
		}
	}
}

func (a *Attachment) checkQuery() {
	q := a.query
	if q == nil {
		return
	}
	hasLaterGrant := q.fence.GrantNumber() > a.grant.Number
	for index, answered := range q.answered {
		if seg := &a.segments[index]; !hasLaterGrant && seg.dataSlots&^(answered|seg.getSlotsInState(linkDown)) != 0 {
			return
		}
	}
	a.query = nil
	for _, done := range q.waiters {
		queueCallback(a, done, q.fence)
	}
}

// checkRounds ends the rounds that can get no further reply.
func (a *Attachment) checkRounds() {
	a.checkRegistration()
	a.checkQuery()
	a.advanceProbe()
}
