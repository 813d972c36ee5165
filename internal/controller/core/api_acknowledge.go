package core

import (
	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/text"
)

// AcknowledgePatch implements the operator API.
func (c *Core) AcknowledgePatch(request *apiv1.AcknowledgePatchRequest) (*apiv1.AcknowledgePatchResponse, error) {
	_, err := c.applyOnce(request.RequestId, func() (uint64, error) {
		hosts, err := c.findMachines(request.Names)
		if err != nil {
			return 0, err
		}
		for _, h := range hosts {
			if err := c.checkAcknowledgement(h, request); err != nil {
				return 0, err
			}
		}
		for _, h := range hosts {
			c.endGroup()
			c.updatePendingReboot(h, request)
			c.applyAcknowledgement(h, request.Failure)
			c.updateReleaseMark(h)
		}
		return 0, nil
	})
	return &apiv1.AcknowledgePatchResponse{}, err
}

func (c *Core) checkAcknowledgement(h *host, request *apiv1.AcknowledgePatchRequest) error {
	isPatching := h.hasOpenHook() || h.Maintenance.GetAwaitsAcknowledgement() || c.scheduler.FindPatchingMember(&h.schedule) != nil ||
		h.isSecondRebootPending() || h.isRebootOutstanding() && request.Failure != ""
	switch {
	case !isPatching && h.schedule.GetMember() == nil && h.Maintenance.GetSuspectReason() != "":
		return apicall.NewStateError("host %s is a suspect: %s; `host uncordon %[1]s` or another patch returns it to service", h.Name, h.Maintenance.SuspectReason)
	case !isPatching && h.schedule.GetMember() != nil && (request.Id == 0 || request.Id == h.WaveId):
		return apicall.NewStateError("host %s has not been reported safe to reboot", h.Name)
	case !isPatching || request.Id != 0 && request.Id != h.Maintenance.WaveId:
		return apicall.NewStateError("host %s is not, or no longer, in the wave", h.Name)
	case request.ClaimId != 0 && request.ClaimId != h.Maintenance.HookClaimId:
		return apicall.NewStateError("claim %s of host %s has already ended", text.FormatID(request.ClaimId), h.Name)
	case request.ClaimId == 0 && c.isHookReported(h):
		return apicall.NewStateError("host %s cannot be acknowledged: %s", h.Name, c.describeOpenHook(h))
	}
	return nil
}

func (c *Core) applyAcknowledgement(h *host, failure string) {
	maintenance := c.editMaintenance(h)
	maintenance.HookClaimId, maintenance.HookRunner = 0, ""
	c.scheduler.OnPatchAcknowledged(&h.schedule, failure)
	// This follows OnPatchAcknowledged, which sets it.
	maintenance.AwaitsAcknowledgement = false
	for _, successor := range c.listSuccessors(h) {
		// A later wave may have released the successor for another patch.
		if successor.Maintenance.WaveId == maintenance.WaveId {
			c.editMaintenance(successor).AwaitsAcknowledgement = false
		}
	}
}
