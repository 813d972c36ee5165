package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/text"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/ownership"
)

// explainVM says what keeps the VM from running or moving, and what would end that.
func (c *Core) explainVM(v *vm) (reason, remedy string) {
	if index := slices.IndexFunc(v.reporters, func(h *host) bool { return ownership.IsHeldAfterDamage(h.reports[v.Spec.Id]) }); index >= 0 {
		return fmt.Sprintf("its record on %s is damaged, and its copy there is paused or silent", v.reporters[index].Name),
			fmt.Sprintf("it continues if its guest is seen to run; otherwise `vm stop %[1]s --force` discards that copy, and `vm start %[1]s` boots the VM", v.Spec.Name)
	}
	// A stalled disk is also why the attempt that brought the VM does not finish.
	if v.attempt != nil && v.shownState != apiv1.VmState_VM_STATE_STALLED {
		if reason, remedy = c.explainAttempt(v.attempt); reason != "" {
			return reason, remedy
		}
	}
	if h := c.getShownHost(v); h != nil && !h.IsConnected() {
		return h.Name + " is disconnected and might run the VM", "if its agent is down, start it, because the disks wait for it; otherwise " + machine.DescribeRemedy(h.Name)
	}
	if v.wait.Reason != lifecycle.NotWaiting && v.Start.GetTarget() != nil {
		for _, name := range v.Start.RequiredHosts {
			if h := c.hosts[name]; h != nil && !h.IsConnected() && !h.IsConfirmedDown {
				return name + " is disconnected and might run the VM", machine.DescribeRemedy(name)
			}
		}
	}
	diskWait := c.describeDiskWait(v)
	switch state, condition := v.getCondition(); {
	case v.grants.IsStale() && !v.IsActive && state != apiv1.VmState_VM_STATE_STARTING:
		return c.explainStaleness(v)
	case state == apiv1.VmState_VM_STATE_LOST && v.grants.FindUnrecordedHolder() != "":
		name := v.grants.FindUnrecordedHolder()
		return name + " has a grant of the disk that the records lack, and might run the VM", machine.DescribeRemedy(name)
	case state == apiv1.VmState_VM_STATE_CRASHED:
		if v.FailedAttemptCount > 0 && v.Reason != "" {
			condition += "; " + v.Reason
		}
		return condition, fmt.Sprintf("`vm stop %s --force` and `vm start %s` boot it again", v.Spec.Name, v.Spec.Name)
	case state == apiv1.VmState_VM_STATE_DISCONNECTED:
		return condition, fmt.Sprintf("repair the host's network, or move the VM with `vm migrate %s`", v.Spec.Name)
	case diskWait != "" && condition != "":
		// The host knows which nodes it waits for, and only the controller knows why they fail.
		return condition + "; " + diskWait, grants.QuorumRemedy
	case diskWait != "":
		return diskWait, grants.QuorumRemedy
	case condition != "":
		return condition, ""
	case state == apiv1.VmState_VM_STATE_LOST && v.grants.NeedsManualStart():
		return v.Reason + "; " + outdatedRecordReason, fmt.Sprintf("`vm start %s` starts it from its disks, and `vm stop %[1]s` records it as stopped", v.Spec.Name)
	case state == apiv1.VmState_VM_STATE_LOST && v.AutoRestart && v.wait.Reason == lifecycle.NotWaiting:
		remedy = fmt.Sprintf("it restarts by itself in %s, or at once with `vm start %s`", v.restarts.nextTime.Sub(c.clock.Now()).Round(time.Second), v.Spec.Name)
	case state == apiv1.VmState_VM_STATE_LOST:
		remedy = fmt.Sprintf("`vm start %s` starts it from its disks", v.Spec.Name)
	}
	return cmp.Or(v.wait.Message, v.Reason), remedy
}

// getCondition returns the state to show and, if the owner reports that the guest is not working, why.
func (v *vm) getCondition() (state apiv1.VmState, reason string) {
	index := slices.IndexFunc(v.reporters, func(h *host) bool { return h.Name == v.Owner.GetHost() })
	if index < 0 || !v.IsActive || v.state != apiv1.VmState_VM_STATE_RUNNING {
		return v.state, ""
	}
	switch report := v.reporters[index].reports[v.Spec.Id]; {
	case ownership.IsHeldAfterDamage(report):
		return apiv1.VmState_VM_STATE_STALLED, "its record is damaged"
	case report.GetGuestState() == apiv1.GuestState_GUEST_STATE_CRASHED:
		return apiv1.VmState_VM_STATE_CRASHED, text.TruncateReason(cmp.Or(report.GuestStateDetail, "the guest has crashed"))
	case report.GetDiskStallReason() != "":
		return apiv1.VmState_VM_STATE_STALLED, text.TruncateReason(report.DiskStallReason)
	case report.GetNetworkFault() != "":
		return apiv1.VmState_VM_STATE_DISCONNECTED, text.TruncateReason(report.NetworkFault)
	case report.GetGuestState() == apiv1.GuestState_GUEST_STATE_SUSPENDED:
		return apiv1.VmState_VM_STATE_SUSPENDED, text.TruncateReason(cmp.Or(report.GuestStateDetail, "the guest has suspended itself"))
	}
	return v.state, ""
}

// getStallReason is empty unless the VM is shown as stalled or crashed.
func (v *vm) getStallReason() string {
	if state, reason := v.getCondition(); state != apiv1.VmState_VM_STATE_SUSPENDED {
		return reason
	}
	return ""
}

// explainAttempt says why an attempt failed or what it waits for, and what would end that.
func (c *Core) explainAttempt(a *attempt) (reason, remedy string) {
	if ownership.IsFinal(a.State) {
		return a.Reason, ""
	}
	destination := cmp.Or(a.Destination, "the destination")
	resolve := fmt.Sprintf("`migration resolve %s --restart` discards the paused copy and starts the VM from its disks", text.FormatID(a.Id))
	if c.vms[a.VmId].Stop != nil {
		resolve = fmt.Sprintf("`vm stop %s --force` discards the paused copy", a.VmName)
	}
	isSourceSettled := a.isSourceSettled()
	switch {
	case !isSourceSettled && !a.source.IsConnected():
		return fmt.Sprintf("the source %s is disconnected and has not reported the outcome", a.Source), machine.DescribeRemedy(a.Source)
	case isSourceSettled && a.destination != nil && !a.destination.IsConnected():
		return fmt.Sprintf("the destination %s is disconnected and might run the VM", destination), machine.DescribeRemedy(destination)
	case a.State == migrationUnresolvable:
		return fmt.Sprintf("the VM is paused on %s: %s has lost its record of the attempt, and may have run the VM before that", a.Source, destination), resolve
	case a.State == migrationInDoubt && isSourceSettled:
		return fmt.Sprintf("%s has lost its copy, and %s has yet to say whether it runs the VM", a.Source, destination), ""
	case a.State == migrationInDoubt:
		return fmt.Sprintf("the VM is paused on %s: it was released, and %s has not answered Commit", a.Source, destination),
			"it resolves once the two hosts can communicate; otherwise " + resolve
	case a.State == migrationFinishing && !c.vms[a.VmId].IsActive && !isSourceSettled:
		return fmt.Sprintf("the source %s has no copy and has not reported the outcome, and %s has not reported that it runs the VM", a.Source, destination), ""
	case a.State == migrationFinishing && !a.stored.IsHeld:
		if c.canSupersedeAttempt(c.vms[a.VmId]) {
			remedy = fmt.Sprintf("restore the connection from %s to the store, or move the VM on with `vm migrate %s`", destination, a.VmName)
		}
		return fmt.Sprintf("%s has not reported that a storage quorum has its fence", destination), remedy
	case a.State == migrationFinishing && a.stored.IsFirstStepPending:
		return fmt.Sprintf("the VMM on %s has started the disks, but the guest has taken no step", destination),
			fmt.Sprintf("it ends once that VMM continues; otherwise `vm stop %s --force` ends the VM", a.VmName)
	case a.State == migrationFinishing:
		return fmt.Sprintf("the source %s has not reported the outcome", a.Source), ""
	case a.schedule.IsWaitingForBarrier():
		return "the attempt is prepared and waits for the drain's barrier", ""
	}
	return "", ""
}

// getShownHost returns where the VM is, or nil.
func (c *Core) getShownHost(v *vm) *host {
	switch a := v.attempt; {
	case v.IsActive:
		return c.getOwner(v)
	case v.Start.GetTarget() != nil:
		return c.hosts[v.Start.Target.Host]
	case a != nil && v.state == apiv1.VmState_VM_STATE_RUNNING:
		return a.destination
	case a != nil && v.state == apiv1.VmState_VM_STATE_PAUSED:
		return a.source
	}
	return nil
}

func (c *Core) buildVMView(v *vm) *apiv1.Vm {
	view := &apiv1.Vm{
		Spec: v.Spec, State: v.shownState, GrantNumber: v.Owner.GetGrantNumber(), MigrationCount: v.MigrationCount, CreateUnixNs: v.CreateUnixNs,
		LastHost: v.Owner.GetHost(), AutoRestart: v.AutoRestart, Labels: v.Labels, MaxPauseNs: v.MaxPauseNs, MaxThrottle: v.MaxThrottle,
	}
	if h := c.getShownHost(v); h != nil {
		view.Host, view.IsHostConnected = h.Name, h.IsConnected()
	}
	if v.attempt != nil {
		view.MigrationId = v.attempt.Id
	}
	view.Reason, view.Remedy = c.explainVM(v)
	return view
}
