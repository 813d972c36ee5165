package randomized

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/history/check"
)

// guest is a VMM process, as the operating system shows it.
type guest struct {
	host        string
	vmID        uint64
	grantNumber uint32
}

func (r *run) listGuests() (guests []guest) {
	pids, err := r.ListGuestPIDs()
	assert.NoError(r.t, err)
	for _, pid := range pids {
		arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // A process that has just exited does not parse.
		_, path, _ := strings.Cut(string(arguments), r.RuntimeDirectory+"/")
		var g guest
		if _, err := fmt.Sscanf(strings.ReplaceAll(path, "/", " "), "%s copies %x-%d", &g.host, &g.vmID, &g.grantNumber); err == nil {
			guests = append(guests, g)
		}
	}
	return guests
}

// getLastGuest returns the copy that the controller names as the VM's current or last one.
func getLastGuest(vm *apiv1.Vm) guest { return guest{vm.LastHost, vm.Spec.Id, vm.GrantNumber} }

// wasKilled reports whether a power loss killed the copy under grantNumber, or one that it was moving to.
func (r *run) wasKilled(vmID uint64, grantNumber uint32) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.killedGuests, func(g guest) bool { return g.vmID == vmID && g.grantNumber >= grantNumber })
}

// observeReports compares what the controller says with the processes, until ctx ends or they differ.
func (r *run) observeReports(ctx context.Context) {
	var earlierVMs []*apiv1.Vm
	for clock.Sleep(ctx, pollInterval) == nil && !r.t.Failed() {
		hosts, hostErr := r.Operator.ListAllHosts(ctx, nil)
		vms, vmErr := r.Operator.ListAllVms(ctx, nil)
		if hostErr != nil || vmErr != nil {
			continue
		}
		guests := r.listGuests()
		for _, vm := range vms {
			last := getLastGuest(vm)
			if vm.State == apiv1.VmState_VM_STATE_LOST {
				assert.True(r.t, r.wasKilled(last.vmID, last.grantNumber), "a VM is lost without a power loss: %v", vm)
			}
			if !slices.Contains(guests, last) {
				continue
			}
			assert.NotContains(r.t, []apiv1.VmState{apiv1.VmState_VM_STATE_LOST, apiv1.VmState_VM_STATE_STOPPED}, vm.State, "the guest runs: %v", vm)
			// A copy that had the VM before and after the list of hosts had it during that list.
			if slices.ContainsFunc(earlierVMs, func(earlier *apiv1.Vm) bool { return getLastGuest(earlier) == last }) {
				isSafe := slices.ContainsFunc(hosts, func(host *apiv1.Host) bool { return host.Name == last.host && host.IsSafeToReboot })
				assert.False(r.t, isSafe, "the host of a guest is shown as safe to reboot: %v", vm)
			}
		}
		earlierVMs = vms
	}
}

// checkFinalState requires that the processes become exactly the VMs that are shown as running, and that these work.
func (r *run) checkFinalState() {
	require.Empty(r.t, r.listOrderFiles("overlap"), "two hooks ran at once for one host")
	var running []*apiv1.Vm
	for deadline := time.Now().Add(endTimeout); ; time.Sleep(pollInterval) {
		r.resolveMigrations()
		vms, err := r.Operator.ListAllVms(r.t.Context(), nil)
		require.NoError(r.t, err)
		running = slices.DeleteFunc(vms, func(vm *apiv1.Vm) bool {
			return vm.State == apiv1.VmState_VM_STATE_STOPPED
		})
		if slices.ContainsFunc(running, func(vm *apiv1.Vm) bool { return vm.State == apiv1.VmState_VM_STATE_LOST }) {
			r.runRemedy("vm start-lost --all --no-wait")
		}
		guests := r.listGuests()
		isUnsettled := func(vm *apiv1.Vm) bool {
			return vm.State != apiv1.VmState_VM_STATE_RUNNING || vm.MigrationId != 0 || !slices.Contains(guests, getLastGuest(vm))
		}
		if len(guests) == len(running) && !slices.ContainsFunc(running, isUnsettled) {
			break
		}
		if time.Now().After(deadline) {
			require.FailNow(r.t, "the VMs' states differ from the processes", "%v\n%s", guests, r.describeCluster())
		}
	}
	for _, vm := range running {
		clustertest.WaitUntil(r.t, vm.Spec.Name+" has read its disk back", func() bool {
			request := &apiv1.ControlGuestRequest{Name: vm.Spec.Name, Action: apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD}
			status, err := r.Operator.ControlGuest(r.t.Context(), request)
			require.NoError(r.t, err)
			return status.Phase == apiv1.GuestPhase_GUEST_PHASE_FINISHED
		})
	}
	for _, name := range productionVMs {
		require.True(r.t, slices.ContainsFunc(running, func(vm *apiv1.Vm) bool { return vm.Spec.Name == name }), "%s does not run", name)
	}
	for _, node := range r.Nodes {
		require.Zero(r.t, node.GetCrashCount(), "%s has exited by itself", node.Name)
	}
}

// checkHistory uses only the guests' and the replicas' own records.
func (r *run) checkHistory(directory string) {
	report, err := check.Run(directory)
	require.NoError(r.t, err)
	require.True(r.t, report.IsClean(), "%+v", report)
	for _, lost := range report.LostGuests {
		require.True(r.t, slices.Contains(scratchVMs, lost.VMName) || r.wasKilled(lost.VMID, lost.GrantNumber), "a boot has ended without a power loss: %+v", lost)
	}
}
