package core

import (
	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// writeGroup is the part of Core that has the effects of the current atomic group.
type writeGroup struct {
	savedRecords   []record.Record
	deletedRecords []record.Record
	commands       []command
	endedAttempts  []*apiv1.Migration
}

type command struct {
	session Session
	toHost  *nodepb.HostCommand
	toStore *nodepb.StoreCommand
}

// save adds a record, as it is at the end of the group, to the current group.
func (c *Core) save(value record.Record) {
	c.savedRecords = addItem(c.savedRecords, value)
}

// deleteRecord removes a record in the current group, even if the group saves it.
func (c *Core) deleteRecord(value record.Record) {
	c.deletedRecords = append(c.deletedRecords, value)
}

// saveCounterparts keeps a VM and its open attempt in one group. Reports change both without
// a write, so either alone would reach etcd with fields that contradict the other's.
func (c *Core) saveCounterparts() {
	for _, value := range c.savedRecords {
		var v *vm
		switch value := value.(type) {
		case *record.Vm:
			v = c.vms[value.Spec.Id]
		case *record.Attempt:
			v = c.vms[value.Migration.VmId]
		}
		if v != nil && v.attempt != nil {
			c.save(v.Vm)
			c.save(v.attempt.stored)
		}
	}
}

// endGroup emits the group's write and then its commands.
func (c *Core) endGroup() {
	c.saveCounterparts()
	if changeCount := len(c.savedRecords) + len(c.deletedRecords); changeCount > 0 {
		changes := make([]record.Change, 0, changeCount)
		for _, value := range c.savedRecords {
			changes = append(changes, record.Encode(value))
		}
		for _, value := range c.deletedRecords {
			changes = append(changes, record.Change{Key: value.GetKey()})
		}
		c.savedRecords, c.deletedRecords = c.savedRecords[:0], c.deletedRecords[:0]
		c.config.Sink.Write(changes)
	}
	for _, next := range c.commands {
		if next.toHost != nil {
			c.config.Sink.SendToHost(next.session, next.toHost)
		} else {
			c.config.Sink.SendToStore(next.session, next.toStore)
		}
	}
	clear(c.commands)
	c.commands = c.commands[:0]
	for _, migration := range c.endedAttempts {
		c.config.OnAttemptEnded(migration)
	}
	c.endedAttempts = nil
}
