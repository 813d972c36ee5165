package wave_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/handoff"
)

// newQEMUSupport describes a host whose CPU and QEMU have all features of the lower generations, which range from 0 to 2.
func newQEMUSupport(cpuGeneration, qemuGeneration int) *apiv1.QemuSupport {
	return &apiv1.QemuSupport{
		MajorVersion: uint32(9 + qemuGeneration), MachineTypes: []string{"pc-q35-7.2", "pc-q35-8.0", "pc-q35-9.0"}[:1+qemuGeneration],
		Kvm: &apiv1.AcceleratorSupport{CpuFeatures: []string{"aes", "avx2", "avx512f"}[:1+cpuGeneration], Cpu: &apiv1.QemuCpu{TscFrequencyHz: 2e9}},
	}
}

func newQEMUSpec(name, cpuModel string) *apiv1.VmSpec {
	spec := coretest.NewSpec(name)
	spec.Vmm = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{CpuModel: cpuModel}}
	return spec
}

// newMixedCluster has a host for each of cpuGenerations, and on the first a VM with that host's CPU.
func newMixedCluster(t *testing.T, cpuGenerations ...int) *coretest.Cluster {
	c := coretest.NewCluster(t, 1, len(cpuGenerations), 3)
	for index, generation := range cpuGenerations {
		c.Hosts[index].QEMU = newQEMUSupport(generation, 0)
	}
	c.ReconnectHosts()
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newQEMUSpec("vm", "host"), Host: "host-0", Wait: true})
	return c
}

func TestDrainAndColdStartChooseTheOnlyCompatibleHost(t *testing.T) {
	c := newMixedCluster(t, 1, 0, 0, 0, 0, 0, 0, 2)
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newQEMUSpec("neighbor", "host,+avx512f"), Wait: true})
	require.Equal(t, "host-7", c.GetVM("neighbor").Host)
	c.RestartController(0)
	c.WaitForAgreement()
	require.Zero(t, c.WaitForDrain(c.DrainHosts(0, "host-0")).FailedCount)
	require.Equal(t, "host-7", c.GetVM("vm").Host)
	require.Empty(t, c.World.IncompatibleLaunches)
}

func TestUnpredictedRefusalExcludesTheHostUntilItsReportChanges(t *testing.T) {
	c := newMixedCluster(t, 0, 0, 0, 0, 0, 0, 0)
	for _, h := range c.Hosts[1:] {
		h.LaunchError = &handoff.AttemptError{Side: handoff.SideDestination, IsPermanent: true, Err: errors.New("it lacks a device")}
	}
	drain := c.DrainHosts(0, "host-0")
	c.Sleep(2 * time.Minute)
	require.Len(t, c.ListMigrations(&apiv1.ListMigrationsRequest{}), 6)
	require.Contains(t, c.GetVM("vm").Reason, "has refused the VM")
	c.Hosts[3].LaunchError = nil
	c.Hosts[3].ReplaceQEMU(newQEMUSupport(0, 1))
	require.EqualValues(t, 6, c.WaitForDrain(drain).FailedCount)
	require.Equal(t, "host-3", c.GetVM("vm").Host)
}

func TestColdStartTriesEachHostOnce(t *testing.T) {
	c := coretest.NewCluster(t, 1, 6, 3)
	for _, h := range c.Hosts[:5] {
		h.FailsLaunches = true
	}
	require.Equal(t, "host-5", coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: coretest.NewSpec("vm"), Wait: true}).Host)
}

func TestPlanNamesEachVMWithoutADestination(t *testing.T) {
	c := newMixedCluster(t, 1, 0)
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newQEMUSpec("portable", "Haswell"), Host: "host-0", Wait: true})
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newQEMUSpec("vm-2", "host"), Host: "host-0", Wait: true})
	plan := coretest.Read(c, (*core.Core).PlanWave, &apiv1.PlanWaveRequest{Wave: &apiv1.StartWaveRequest{Names: []string{"host-0"}, Policy: coretest.NewHookPolicy(1)}})
	require.Len(t, plan.Blockers, 2)
	for index, name := range []string{"vm", "vm-2"} {
		require.Equal(t, name, plan.Blockers[index].VmName)
		require.Contains(t, plan.Blockers[index].Reason, "host-1: it lacks the CPU features avx2")
	}
	// A cold start is the way off such a host.
	c.DrainHosts(0, "host-0")
	require.Equal(t, "host-1", coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true, Wait: true}).Host)
}

func TestWaveFollowsAPatchThatChangesTheHost(t *testing.T) {
	for name, test := range map[string]struct {
		patched        *apiv1.QemuSupport
		expectedReason string
	}{
		"upgrade":             {newQEMUSupport(2, 2), ""},
		"removed CPU feature": {newQEMUSupport(0, 0), "it lacks the CPU features avx2"},
		"removed QEMU":        {&apiv1.QemuSupport{Error: "not found"}, "it cannot run QEMU"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMixedCluster(t, 1, 1, 1, 1)
			for index := 1; index < 4; index++ {
				coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newQEMUSpec(fmt.Sprint("vm-", index), "host"), Wait: true})
			}
			c.StartWave(coretest.NewHookPolicy(1), c.ListHostNames(4)...)
			patchCount := 0
			wave := c.RebootClaimedHosts(time.Second, func(name string) { c.World.GetHost(name).QEMU, patchCount = test.patched, patchCount+1 })
			require.Empty(t, c.World.IncompatibleLaunches)
			if test.expectedReason == "" {
				require.EqualValues(t, 4, wave.DoneCount)
			} else {
				require.Equal(t, 1, patchCount)
				require.Contains(t, wave.Reason, test.expectedReason)
			}
		})
	}
}

func TestStandinVMIsRefusedWithoutItsProgram(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.Hosts[0].LacksStandin = true
	c.ReconnectHosts()
	for _, host := range []string{"", "host-0"} {
		coretest.RequireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: coretest.NewSpec("vm"), Host: host}, codes.ResourceExhausted, "--vmm qemu")
	}
	require.Empty(t, c.ListVMs())
}
