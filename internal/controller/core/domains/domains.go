// Package domains decides the requests of hosts whose libvirt is about to start or receive the domain of a VM.
// It only admits an ordinary cold start or migration, whose own rules keep the VM on one host.
package domains

import (
	"fmt"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// Action is what the controller does with a request.
type Action uint8

// The values of Action.
const (
	// Wait leaves the request to its next repetition.
	Wait Action = iota
	Refuse
	// Begin records the start or the move.
	Begin
)

// Facts is what is known of the request's VM.
type Facts struct {
	VM *record.Vm
	// Attempt is the open one, or nil.
	Attempt *apiv1.Migration
	// Host has sent the request.
	Host string
	// IsAccepted is set if an earlier repetition has had Begin.
	IsAccepted bool
	// Explanation is the reason that the VM shows.
	Explanation string
	// MayLackGrants is set while the VM's record may be older than its disks.
	MayLackGrants bool
}

// Decide returns the action for request, and the reason for any but Begin.
func Decide(request *nodepb.DomainRequest, facts Facts) (action Action, reason string) {
	switch vm := facts.VM; {
	case vm.Spec.GetLibvirt() == nil:
		return Refuse, fmt.Sprintf("VM %q was not created with --vmm libvirt", vm.Spec.Name)
	case request.IsIncoming:
		return decideMigration(request, facts)
	case !facts.IsAccepted:
		return decideStart(request, facts)
	case vm.Start != nil || vm.IsActive && vm.Owner.Host == facts.Host:
		return Wait, facts.Explanation
	default:
		return Refuse, fmt.Sprintf("VM %q did not start: %s", vm.Spec.Name, facts.Explanation)
	}
}

func decideMigration(request *nodepb.DomainRequest, facts Facts) (action Action, reason string) {
	vm := facts.VM
	switch isOwn := vm.Move.GetRequestId() == request.RequestId || facts.Attempt.GetRequestId() == request.RequestId; {
	case isOwn:
		return Wait, facts.Explanation
	case facts.IsAccepted:
		return Refuse, fmt.Sprintf("VM %q did not move: %s", vm.Spec.Name, vm.Reason)
	case vm.Move != nil || facts.Attempt != nil:
		return Wait, "its previous migration has not ended"
	}
	return Begin, ""
}

func decideStart(request *nodepb.DomainRequest, facts Facts) (action Action, reason string) {
	vm, name := facts.VM, facts.VM.Spec.Name
	switch isRestore := request.SavedImageId != 0; {
	case vm.Stop != nil:
		return Wait, "it is stopping"
	case facts.Attempt != nil:
		return Refuse, fmt.Sprintf("VM %q is migrating from %s to %s; 'drainless vm show %[1]s' has its state", name, facts.Attempt.Source, facts.Attempt.Destination)
	case vm.IsActive:
		return Refuse, fmt.Sprintf("VM %q runs on %s; if that host is down, run 'drainless host confirm-down %[2]s'", name, vm.Owner.Host)
	case vm.Start != nil && (vm.Start.RequestedHost != facts.Host || isRestore):
		return Refuse, fmt.Sprintf("VM %q is already starting on %s; 'drainless vm stop %[1]s' cancels that", name, vm.Start.RequestedHost)
	case isRestore && facts.MayLackGrants:
		return Wait, "the controller does not know yet whether its disks have been used since it was saved"
	case isRestore && (request.SavedImageId != vm.SavedImageId || vm.SavedGrantNumber != vm.LastGrantNumber):
		return Refuse, fmt.Sprintf("the disks of VM %q have been used since this image was saved; remove the image and boot the domain", name)
	}
	return Begin, ""
}
