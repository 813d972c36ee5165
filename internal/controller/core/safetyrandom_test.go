package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	*cluster
	random    *rand.Rand
	machines  []*modelMachine
	vmCount   int
	hookCount int
	// history has each step's operation and hosts.
	history []string
}

func newSafetyModel(t *testing.T, seed uint64) *safetyModel {
	s := &safetyModel{cluster: newSharedCluster(t, seed, modelHostCount, modelStoreCount), random: rand.New(rand.NewPCG(seed, 1))}
	for index, h := range s.hosts {
		s.machines = append(s.machines, &modelMachine{host: h, index: index})
	}
	for index := range modelControllerCount {
		s.config.EtcdMembers = append(s.config.EtcdMembers, fmt.Sprint("controller-", index))
	}
	s.restartController(0)
	s.repeat(tickInterval, func() {
		s.term.apply(func(running *core.Core) {
			for index, name := range s.config.EtcdMembers {
				running.RegisterController(name, name+":1", s.hosts[index].Origin)
				running.SetControllerHealth(name, !s.machines[index].isDown)
			}
		})
	})
	s.sleep(time.Second)
	return s
}

func (s *safetyModel) getMachine(name string) *modelMachine {
	return s.machines[slices.Index(s.hosts, s.world.GetHost(name))]
}

func (s *safetyModel) listWaves() []*apiv1.Wave {
	return read(s.cluster, (*core.Core).ListWaves, &apiv1.ListWavesRequest{}).Waves
}

func (s *safetyModel) selectNames(m *modelMachine) []string {
	names := []string{m.host.Name}
	for range s.random.IntN(4) {
		names = append(names, s.hosts[s.random.IntN(len(s.hosts))].Name)
	}
	return names
}

func (s *safetyModel) rebootMachine(m *modelMachine) {
	if m.isDown || m.isRemoved {
		return
	}
	m.isDown = true
	if m.host.PowerOff(); m.index < modelStoreCount {
		s.stores[m.index].Kill()
	}
	s.world.Schedule(time.Duration(s.random.Int64N(int64(3*time.Second))), func() {
		m.isDown = false
		if m.host.Start(); m.index < modelStoreCount {
			s.stores[m.index].Start()
		}
	})
}

func (s *safetyModel) startHooks() {
	for _, wave := range s.listWaves() {
		if wave.State != apiv1.WaveState_WAVE_STATE_RUNNING {
			continue
		}
		request := &apiv1.ClaimWaveHostsRequest{Id: wave.Id, MaxCount: modelHostCount}
		for _, name := range mustCall(s.cluster, asQuery((*core.Core).ClaimWaveHosts), request).Names {
			m := s.getMachine(name)
			require.False(s.t, m.mayReboot(), "a second hook has started for %s", name)
			require.False(s.t, m.isRemoved, "a hook has started for the removed %s", name)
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
		s.world.Schedule(time.Duration(s.random.Int64N(int64(20*time.Second))), func() {
			if m.host.GetBootID() == bootID {
				require.NoError(s.t, m.host.FindDependent(), "at the reboot that a hook has ordered")
				s.rebootMachine(m)
			}
		})
	}
	request := &apiv1.AcknowledgePatchRequest{Id: m.waveID, Names: []string{m.host.Name}, ClaimId: m.claimID, MayHaveOrderedReboot: true}
	if s.random.IntN(3) == 0 {
		request.Failure = "exit status 1"
	}
	mustCall(s.cluster, asQuery((*core.Core).AcknowledgePatch), request)
	m.claimID = 0
}

// toggleRemoval powers off and removes a host that may be off, or lets a removed one join again.
func (s *safetyModel) toggleRemoval(m *modelMachine) {
	if m.isRemoved {
		m.host.Start()
		s.waitUntil("the host has joined", func() bool {
			_, err := s.term.core.GetHost(&apiv1.GetHostRequest{Name: m.host.Name})
			return err == nil
		})
		m.isRemoved = false
		return
	}
	if m.isDown || !m.mayBeOff() {
		return
	}
	m.host.PowerOff()
	s.sleep(reconnectDelay)
	s.confirmDown(m.host)
	_, err := call(s.cluster, asQuery((*core.Core).RemoveHost), &apiv1.RemoveHostRequest{Name: m.host.Name})
	if m.isRemoved = err == nil; !m.isRemoved {
		m.host.Start()
	}
}

// runStep runs one operation. The leader may refuse any of them.
func (s *safetyModel) runStep() {
	c, m := s.cluster, s.machines[s.random.IntN(len(s.machines))]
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
		policy := newHookPolicy(3)
		policy.FirstStageHostCount, policy.PatchTimeoutNs, policy.StallTimeoutNs = 3, int64(15*time.Second), int64(10*time.Second)
		_, _ = call(c, (*core.Core).StartWave, &apiv1.StartWaveRequest{Names: names, Policy: policy})
	case 2, 3, 4:
		if waves := s.listWaves(); len(waves) > 0 {
			actions := []apiv1.WaveAction{waveRetry, waveRetry, waveRetry, waveAbort, apiv1.WaveAction_WAVE_ACTION_PAUSE}
			wave := waves[max(0, len(waves)-1-s.random.IntN(3))]
			_, _ = call(c, (*core.Core).ControlWave, &apiv1.ControlWaveRequest{Id: wave.Id, Action: actions[s.random.IntN(len(actions))]})
		}
	case 5:
		_, err := call(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: names})
		noteCordon(err)
	case 6:
		_, err := call(c, asQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: names})
		noteCordon(err)
	case 7, 8, 9:
		for _, name := range names {
			if _, err := call(c, asQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{name}}); err == nil {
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
		_, _ = call(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newSpec(fmt.Sprint("vm-", s.vmCount))})
	case 18:
		s.restartController(time.Duration(s.random.Int64N(int64(time.Second))))
	case 19:
		s.toggleRemoval(m)
	case 20:
		if m.index < modelStoreCount {
			_, err := call(c, (*core.Core).SetStoreMaintenance, newMaintenanceRequest(s.stores[m.index].Name))
			m.isInMaintenance = m.isInMaintenance || err == nil
		}
	default:
		for index, store := range s.stores {
			mustCall(c, (*core.Core).SetStoreMaintenance, &apiv1.SetStoreMaintenanceRequest{Name: store.Name})
			s.machines[index].isInMaintenance = false
		}
	}
}

// readAnswers notes every host that an answer calls safe, and checks the cordons.
func (s *safetyModel) readAnswers() {
	for _, view := range read(s.cluster, (*core.Core).ListHosts, &apiv1.ListHostsRequest{}).Hosts {
		m := s.getMachine(view.Name)
		if view.IsSafeToReboot && !view.IsConfirmedDown {
			m.safeBootID = view.BootId
		}
		m.hasSuspectCordon = m.hasSuspectCordon || strings.HasPrefix(view.MaintenanceReason, "suspect") && m.claimID == 0 && view.DrainId == 0
		if m.hasOperatorCordon || m.hasSuspectCordon || m.mayReboot() {
			require.True(s.t, view.IsCordoned, "%s has lost its cordon: %+v", view.Name, *m)
		}
	}
	for _, wave := range s.listWaves() {
		request := &apiv1.ListWaveHostsRequest{Id: wave.Id, Phases: []apiv1.WaveHostPhase{hostSafe}}
		for _, member := range read(s.cluster, (*core.Core).ListWaveHosts, request).Hosts {
			require.True(s.t, s.getHost(member.Name).IsSafeToReboot, "the answers about %s differ", member.Name)
		}
	}
}

// checkPowerOff requires that all machines that were called safe could be off at once.
func (s *safetyModel) checkPowerOff() {
	var stoppedStores []string
	stoppedControllerCount := 0
	for _, m := range s.machines {
		if m.mayBeOff() {
			require.NoError(s.t, m.host.FindDependent())
		}
		if m.index < modelStoreCount && (m.mayBeOff() || m.isInMaintenance) {
			stoppedStores = append(stoppedStores, s.stores[m.index].Name)
		}
		if m.index < modelControllerCount && m.mayBeOff() {
			stoppedControllerCount++
		}
	}
	require.LessOrEqual(s.t, stoppedControllerCount, 1)
	for _, d := range read(s.cluster, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).Disks {
		stopped := slices.DeleteFunc(slices.Clone(d.Stores), func(name string) bool { return !slices.Contains(stoppedStores, name) })
		require.LessOrEqual(s.t, len(stopped), 1, "disk %s would lose %v", d.Name, stopped)
	}
}

func (s *safetyModel) logFailure() {
	if !s.t.Failed() {
		return
	}
	s.t.Log("last steps:", s.history[max(0, len(s.history)-20):])
	for _, m := range s.machines {
		view, _ := s.term.core.GetHost(&apiv1.GetHostRequest{Name: m.host.Name})
		s.t.Logf("%s: may be off: %t, %+v: %s", m.host.Name, m.mayBeOff(), *m, view.GetUnsafeReason())
	}
}

func TestSafetyUnderRandomOperations(t *testing.T) {
	hookCount := 0
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newSafetyModel(t, seed)
			t.Cleanup(s.logFailure)
			for range modelStepCount {
				s.runStep()
				for range 2 {
					s.sleep(2*tickInterval + time.Duration(s.random.Int64N(int64(time.Second))))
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
