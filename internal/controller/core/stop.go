package core

import (
	"cmp"

	"drainless/internal/controller/record"
)

func (c *Core) requestStop(v *vm) *record.StopRequest {
	v.Stop = cmp.Or(v.Stop, &record.StopRequest{})
	c.save(v.Vm)
	return v.Stop
}

// advanceStop ends the VM's copy once no attempt or cold start can create another.
func (c *Core) advanceStop(v *vm) {
	if report := c.getOwnerReport(v); report.GetState() == copyRunning && (v.attempt == nil || v.attempt.stored.HasArrived) {
		c.requireStop(v, c.getOwner(v), v.Owner.GrantNumber, v.Stop.Force)
	}
	if v.IsActive || v.attempt != nil {
		return
	}
	if target := v.Start.GetTarget(); target != nil {
		h := c.getOrAddHost(target.Host)
		if !h.hasLostBoot(target.BootId) && !c.requireRevocation(v, h, target.GrantNumber+1, false, 0).hasSucceeded() {
			return
		}
		v.HasUnconfirmedCopy = v.HasUnconfirmedCopy || h.IsConfirmedDown
	}
	request := v.Stop
	v.Start, v.Stop, v.IsLost, v.Reason = nil, nil, false, ""
	v.StoppedGrantNumber = v.LastGrantNumber
	c.save(v.Vm)
	if request.DeleteVm {
		c.removeVM(v, request.DeleteDisks)
	}
}
