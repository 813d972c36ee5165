package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/bench/inject"
	"drainless/internal/testing/scenario"
)

const (
	createConcurrency = 64
	pollInterval      = 50 * time.Millisecond
	// guestPollSpacing bounds the rate of status calls over all VMs.
	guestPollSpacing = 250 * time.Microsecond
)

// createVMs returns once every guest has booted.
func (run *coordinator) createVMs(ctx context.Context) error {
	run.progress.printLine("creating %d VMs", len(run.vms))
	ctx, markProgress, stop := startWatchdog(ctx, run.stallTimeout)
	defer stop()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(createConcurrency)
	var createdCount atomic.Int64
	for _, vm := range run.vms {
		group.Go(func() error {
			if err := run.createVM(groupCtx, vm); err != nil {
				return fmt.Errorf("create %s: %w", vm.Spec.Name, explainError(ctx, err))
			}
			markProgress()
			run.progress.printUpdate("created %d of %d VMs", createdCount.Add(1), len(run.vms))
			return nil
		})
	}
	return group.Wait()
}

func (run *coordinator) createVM(ctx context.Context, vm scenario.VM) error {
	if vm.RootDiskName != "" {
		if err := run.machines.local.ImportDisk(ctx, run.options.Config, vm.RootDiskName, scenario.RootImageName); err != nil {
			return err
		}
	}
	request := &apiv1.CreateVmRequest{Spec: vm.Spec, Host: inject.NewNode(pki.RoleHost, vm.HostIndex).Name, Wait: true}
	for isRetry := run.isResumed; ; isRetry = true {
		_, err := run.client.CreateVm(ctx, request)
		if isRetry && status.Code(err) == codes.AlreadyExists {
			// If its first boot has failed, the operator loop starts the VM again.
			return nil
		}
		if err == nil || !run.options.HasExternalFaults || clock.Sleep(ctx, time.Second) != nil {
			return err
		}
	}
}

// driveGuests sends action to every guest until it reports at least phase. A
// guest that fails does not hold up the others, and the error describes the first.
func (run *coordinator) driveGuests(ctx context.Context, action apiv1.GuestAction, phase apiv1.GuestPhase, stage string) error {
	ctx, markProgress, stop := startWatchdog(ctx, run.stallTimeout)
	defer stop()
	errs := make([]error, len(run.standins))
	var doneCount atomic.Int64
	var calls sync.WaitGroup
	for index, vm := range run.standins {
		calls.Go(func() {
			errs[index] = run.driveGuest(ctx, vm.Spec.Name, action, phase, func() {
				markProgress()
				run.progress.printUpdate("%s: %d of %d VMs are done", stage, doneCount.Load(), len(run.standins))
			})
			if errs[index] == nil {
				doneCount.Add(1)
			}
		})
	}
	calls.Wait()
	for _, err := range errs {
		if err != nil {
			return fmt.Errorf("%s: %d of %d VMs are not done: %w", stage, len(run.standins)-int(doneCount.Load()), len(run.standins), err)
		}
	}
	return nil
}

// driveGuest retries on any error, since a guest takes no command while it is
// paused, lost or starting.
func (run *coordinator) driveGuest(ctx context.Context, name string, action apiv1.GuestAction, phase apiv1.GuestPhase, markProgress func()) error {
	var previous *apiv1.GuestStatus
	description := "it has not answered"
	for {
		current, err := run.client.ControlGuest(ctx, &apiv1.ControlGuestRequest{Name: name, Action: action})
		if err == nil {
			if current.Phase != previous.GetPhase() || current.CompletedCount != previous.GetCompletedCount() {
				markProgress()
			}
			if current.Phase >= phase {
				return nil
			}
			previous = current
			description = fmt.Sprintf("it is in %s with %d requests pending", current.Phase, current.SubmittedCount-current.CompletedCount)
		} else if ctx.Err() == nil {
			description = status.Convert(err).Message()
		}
		if err := clock.Sleep(ctx, max(pollInterval, guestPollSpacing*time.Duration(len(run.standins)))); err != nil {
			return fmt.Errorf("%w: %s: %s", err, name, description)
		}
	}
}

// finishGuests ends every workload and has its writes read back.
func (run *coordinator) finishGuests(ctx context.Context) error {
	run.progress.printLine("finishing the workloads and reading every written block back")
	run.guestAction.Store(int32(apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD))
	for {
		// A guest that is lost after it has finished must finish again.
		coldStartCount := len(run.getColdStarts())
		err := run.driveGuests(ctx, apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD, apiv1.GuestPhase_GUEST_PHASE_FINISHED, "read-back")
		if err != nil || len(run.getColdStarts()) == coldStartCount {
			return err
		}
	}
}
