package coretest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
)

// Short names of the phases of hosts and the states of waves.
const (
	HostDraining = apiv1.WaveHostPhase_WAVE_HOST_PHASE_DRAINING
	HostSafe     = apiv1.WaveHostPhase_WAVE_HOST_PHASE_SAFE
	HostChecking = apiv1.WaveHostPhase_WAVE_HOST_PHASE_CHECKING
	HostDone     = apiv1.WaveHostPhase_WAVE_HOST_PHASE_DONE
	HostFailed   = apiv1.WaveHostPhase_WAVE_HOST_PHASE_FAILED
	WaveFinished = apiv1.WaveState_WAVE_STATE_FINISHED
	WaveHalted   = apiv1.WaveState_WAVE_STATE_HALTED
)

// StartWave starts a wave over names and returns its id.
func (c *Cluster) StartWave(policy *apiv1.WavePolicy, names ...string) uint64 {
	c.T.Helper()
	return MustCall(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Names: names, Policy: policy}).Id
}

// WaitForWave waits until the latest wave no longer runs, and fails the test unless it then has state.
func (c *Cluster) WaitForWave(state apiv1.WaveState) *apiv1.Wave {
	c.T.Helper()
	wave := MustCall(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{TimeoutNs: 1})
	require.Equal(c.T, state, wave.State, wave)
	return wave
}

// ControlWave applies action to the latest wave.
func (c *Cluster) ControlWave(action apiv1.WaveAction) {
	c.T.Helper()
	MustCall(c, (*core.Core).ControlWave, &apiv1.ControlWaveRequest{Action: action})
}

// ListWaveHosts returns the latest wave's hosts in phases, or all of them.
func (c *Cluster) ListWaveHosts(phases ...apiv1.WaveHostPhase) []*apiv1.WaveHost {
	return Read(c, (*core.Core).ListWaveHosts, &apiv1.ListWaveHostsRequest{Phases: phases}).Hosts
}

// WaitForPhase returns the first host of the latest wave that reaches phase.
func (c *Cluster) WaitForPhase(phase apiv1.WaveHostPhase) *apiv1.WaveHost {
	c.T.Helper()
	c.WaitUntil("a host is in "+phase.String(), func() bool { return len(c.ListWaveHosts(phase)) > 0 })
	return c.ListWaveHosts(phase)[0]
}

// ClaimHosts claims every safe host of the latest wave, without a runner.
func (c *Cluster) ClaimHosts(requestID uint64) []string {
	return MustCall(c, AsQuery((*core.Core).ClaimWaveHosts), &apiv1.ClaimWaveHostsRequest{RequestId: requestID, MaxCount: 100}).Names
}

// AcknowledgePatch runs `wave acknowledge`.
func (c *Cluster) AcknowledgePatch(names ...string) {
	c.T.Helper()
	MustCall(c, AsQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: names})
}

// CreateGroupVM is CreateVM for a VM of group.
func (c *Cluster) CreateGroupVM(name, host, group string) *apiv1.Vm {
	spec := NewSpec(name)
	spec.Group = group
	return MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: host, Wait: true})
}

// ReconnectHosts makes the hosts report their changed capacities, domains and labels, and approves them.
func (c *Cluster) ReconnectHosts() {
	for _, h := range c.Hosts {
		h.Kill()
		h.Start()
	}
	c.Sleep(2 * ReconnectDelay)
	c.ApproveHosts(c.ListHostNames(len(c.Hosts))...)
}

// ApproveHosts runs `host approve`.
func (c *Cluster) ApproveHosts(names ...string) {
	c.T.Helper()
	MustCall(c, AsQuery((*core.Core).ApproveHosts), &apiv1.ApproveHostsRequest{Names: names})
}

// NewQuickPolicy returns a policy whose hosts return to service without a patch.
func NewQuickPolicy(maxHosts uint32) *apiv1.WavePolicy {
	return &apiv1.WavePolicy{MaxHosts: maxHosts, SkipsReboot: true, HealthPeriodNs: int64(100 * time.Millisecond)}
}

// GetPeakOpenCount returns the most attempts that were open at once, from their own times.
func GetPeakOpenCount(migrations []*apiv1.Migration) int {
	peakCount := 0
	for _, started := range migrations {
		openCount := 0
		for _, other := range migrations {
			if other.StartUnixNs <= started.StartUnixNs && started.StartUnixNs < other.EndUnixNs {
				openCount++
			}
		}
		peakCount = max(peakCount, openCount)
	}
	return peakCount
}

// RebootClaimedHosts acts as the hook of the latest wave until it ends or halts. It calls patch, if not nil, while a host is off.
func (c *Cluster) RebootClaimedHosts(maxRebootTime time.Duration, patch func(name string)) *apiv1.Wave {
	c.T.Helper()
	for deadline := c.World.Now().Add(time.Hour); c.World.Now().Before(deadline); c.Sleep(100 * time.Millisecond) {
		if wave := MustCall(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{}); wave.State != apiv1.WaveState_WAVE_STATE_RUNNING {
			return wave
		}
		for _, name := range c.ClaimHosts(0) {
			h := c.World.GetHost(name)
			require.NoError(c.T, h.FindDependent())
			if h.PowerOff(); patch != nil {
				patch(name)
			}
			c.World.Schedule(time.Duration(c.World.Random.Int64N(int64(maxRebootTime))), h.Start)
			c.AcknowledgePatch(name)
		}
	}
	require.FailNow(c.T, "the wave has neither ended nor halted", "%v", c.ListWaveHosts())
	return nil
}

// Short names of the actions on a wave.
const (
	WaveAbort = apiv1.WaveAction_WAVE_ACTION_ABORT
	WaveRetry = apiv1.WaveAction_WAVE_ACTION_RETRY
)

// ReplaceRecords restarts the controller on the records of a backup.
func (c *Cluster) ReplaceRecords(backup []record.Record) {
	clear(c.Etcd)
	for _, value := range backup {
		record.MarkRestored(value)
		change := record.Encode(value)
		c.Etcd[change.Key] = change.Value
	}
	c.RestartController(0)
}

// StartHook starts a wave over host-0 and claims that host, as a hook runner does.
func (c *Cluster) StartHook() (claimID uint64) {
	c.T.Helper()
	policy := NewHookPolicy(1)
	policy.PatchTimeoutNs = int64(time.Minute)
	c.StartWave(policy, "host-0")
	c.WaitForPhase(HostSafe)
	request := &apiv1.ClaimWaveHostsRequest{MaxCount: 1, Runner: "runner"}
	require.Equal(c.T, []string{"host-0"}, MustCall(c, AsQuery((*core.Core).ClaimWaveHosts), request).Names)
	return request.RequestId
}

// EndHook reports the end of the hook of host-0 as a runner with the default flags does.
func (c *Cluster) EndHook(claimID uint64, failure string) {
	c.T.Helper()
	MustCall(c, AsQuery((*core.Core).AcknowledgePatch),
		&apiv1.AcknowledgePatchRequest{Names: []string{"host-0"}, ClaimId: claimID, Failure: failure, MayHaveOrderedReboot: true})
}

// ReportFailedPatch runs `wave acknowledge host-0 --failed`.
func (c *Cluster) ReportFailedPatch() {
	c.T.Helper()
	MustCall(c, AsQuery((*core.Core).AcknowledgePatch), &apiv1.AcknowledgePatchRequest{Names: []string{"host-0"}, Failure: "no reboot is ordered"})
}

// RemoveHost runs `host remove`.
func (c *Cluster) RemoveHost(name string) {
	c.T.Helper()
	MustCall(c, AsQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: name})
}

// GetWave returns the latest wave without waiting for it.
func (c *Cluster) GetWave() *apiv1.Wave {
	return MustCall(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{})
}

// SetTransferTime makes each later pre-copy take duration.
func (c *Cluster) SetTransferTime(duration time.Duration) {
	c.World.SetTransferTime(func(*rand.Rand, *apiv1.VmSpec) time.Duration { return duration })
}

// ListHostNames returns the names of the first hostCount hosts.
func (c *Cluster) ListHostNames(hostCount int) (names []string) {
	for _, h := range c.Hosts[:hostCount] {
		names = append(names, h.Name)
	}
	return names
}

// NewHookPolicy returns a policy whose hosts need an acknowledgement and a reboot.
func NewHookPolicy(maxHosts uint32) *apiv1.WavePolicy {
	return &apiv1.WavePolicy{MaxHosts: maxHosts, NeedsAcknowledgement: true, HealthPeriodNs: int64(time.Second)}
}

// NewFilledCluster returns a cluster with two VMs on each host.
func NewFilledCluster(t *testing.T, hostCount int) *Cluster {
	c := NewCluster(t, 1, hostCount, 3)
	for _, h := range c.Hosts {
		c.CreateVMs(2, h.Name)
	}
	return c
}
