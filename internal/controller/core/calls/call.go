package calls

import (
	"slices"
	"time"

	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/writes"
	"drainless/internal/rpc/nodepb"
)

// RetryDelay is the time between a failed command and its repetition.
const RetryDelay = 500 * time.Millisecond

// Kind is the type of a command.
type Kind uint8

// The kinds of command.
const (
	Start Kind = iota
	Stop
	Revoke
	Migrate
	Cancel
	ReleaseBarrier
	UpdateSegments
	ControlGuest
	Describe
	ConfigureDisks
	AddDisk
	RemoveDisk
	SaveSettings
)

// Key identifies a command. A command with other arguments has another key.
type Key struct {
	Link   *Link
	Kind   Kind
	Number uint64
	// IsForced is StopCopy.force, or RevokeGrants.discard_released.
	IsForced bool
}

// Owner is the VM whose reconciliation makes the calls.
type Owner interface {
	// Queue has it reconciled, and QueueAt does so no later than deadline.
	Queue()
	QueueAt(deadline time.Time)
}

// Set has the calls of one VM.
type Set struct {
	clock *timers.Clock
	owner Owner
	vmID  uint64
	calls []*Call
}

// Call is one command and its reply. Only this package writes its fields.
type Call struct {
	Key
	CreateTime, SendTime, ReplyTime time.Time
	// Reply outlasts its session.
	Reply *nodepb.CommandReply

	set        *Set
	isRequired bool
	// session is where it was last sent, and commandID is zero if no reply is expected.
	session   writes.Session
	commandID uint64
}

// NewSet returns an empty set.
func (d *Dispatcher) NewSet(vmID uint64, owner Owner) Set {
	return Set{clock: d.clock, owner: owner, vmID: vmID}
}

// NewCall returns a call that no reconciliation drops.
func (s *Set) NewCall(key Key) *Call { return &Call{Key: key, CreateTime: s.clock.Now(), set: s} }

// Ensure returns the call with key, and keeps it until the next reconciliation.
func (s *Set) Ensure(key Key) *Call {
	index := slices.IndexFunc(s.calls, func(k *Call) bool { return k.Key == key })
	if index < 0 {
		index = len(s.calls)
		s.calls = append(s.calls, s.NewCall(key))
	}
	s.calls[index].isRequired = true
	return s.calls[index]
}

// Find returns the call with key that the last reconciliation has kept, or nil.
func (s *Set) Find(key Key) *Call {
	if index := slices.IndexFunc(s.calls, func(k *Call) bool { return k.Key == key }); index >= 0 {
		return s.calls[index]
	}
	return nil
}

// HasUnanswered reports whether the host's current session has had a command of kind, and has not replied.
func (s *Set) HasUnanswered(kind Kind) bool {
	return slices.ContainsFunc(s.calls, func(k *Call) bool { return k.Kind == kind && k.IsSent() && k.Reply == nil })
}

// ScanRequired yields the calls that the current reconciliation has asked for.
func (s *Set) ScanRequired(yield func(*Call) bool) {
	for _, k := range s.calls {
		if k.isRequired && !yield(k) {
			return
		}
	}
}

// DropUnrequired ends a reconciliation.
func (s *Set) DropUnrequired() {
	s.calls = slices.DeleteFunc(s.calls, func(k *Call) bool {
		if k.isRequired {
			k.isRequired = false
			return false
		}
		delete(k.Link.unanswered, k.commandID)
		return true
	})
}

// IsSent reports whether the host's current session has had the command.
func (k *Call) IsSent() bool { return k.session != 0 && k.session == k.Link.session }

// WasEverSent reports whether any session has had the command.
func (k *Call) WasEverSent() bool { return k.session != 0 }

// HasSucceeded reports whether the host has replied without an error.
func (k *Call) HasSucceeded() bool { return k.Reply != nil && k.Reply.Error == "" }

// MarkSent records that the current session has had the command by other means, or needs none.
func (k *Call) MarkSent() { k.session, k.SendTime = k.Link.session, k.set.clock.Now() }

// SendOnce sends a command that has no reply, unless this session has had it.
func (k *Call) SendOnce(build func() *nodepb.HostCommand) {
	if k.Link.session != 0 && !k.IsSent() {
		k.MarkSent()
		k.Link.Send(build())
	}
}

// SendRequest is SendOnce for a command that has a reply.
func (k *Call) SendRequest(build func() *nodepb.HostCommand) {
	if k.Reply != nil {
		return
	}
	k.SendOnce(func() *nodepb.HostCommand {
		if k.commandID = k.Link.dispatcher.NewCommandID(); k.Link.unanswered == nil {
			k.Link.unanswered = map[uint64]*Call{}
		}
		k.Link.unanswered[k.commandID] = k
		request := build()
		request.CommandId = k.commandID
		return request
	})
}

// SendUntilSuccess repeats a request after each failure.
func (k *Call) SendUntilSuccess(build func() *nodepb.HostCommand) {
	if k.Reply.GetError() != "" && k.set.waitUntil(k.ReplyTime.Add(RetryDelay)) {
		k.Reply, k.session = nil, 0
	}
	k.SendRequest(build)
}

// waitUntil reports whether deadline is reached, and otherwise queues the owner then.
func (s *Set) waitUntil(deadline time.Time) bool {
	s.owner.QueueAt(deadline)
	return s.clock.IsDeadlineReached(deadline)
}
