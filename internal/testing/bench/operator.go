package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
)

const (
	operatorInterval = 200 * time.Millisecond
	// confirmMargin is how long before the end of a power_off the operator stops
	// confirming the host down, so that no late call can hit its next boot.
	confirmMargin = 5 * time.Second
)

// coldStart is the operator's response to the loss of one guest.
type coldStart struct {
	vmName string
	reason string
	// orderTime is when the loss was noticed.
	orderTime time.Time
}

func (run *coordinator) getColdStarts() []coldStart {
	run.coldStartMutex.Lock()
	defer run.coldStartMutex.Unlock()
	return slices.Clone(run.coldStarts)
}

// runOperator cold-starts every VM that is lost or in doubt for good, until ctx
// ends. classifyLostGuests later decides whether each loss was a violation.
func (run *coordinator) runOperator(ctx context.Context) {
	var startingVMs sync.Map
	var starts sync.WaitGroup
	defer starts.Wait()
	request := &apiv1.ListVmsRequest{States: []apiv1.VmState{
		apiv1.VmState_VM_STATE_LOST, apiv1.VmState_VM_STATE_UNKNOWN, apiv1.VmState_VM_STATE_STOPPED, apiv1.VmState_VM_STATE_PAUSED,
	}}
	for clock.Sleep(ctx, operatorInterval) == nil {
		// Only this loop adds entries, so a VM that is absent now has no start in
		// progress that could make the listing stale.
		isBusy := map[string]bool{}
		for name := range startingVMs.Range {
			isBusy[name.(string)] = true
		}
		vms, _ := run.client.ListAllVms(ctx, request) // The next iteration retries.
		for _, vm := range vms {
			name := vm.GetSpec().GetName()
			if isBusy[name] || !run.needsColdStart(ctx, vm) {
				continue
			}
			startingVMs.Store(name, true)
			starts.Go(func() {
				run.restartVM(ctx, vm)
				startingVMs.Delete(name)
				if action := apiv1.GuestAction(run.guestAction.Load()); action != apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED && !run.vmsByName[name].IsReal() {
					// This fails only when ctx ends.
					_ = run.driveGuest(ctx, name, action, apiv1.GuestPhase_GUEST_PHASE_RUNNING, func() {})
				}
			})
		}
	}
}

// confirmHostDown lets the VMs of a host that is powered off for duration start
// elsewhere. After a short power_off, the host reports their loss itself.
func (run *coordinator) confirmHostDown(ctx context.Context, name string, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, duration-confirmMargin)
	defer cancel()
	for clock.Sleep(ctx, operatorInterval) == nil && run.injector.IsDown(name) {
		// This fails until the controller has noticed the disconnection.
		if _, err := run.client.ConfirmHostDown(ctx, &apiv1.ConfirmHostDownRequest{Name: name}); err == nil {
			run.progress.printLine("confirmed that %s is down", name)
			return
		}
	}
}

func (run *coordinator) needsColdStart(ctx context.Context, vm *apiv1.Vm) bool {
	if vm.State != apiv1.VmState_VM_STATE_PAUSED {
		return true
	}
	migration, err := run.client.GetMigration(ctx, &apiv1.GetMigrationRequest{Id: vm.MigrationId})
	return err == nil && migration.State == apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE
}

// restartVM returns once the VM runs, or ctx has ended.
func (run *coordinator) restartVM(ctx context.Context, vm *apiv1.Vm) {
	start := coldStart{vmName: vm.GetSpec().GetName(), reason: vm.Reason, orderTime: time.Now()}
	if vm.State == apiv1.VmState_VM_STATE_PAUSED {
		if _, err := run.client.ResolveMigration(ctx, &apiv1.ResolveMigrationRequest{Id: vm.MigrationId, Restart: true}); err != nil {
			// The attempt has left that state, or the next iteration retries.
			return
		}
	}
	run.progress.printLine("cold-starting %s: %s", start.vmName, start.reason)
	run.coldStartMutex.Lock()
	run.coldStarts = append(run.coldStarts, start)
	run.coldStartMutex.Unlock()
	for {
		_, err := run.client.StartVm(ctx, &apiv1.StartVmRequest{Name: start.vmName, Wait: true})
		if err == nil || clock.Sleep(ctx, operatorInterval) != nil {
			return
		}
		run.progress.printUpdate("retrying the cold start of %s: %v", start.vmName, err)
	}
}

func (run *coordinator) setStoreRemoved(ctx context.Context, name string, isRemoved bool) (err error) {
	if isRemoved {
		_, err = run.client.RemoveStore(ctx, &apiv1.RemoveStoreRequest{Name: name})
	} else {
		_, err = run.client.AddStore(ctx, &apiv1.AddStoreRequest{Name: name})
	}
	return err
}
