package core

import (
	"drainless/internal/controller/record"
)

// saveCounterparts keeps a VM and its open attempt in one group. Reports change the attempt
// without a write, so either alone could reach etcd with fields that contradict the other's.
func (c *Core) saveCounterparts() {
	for _, value := range c.writes.ListEditedRecords() {
		var v *vm
		switch value := value.(type) {
		case *record.Vm:
			v = c.vms[value.Spec.Id]
		case *record.Attempt:
			v = c.vms[value.Migration.VmId]
		}
		if v != nil && v.attempt != nil {
			c.writes.Create(v.Vm)
			c.writes.Create(v.attempt.stored)
		}
	}
}
