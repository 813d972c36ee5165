package core

import (
	"time"

	"drainless/internal/controller/core/calls"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/text"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"cmp"
	"fmt"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

const (
	defaultStopTimeout = time.Minute
	maxStopTimeout     = 24 * time.Hour
	// stopReplyDelay is how long a call waits beyond its timeout for the host's account of the failure.
	stopReplyDelay = 500 * time.Millisecond
	// latePowerOffTimeout is how long after a reboot's timeout a power-off still completes it. systemd gives a shutdown as long.
	latePowerOffTimeout = 30 * time.Minute
	stopFailurePrefix   = "the last stop failed: "
)

// StopVM implements the operator API.
func (c *Core) StopVM(request *apiv1.StopVmRequest) (Query[*apiv1.Vm], error) {
	if placeholder := c.findUnknownVM(request.Name); placeholder != nil && request.Force && !request.Restart && placeholder.hasHeldCopy() {
		return c.stopHeldCopies(placeholder, request.Wait), nil
	}
	timeout := min(cmp.Or(time.Duration(request.TimeoutNs), defaultStopTimeout), maxStopTimeout)
	deadline := c.clock.Now().Add(timeout)
	vmID, err := c.mutateVM(request.RequestId, request.Name, func(v *vm) error {
		if timeout < 0 {
			return apicall.NewInvalidError("timeout_ns is %d, expected zero or more", request.TimeoutNs)
		}
		if a := v.attempt; a != nil && a.State == migrationUnresolvable && !request.Force {
			return apicall.NewStateError("VM %q is paused by the unresolvable migration %s and cannot shut down; use force", request.Name, text.FormatID(a.Id))
		}
		if request.Restart {
			if err := cmp.Or(checkStartable(v.Spec), c.checkRestart(v)); err != nil {
				return err
			}
		}
		c.requestStop(v)
		stop := v.edit().Stop
		stop.Restart = request.Restart
		stop.Force, stop.DeadlineUnixNs = stop.Force || request.Force, max(stop.DeadlineUnixNs, deadline.UnixNano())
		return nil
	})
	return c.newVMQuery(vmID, request.Wait, func(v *vm) (bool, error) {
		switch {
		case request.Restart && v.Stop == nil && (!v.mayRun() || v.StopFailure == ""):
			return checkStarted(v)
		case request.Restart && v.Stop == nil:
			return false, status.Errorf(codes.Aborted, "VM %q still runs: %s; %s; `vm reboot %[1]s --force` kills and boots it", request.Name, v.StopFailure, c.describeLatePowerOff(v))
		case v.Stop == nil && v.mayRun():
			return false, status.Errorf(codes.Aborted, "VM %q still runs: %s; `vm stop %s --force` kills it", request.Name, cmp.Or(v.StopFailure, "it was started again"), request.Name)
		case v.Stop != nil && c.clock.IsDeadlineReached(deadline.Add(stopReplyDelay)):
			reason, remedy := c.explainVM(v)
			return false, status.Errorf(codes.Aborted, "VM %q has not stopped within %s, and the stop stays requested: %s; %s",
				request.Name, timeout.Round(time.Second), cmp.Or(reason, "its host has not answered"), cmp.Or(remedy, "`vm show` follows it"))
		}
		c.scheduleReconcile(v, deadline.Add(stopReplyDelay))
		return v.Stop == nil, nil
	}), err
}

// mayRun is also true in a handoff, between the source's release and the destination's first report.
func (v *vm) mayRun() bool { return v.IsActive || v.attempt != nil }

// withdrawStop ends v.Stop while the VM runs. A command that waits for the stop fails with reason.
func (c *Core) withdrawStop(v *vm, reason string) {
	v.edit().Stop, v.edit().Reason, v.edit().StopFailure = nil, reason, reason
}

func (c *Core) describeLatePowerOff(v *vm) string {
	if remaining := time.Unix(0, v.RebootDeadlineUnixNs).Sub(c.clock.Now()); remaining > 0 {
		return fmt.Sprintf("if it powers off within %s, it boots again", remaining.Round(time.Second))
	}
	return "if it powers off later, it stays stopped"
}

// handlePowerOff follows a power-off of the guest for which no stop is pending.
func (c *Core) handlePowerOff(v *vm) {
	if c.clock.Now().UnixNano() >= v.RebootDeadlineUnixNs {
		return
	}
	v.edit().Stop, v.edit().StopFailure, v.edit().RebootDeadlineUnixNs = &record.StopRequest{Restart: true}, "", 0
}

// checkRestart refuses a reboot that would undo a pending stop, or leave the VM stopped.
func (c *Core) checkRestart(v *vm) error {
	switch {
	case v.Stop != nil && !v.Stop.Restart:
		return apicall.NewStateError("VM %q is stopping; once it has stopped, `vm start %[1]s` boots it", v.Spec.Name)
	case !v.IsActive && v.attempt == nil:
		return apicall.NewStateError("VM %q is not running; `vm start %[1]s` boots it", v.Spec.Name)
	}
	if err := c.scheduler.CheckRestart(&v.schedule); err != nil {
		cause := ""
		if owner := c.getOwner(v); owner != nil && owner.IsOutOfService() {
			cause = ", since its host " + owner.Name + " is cordoned"
		}
		return status.Errorf(codes.ResourceExhausted, "VM %q could not start again%s: %v", v.Spec.Name, cause, err)
	}
	return nil
}

func (c *Core) requestStop(v *vm) {
	edited := v.edit()
	edited.Stop, edited.StopFailure, edited.RebootDeadlineUnixNs = cmp.Or(v.Stop, &record.StopRequest{}), "", 0
}

// advanceStop ends the VM's copy once no attempt or cold start can create another.
func (c *Core) advanceStop(v *vm) {
	if report := c.getOwnerReport(v); report.GetState() == copyRunning && (v.attempt == nil || v.attempt.stored.HasArrived) {
		k := v.calls.EnsureStop(&c.getOwner(v).link, v.Owner.GrantNumber, v.Stop)
		if k.Reply.GetError() != "" && !v.Stop.Force && c.clock.IsDeadlineReached(time.Unix(0, v.Stop.DeadlineUnixNs).Add(-calls.RetryDelay)) {
			if v.Stop.Restart {
				// The guest has had its power button pressed, and may only be slow.
				v.edit().RebootDeadlineUnixNs = c.clock.Now().Add(latePowerOffTimeout).UnixNano()
			}
			c.withdrawStop(v, stopFailurePrefix+text.TruncateReason(k.Reply.Error))
			c.vmQueue.Push(v)
		}
	}
	if v.IsActive || v.attempt != nil || v.grants.IsStale() {
		return
	}
	permit, err := v.grants.AuthorizeStop(v.Stop.GetDeleteDisks())
	if c.waitForGrants(v, err) {
		return
	}
	if !c.revokeStartTarget(v) {
		return
	}
	if v.Start != nil || v.StoppedGrantNumber < v.LastGrantNumber {
		v.edit().Start, v.edit().StoppedGrantNumber = nil, max(v.StoppedGrantNumber, v.LastGrantNumber)
	}
	request := v.Stop
	if !request.DeleteDisks && !v.grants.CollectFinalPositions() {
		v.wait = lifecycle.NewWait(lifecycle.WaitForDisks, "waiting for the store nodes to report their positions")
		return
	}
	if request.DeleteVm {
		disks := v.disks
		if c.waitForGrants(v, c.releaseUsedVariablesDisk(v)) {
			return
		}
		// v may be one of the users, so queueing them before the wait would repeat this reconciliation without end.
		c.queueUnrecordedUsers(disks)
	}
	v.edit().Stop, v.edit().IsLost, v.edit().Reason = nil, false, ""
	if v.findChangingDisk() >= 0 {
		c.vmQueue.Push(v) // Its fence has waited for the stop.
	}
	if request.DeleteDisks {
		// After a restore, the store nodes may have reported a snapshot only since the request.
		if err := c.checkDisksDeletable(v); err != nil {
			v.edit().Reason = status.Convert(err).Message()
			return
		}
	}
	if request.DeleteVm {
		if index := v.findChangingDisk(); index >= 0 && v.disks[index].isDetaching() {
			dropDisk(c, v, index) // The operator has asked to keep its data.
		}
		c.removeVM(v, request.DeleteDisks, permit)
	} else if request.Restart {
		v.edit().IsLost = true // If the start fails, nobody has asked for the VM to be stopped.
		c.queueStart(v, "")
	}
}
