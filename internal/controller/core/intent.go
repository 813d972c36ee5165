package core

import (
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/rpc/nodepb"
)

// updateIntent applies the actions of lifecycle.Plan that change the requests of v, and returns the action after those.
func (c *Core) updateIntent(v *vm, isOwnerUndecided bool) lifecycle.Action {
	finishDiskChange(c, v)
	facts := lifecycle.Facts{Owner: v.getOwnerState(c.getOwnerReport(v), isOwnerUndecided), HasOpenAttempt: v.attempt != nil, MayLackStop: v.grants.IsStale() || v.grants.NeedsManualStart()}
	for {
		switch action := lifecycle.Plan(lifecycle.GetIntent(v.Vm), facts); action {
		case lifecycle.CompleteStart:
			v.edit().Start = nil
		case lifecycle.DropMove:
			v.edit().Move = nil
		case lifecycle.RequestRestart:
			if c.restartLostVM(v); v.Start == nil {
				return lifecycle.AwaitReport
			}
		default:
			return domainVM{c, v}.withholdFromWave(action)
		}
	}
}

func (v *vm) getOwnerState(report *nodepb.CopyReport, isUndecided bool) lifecycle.OwnerState {
	switch {
	case isUndecided:
		return lifecycle.OwnerUndecided
	case !v.IsActive && v.IsLost:
		return lifecycle.OwnerLost
	case !v.IsActive:
		return lifecycle.OwnerStopped
	case report.GetState() != copyRunning:
		return lifecycle.OwnerUnconfirmed
	case report.OutgoingAttemptId != 0:
		return lifecycle.OwnerSending
	}
	return lifecycle.OwnerRunning
}
