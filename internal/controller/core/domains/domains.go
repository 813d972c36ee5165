// Package domains decides the requests of hosts whose libvirt is about to start or receive the domain of a VM.
// It only admits an ordinary cold start or migration, whose own rules keep the VM on one host.
package domains

import (
	"cmp"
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
	// CheckImage is called only for a VM without a copy, and may ask the store nodes.
	CheckImage func() ImageVerdict
}

// ImageVerdict says whether the saved image of a VM has its disks' last write. The zero value says no.
type ImageVerdict struct {
	// CurrentID is the id of the image that has, or zero.
	CurrentID uint64
	// IsUndecided is set while the answer needs a node. Reason, which may be empty, explains a zero CurrentID.
	IsUndecided bool
	Reason      string
}

// NewUndecidedVerdict returns the verdict that waits for reason.
func NewUndecidedVerdict(reason string) ImageVerdict {
	return ImageVerdict{IsUndecided: true, Reason: reason}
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
	switch {
	case vm.Stop != nil:
		return Wait, "it is stopping"
	case facts.Attempt != nil:
		return Refuse, fmt.Sprintf("VM %q is migrating from %s to %s; 'drainless vm show %[1]s' has its state", name, facts.Attempt.Source, facts.Attempt.Destination)
	case vm.IsActive:
		return Refuse, fmt.Sprintf("VM %q runs on %s; if that host is down, run 'drainless host confirm-down %[2]s'", name, vm.Owner.Host)
	case vm.Start != nil && vm.Start.RequestedHost != facts.Host:
		return Refuse, fmt.Sprintf("VM %q is already starting on %s; 'drainless vm stop %[1]s' cancels that", name, vm.Start.RequestedHost)
	case vm.Start.GetTarget() != nil && (request.SavedImageId != 0 || vm.SavedImageId != 0):
		return Wait, "a try of an earlier start has not ended"
	case vm.Start.GetTarget() != nil:
		return Begin, ""
	}
	switch isRestore, image := request.SavedImageId != 0, facts.CheckImage(); {
	// A boot waits too, so that its failure keeps the image. It needs the same nodes.
	case image.IsUndecided:
		return Wait, image.Reason
	case isRestore && image.CurrentID != 0 && request.SavedImageId != image.CurrentID:
		return Refuse, fmt.Sprintf("either the disks of VM %q have been used since this image was saved, or its XML lacks its id; only if no image was saved later, give it the image id %016x in the <metadata> of its XML", name, image.CurrentID)
	case isRestore && request.SavedImageId != image.CurrentID:
		return Refuse, cmp.Or(image.Reason, fmt.Sprintf("the disks of VM %q have been used since this image was saved; remove the image and boot the domain", name))
	}
	return Begin, ""
}
