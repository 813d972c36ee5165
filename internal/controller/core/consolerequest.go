package core

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
)

// An agent recognizes a repeated console request only within one boot of the guest.
// These records cover the later boots, also after the loss of a host.

// getConsoleRecord returns nil unless request has console input that was sent, possibly to a deleted VM of the same name.
func (c *Core) getConsoleRecord(request *apiv1.ControlGuestRequest) *record.Request {
	saved := c.requests.Get(request.RequestId)
	if request.Action != apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE || saved.GetConsoleInput() == nil {
		return nil
	}
	return saved
}

// saveConsoleRequest belongs in the group that sends request to a host.
func (c *Core) saveConsoleRequest(v *vm, request *apiv1.ControlGuestRequest) {
	if id := request.RequestId; request.Action == apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE && id != 0 && c.requests.Get(id) == nil {
		c.requests.Add(&record.Request{
			Id: id, ObjectId: v.Spec.Id, CreateUnixNs: c.clock.Now().UnixNano(), ConsoleInput: &record.ConsoleInput{StartGrantNumber: v.StartGrantNumber},
		})
	}
}

func (c *Core) saveConsoleResult(request *apiv1.ControlGuestRequest, result *apiv1.GuestStatus) {
	if saved := c.getConsoleRecord(request); saved != nil && saved.ConsoleInput.AcceptedBytes == nil {
		writes.Edit(c.writes, saved).ConsoleInput.AcceptedBytes = new(result.GetAcceptedInputBytes())
		c.writes.Flush()
	}
}

// findConsoleResult returns nil and no error if request may be sent to the owner of v.
func (c *Core) findConsoleResult(v *vm, request *apiv1.ControlGuestRequest) (*apiv1.GuestStatus, error) {
	saved := c.getConsoleRecord(request)
	switch input := saved.GetConsoleInput(); {
	case input == nil:
	case input.AcceptedBytes != nil:
		return &apiv1.GuestStatus{AcceptedInputBytes: *input.AcceptedBytes}, nil
	case saved.ObjectId != v.Spec.Id || input.StartGrantNumber != v.StartGrantNumber:
		return nil, status.Errorf(codes.Aborted, "VM %q was started or created again, and its earlier boot may or may not have received the input", v.Spec.Name)
	}
	return nil, nil
}

// getConsoleLogID differs between the cold starts of v and, since VM ids are random, between VMs of one name.
func (v *vm) getConsoleLogID() uint64 { return v.Spec.Id + uint64(v.StartGrantNumber) }
