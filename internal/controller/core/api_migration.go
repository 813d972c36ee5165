package core

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

const (
	defaultMaxAttemptCount = 3
	maxAttemptCount        = 100
	// maxClockSkew is the assumed difference between two leaders' clocks. It only bounds a scan.
	maxClockSkew = time.Minute
)

func validateOptions(options *apiv1.HandoffOptions) error {
	_, isModeKnown := apiv1.HandoffMode_name[int32(options.GetMode())]
	switch {
	case !isModeKnown:
		return newInvalidError("options.mode %d is unknown", options.Mode)
	case options.GetMaxPauseNs() < 0:
		return newInvalidError("options.max_pause_ns is %d, expected zero or more", options.MaxPauseNs)
	case options.GetWaitForBarrier():
		return newInvalidError("options.wait_for_barrier must be false; only a synchronized drain has a barrier")
	}
	return nil
}

// MigrateVM implements the operator API.
func (c *Core) MigrateVM(request *apiv1.MigrateVmRequest) (Query[*apiv1.MigrateVmResponse], error) {
	requestID := cmp.Or(request.RequestId, c.newID())
	vmID, err := c.mutateVM(requestID, request.Name, func(v *vm) error {
		if err := cmp.Or(validateOptions(request.Options), c.checkMove(v, request)); err != nil {
			return err
		}
		v.Move = &record.MoveRequest{
			RequestId: requestID, Destination: request.Destination, Options: request.Options,
			RemainingAttemptCount: cmp.Or(request.MaxAttemptCount, defaultMaxAttemptCount),
		}
		v.FailedAttemptCount, v.Reason, v.retryTime = 0, "", c.now
		c.save(v.Vm)
		return nil
	})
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
		response := &apiv1.MigrateVmResponse{Vm: c.buildVMView(v), Attempts: c.listRequestAttempts(requestID)}
		if request.Wait && !slices.ContainsFunc(response.Attempts, func(m *apiv1.Migration) bool { return m.State == migrationCompleted }) {
			return nil, true, status.Errorf(codes.Aborted, "VM %q did not move: %s", request.Name, cmp.Or(response.Vm.Reason, "the request was cancelled"))
		}
		return response, true, nil
	}
	return Query[*apiv1.MigrateVmResponse]{Topics: []Topic{{vmID: vmID}}, Poll: poll}, err
}

func (c *Core) checkMove(v *vm, request *apiv1.MigrateVmRequest) error {
	switch owner := c.getOwner(v); {
	case request.MaxAttemptCount > maxAttemptCount:
		return newInvalidError("max_attempt_count is %d, expected at most %d", request.MaxAttemptCount, maxAttemptCount)
	case v.attempt != nil || v.Move != nil:
		return newStateError("VM %q is already migrating", request.Name)
	case v.state != apiv1.VmState_VM_STATE_RUNNING:
		return newStateError("VM %q is not running", request.Name)
	case c.isUnreachable(owner):
		return newStateError("VM %q is on %s, which is disconnected", request.Name, owner.Name)
	case request.Destination == owner.Name:
		return newStateError("VM %q is already on %s", request.Name, owner.Name)
	}
	return c.checkPlacement(v, request.Destination)
}

// listRequestAttempts scans the history back to the time of the request.
func (c *Core) listRequestAttempts(requestID uint64) []*apiv1.Migration {
	var views []*apiv1.Migration
	requestUnixNs := c.requests.byID[requestID].GetCreateUnixNs()
	c.attemptHistory.Reverse(func(_ uint64, a *attempt) bool {
		if a.RequestId == requestID {
			views = append(views, c.buildMigrationView(a))
			return a.AttemptNumber > 1
		}
		return a.StartUnixNs > requestUnixNs-int64(maxClockSkew)
	})
	slices.Reverse(views)
	return views
}

func (c *Core) findAttempt(id uint64) (*attempt, error) {
	a := c.attempts[id]
	if a == nil {
		return nil, status.Errorf(codes.NotFound, "migration %s does not exist", formatID(id))
	}
	return a, nil
}

// GetMigration implements the operator API.
func (c *Core) GetMigration(request *apiv1.GetMigrationRequest) (*apiv1.Migration, error) {
	a, err := c.findAttempt(request.Id)
	if err != nil {
		return nil, err
	}
	return c.buildMigrationView(a), nil
}

// CancelMigration implements the operator API.
func (c *Core) CancelMigration(request *apiv1.CancelMigrationRequest) (query Query[*apiv1.Migration], err error) {
	a, err := c.findAttempt(request.Id)
	if err != nil {
		return query, err
	}
	_, err = c.applyOnce(request.RequestId, func() (uint64, error) {
		v := c.vms[a.VmId]
		hasRetries := v != nil && v.Move != nil && v.Move.RequestId == a.RequestId
		if isFinal(a.State) && !hasRetries {
			return 0, newStateError("migration %s has already ended", formatID(a.Id))
		}
		if hasRetries {
			v.Move = nil
			c.save(v.Vm)
		}
		if open := v.attempt; open == a || open != nil && hasRetries {
			open.stored.IsCancelRequested = true
			c.save(open.stored)
		}
		c.vmQueue.push(v)
		return a.Id, nil
	})
	return Query[*apiv1.Migration]{Topics: []Topic{{vmID: a.VmId}}, Poll: func() (*apiv1.Migration, bool, error) {
		return c.buildMigrationView(a), !request.Wait || isFinal(a.State) || a.isInDoubt(), nil
	}}, err
}

// ResolveMigration implements the operator API.
func (c *Core) ResolveMigration(request *apiv1.ResolveMigrationRequest) (Query[*apiv1.Vm], error) {
	vmID, err := c.applyOnce(request.RequestId, func() (uint64, error) {
		a, err := c.findAttempt(request.Id)
		switch {
		case err != nil:
			return 0, err
		case !request.Restart:
			return 0, newInvalidError("restart must be true: resolving discards the guest's memory and its pending requests")
		case !a.isInDoubt():
			return 0, newStateError("migration %s is not in doubt: its state is %s", formatID(a.Id), a.State)
		}
		v := c.vms[a.VmId]
		if v.Stop != nil {
			return 0, newStateError("VM %q is stopping; a forced stop discards its paused copy", a.VmName)
		}
		a.stored.IsDiscardRequested = true
		c.save(a.stored)
		v.Move = nil
		c.requestStart(v, "")
		return a.VmId, nil
	})
	return c.newVMQuery(vmID, request.Wait, checkStarted), err
}

// ListMigrations implements the operator API.
func (c *Core) ListMigrations(request *apiv1.ListMigrationsRequest) (*apiv1.ListMigrationsResponse, error) {
	pageSize, err := getPageSize(request.Page)
	if err != nil {
		return nil, err
	}
	index := &c.attemptHistory
	if request.OnlyOpen || len(request.States) > 0 && !slices.ContainsFunc(request.States, isFinal) {
		index = &c.openAttempts
	}
	scan, firstSequence := index.Ascend, request.AfterSequence
	if request.NewestFirst {
		scan, firstSequence = index.Descend, math.MaxUint64
	}
	if token := request.Page.GetToken(); token != "" {
		if firstSequence, err = strconv.ParseUint(token, 10, 64); err != nil {
			return nil, newInvalidError("page token %.100q is not from a list of migrations", token)
		}
	}
	response := &apiv1.ListMigrationsResponse{}
	scan(firstSequence, func(sequence uint64, a *attempt) bool {
		switch {
		case !matchesFilter(a, request):
			return sequence >= request.AfterSequence
		case len(response.Migrations) == pageSize:
			response.NextPageToken = strconv.FormatUint(sequence, 10)
			return false
		}
		response.Migrations = append(response.Migrations, c.buildMigrationView(a))
		return true
	})
	return response, nil
}

func matchesFilter(a *attempt, filter *apiv1.ListMigrationsRequest) bool {
	return a.Sequence > filter.AfterSequence &&
		(filter.VmName == "" || a.VmName == filter.VmName) &&
		(filter.Host == "" || a.Source == filter.Host || a.Destination == filter.Host) &&
		(filter.DrainId == 0 || a.DrainId == filter.DrainId) &&
		(len(filter.States) == 0 || slices.Contains(filter.States, a.State))
}

func (c *Core) buildMigrationView(a *attempt) *apiv1.Migration {
	view := proto.CloneOf(a.Migration)
	view.Reason, view.Remedy = c.explainAttempt(a)
	return view
}
