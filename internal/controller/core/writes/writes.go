// Package writes is the only way in which the controller's core changes a record or sends a command.
//
// There is no separate step that saves. A field is assigned through Edit or Set, which add the
// record to the current atomic group:
//
//	writes.Edit(group, host).IsCordoned = true
//	writes.Set(group, host, &host.BootId, hello.BootId)
package writes

import (
	"slices"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// Session identifies one stream of a node. It is never zero and never reused.
type Session uint64

// Sink receives each group's effects.
type Sink interface {
	// Write commits changes atomically, after all earlier writes.
	Write(changes []record.Change)
	// SendToHost and SendToStore deliver a command once all earlier writes are
	// committed, or drop it if the session has ended.
	SendToHost(session Session, command *nodepb.HostCommand)
	SendToStore(session Session, command *nodepb.StoreCommand)
}

// Group collects one atomic write and the effects that must follow it.
type Group struct {
	// Observe, if not nil, gets each record that Flush writes.
	Observe func(record.Record)

	sink           Sink
	savedRecords   []record.Record
	deletedRecords []record.Record
	commands       []command
	callbacks      []func()
}

type command struct {
	session Session
	toHost  *nodepb.HostCommand
	toStore *nodepb.StoreCommand
}

// NewGroup returns an empty group, which is reused after each Flush.
func NewGroup(sink Sink) *Group { return &Group{sink: sink} }

// SetSink completes a group that was created without one.
func (g *Group) SetSink(sink Sink) { g.sink = sink }

// Edit returns value, which the caller may change until the next Flush writes it.
func Edit[R record.Record](group *Group, value R) R {
	group.Create(value)
	return value
}

// Set assigns a field of value, and reports whether that has changed it. Only a change is written.
func Set[F comparable](group *Group, value record.Record, field *F, newValue F) bool {
	if *field == newValue {
		return false
	}
	*field = newValue
	group.Create(value)
	return true
}

// Create writes a new record as it is at the next Flush.
func (g *Group) Create(value record.Record) {
	if !slices.Contains(g.savedRecords, value) {
		g.savedRecords = append(g.savedRecords, value)
	}
}

// Delete removes a record, even if the group also edits it.
func (g *Group) Delete(value record.Record) { g.deletedRecords = append(g.deletedRecords, value) }

// SendToHost sends toHost after the group's write.
func (g *Group) SendToHost(session Session, toHost *nodepb.HostCommand) {
	g.commands = append(g.commands, command{session: session, toHost: toHost})
}

// SendToStore sends toStore after the group's write.
func (g *Group) SendToStore(session Session, toStore *nodepb.StoreCommand) {
	g.commands = append(g.commands, command{session: session, toStore: toStore})
}

// RunAfterWrite calls callback, which must not use the group, at the end of the next Flush.
func (g *Group) RunAfterWrite(callback func()) { g.callbacks = append(g.callbacks, callback) }

// Flush emits the group's write and then its commands, and starts the next group.
func (g *Group) Flush() {
	if changeCount := len(g.savedRecords) + len(g.deletedRecords); changeCount > 0 {
		changes := make([]record.Change, 0, changeCount)
		for _, value := range g.savedRecords {
			if g.Observe != nil {
				g.Observe(value)
			}
			changes = append(changes, record.Encode(value))
		}
		for _, value := range g.deletedRecords {
			changes = append(changes, record.Change{Key: value.GetKey()})
		}
		g.savedRecords, g.deletedRecords = g.savedRecords[:0], g.deletedRecords[:0]
		g.sink.Write(changes)
	}
	for _, next := range g.commands {
		if next.toHost != nil {
			g.sink.SendToHost(next.session, next.toHost)
		} else {
			g.sink.SendToStore(next.session, next.toStore)
		}
	}
	clear(g.commands)
	g.commands = g.commands[:0]
	for _, callback := range g.callbacks {
		callback()
	}
	g.callbacks = nil
}
