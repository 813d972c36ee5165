package core

import (
	"cmp"
	"fmt"

	apiv1 "drainless/api/v1"
)

func describeReturnOrConfirmation(name string) string {
	return fmt.Sprintf("restore its connection or, once %s is certainly powered off, run `host confirm-down %s`", name, name)
}

// explainVM says what keeps the VM from running or moving, and what would end that.
func (c *Core) explainVM(v *vm) (reason, remedy string) {
	if v.attempt != nil {
		if reason, remedy = c.explainAttempt(v.attempt); reason != "" {
			return reason, remedy
		}
	}
	if h := c.getShownHost(v); h != nil && !h.isConnected() {
		return h.Name + " is disconnected and might run the VM", describeReturnOrConfirmation(h.Name)
	}
	if v.waitReason != "" && v.Start.GetTarget() != nil {
		for _, name := range v.Start.RequiredHosts {
			if h := c.hosts[name]; h != nil && !h.isConnected() && !h.IsConfirmedDown {
				return name + " is disconnected and might run the VM", describeReturnOrConfirmation(name)
			}
		}
	}
	if v.state == apiv1.VmState_VM_STATE_LOST {
		remedy = fmt.Sprintf("`vm start %s` starts it from its disks", v.Spec.Name)
	}
	return cmp.Or(v.waitReason, v.Reason), remedy
}

// explainAttempt says why an attempt failed or what it waits for, and what would end that.
func (c *Core) explainAttempt(a *attempt) (reason, remedy string) {
	if isFinal(a.State) {
		return a.Reason, ""
	}
	destination := cmp.Or(a.Destination, "the destination")
	resolve := fmt.Sprintf("`migration resolve %s --restart` discards the paused copy and starts the VM from its disks", formatID(a.Id))
	if c.vms[a.VmId].Stop != nil {
		resolve = fmt.Sprintf("`vm stop %s --force` discards the paused copy", a.VmName)
	}
	isSourceSettled := a.Result != nil || a.source.hasLostBoot(a.stored.SourceBootId)
	switch {
	case !isSourceSettled && !a.source.isConnected():
		return fmt.Sprintf("the source %s is disconnected and has not reported the outcome", a.Source), describeReturnOrConfirmation(a.Source)
	case isSourceSettled && a.destination != nil && !a.destination.isConnected():
		return fmt.Sprintf("the destination %s is disconnected and might run the VM", destination), describeReturnOrConfirmation(destination)
	case a.State == migrationUnresolvable:
		return fmt.Sprintf("the VM is paused on %s: %s has lost its record of the attempt, and may have run the VM before that", a.Source, destination), resolve
	case a.State == migrationInDoubt && isSourceSettled:
		return fmt.Sprintf("%s has lost its copy, and %s has yet to say whether it runs the VM", a.Source, destination), ""
	case a.State == migrationInDoubt:
		return fmt.Sprintf("the VM is paused on %s: it was released, and %s has not answered Commit", a.Source, destination),
			"it resolves once the two hosts can communicate; otherwise " + resolve
	case a.State == migrationFinishing && !a.stored.IsHeld:
		return fmt.Sprintf("%s has not reported that a storage quorum has its fence", destination), ""
	case a.State == migrationFinishing:
		return fmt.Sprintf("the source %s has not reported the outcome", a.Source), ""
	case a.slot == slotPrepared:
		return "the attempt is prepared and waits for the drain's barrier", ""
	}
	return "", ""
}
