package wave

import (
	"cmp"
	"slices"
	"time"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/text"
	"drainless/internal/platform/sliceset"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/admission"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/record"
)

// Defaults of a WavePolicy.
const (
	defaultFleetShareDivisor   = 10
	defaultFailureShareDivisor = 50
	defaultFirstStageDivisor   = 100
	minDefaultConcurrency      = 64
	defaultMaxPerHost          = 4
	defaultWaveAttemptCount    = 5
	defaultPauseBudget         = 10
	defaultPauseLimit          = 100 * time.Millisecond
	defaultStallTimeout        = 5 * time.Minute
	defaultPatchTimeout        = time.Hour
	defaultHealthPeriod        = 2 * time.Minute

	// minAttemptBandwidth is the least share of a wave's bandwidth, in bytes per second, that one attempt may get.
	minAttemptBandwidth = 1 << 20
)

// completePolicy validates a requested policy, and returns a copy with its defaults.
func (s *Scheduler) completePolicy(requested *apiv1.WavePolicy, hostCount int) (*apiv1.WavePolicy, error) {
	policy := &apiv1.WavePolicy{}
	proto.Merge(policy, requested)
	policy.Options = cmp.Or(policy.Options, &apiv1.HandoffOptions{})
	policy.MaxHosts = cmp.Or(policy.MaxHosts, uint32(s.environment.CountHosts()/defaultFleetShareDivisor), 1)
	policy.MaxHostsPerDomain = cmp.Or(policy.MaxHostsPerDomain, policy.MaxHosts)
	policy.Concurrency = cmp.Or(policy.Concurrency, uint32(min(max(2*hostCount/3, minDefaultConcurrency), maxConcurrency)))
	policy.FirstStageHostCount = min(cmp.Or(policy.FirstStageHostCount, uint32(hostCount/defaultFirstStageDivisor), 1), uint32(hostCount))
	policy.MaxPerSource, policy.MaxPerDestination = cmp.Or(policy.MaxPerSource, defaultMaxPerHost), cmp.Or(policy.MaxPerDestination, defaultMaxPerHost)
	policy.MaxPerGroup = cmp.Or(policy.MaxPerGroup, defaultMaxPerGroup)
	policy.MaxAttemptCount = cmp.Or(policy.MaxAttemptCount, defaultWaveAttemptCount)
	policy.FailureBudget = cmp.Or(policy.FailureBudget, new(uint32((hostCount+defaultFailureShareDivisor-1)/defaultFailureShareDivisor)))
	policy.PauseBudget = cmp.Or(policy.PauseBudget, new(uint32(defaultPauseBudget)))
	policy.ThrottleLimit = new(policy.GetThrottleLimitOrDefault())
	for _, duration := range []struct {
		name         string
		value        *int64
		defaultValue time.Duration
	}{
		{"pause_limit_ns", &policy.PauseLimitNs, defaultPauseLimit},
		{"io_stall_limit_ns", &policy.IoStallLimitNs, defaultIOStallLimit},
		{"stall_timeout_ns", &policy.StallTimeoutNs, defaultStallTimeout},
		{"patch_timeout_ns", &policy.PatchTimeoutNs, defaultPatchTimeout},
		{"health_period_ns", &policy.HealthPeriodNs, min(defaultHealthPeriod, cmp.Or(time.Duration(policy.PatchTimeoutNs), defaultPatchTimeout)/4)},
	} {
		if *duration.value = cmp.Or(*duration.value, int64(duration.defaultValue)); *duration.value < 0 {
			return nil, apicall.NewInvalidError("%s is %d, expected zero or more", duration.name, *duration.value)
		}
	}
	switch {
	case policy.Concurrency > maxConcurrency:
		return nil, apicall.NewInvalidError("concurrency is %d, expected at most %d", policy.Concurrency, maxConcurrency)
	case !(*policy.ThrottleLimit >= 0 && *policy.ThrottleLimit <= 1):
		return nil, apicall.NewInvalidError("throttle_limit is %v, expected a fraction from 0 to 1", *policy.ThrottleLimit)
	case policy.MaxAttemptCount > apicall.MaxAttemptCount:
		return nil, apicall.NewInvalidError("max_attempt_count is %d, expected at most %d", policy.MaxAttemptCount, apicall.MaxAttemptCount)
	case policy.HealthPeriodNs >= policy.PatchTimeoutNs:
		return nil, apicall.NewInvalidError("the health period is %s, expected less than the patch timeout of %s", time.Duration(policy.HealthPeriodNs), time.Duration(policy.PatchTimeoutNs))
	case policy.Rollout != "" && apicall.ValidateName("rollout", policy.Rollout) != nil:
		return nil, apicall.ValidateName("rollout", policy.Rollout)
	}
	if total := policy.BandwidthBytesPerSecond; total > 0 {
		slotCount := min(uint64(policy.Concurrency), uint64(policy.MaxPerSource)*min(uint64(policy.MaxHosts), uint64(hostCount)))
		share := total / slotCount
		if share < minAttemptBandwidth {
			return nil, apicall.NewInvalidError("a bandwidth of %d bytes per second gives each of %d concurrent attempts less than 1 MiB; raise it or lower the concurrency", total, slotCount)
		}
		policy.Concurrency = uint32(slotCount)
		policy.Options.BandwidthBytesPerSecond = min(cmp.Or(policy.Options.BandwidthBytesPerSecond, share), share)
	}
	return policy, cmp.Or(s.completeNoticePolicy(policy), apicall.ValidateOptions(policy.Options), s.CheckThrottleOption(policy.Options))
}

// selectWaveHosts returns the hosts of a request in the order of their names, and its complete policy.
func (s *Scheduler) selectWaveHosts(request *apiv1.StartWaveRequest) (hosts []*Host, policy *apiv1.WavePolicy, err error) {
	switch labels := request.GetLabels(); {
	case len(labels) > 0 && len(request.Names) > 0:
		return nil, nil, apicall.NewInvalidError("names and labels exclude each other")
	case len(labels) > 0:
		if hosts = slices.DeleteFunc(slices.Collect(s.environment.ScanHosts), func(h *Host) bool { return !h.HasLabels(labels) }); len(hosts) == 0 {
			return nil, nil, status.Errorf(codes.NotFound, "no host has the labels %.100q", labels)
		}
	default:
		if hosts, err = unwrapHosts(s.machines.FindMachines(request.GetNames())); err != nil {
			return nil, nil, err
		}
	}
	if policy, err = s.completePolicy(request.Policy, len(hosts)); err != nil {
		return nil, nil, err
	}
	var machines []*machine.Host
	for _, h := range hosts {
		machines = append(machines, h.Host)
	}
	return hosts, policy, cmp.Or(machine.CheckWaveMembers(machines), s.checkHostOptions(hosts, policy.Options))
}

// StartWave implements the operator API. Each host joins in a group of its own,
// and a retry completes a partial run.
func (service Service) StartWave(request *apiv1.StartWaveRequest) (query apicall.Query[*apiv1.Wave], err error) {
	s := service.scheduler
	waveID := cmp.Or(request.RequestId, s.environment.NewID())
	_, err = s.requests.ApplyOnce(waveID, func() (uint64, error) {
		hosts, policy, err := s.selectWaveHosts(request)
		if err != nil {
			return 0, err
		}
		if index := slices.IndexFunc(hosts, func(h *Host) bool { return h.WaveId != 0 && h.WaveId != waveID }); index >= 0 {
			return 0, apicall.NewStateError("host %s is already in wave or drain %s", hosts[index].Name, text.FormatID(hosts[index].WaveId))
		}
		w := s.getWave(waveID)
		if w == nil {
			s.evictWaves(true)
			policy.Rollout = cmp.Or(policy.Rollout, text.FormatID(waveID))
			w = s.addWave(&record.Wave{Policy: policy, State: waveRunning, Drain: &apiv1.Drain{
				Id: waveID, Options: policy.Options, Concurrency: policy.Concurrency, StartUnixNs: s.clock.Now().UnixNano(), HostCount: uint32(len(hosts)),
			}})
			provenCount := s.countRolloutProofs(policy.Rollout, hosts)
			w.edit().InheritedProvenCount = uint32(provenCount)
			w.edit().StageNumber, w.edit().StageHostCount = 1, uint32(admission.GetStageSize(int(policy.FirstStageHostCount), provenCount, 0))
			s.updateRollout()
		} else if w.patch == nil {
			return 0, apicall.NewInvalidError("request_id %s is the id of a drain", text.FormatID(waveID))
		}
		for _, h := range hosts {
			if _, isMember := w.patch.members.Get(h.Name); !isMember {
				s.writes.Flush()
				stored := &record.WaveHost{WaveId: w.Id, StaysCordoned: h.IsCordoned, IsCordonInherited: h.HasWaveCordon(), Host: &apiv1.WaveHost{Name: h.Name, Phase: hostQueued}}
				addSampleVMs(stored, h) // Its only VM may leave as a canary.
				s.writes.Create(s.addWaveHost(w, stored, h).stored)
				s.setWave(h, w)
			}
		}
		s.waveQueue.Push(w)
		return w.Id, nil
	})
	if err != nil {
		return query, err
	}
	return service.GetWave(&apiv1.GetWaveRequest{Id: waveID})
}

// findPatchWave returns the wave with id. Zero means the latest one, unless an earlier one is open and could be meant.
func (s *Scheduler) findPatchWave(id uint64) (*Wave, error) {
	if id == 0 {
		latest := s.getLatestPatchWave()
		if latest == nil {
			return nil, status.Error(codes.NotFound, "no wave has been started")
		}
		var ids []string
		for _, w := range sliceset.Add(s.listOpenPatchWaves(), latest) {
			ids = append(ids, text.FormatID(w.Id))
		}
		if len(ids) > 1 {
			return nil, apicall.NewInvalidError("a wave id is required, since the request could mean any of the %s; see `wave list`", text.DescribeNames("wave", ids, len(ids)))
		}
		return latest, nil
	}
	if w := s.getWave(id); w != nil && w.patch != nil {
		return w, nil
	}
	return nil, status.Errorf(codes.NotFound, "wave %s does not exist", text.FormatID(id))
}

func (w *Wave) getState() apiv1.WaveState {
	if w.EndUnixNs != 0 && w.stored.State != waveAborted {
		return apiv1.WaveState_WAVE_STATE_FINISHED
	}
	return w.stored.State
}

func (s *Scheduler) buildWaveView(w *Wave) *apiv1.Wave {
	countHosts := func(phase apiv1.WaveHostPhase) uint32 { return uint32(w.patch.phases[phase].Len()) }
	view := &apiv1.Wave{
		Id: w.Id, State: w.getState(), Reason: w.stored.Reason, Policy: w.stored.Policy, Drain: s.buildDrainView(w),
		QueuedCount: countHosts(hostQueued), DrainingCount: countHosts(hostDraining), SafeCount: countHosts(hostSafe),
		PatchingCount: countHosts(hostPatching), CheckingCount: countHosts(hostChecking), DoneCount: countHosts(hostDone),
		FailedCount: countHosts(hostFailed), SkippedCount: countHosts(hostSkipped), LongPauseCount: w.stored.LongPauseCount,
		Stage: s.buildStageView(w), LostVmCount: w.stored.LostVmCount, UntouchedLostVmCount: w.stored.UntouchedLostVmCount,
		LostVms: slices.Clone(w.stored.LostVms), SuspectHosts: slices.Clone(w.stored.SuspectHosts), LongIoStallCount: w.stored.LongIoStallCount,
	}
	view.Drain.EmptiedHostCount = w.EmptiedHostCount
	for _, member := range w.patch.phases[hostSafe].Values() {
		if s.isSafetyWithdrawn(member) {
			view.SafeCount--
			view.DrainingCount++
		}
	}
	view.Problems, view.IsUnproven = view.ListProblems(), w.countVMProofs() == 0
	return view
}

// GetWave implements the operator API. The caller applies the timeout.
func (service Service) GetWave(request *apiv1.GetWaveRequest) (query apicall.Query[*apiv1.Wave], err error) {
	s := service.scheduler
	w, err := s.findPatchWave(request.Id)
	if err != nil {
		return query, err
	}
	return apicall.Query[*apiv1.Wave]{Topics: []apicall.Topic{{WaveID: w.Id}}, Poll: func() (*apiv1.Wave, bool, error) {
		return s.buildWaveView(w), request.TimeoutNs <= 0 || w.getState() != waveRunning, nil
	}}, nil
}

// ListWaves implements the operator API.
func (service Service) ListWaves(*apiv1.ListWavesRequest) (*apiv1.ListWavesResponse, error) {
	s := service.scheduler
	response := &apiv1.ListWavesResponse{}
	for _, w := range s.waves.Values() {
		if w.patch != nil {
			view := s.buildWaveView(w)
			view.Drain.Blockers = nil
			response.Waves = append(response.Waves, view)
		}
	}
	slices.SortStableFunc(response.Waves, func(a, b *apiv1.Wave) int { return cmp.Compare(a.Drain.StartUnixNs, b.Drain.StartUnixNs) })
	return response, nil
}

// ControlWave implements the operator API.
func (service Service) ControlWave(request *apiv1.ControlWaveRequest) (query apicall.Query[*apiv1.Wave], err error) {
	s := service.scheduler
	waveID, err := s.requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		w, err := s.findPatchWave(request.Id)
		if err != nil {
			return 0, err
		}
		isRetry := request.Action == apiv1.WaveAction_WAVE_ACTION_RETRY
		switch {
		case w.stored.State == waveAborted:
			return 0, apicall.NewStateError("wave %s was aborted", text.FormatID(w.Id))
		case w.EndUnixNs != 0 && (!isRetry || w.patch.phases[hostFailed].Len() == 0):
			return 0, apicall.NewStateError("wave %s has finished", text.FormatID(w.Id))
		case request.Action == apiv1.WaveAction_WAVE_ACTION_PAUSE:
			if w.isRunning() {
				s.setWaveState(w, apiv1.WaveState_WAVE_STATE_PAUSED, "")
			} else if w.stored.State == waveHalted {
				w.edit().IsAlsoPaused = true
			}
		case request.Action == apiv1.WaveAction_WAVE_ACTION_ABORT:
			s.setWaveState(w, waveAborted, w.stored.Reason)
		case request.Action == apiv1.WaveAction_WAVE_ACTION_RESUME || isRetry:
			if isRetry {
				s.requeueFailedHosts(w)
				s.updateRollout()
			}
			w.edit().ChargedFailureCount, w.edit().ChargedPauseCount, w.edit().ChargedIoStallCount = 0, 0, 0
			s.setPatchSuspect(w, false)
			s.setWaveState(w, waveRunning, "")
		default:
			return 0, apicall.NewInvalidError("action %d is unknown", request.Action)
		}
		return w.Id, nil
	})
	if err != nil {
		return query, err
	}
	return service.GetWave(&apiv1.GetWaveRequest{Id: waveID})
}

// requeueFailedHosts leaves out a host that has since been removed, or has joined another wave or a drain.
func (s *Scheduler) requeueFailedHosts(w *Wave) {
	for _, member := range w.patch.phases[hostFailed].Values() {
		if member.host.WaveId != 0 || member.host.IsRemoved {
			continue
		}
		if member.SafeUnixNs != 0 {
			w.edit().Drain.EmptiedHostCount--
		}
		member.edit().Host.Reason, member.edit().Host.DrainUnixNs, member.edit().Host.SafeUnixNs, member.edit().Host.EndUnixNs, member.edit().ClaimId = "", 0, 0, 0, 0
		member.edit().StaysCordoned = member.stored.StaysCordoned && member.host.IsCordoned
		member.candidate.StaysCordoned = member.staysCordoned()
		s.setPhase(member, hostQueued)
		s.setWave(member.host, w)
		s.writes.Flush()
	}
}
