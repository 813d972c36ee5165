package wave_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/testing/simhost"
)

var firstSeed = flag.Uint64("first-seed", 0, "first seed of TestWaveResultUnderRandomOperations")

const (
	// The first quorumSize machines of a shared cluster also have a store node and a controller.
	quorumSize        = 3
	modelHealthPeriod = 500 * time.Millisecond
	modelStepInterval = 100 * time.Millisecond
	// reportDelay is how long before a wave's end a fault must happen for the leader to know of it.
	reportDelay  = 20 * time.Millisecond
	modelTimeout = 10 * time.Minute
)

// patchKind is what a wave's hook does to every host.
type patchKind int

const (
	patchGood patchKind = iota
	patchFailsLaunches
	patchLosesStore
	patchCrashesWithVM
	patchAddsCPUs
	patchNeverBoots
	patchKindCount
)

// modelWave is what its operator knows of a wave, independently of the leader.
type modelWave struct {
	id     uint64
	names  []string
	policy *apiv1.WavePolicy
	patch  patchKind
	// patchedHosts and noticedVMs are keyed by name.
	patchedHosts, noticedVMs map[string]bool
	runningNoticeIDs         []uint64
	finishedNoticeIDs        []uint64
	// lossTime is when a VM was first killed on one of its hosts, or zero.
	lossTime time.Time
	// resumeCount is how often its operator still resumes it after a halt.
	resumeCount int
	// result is nil until it has ended, or halted for good.
	result *apiv1.Wave
}

type modelAction struct {
	time time.Time
	run  func()
}

// waveModel runs up to two waves and a drain, with their hooks, an operator and optionally faults.
type waveModel struct {
	*coretest.Cluster
	random              *rand.Rand
	isShared, hasFaults bool
	waves               []*modelWave
	vms                 []*apiv1.Vm
	// drainID is zero unless drainedHost is in a drain.
	drainID     uint64
	drainedHost *simhost.Host
	// These are keyed by the name of the host or VM.
	downMachines, rebootedVMs map[string]bool
	// actions may call the leader, which an event of the World may not.
	actions []modelAction
	history []string
}

func (m *waveModel) scheduleAction(maxDelay time.Duration, run func()) {
	m.actions = append(m.actions, modelAction{m.World.Now().Add(time.Duration(m.random.Int64N(int64(maxDelay)))), run})
}

func (m *waveModel) logStep(arguments ...any) {
	m.history = append(m.history, m.World.Now().Format("04:05.000 ")+fmt.Sprintln(arguments...))
}

func newWaveModel(t *testing.T, seed uint64) *waveModel {
	m := &waveModel{random: rand.New(rand.NewPCG(seed, 2)), hasFaults: seed%2 == 1, downMachines: map[string]bool{}, rebootedVMs: map[string]bool{}}
	hostCount := 6 + m.random.IntN(3)
	if m.isShared = m.random.IntN(2) == 0; m.isShared {
		m.Cluster = coretest.NewSharedCluster(t, seed, hostCount, quorumSize)
		m.addControllers()
	} else {
		m.Cluster = coretest.NewCluster(t, seed, hostCount, quorumSize)
	}
	m.Config.AttemptTimeout = time.Hour
	m.RestartController(0)
	for index := range m.random.IntN(7) {
		host, group := m.Hosts[m.random.IntN(hostCount)].Name, ""
		if index < 2 {
			host, group = m.Hosts[2*index+m.random.IntN(2)].Name, "database"
		}
		m.vms = append(m.vms, m.CreateGroupVM(fmt.Sprint("vm-", index), host, group))
	}
	// Two hosts stay in service, so that the group always has room.
	names := m.ListHostNames(hostCount)
	m.random.Shuffle(hostCount, func(first, second int) { names[first], names[second] = names[second], names[first] })
	names = names[2:]
	for range 1 + m.random.IntN(2) {
		if len(names) > 0 {
			memberCount := 1 + m.random.IntN(len(names))
			m.startWave(names[:memberCount])
			names = names[memberCount:]
		}
	}
	if len(names) > 0 && m.random.IntN(2) == 0 {
		m.drainedHost, m.drainID = m.World.GetHost(names[0]), m.DrainHosts(2, names[0])
	}
	m.CrashStep = m.StepCount + 1 + m.random.IntN(300)
	for range m.random.IntN(6) {
		m.scheduleAction(6*time.Second, m.runCommand)
	}
	for range m.random.IntN(4) {
		if m.hasFaults {
			m.scheduleAction(6*time.Second, m.injectFault)
		}
	}
	return m
}

func (m *waveModel) addControllers() {
	for index := range quorumSize {
		m.Config.EtcdMembers = append(m.Config.EtcdMembers, fmt.Sprint("controller-", index))
	}
	m.RestartController(0)
	m.Repeat(modelStepInterval, func() {
		m.Term.Apply(func(running *core.Core) {
			for index, name := range m.Config.EtcdMembers {
				if isUp := !m.downMachines[m.Hosts[index].Name]; running.Controllers.IsHealthy(name) != isUp {
					running.Controllers.Register(name, name+":1", m.Hosts[index].Origin)
					running.Controllers.SetHealth(name, isUp)
				}
			}
		})
	})
	m.Sleep(5 * modelStepInterval)
}

func (m *waveModel) startWave(names []string) {
	w := &modelWave{names: names, resumeCount: m.random.IntN(3), patchedHosts: map[string]bool{}, noticedVMs: map[string]bool{}, policy: &apiv1.WavePolicy{
		MaxHosts: 1 + m.random.Uint32N(3), FirstStageHostCount: 1 + m.random.Uint32N(3), MaxPerGroup: 1 + m.random.Uint32N(2), NeedsAcknowledgement: true,
		HealthPeriodNs: int64(modelHealthPeriod), StallTimeoutNs: int64(10 * time.Second), PatchTimeoutNs: int64(15 * time.Second),
	}}
	if m.hasFaults && m.random.IntN(2) == 0 {
		w.patch = patchKind(m.random.IntN(int(patchKindCount)))
	}
	w.policy.SkipsReboot = w.patch == patchGood && m.random.IntN(4) == 0
	if w.policy.SendsNotices = m.random.IntN(3) == 0; w.policy.SendsNotices {
		w.policy.NoticePeriodNs, w.policy.NoticeTimeoutNs = m.random.Int64N(int64(time.Second)), int64(5*time.Second)
	}
	m.logStep("wave", names, "patch", w.patch, w.policy)
	w.id, m.waves = m.StartWave(w.policy, names...), append(m.waves, w)
}

func (m *waveModel) hasNodes(h *simhost.Host) bool {
	return m.isShared && slices.Index(m.Hosts, h) < quorumSize
}

// rebootMachine requires that neither a VM nor a quorum depends on the machine. It stays off if patch is patchNeverBoots.
func (m *waveModel) rebootMachine(h *simhost.Host, patch patchKind, onBoot func()) {
	m.logStep("reboot", h.Name)
	require.NoError(m.T, h.FindDependent())
	stores := m.Stores[:0]
	if index := slices.Index(m.Hosts, h); m.hasNodes(h) {
		require.False(m.T, slices.ContainsFunc(m.Hosts[:quorumSize], func(other *simhost.Host) bool { return other != h && m.downMachines[other.Name] }),
			"two machines of a quorum are off")
		stores = m.Stores[index : index+1]
	}
	h.PowerOff()
	m.SwitchStores(stores, nil)
	if m.downMachines[h.Name] = true; patch == patchNeverBoots {
		return
	}
	m.scheduleAction(1500*time.Millisecond, func() {
		h.FailsLaunches, h.LosesStoreAtResume = patch == patchFailsLaunches, patch == patchLosesStore
		if patch == patchAddsCPUs {
			h.CPUCount++
		}
		h.Start()
		m.SwitchStores(nil, stores)
		if m.downMachines[h.Name] = false; patch == patchCrashesWithVM {
			h.CrashAfterFirstVM(modelHealthPeriod/2, time.Second)
		}
		onBoot()
	})
}

func (m *waveModel) runHooks(w *modelWave) {
	request := &apiv1.ClaimWaveHostsRequest{Id: w.id, MaxCount: 10}
	for _, name := range coretest.MustCall(m.Cluster, coretest.AsQuery((*core.Core).ClaimWaveHosts), request).Names {
		m.logStep("hook", name)
		require.False(m.T, w.patchedHosts[name], "%s has got a second hook", name)
		w.patchedHosts[name] = true
		m.scheduleAction(500*time.Millisecond, func() {
			coretest.MustCall(m.Cluster, coretest.AsQuery((*core.Core).AcknowledgePatch),
				&apiv1.AcknowledgePatchRequest{Id: w.id, Names: []string{name}, ClaimId: request.RequestId, MayHaveOrderedReboot: true})
			if !w.policy.SkipsReboot {
				m.scheduleAction(500*time.Millisecond, func() { m.rebootMachine(m.World.GetHost(name), w.patch, func() {}) })
			}
		})
	}
}

func (m *waveModel) runNoticeHooks(w *modelWave) {
	request := &apiv1.ExchangeWaveNoticesRequest{Id: w.id, RunningIds: w.runningNoticeIDs, FinishedIds: w.finishedNoticeIDs, MaxCount: 10}
	w.finishedNoticeIDs = nil
	for _, notice := range coretest.MustCall(m.Cluster, coretest.AsQuery((*core.Core).ExchangeWaveNotices), request).Notices {
		w.runningNoticeIDs = append(w.runningNoticeIDs, notice.Id)
		m.scheduleAction(time.Second, func() {
			w.runningNoticeIDs = slices.DeleteFunc(w.runningNoticeIDs, func(id uint64) bool { return id == notice.Id })
			w.finishedNoticeIDs, w.noticedVMs[notice.VmName] = append(w.finishedNoticeIDs, notice.Id), true
		})
	}
}

func (m *waveModel) controlWave(w *modelWave, action apiv1.WaveAction) {
	m.logStep(action, w.names)
	_, _ = coretest.Call(m.Cluster, (*core.Core).ControlWave, &apiv1.ControlWaveRequest{Id: w.id, Action: action})
}

func (m *waveModel) resumeWave(w *modelWave) {
	if w.resumeCount--; m.random.IntN(2) == 0 {
		m.controlWave(w, apiv1.WaveAction_WAVE_ACTION_RESUME)
		return
	}
	// Only a failed host can be claimed again, and checkSuccess requires that it is.
	m.controlWave(w, coretest.WaveRetry)
	for _, name := range w.names {
		if m.getMember(w, name).Phase <= coretest.HostSafe {
			delete(w.patchedHosts, name)
		}
	}
}

// runCommand does something after which a wave must still succeed. The leader may refuse it.
func (m *waveModel) runCommand() {
	w, vmName := m.waves[m.random.IntN(len(m.waves))], fmt.Sprint("vm-", m.random.IntN(len(m.vms)+1))
	switch m.random.IntN(5) {
	case 0:
		m.controlWave(w, apiv1.WaveAction_WAVE_ACTION_PAUSE)
		m.scheduleAction(2*time.Second, func() {
			if m.getWave(w).State == apiv1.WaveState_WAVE_STATE_PAUSED {
				m.controlWave(w, apiv1.WaveAction_WAVE_ACTION_RESUME)
			}
		})
	case 1:
		m.logStep("vm reboot", vmName)
		m.rebootedVMs[vmName] = true
		_, _ = coretest.Call(m.Cluster, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: vmName, Restart: true, Force: true})
	case 2:
		m.logStep("vm migrate", vmName)
		_, _ = coretest.Call(m.Cluster, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: vmName})
	case 3:
		request := &apiv1.ListWaveHostsRequest{Id: w.id, Phases: []apiv1.WaveHostPhase{coretest.HostDone}}
		for _, member := range coretest.Read(m.Cluster, (*core.Core).ListWaveHosts, request).Hosts {
			m.logStep("cordon and uncordon", member.Name)
			m.CordonHosts(member.Name)
			m.UncordonHosts(member.Name)
		}
	default:
		m.logStep("failover")
		m.RestartController(time.Duration(m.random.Int64N(int64(time.Second))))
	}
}

func (m *waveModel) recordLosses(h *simhost.Host, vms []*apiv1.Vm) {
	for _, w := range m.waves {
		// A VM that is about to be stopped or started loses nothing.
		isHarmed := func(v *apiv1.Vm) bool {
			return slices.Contains(m.World.ListRunningHosts(v.Spec.Id), h.Name) && !m.rebootedVMs[v.Spec.Name]
		}
		if slices.Contains(w.names, h.Name) && slices.ContainsFunc(vms, isHarmed) {
			w.lossTime = cmp.Or(w.lossTime, m.World.Now())
		}
	}
}

// restartAgent does nothing if a hook reboots the host first, since only rebootMachine applies the patch.
func (m *waveModel) restartAgent(h *simhost.Host, downtime time.Duration) {
	bootID := h.GetBootID()
	m.World.Schedule(downtime, func() {
		if h.GetBootID() == bootID {
			h.Start()
		}
	})
}

func (m *waveModel) injectFault() {
	h, downtime := m.Hosts[m.random.IntN(len(m.Hosts))], time.Duration(m.random.Int64N(int64(4*time.Second)))
	fault := m.random.IntN(6)
	if m.logStep("fault", fault, h.Name, downtime); !h.IsUp() {
		return
	}
	switch fault {
	case 0:
		h.IsIsolated = true
		m.World.Schedule(downtime, func() { h.IsIsolated = false })
	case 1:
		h.Kill()
		m.restartAgent(h, downtime)
	case 2:
		// CrashAfterFirstVM lasts for one boot.
		if !slices.ContainsFunc(m.waves, func(w *modelWave) bool { return w.patch == patchCrashesWithVM && w.patchedHosts[h.Name] }) {
			m.recordLosses(h, m.vms)
			h.PowerOff()
			m.restartAgent(h, downtime)
		}
	case 3:
		if len(m.vms) > 0 {
			v := m.vms[m.random.IntN(len(m.vms))]
			for _, name := range m.World.ListRunningHosts(v.Spec.Id) {
				if owner := m.World.GetHost(name); owner.IsUp() {
					m.recordLosses(owner, []*apiv1.Vm{v})
					owner.ExitGuest(v.Spec.Id)
				}
			}
		}
	case 4:
		m.controlWave(m.waves[m.random.IntN(len(m.waves))], coretest.WaveAbort)
	default:
		_, _ = coretest.Call(m.Cluster, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{m.waves[0].names[0]}})
	}
}

func (m *waveModel) getWave(w *modelWave) *apiv1.Wave {
	view, _, _ := coretest.Read(m.Cluster, (*core.Core).GetWave, &apiv1.GetWaveRequest{Id: w.id}).Poll()
	return view
}

// checkSuccess compares a wave that has no problem with the simulated hosts.
func (m *waveModel) checkSuccess(w *modelWave) {
	endTime := time.Unix(0, w.result.Drain.EndUnixNs)
	require.Equal(m.T, coretest.WaveFinished, w.result.State)
	require.Len(m.T, w.patchedHosts, len(w.names))
	require.False(m.T, !w.lossTime.IsZero() && endTime.Sub(w.lossTime) > reportDelay, "a VM was killed at %s", w.lossTime)
	require.NotContains(m.T, []patchKind{patchAddsCPUs, patchNeverBoots}, w.patch)
	require.True(m.T, w.patch == patchGood || w.result.IsUnproven, "no VM can have proven the patch")
	for _, migration := range m.ListMigrations(&apiv1.ListMigrationsRequest{DrainId: w.id}) {
		require.NotZero(m.T, migration.EndUnixNs, migration)
		require.True(m.T, !w.policy.SendsNotices || w.noticedVMs[migration.VmName], "%s has moved without a notice", migration.VmName)
		require.False(m.T, w.patch != patchGood && w.patchedHosts[migration.Destination] && migration.StartUnixNs > m.getMember(w, migration.Destination).EndUnixNs &&
			migration.State == coretest.MigrationCompleted && endTime.Sub(time.Unix(0, migration.EndUnixNs)) > modelHealthPeriod, "the patch has harmed %s", migration.VmName)
	}
	for _, name := range w.names {
		view := m.GetHost(name)
		require.False(m.T, view.IsCordoned, "%s is out of service: %s", name, view.MaintenanceReason)
	}
}

func (m *waveModel) getMember(w *modelWave, name string) *apiv1.WaveHost {
	members := coretest.Read(m.Cluster, (*core.Core).ListWaveHosts, &apiv1.ListWaveHostsRequest{Id: w.id}).Hosts
	return members[slices.IndexFunc(members, func(member *apiv1.WaveHost) bool { return member.Name == name })]
}

// runStep reports whether a wave has neither ended nor halted.
func (m *waveModel) runStep() (isOpen bool) {
	m.Sleep(modelStepInterval)
	for index := 0; index < len(m.actions); index++ {
		if action := m.actions[index]; !action.time.After(m.World.Now()) {
			m.actions = slices.Delete(m.actions, index, index+1)
			index--
			action.run()
		}
	}
	if h := m.drainedHost; m.drainID != 0 && m.GetDrain(m.drainID).EndUnixNs != 0 && m.GetHost(h.Name).IsSafeToReboot {
		require.True(m.T, m.hasFaults || len(m.GetDrain(m.drainID).Problems) == 0, m.GetDrain(m.drainID))
		m.drainID = 0
		m.rebootMachine(h, patchGood, func() { m.UncordonHosts(h.Name) })
	}
	for _, w := range m.waves {
		if w.result != nil {
			continue
		}
		if view := m.getWave(w); m.hasFaults && view.State == coretest.WaveHalted && w.resumeCount > 0 {
			m.resumeWave(w)
		} else if view.Drain.EndUnixNs != 0 || view.State == coretest.WaveHalted {
			m.logStep("result", w.names, view.State, view.Reason, view.Problems)
			require.True(m.T, m.hasFaults || len(view.Problems) == 0, "a wave without faults has failed")
			if w.result = view; len(view.Problems) == 0 {
				m.checkSuccess(w)
			}
			continue
		}
		if isOpen = true; w.policy.SendsNotices {
			m.runNoticeHooks(w)
		}
		m.runHooks(w)
	}
	return isOpen
}

func (m *waveModel) logFailure() {
	if m.T.Failed() {
		m.T.Log("shared:", m.isShared, "\n", m.history)
		for _, migration := range m.ListMigrations(&apiv1.ListMigrationsRequest{}) {
			m.T.Log(time.Unix(0, migration.StartUnixNs).Format("04:05.000"), migration.VmName, migration.Source, migration.Destination, migration.State, migration.Reason)
		}
		for _, v := range m.ListVMs() {
			m.T.Log(v.Spec.Name, v.State, v.Host, v.Reason)
		}
		for _, w := range m.waves {
			m.T.Log(m.getWave(w).Stage, coretest.Read(m.Cluster, (*core.Core).ListWaveHosts, &apiv1.ListWaveHostsRequest{Id: w.id}).Hosts)
		}
	}
}

// Even seeds have failovers and operators' commands, and every wave must succeed. Odd ones add faults and bad patches.
func TestWaveResultUnderRandomOperations(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*coretest.SeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := newWaveModel(t, seed)
			t.Cleanup(m.logFailure)
			for deadline := m.World.Now().Add(modelTimeout); m.runStep(); {
				require.True(t, m.World.Now().Before(deadline), "a wave has neither ended nor halted")
			}
			if !m.hasFaults {
				m.WaitForAgreement()
				require.EqualValues(t, len(m.vms), m.Term.Core.GetClusterStatus().RunningVmCount)
			}
		})
	}
}
