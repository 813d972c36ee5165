package machine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/testing/simhost"
)

const (
	modelHostCount       = 7
	modelStoreCount      = 5
	modelControllerCount = 3
	modelStepCount       = 250
)

// modelMachine is what operators and hooks know of a machine, independently of the leader.
type modelMachine struct {
	host  *simhost.Host
	index int
	// safeBootID is the boot that was last called safe, and orderedBootID the one whose reboot a hook has ordered.
	safeBootID, orderedBootID uint64
	// claimID and waveID are those of its running hook, or zero.
	claimID, waveID                                                         uint64
	isDown, isRemoved, isInMaintenance, hasOperatorCordon, hasSuspectCordon bool
}

func (m *modelMachine) mayReboot() bool {
	return m.claimID != 0 || m.orderedBootID == m.host.GetBootID()
}

func (m *modelMachine) mayBeOff() bool {
	return m.isDown || m.mayReboot() || m.safeBootID == m.host.GetBootID()
}

// safetyModel runs random operations on machines that have hosts, store nodes and controllers.
type safetyModel struct {
	*coretest.Cluster
	random    *rand.Rand
	machines  []*modelMachine
	vmCount   int
	hookCount int
	// history has each step's operation and hosts.
	history []string
}

func newSafetyModel(t *testing.T, seed uint64) *safetyModel {
	s := &safetyModel{Cluster: coretest.NewSharedCluster(t, seed, modelHostCount, modelStoreCount), random: rand.New(rand.NewPCG(seed, 1))}
	for index, h := range s.Hosts {
		s.machines = append(s.machines, &modelMachine{host: h, index: index})
	}
	for index := range modelControllerCount {
		s.Config.EtcdMembers = append(s.Config.EtcdMembers, fmt.Sprint("controller-", index))
	}
	s.RestartController(0)
	s.Repeat(coretest.TickInterval, func() {
		s.Term.Apply(func(running *core.Core) {
			for index, name := range s.Config.EtcdMembers {
				running.Controllers.Register(name, name+":1", s.Hosts[index].Origin)
				running.Controllers.SetHealth(name, !s.machines[index].isDown)
			}
		})
	})
	s.Sleep(time.Second)
	return s
}

func (s *safetyModel) getMachine(name string) *modelMachine {
	return s.machines[slices.Index(s.Hosts, s.World.GetHost(name))]
}

func (s *safetyModel) listWaves() []*apiv1.Wave {
	return coretest.Read(s.Cluster, (*core.Core).ListWaves, &apiv1.ListWavesRequest{}).Waves
}

func (s *safetyModel) selectNames(m *modelMachine) []string {
	names := []string{m.host.Name}
	for range s.random.IntN(4) {
		names = append(names, s.Hosts[s.random.IntN(len(s.Hosts))].Name)
	}
	return names
}

func (s *safetyModel) rebootMachine(m *modelMachine) {
	if m.isDown || m.isRemoved {
		return
	}
	m.isDown = true
	if m.host.PowerOff(); m.index < modelStoreCount {
		s.Stores[m.index].Kill()
	}
	s.World.Schedule(time.Duration(s.random.Int64N(int64(3*time.Second))), func() {
		m.isDown = false
		if m.host.Start(); m.index < modelStoreCount {
			s.Stores[m.index].Start()
		}
	})
}

func (s *safetyModel) startHooks() {
	for _, wave := range s.listWaves() {
		if wave.State != apiv1.WaveState_WAVE_STATE_RUNNING {
			continue
		}
		request := &apiv1.ClaimWaveHostsRequest{Id: wave.Id, MaxCount: modelHostCount}
		for _, name := range coretest.MustCall(s.Cluster, coretest.AsQuery((*core.Core).ClaimWaveHosts), request).Names {
			m := s.getMachine(name)
			require.False(s.T, m.mayReboot(), "a second hook has started for %s", name)
			require.False(s.T, m.isRemoved, "a hook has started for the removed %s", name)
			m.claimID, m.waveID, m.hasSuspectCordon = request.RequestId, wave.Id, false
			s.hookCount++
		}
	}
}

// endHook orders a reboot that follows later, and may fail after that.
func (s *safetyModel) endHook(m *modelMachine) {
	if m.claimID == 0 {
		return
	}
	if bootID := m.host.GetBootID(); !m.isDown {
		m.orderedBootID = bootID
		s.World.Schedule(time.Duration(s.random.Int64N(int64(20*time.Second))), func() {
			if m.host.GetBootID() == bootID {
				require.NoError(s.T, m.host.FindDependent(), "at the reboot that a hook has ordered")
				s.rebootMachine(m)
			}
		})
	}
	request := &apiv1.AcknowledgePatchRequest{Id: m.waveID, Names: []string{m.host.Name}, ClaimId: m.claimID, MayHaveOrderedReboot: true}
	if s.random.IntN(3) == 0 {
		request.Failure = "exit status 1"
	}
	coretest.MustCall(s.Cluster, coretest.AsQuery((*core.Core).AcknowledgePatch), request)
	m.claimID = 0
}

// toggleRemoval powers off and removes a host that may be off, or lets a removed one join again.
func (s *safetyModel) toggleRemoval(m *modelMachine) {
	if m.isRemoved {
		m.host.Start()
		s.WaitUntil("the host has joined", func() bool {
			_, err := s.Term.Core.GetHost(&apiv1.GetHostRequest{Name: m.host.Name})
			return err == nil
		})
		m.isRemoved = false
		return
	}
	if m.isDown || !m.mayBeOff() {
		return
	}
	m.host.PowerOff()
	s.Sleep(coretest.ReconnectDelay)
	s.ConfirmDown(m.host)
	_, err := coretest.Call(s.Cluster, coretest.AsQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: m.host.Name})
	if m.isRemoved = err == nil; !m.isRemoved {
		m.host.Start()
	}
}

// runStep runs one operation. The leader may refuse any of them.
func (s *safetyModel) runStep() {
	c, m := s.Cluster, s.machines[s.random.IntN(len(s.machines))]
	names := s.selectNames(m)
	noteCordon := func(err error) {
		for _, name := range names {
			s.getMachine(name).hasOperatorCordon = s.getMachine(name).hasOperatorCordon || err == nil
		}
	}
	operation := s.random.IntN(22)
	s.history = append(s.history, fmt.Sprint(operation, names))
	switch operation {
	case 0, 1:
		policy := coretest.NewHookPolicy(3)
		policy.FirstStageHostCount, policy.PatchTimeoutNs, policy.StallTimeoutNs = 3, int64(15*time.Second), int64(10*time.Second)
		_, _ = coretest.Call(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Names: names, Policy: policy})
	case 2, 3, 4:
		if waves := s.listWaves(); len(waves) > 0 {
			actions := []apiv1.WaveAction{coretest.WaveRetry, coretest.WaveRetry, coretest.WaveRetry, coretest.WaveAbort, apiv1.WaveAction_WAVE_ACTION_PAUSE}
			wave := waves[max(0, len(waves)-1-s.random.IntN(3))]
			_, _ = coretest.Call(c, (*core.Core).ControlWave, &apiv1.ControlWaveRequest{Id: wave.Id, Action: actions[s.random.IntN(len(actions))]})
		}
	case 5:
		_, err := coretest.Call(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: names})
		noteCordon(err)
	case 6:
		_, err := coretest.Call(c, coretest.AsQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: names})
		noteCordon(err)
	case 7, 8, 9:
		for _, name := range names {
			if _, err := coretest.Call(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{name}}); err == nil {
				uncordoned := s.getMachine(name)
				uncordoned.safeBootID, uncordoned.hasOperatorCordon, uncordoned.hasSuspectCordon = 0, false, false
			}
		}
	case 10, 11, 12:
		s.startHooks()
	case 13, 14:
		for _, name := range names {
			s.endHook(s.getMachine(name))
		}
	case 15, 16:
		// A machine without other nodes may also crash with its VMs.
		if m.mayBeOff() || m.index >= modelStoreCount {
			s.rebootMachine(m)
		}
	case 17:
		s.vmCount++
		_, _ = coretest.Call(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: coretest.NewSpec(fmt.Sprint("vm-", s.vmCount))})
	case 18:
		s.RestartController(time.Duration(s.random.Int64N(int64(time.Second))))
	case 19:
		s.toggleRemoval(m)
	case 20:
		if m.index < modelStoreCount {
			_, err := coretest.Call(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest(s.Stores[m.index].Name))
			m.isInMaintenance = m.isInMaintenance || err == nil
		}
	default:
		for index, store := range s.Stores {
			coretest.MustCall(c, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: store.Name})
			s.machines[index].isInMaintenance = false
		}
	}
}

// readAnswers notes every host that an answer calls safe, and checks the cordons.
func (s *safetyModel) readAnswers() {
	for _, view := range coretest.Read(s.Cluster, (*core.Core).ListHosts, &apiv1.ListHostsRequest{}).Hosts {
		m := s.getMachine(view.Name)
		if view.IsSafeToReboot && !view.IsConfirmedDown {
			m.safeBootID = view.BootId
		}
		m.hasSuspectCordon = m.hasSuspectCordon || strings.HasPrefix(view.MaintenanceReason, "suspect") && m.claimID == 0 && view.DrainId == 0
		if m.hasOperatorCordon || m.hasSuspectCordon || m.mayReboot() {
			require.True(s.T, view.IsCordoned, "%s has lost its cordon: %+v", view.Name, *m)
		}
	}
	for _, wave := range s.listWaves() {
		request := &apiv1.ListWaveHostsRequest{Id: wave.Id, Phases: []apiv1.WaveHostPhase{coretest.HostSafe}}
		for _, member := range coretest.Read(s.Cluster, (*core.Core).ListWaveHosts, request).Hosts {
			require.True(s.T, s.GetHost(member.Name).IsSafeToReboot, "the answers about %s differ", member.Name)
		}
	}
}

// checkPowerOff requires that all machines that were called safe could be off at once.
func (s *safetyModel) checkPowerOff() {
	var stoppedStores []string
	stoppedControllerCount := 0
	for _, m := range s.machines {
		if m.mayBeOff() {
			require.NoError(s.T, m.host.FindDependent())
		}
		if m.index < modelStoreCount && (m.mayBeOff() || m.isInMaintenance) {
			stoppedStores = append(stoppedStores, s.Stores[m.index].Name)
		}
		if m.index < modelControllerCount && m.mayBeOff() {
			stoppedControllerCount++
		}
	}
	require.LessOrEqual(s.T, stoppedControllerCount, 1)
	for _, d := range coretest.Read(s.Cluster, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).Disks {
		stopped := slices.DeleteFunc(slices.Clone(d.Stores), func(name string) bool { return !slices.Contains(stoppedStores, name) })
		require.LessOrEqual(s.T, len(stopped), 1, "disk %s would lose %v", d.Name, stopped)
	}
}

func (s *safetyModel) logFailure() {
	if !s.T.Failed() {
		return
	}
	s.T.Log("last steps:", s.history[max(0, len(s.history)-20):])
	for _, m := range s.machines {
		view, _ := s.Term.Core.GetHost(&apiv1.GetHostRequest{Name: m.host.Name})
		s.T.Logf("%s: may be off: %t, %+v: %s", m.host.Name, m.mayBeOff(), *m, view.GetUnsafeReason())
	}
}

func TestSafetyUnderRandomOperations(t *testing.T) {
	hookCount := 0
	for seed := range *coretest.SeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newSafetyModel(t, seed)
			t.Cleanup(s.logFailure)
			for range modelStepCount {
				s.runStep()
				for range 2 {
					s.Sleep(2*coretest.TickInterval + time.Duration(s.random.Int64N(int64(time.Second))))
					s.readAnswers()
					s.checkPowerOff()
				}
			}
			hookCount += s.hookCount
		})
	}
	t.Logf("%d hooks have run", hookCount)
	require.Positive(t, hookCount)
}
