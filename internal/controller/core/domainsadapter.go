package core

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/domains"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/text"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// domainVM applies package domains to a VM, which is nil if the request names none.
type domainVM struct {
	core *Core
	vm   *vm
}

func (d domainVM) answerRequest(h *host, request *nodepb.DomainRequest) {
	c, v := d.core, d.vm
	if v != nil {
		d.offerImage(request.StoredImage)
	}
	if request.RequestId == 0 {
		return
	}
	answer := &nodepb.DomainAnswer{RequestId: request.RequestId}
	defer h.link.Send(&nodepb.HostCommand{Body: &nodepb.HostCommand_DomainAnswer{DomainAnswer: answer}})
	if v == nil {
		answer.IsRefused, answer.Reason = true, fmt.Sprintf("the lease names the VM %s, which does not exist", text.FormatID(request.VmId))
		return
	}
	facts := domains.Facts{VM: v.Vm, Attempt: v.attempt.GetRecord().GetMigration(), Host: h.Name, IsAccepted: c.requests.Get(request.RequestId) != nil}
	if reason, remedy := c.explainVM(v); remedy == "" {
		facts.Explanation = reason
	} else {
		facts.Explanation = reason + "; " + remedy
	}
	var currentImageID uint64
	facts.CheckImage = sync.OnceValue(func() domains.ImageVerdict {
		verdict := d.checkImage()
		currentImageID = verdict.CurrentID
		return verdict
	})
	action, reason := domains.Decide(request, facts)
	if answer.IsInactive = !v.IsActive && v.Start == nil && v.attempt == nil; request.SavedImageId != 0 && request.SavedImageId == v.SavedImageId {
		answer.SavedDiskStates = v.SavedDiskStates
	}
	answer.IsAccepted, answer.IsRefused, answer.Reason = facts.IsAccepted, action == domains.Refuse, reason
	if action == domains.Begin {
		_, err := c.requests.ApplyOnce(request.RequestId, func() (uint64, error) { return v.Spec.Id, d.beginRequest(h, request, facts) })
		answer.IsAccepted, answer.IsRefused, answer.Reason = err == nil, err != nil, status.Convert(err).Message()
	}
	if answer.IsAccepted && v.Start.GetRequestedHost() == h.Name {
		answer.CurrentImageId = v.Start.CurrentImageId
	} else if action == domains.Refuse {
		answer.CurrentImageId = currentImageID
	}
}

func (d domainVM) beginRequest(h *host, request *nodepb.DomainRequest, facts domains.Facts) error {
	c, v := d.core, d.vm
	if request.IsIncoming {
		move := &apiv1.MigrateVmRequest{Name: v.Spec.Name, Destination: h.Name, MaxAttemptCount: 1, Options: &apiv1.HandoffOptions{IsStartedByLibvirt: true}}
		err := c.checkMove(v, move)
		if err == nil {
			v.requestMove(request.RequestId, move, c.clock.Now())
			c.vmQueue.Push(v)
		}
		return err
	}
	if v.Start == nil { // Otherwise an earlier request of this host has timed out.
		if err := cmp.Or(v.grants.EnsureImportsComplete(), c.checkPlacement(v, h.Name)); err != nil {
			return err
		}
		c.requestStart(v, h.Name)
	}
	v.edit().Start.CurrentImageId, v.edit().Start.FailureCount = facts.CheckImage().CurrentID, 0
	return nil
}

func (v *vm) requestMove(requestID uint64, request *apiv1.MigrateVmRequest, now time.Time) {
	v.edit().Move = &record.MoveRequest{
		RequestId: requestID, Destination: request.Destination, Options: request.Options,
		RemainingAttemptCount: cmp.Or(request.MaxAttemptCount, defaultMaxAttemptCount),
	}
	v.edit().FailedAttemptCount, v.edit().Reason, v.retryTime, v.placementDeadline = 0, "", now, time.Time{}
}

// withholdFromWave returns action, unless that would let a drain move a VM that only the operator's control plane may move.
func (d domainVM) withholdFromWave(action lifecycle.Action) lifecycle.Action {
	v := d.vm
	if action != lifecycle.OfferToWave || !v.Spec.GetLibvirt().GetIsMovedExternally() {
		return action
	}
	if d.core.scheduler.GetDrainingWave(&v.schedule) != nil {
		v.wait = lifecycle.NewWait(lifecycle.WaitForLimit, "waiting for the operator's control plane to migrate its domain")
	}
	return lifecycle.AwaitReport
}

// checkStartable returns an error if only libvirt can start a VM with spec.
func checkStartable(spec *apiv1.VmSpec) error {
	if spec.GetLibvirt() != nil {
		return apicall.NewStateError("libvirt owns VM %q, so only 'virsh start' or 'virsh reboot' boots it", spec.Name)
	}
	return nil
}
