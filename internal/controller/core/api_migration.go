package core

import (
	"cmp"
	"math"
	"slices"

	"drainless/internal/controller/core/attempts"
	"drainless/internal/controller/core/ownership"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/text"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/archive"
	"drainless/internal/controller/record"
)

const (
	defaultMaxAttemptCount = 3
	cancelledMoveReason    = "the request was cancelled"
)

// MigrateVM implements the operator API.
func (c *Core) MigrateVM(request *apiv1.MigrateVmRequest) (Query[*apiv1.MigrateVmResponse], error) {
	requestID := cmp.Or(request.RequestId, c.newID())
	vmID, err := c.mutateVM(requestID, request.Name, func(v *vm) error {
		if err := cmp.Or(apicall.ValidateOptions(request.Options), c.scheduler.CheckThrottleOption(request.Options), c.checkMove(v, request)); err != nil {
			return err
		}
		if c.canSupersedeAttempt(v) {
			c.supersedeAttempt(v)
			c.updateIndexes(v)
		}
		v.requestMove(requestID, request, c.clock.Now())
		return nil
	})
	var archives []*record.Archive
	var failureReason string
	poll := func() (*apiv1.MigrateVmResponse, bool, error) {
		v := c.vms[vmID]
		if v == nil {
			return nil, true, status.Error(codes.NotFound, "the VM has been deleted")
		}
		isOpen := v.attempt != nil && v.attempt.RequestId == requestID
		isUnresolvable := isOpen && v.attempt.State == migrationUnresolvable
		if request.Wait && (isOpen || v.Move.GetRequestId() == requestID) && !isUnresolvable {
			return nil, false, nil
		}
		if v.state == apiv1.VmState_VM_STATE_RUNNING && v.attempt == nil {
			// The view prefers the VM's present condition, which need not be why the request has ended.
			failureReason = cmp.Or(v.Reason, cancelledMoveReason)
		}
		response := &apiv1.MigrateVmResponse{Vm: c.buildVMView(v)}
		response.Attempts, archives = c.attempts.ListByRequest(requestID, c.requests.Get(requestID).GetCreateUnixNs())
		return response, true, nil
	}
	addArchived := func(response *apiv1.MigrateVmResponse, readArchive archive.Reader) (_ *apiv1.MigrateVmResponse, err error) {
		scan := archive.Scan{MaxSequence: math.MaxUint64, MaxCount: math.MaxInt, Matches: func(m *apiv1.Migration) bool { return m.RequestId == requestID }}
		if response.Attempts, err = scan.MergeArchives(response.Attempts, archives, readArchive); err != nil {
			return nil, err
		}
		if request.Wait && !slices.ContainsFunc(response.Attempts, func(m *apiv1.Migration) bool { return m.State == migrationCompleted }) {
			for _, m := range response.Attempts {
				if m.IsSuperseded {
					return nil, status.Errorf(codes.Aborted, "the migration of VM %q was superseded: %s", request.Name, m.Reason)
				}
			}
			return nil, status.Errorf(codes.Aborted, "VM %q did not move: %s", request.Name, cmp.Or(failureReason, response.Vm.Reason, cancelledMoveReason))
		}
		return response, nil
	}
	return Query[*apiv1.MigrateVmResponse]{Topics: []Topic{{VMID: vmID}}, Poll: poll, AddArchived: addArchived}, err
}

func (c *Core) checkMove(v *vm, request *apiv1.MigrateVmRequest) error {
	switch owner := c.getOwner(v); {
	case request.MaxAttemptCount > apicall.MaxAttemptCount:
		return apicall.NewInvalidError("max_attempt_count is %d, expected at most %d", request.MaxAttemptCount, apicall.MaxAttemptCount)
	case (v.attempt != nil || v.Move != nil) && !c.canSupersedeAttempt(v):
		return apicall.NewStateError("VM %q is already migrating", request.Name)
	case v.state != apiv1.VmState_VM_STATE_RUNNING:
		return apicall.NewStateError("VM %q is not running", request.Name)
	case v.Spec.GetLibvirt().GetIsMovedExternally() && !request.Options.GetIsStartedByLibvirt():
		return apicall.NewStateError("VM %q was created with --moved-externally; migrate its domain with libvirt", request.Name)
	case owner.IsUnreachable():
		return apicall.NewStateError("VM %q is on %s, which is disconnected", request.Name, owner.Name)
	case request.Destination == owner.Name:
		return apicall.NewStateError("VM %q is already on %s", request.Name, owner.Name)
	}
	if err := c.scheduler.CheckVMOptions(&v.schedule, request.Options); err != nil {
		return apicall.NewStateError("VM %q: %v", request.Name, err)
	}
	err := c.checkPlacement(v, request.Destination)
	if a := v.attempt; a != nil && status.Code(err) == codes.ResourceExhausted && cmp.Or(request.Destination, a.Source) == a.Source &&
		a.source.IsConnected() && !a.source.IsCordoned {
		return nil // The open attempt still reserves the VM's memory on its source.
	}
	return err
}

func newEndedMigrationError(id uint64) error {
	return apicall.NewStateError("migration %s has already ended", text.FormatID(id))
}

// CancelMigration implements the operator API.
func (c *Core) CancelMigration(request *apiv1.CancelMigrationRequest) (query Query[*apiv1.Migration], err error) {
	a := c.attempts.Get(request.Id)
	if a == nil {
		if query, err = c.GetMigration(&apiv1.GetMigrationRequest{Id: request.Id}); err == nil {
			// For an archived attempt, only the repetition of an applied request succeeds.
			_, err = c.requests.ApplyOnce(request.RequestId, func() (uint64, error) { return 0, newEndedMigrationError(request.Id) })
		}
		return query, err
	}
	cancelledID, err := c.requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		v, hasRetries := c.vms[a.VmId], c.hasRetries(a)
		if ownership.IsFinal(a.State) && !hasRetries {
			return 0, newEndedMigrationError(a.Id)
		}
		if hasRetries {
			v.edit().Move = nil
		}
		c.vmQueue.Push(v)
		if open := v.attempt; open == a || open != nil && hasRetries {
			c.requestCancellation(open)
			return open.Id, nil
		}
		return a.Id, nil
	})
	// The outcome is that of the open retry, which may have released the VM already.
	a = cmp.Or(c.attempts.Get(cancelledID), a)
	return Query[*apiv1.Migration]{Topics: []Topic{{VMID: a.VmId}}, Poll: func() (*apiv1.Migration, bool, error) {
		return c.buildMigrationView(a), !request.Wait || ownership.IsFinal(a.State) || a.isInDoubt(), nil
	}}, err
}

// ResolveMigration implements the operator API.
func (c *Core) ResolveMigration(request *apiv1.ResolveMigrationRequest) (Query[*apiv1.Vm], error) {
	vmID, err := c.requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		a := c.attempts.Get(request.Id)
		switch {
		case a == nil && !c.attempts.IsArchived(request.Id):
			return 0, attempts.NewMissingError(request.Id)
		case !request.Restart:
			return 0, apicall.NewInvalidError("restart must be true: resolving discards the guest's memory and its pending requests")
		case a == nil:
			return 0, apicall.NewStateError("migration %s is not in doubt: it has ended", text.FormatID(request.Id))
		case !a.isInDoubt():
			return 0, apicall.NewStateError("migration %s is not in doubt: its state is %s", text.FormatID(a.Id), a.State)
		}
		v := c.vms[a.VmId]
		if v.Stop != nil {
			return 0, apicall.NewStateError("VM %q is stopping; a forced stop discards its paused copy", a.VmName)
		}
		a.edit().IsDiscardRequested = true
		v.edit().Move = nil
		c.requestStart(v, "")
		return a.VmId, nil
	})
	return c.newVMQuery(vmID, request.Wait, checkStarted), err
}

func (c *Core) buildMigrationView(a *attempt) *apiv1.Migration {
	view := proto.CloneOf(a.Migration)
	view.Reason, view.Remedy = c.explainAttempt(a)
	view.Progress = a.getProgress()
	return view
}
