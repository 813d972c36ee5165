// Package calls sends the commands that a VM's reconciliation needs. A command is sent once per session
// of its host, for as long as each reconciliation asks for it again. So no step remembers what it has sent.
package calls

import (
	"maps"
	"slices"

	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/writes"
	"drainless/internal/rpc/nodepb"
)

// Dispatcher is the state of one leader's term.
type Dispatcher struct {
	writes        *writes.Group
	clock         *timers.Clock
	getTerm       func() uint64
	lastCommandID uint64
}

// NewDispatcher takes a random lastCommandID, so that a reply to a command of an earlier term matches no call.
func NewDispatcher(group *writes.Group, clock *timers.Clock, getTerm func() uint64, lastCommandID uint64) *Dispatcher {
	return &Dispatcher{writes: group, clock: clock, getTerm: getTerm, lastCommandID: lastCommandID}
}

// NewCommandID returns the id of a command that has a reply.
func (d *Dispatcher) NewCommandID() uint64 {
	d.lastCommandID++
	return d.lastCommandID
}

// Link is the leader's side of one host's sessions.
type Link struct {
	// HostName never changes.
	HostName   string
	dispatcher *Dispatcher
	session    writes.Session
	// unanswered is keyed by command id.
	unanswered map[uint64]*Call
}

// NewLink returns a link without a session.
func (d *Dispatcher) NewLink(hostName string) Link { return Link{HostName: hostName, dispatcher: d} }

// GetSession is zero while the host is disconnected.
func (l *Link) GetSession() writes.Session { return l.session }

// Connect starts a session, after the end of any earlier one.
func (l *Link) Connect(session writes.Session) { l.session = session }

// Disconnect ends the session, and queues the owners of its unanswered calls.
func (l *Link) Disconnect() {
	for _, commandID := range slices.Sorted(maps.Keys(l.unanswered)) {
		l.unanswered[commandID].set.owner.Queue()
	}
	l.session, l.unanswered = 0, nil
}

// IsIdle reports whether no call waits for a reply.
func (l *Link) IsIdle() bool { return len(l.unanswered) == 0 }

// Send delivers command after the current write, unless the host is disconnected.
func (l *Link) Send(command *nodepb.HostCommand) {
	if l.session != 0 {
		command.Term = l.dispatcher.getTerm()
		l.dispatcher.writes.SendToHost(l.session, command)
	}
}

// ApplyReply reports whether reply answers a call, and then queues the owner of that.
func (l *Link) ApplyReply(reply *nodepb.CommandReply) bool {
	answered := l.unanswered[reply.CommandId]
	if answered == nil {
		return false
	}
	delete(l.unanswered, reply.CommandId)
	answered.Reply, answered.ReplyTime = reply, l.dispatcher.clock.Now()
	answered.set.owner.Queue()
	return true
}
