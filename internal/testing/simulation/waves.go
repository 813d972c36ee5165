//go:build testhooks

package simulation

import (
	"fmt"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
)

const (
	waveProbability = 0.1
	maxWaveDuration = 4 * time.Second
)

// waveRunner is the operator of waves and their hook, which reboots each machine that it has claimed.
type waveRunner struct {
	*world
	// isActive lasts until every host is in service again.
	isActive bool
	endTime  time.Duration
	// startSample is from the start of the wave.
	startSample completionSample
	// slowRouteEndTime is that of the routes that were slow at the start of the wave.
	slowRouteEndTime time.Duration
	// claimID is repeated until it has an answer.
	claimID uint64
	hooks   []*hook
}

type hook struct {
	host    *host
	claimID uint64
	// hasEnded is set once the machine's new boot has begun.
	hasEnded bool
	// wasConfirmedDown states that the machine is off, although only its host is.
	wasConfirmedDown bool
}

// getOrigin returns the machine of the host or store node with that name. Those with equal indexes may share one.
func (w *world) getOrigin(name string) *nodepb.Origin {
	if w.profile.sharesMachines {
		name = fmt.Sprint("machine-", name[len(name)-1:])
	}
	return &nodepb.Origin{MachineId: name}
}

func (w *world) listStoresOnMachine(h *host) []*storetest.Node {
	return slices.DeleteFunc(slices.Clone(w.Nodes), func(node *storetest.Node) bool {
		return w.getOrigin(node.Name).MachineId != w.getOrigin(h.name).MachineId
	})
}

func (r *waveRunner) hasOpenHook() bool {
	return slices.ContainsFunc(r.hooks, func(k *hook) bool { return !k.hasEnded })
}

func (r *waveRunner) startWave() {
	request := &apiv1.StartWaveRequest{Policy: &apiv1.WavePolicy{
		MaxHosts: drawChoice[uint32](r.Scheduler, 1, 2, 3), FirstStageHostCount: 3, NeedsAcknowledgement: true,
		HealthPeriodNs: int64(10 * time.Millisecond), StallTimeoutNs: int64(2 * time.Second), PatchTimeoutNs: int64(2 * time.Second),
	}}
	for _, h := range r.hosts {
		if r.DrawChance(0.8) || h.name == r.getVM().Host {
			request.Names = append(request.Names, h.name)
		}
	}
	if r.callAPI("start a wave", func(leader *core.Core) error { return getError(leader.StartWave(request)) }) {
		r.incrementCount("wave.started")
		r.isActive, r.endTime = true, r.Now()+r.DrawDuration(0, maxWaveDuration)
		if r.startSample = r.members.sampleCompletions(); r.profile.sharesMachines {
			r.endTime += replica.CompareDelay // A permit waits for the comparisons that follow the drain.
		}
		r.slowRouteEndTime = r.network.getSlowRouteEndTime()
	}
}

// advanceWave runs at each tick of the controller.
func (r *waveRunner) advanceWave() {
	if !r.isActive || !r.controller.takesCalls() {
		return
	}
	if r.acknowledgeHooks(); r.profile.sharesMachines {
		r.requestHeartbeats()
	}
	waves, _ := r.controller.core.ListWaves(&apiv1.ListWavesRequest{}) // It has no error.
	index := slices.IndexFunc(waves.Waves, func(wave *apiv1.Wave) bool {
		return wave.State != apiv1.WaveState_WAVE_STATE_FINISHED && wave.State != apiv1.WaveState_WAVE_STATE_ABORTED
	})
	switch {
	case index < 0:
		r.returnHostsToService()
	case waves.Waves[index].State == apiv1.WaveState_WAVE_STATE_RUNNING && r.Now() < r.endTime:
		r.claimHosts(waves.Waves[index].Id)
	default:
		request := &apiv1.ControlWaveRequest{Id: waves.Waves[index].Id, Action: apiv1.WaveAction_WAVE_ACTION_ABORT}
		r.callAPI("abort the wave", func(leader *core.Core) error { return getError(leader.ControlWave(request)) })
	}
}

func (r *waveRunner) claimHosts(waveID uint64) {
	if r.claimID == 0 {
		r.claimID = r.Random.Uint64() | 1
	}
	request := &apiv1.ClaimWaveHostsRequest{RequestId: r.claimID, Id: waveID, MaxCount: uint32(len(r.hosts))}
	r.controller.applyInput(func(leader *core.Core) {
		response, err := leader.ClaimWaveHosts(request)
		if err != nil || len(response.Names) == 0 {
			return
		}
		var hooks []*hook
		for _, name := range response.Names {
			view, _ := leader.GetHost(&apiv1.GetHostRequest{Name: name}) // It exists.
			hooks = append(hooks, &hook{host: r.findHost(name), claimID: request.RequestId, wasConfirmedDown: view.IsConfirmedDown})
		}
		r.controller.answerCall(func() {
			if r.claimID != request.RequestId {
				return
			}
			r.claimID = 0
			for _, k := range hooks {
				r.runHook(k)
			}
		})
	})
}

// runHook permits no loss of the guest, so any other harm of the reboot breaks SingleRun.
func (r *waveRunner) runHook(k *hook) {
	h := k.host
	r.recordEvent("the hook of %s starts", h.name)
	r.incrementCount("wave.hook")
	r.hooks = append(r.hooks, k)
	r.checkReleasedVoters()
	for _, node := range r.listStoresOnMachine(h) {
		// A daemon reports a stalled link as silent, which the simulated ones cannot be.
		if !k.wasConfirmedDown && r.Now() > r.slowRouteEndTime {
			r.incrementCount("wave.store-permit")
			r.checkPermit(node, r.startSample)
		}
	}
	r.Schedule(r.drawFaultDuration(), func() {
		if !r.faults.hasWrongConfirmation && slices.ContainsFunc(r.oracle.runningGuests, func(g *guest) bool { return g.host == h }) {
			r.reportViolation(SafeReboot, "the guest runs on %s, which was reported safe", h.name)
		}
		duration := r.drawFaultDuration()
		r.recordEvent("the hook reboots %s", h.name)
		h.powerOff()
		for _, node := range r.listStoresOnMachine(h) {
			r.crashStore(node, duration)
		}
		r.Schedule(duration, func() {
			h.powerOn()
			k.hasEnded = true
		})
	})
}

// checkReleasedVoters requires that the open hooks leave every segment a quorum.
func (r *waveRunner) checkReleasedVoters() {
	for _, seg := range r.members.segments {
		var released []string
		for _, k := range r.hooks {
			for _, node := range r.listStoresOnMachine(k.host) {
				if !k.hasEnded && !k.wasConfirmedDown && slices.ContainsFunc(seg.latest.Members[:], func(member vdisk.Member) bool { return member.Node == node.Name }) {
					released = append(released, node.Name)
				}
			}
		}
		if len(released) >= vdisk.Quorum {
			r.reportViolation(SafeReboot, "%v may reboot together in %s", released, describeConfig(&seg.latest))
		}
	}
}

func (r *waveRunner) acknowledgeHooks() {
	for _, k := range slices.Clone(r.hooks) {
		if k.hasEnded {
			// Restored records refuse a claim that they lack.
			request := &apiv1.AcknowledgePatchRequest{Names: []string{k.host.name}, ClaimId: k.claimID}
			r.callAPI("acknowledge "+k.host.name, func(leader *core.Core) error { return getError(leader.AcknowledgePatch(request)) })
			r.controller.answerCall(func() { r.hooks = slices.DeleteFunc(r.hooks, func(other *hook) bool { return other == k }) })
		}
	}
}

// returnHostsToService follows the end of a wave, and any restore, which can bring an earlier one back.
func (r *waveRunner) returnHostsToService() {
	if len(r.hooks) > 0 || r.controller.hasPendingWrites() {
		return
	}
	r.isActive, r.claimID = false, 0
	for _, h := range r.hosts {
		if view, _ := r.controller.core.GetHost(&apiv1.GetHostRequest{Name: h.name}); view.GetIsCordoned() {
			r.isActive = true
			request := &apiv1.UncordonHostsRequest{Names: []string{h.name}, Force: true}
			r.callAPI("uncordon "+h.name, func(leader *core.Core) error { return getError(leader.UncordonHosts(request)) })
		}
	}
}

func getError[T any](_ T, err error) error { return err }
