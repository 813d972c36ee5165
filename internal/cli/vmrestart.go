package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/apiclient"
)

const (
	autoRestartFlag  = "auto-restart"
	autoRestartUsage = "cold-start the VM whenever it is lost"
	// Concurrent starts share the controller's transactions.
	maxConcurrentStartCount = 256
	startPollInterval       = 200 * time.Millisecond
)

// lostStates are those of the VMs that start-lost lists.
var lostStates = []apiv1.VmState{apiv1.VmState_VM_STATE_LOST, apiv1.VmState_VM_STATE_UNKNOWN}

func formatYesOrNo(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}

func newVMStartLostCommand() *cobra.Command {
	command, setRun := newOperatorCommand("start-lost", "Cold-start the lost VMs of a host, a wave or the cluster")
	filter := &apiv1.ListVmsRequest{States: lostStates}
	command.Flags().StringVar(&filter.LastHost, "host", "", "the VMs that were lost on this host")
	waveID := command.Flags().String("wave", "", "the VMs that were lost on the hosts of the wave with this id")
	isAll := command.Flags().Bool("all", false, "every lost VM")
	startsUnknown := command.Flags().Bool("unknown", false, "also start the VMs in state unknown, which may have been stopped or deleted since a restored backup")
	noWait := bindNoWaitFlag(command.Flags())
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if *isAll == (filter.LastHost != "" || *waveID != "") {
			return FormatUsageError("pass either --host, --wave or both, or else --all")
		}
		if *waveID != "" {
			filter.LostInWaveId, err = parseID(*waveID, "wave")
		}
		return err
	}
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		vms, err := client.ListAllVms(command.Context(), filter)
		if err == nil {
			err = requestStarts(command.Context(), client, vms, *startsUnknown)
		}
		if err == nil && !*noWait {
			err = waitForStarts(command, client, vms)
		}
		if err == nil {
			err = printList(command, vms, []string{"NAME", "STATE", "HOST", "REASON"}, func(vm *apiv1.Vm) []any {
				return []any{vm.Spec.Name, formatEnum(vm.State), vm.Host, vm.Reason}
			})
		}
		if skippedCount := len(selectVMs(vms, apiv1.VmState_VM_STATE_UNKNOWN)); err == nil && skippedCount > 0 && !*startsUnknown {
			return fmt.Errorf("%d of %d VMs are unknown and were not started, since they may have been stopped or deleted after the backup; start each with `vm start`, or all with --unknown", skippedCount, len(vms))
		}
		if lostCount := len(selectVMs(vms, lostStates...)); err == nil && lostCount > 0 {
			return fmt.Errorf("%d of %d lost VMs did not start", lostCount, len(vms))
		}
		return err
	})
}

func selectVMs(vms []*apiv1.Vm, states ...apiv1.VmState) []*apiv1.Vm {
	return slices.DeleteFunc(slices.Clone(vms), func(vm *apiv1.Vm) bool { return !slices.Contains(states, vm.State) })
}

// refreshVMs replaces each of vms that is in one of states with the result of call. A VM
// whose call the controller refuses counts as lost, with the refusal as its reason.
func refreshVMs(vms []*apiv1.Vm, states []apiv1.VmState, call func(name string) (*apiv1.Vm, error)) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentStartCount)
	for index, vm := range vms {
		if !slices.Contains(states, vm.State) {
			continue
		}
		group.Go(func() error {
			switch current, err := call(vm.Spec.Name); status.Code(err) {
			case codes.OK:
				vms[index] = current
			case codes.ResourceExhausted, codes.FailedPrecondition, codes.NotFound:
				vm.State, vm.Reason = apiv1.VmState_VM_STATE_LOST, FormatError(err)
			default:
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func requestStarts(ctx context.Context, client *apiclient.Client, vms []*apiv1.Vm, startsUnknown bool) error {
	states := []apiv1.VmState{apiv1.VmState_VM_STATE_LOST}
	if startsUnknown {
		states = lostStates
	}
	return refreshVMs(vms, states, func(name string) (*apiv1.Vm, error) {
		return client.StartVm(ctx, &apiv1.StartVmRequest{Name: name})
	})
}

func waitForStarts(command *cobra.Command, client *apiclient.Client, vms []*apiv1.Vm) (err error) {
	var printer progressPrinter
	for err == nil {
		starting := selectVMs(vms, apiv1.VmState_VM_STATE_STARTING)
		if len(starting) == 0 {
			break
		}
		printer.printNewLines(command, fmt.Sprintf("%d of %d VMs remain. %s", len(starting), len(vms), describeVM(starting[0])), nil)
		err = cmp.Or(clock.Sleep(command.Context(), startPollInterval), refreshVMs(vms, []apiv1.VmState{apiv1.VmState_VM_STATE_STARTING}, func(name string) (*apiv1.Vm, error) {
			return client.GetVm(command.Context(), &apiv1.GetVmRequest{Name: name})
		}))
	}
	return err
}
