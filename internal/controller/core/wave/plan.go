package wave

import (
	"cmp"
	"errors"
	"time"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/text"
	"drainless/internal/platform/sliceset"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/admission"
	"drainless/internal/controller/core/placement"
)

const (
	maxPlanBlockerCount                   = 1000
	plannedHostsPerStep, planStepInterval = 512, 40 * time.Millisecond
	// The estimate uses the last maxSampleCount completed attempts that are resident, and without any assumedTransferRate.
	maxSampleCount      = 1000
	assumedTransferRate = 1 << 30
)

// PlanWave is PreparePlan and Planner.Run.
func (service Service) PlanWave(request *apiv1.PlanWaveRequest) (*apiv1.WavePlan, error) {
	planner, err := service.PreparePlan(request)
	if err != nil {
		return nil, err
	}
	return planner.Run(), nil
}

// Planner has a clone of what a plan needs, since one for a large fleet would block the core for too long.
type Planner struct {
	plan                       *apiv1.WavePlan
	fleet                      *placement.Fleet
	candidates                 []*admission.Candidate
	patchNs                    int64
	provenCount, maxMigrations int
}

// planPreparation is the state of a plan that still needs the core.
type planPreparation struct {
	*Planner
	scheduler      *Scheduler
	remainingHosts []*Host
	sources        []*placement.Host
	restrictions   map[*placement.VM]placement.Restrictions
}

// PreparePlan is the part of the operator API's PlanWave that needs the core, in one step.
func (service Service) PreparePlan(request *apiv1.PlanWaveRequest) (*Planner, error) {
	p, err := service.scheduler.newPlanPreparation(request)
	if err != nil {
		return nil, err
	}
	p.examineHosts(len(p.remainingHosts))
	return p.cloneFleet(), nil
}

// PreparePlanInSteps is PreparePlan that examines plannedHostsPerStep hosts in each poll.
func (service Service) PreparePlanInSteps(request *apiv1.PlanWaveRequest) (query apicall.Query[*Planner], err error) {
	s := service.scheduler
	p, err := s.newPlanPreparation(request)
	if err != nil {
		return query, err
	}
	topic := apicall.Topic{WaveID: s.environment.NewID()}
	return apicall.Query[*Planner]{Topics: []apicall.Topic{topic}, Poll: func() (*Planner, bool, error) {
		// The hosts of a gateway that has just failed would count as disconnected.
		if s.environment.IsWarm() {
			if p.examineHosts(plannedHostsPerStep); len(p.remainingHosts) == 0 {
				return p.cloneFleet(), true, nil
			}
		}
		s.clock.Schedule(s.clock.Now().Add(planStepInterval), func() { s.environment.Notify(topic) })
		return nil, false, nil
	}}, nil
}

func (s *Scheduler) newPlanPreparation(request *apiv1.PlanWaveRequest) (*planPreparation, error) {
	hosts, policy, err := s.selectWaveHosts(request.Wave)
	if err != nil {
		return nil, err
	}
	if request.PatchNs < 0 || request.PatchNs > policy.PatchTimeoutNs {
		return nil, apicall.NewInvalidError("the patch time is %s, expected at most the patch timeout of %s", time.Duration(request.PatchNs), time.Duration(policy.PatchTimeoutNs))
	}
	plan := &apiv1.WavePlan{Policy: policy, HostCount: uint32(len(hosts)), StageHostCounts: []uint32{0}}
	s.measureTransferRate(plan)
	return &planPreparation{
		Planner:   &Planner{plan: plan, patchNs: request.PatchNs, provenCount: s.countRolloutProofs(policy.Rollout, hosts), maxMigrations: s.config.MaxMigrations},
		scheduler: s, remainingHosts: hosts, restrictions: map[*placement.VM]placement.Restrictions{},
	}, nil
}

func (p *planPreparation) examineHosts(maxCount int) {
	plan, count := p.plan, min(maxCount, len(p.remainingHosts))
	for _, h := range p.remainingHosts[:count] {
		for _, v := range h.vms {
			if v.GetShownHost() == h {
				plan.VmCount++
				addThrottlePrediction(plan, v)
			}
		}
		blockers := p.scheduler.listPlanBlockers(h, time.Duration(plan.Policy.Options.GetMaxPauseNs()))
		if plan.Blockers = append(plan.Blockers, blockers...); len(blockers) == 0 {
			p.sources, p.candidates = append(p.sources, &h.load), append(p.candidates, &admission.Candidate{StaysCordoned: h.IsOutOfService() && !h.HasWaveCordon()})
			p.scheduler.fleet.CopyRestrictions(&h.load, p.restrictions)
		}
	}
	p.remainingHosts = p.remainingHosts[count:]
}

func (p *planPreparation) cloneFleet() *Planner {
	var sources []*placement.Host
	p.fleet, sources = p.scheduler.fleet.Clone(p.sources, p.restrictions)
	for index, source := range sources {
		p.candidates[index].Host = source
	}
	return p.Planner
}

// Run does not use the core. It may be called once.
func (p *Planner) Run() *apiv1.WavePlan {
	plan, policy := p.plan, p.plan.Policy
	batches, blocked := admission.Plan(p.fleet, p.candidates, getAdmissionLimits(policy), int(policy.FirstStageHostCount), p.provenCount)
	for index, batch := range batches {
		if index == 0 {
			plan.FreeMemoryBytes = batch.FreeBytes
		}
		p.addBatch(batch)
		plan.EstimatedDurationNs += p.patchNs + policy.HealthPeriodNs
	}
	for _, candidate := range blocked {
		plan.Blockers = append(plan.Blockers, listAdmissionBlockers(candidate)...)
	}
	plan.BlockerCount = uint32(len(plan.Blockers))
	plan.Blockers = plan.Blockers[:min(len(plan.Blockers), maxPlanBlockerCount)]
	plan.StageHostCounts = sliceset.Remove(plan.StageHostCounts, 0)
	return plan
}

// listAdmissionBlockers names each VM of a blocked host that has no destination. Without one, only the plan's bounded search has failed.
func listAdmissionBlockers(candidate *admission.Candidate) (blockers []*apiv1.DrainBlocker) {
	for _, unplaced := range candidate.UnplacedVMs {
		blockers = append(blockers, &apiv1.DrainBlocker{Host: candidate.Name, VmName: unplaced.VM.Spec.Name, Reason: unplaced.Error()})
	}
	if len(blockers) == 0 {
		blockers = append(blockers, buildAdmissionBlocker(candidate))
	}
	return blockers
}

func buildAdmissionBlocker(candidate *admission.Candidate) *apiv1.DrainBlocker {
	blocker := &apiv1.DrainBlocker{Host: candidate.Name, Reason: candidate.Cause.Error()}
	if unplaced, ok := errors.AsType[*placement.Error](candidate.Cause); ok {
		blocker.VmName = unplaced.VM.Spec.Name
	}
	return blocker
}

// listPlanBlockers returns what would keep the host from becoming safe, whatever the fleet's capacity.
func (s *Scheduler) listPlanBlockers(h *Host, maxPause time.Duration) (blockers []*apiv1.DrainBlocker) {
	addBlocker := func(vmName, reason string) {
		if reason != "" {
			blockers = append(blockers, &apiv1.DrainBlocker{Host: h.Name, VmName: vmName, Reason: reason})
		}
	}
	switch {
	case h.WaveId != 0:
		addBlocker("", "the host is already in wave or drain "+text.FormatID(h.WaveId))
	case !h.IsConnected() && !h.IsConfirmedDown && len(h.vms) == 0 && !h.GetPermit().BlocksPatch():
		addBlocker("", "the host is disconnected")
	default:
		addBlocker("", describePredictedBlocker(h))
	}
	for _, description := range h.DescribeUnknownCopies() {
		addBlocker("", "the host has a copy of "+description)
	}
	for _, v := range h.vms {
		if v.GetShownHost() == h && (v.GetState() != apiv1.VmState_VM_STATE_RUNNING || !h.IsConnected()) {
			reason := v.Explain()
			addBlocker(v.Spec.Name, reason)
		} else if err := v.Spec.CheckDevicePause(cmp.Or(time.Duration(v.MaxPauseNs), maxPause)); err != nil && v.GetShownHost() == h {
			addBlocker(v.Spec.Name, err.Error())
		}
	}
	return blockers
}

func (s *Scheduler) measureTransferRate(plan *apiv1.WavePlan) {
	var memoryBytes, seconds float64
	hostRate := hostRateSamples{}
	s.environment.ScanLatestAttempts(func(a *Attempt) bool {
		if v := s.environment.GetVM(a.VmId); v != nil && a.State == migrationCompleted && a.EndUnixNs > a.StartUnixNs {
			memoryBytes += float64(v.Spec.MemoryBytes)
			seconds += time.Duration(a.EndUnixNs - a.StartUnixNs).Seconds()
			plan.SampleCount++
			hostRate.addSample(a.Migration, v.Spec.MemoryBytes)
		}
		return plan.SampleCount < maxSampleCount
	})
	plan.HostBytesPerSecond = hostRate.getBytesPerSecond()
	plan.TransferBytesPerSecond = assumedTransferRate
	if plan.SampleCount > 0 {
		plan.TransferBytesPerSecond = max(uint64(memoryBytes/seconds), 1)
	}
	if limit := plan.Policy.Options.BandwidthBytesPerSecond; limit > 0 {
		plan.TransferBytesPerSecond = min(plan.TransferBytesPerSecond, limit)
	}
}

// addBatch adds the batch's moves and their time, and that of the proofs if it ends a stage.
func (p *Planner) addBatch(batch admission.Batch) {
	plan := p.plan
	var batchBytes, vcpuCount, longestBytes, canaryBytes uint64
	for _, vms := range batch.VMs {
		var hostBytes uint64
		for _, v := range vms {
			hostBytes, vcpuCount = hostBytes+v.Spec.MemoryBytes, vcpuCount+uint64(v.Spec.VcpuCount)
			longestBytes = max(longestBytes, v.Spec.MemoryBytes)
		}
		batchBytes, longestBytes = batchBytes+hostBytes, max(longestBytes, hostBytes/uint64(plan.Policy.MaxPerSource))
		if plan.HostBytesPerSecond > 0 { // The migrations of a host share its link.
			longestBytes = max(longestBytes, uint64(float64(hostBytes)*float64(plan.TransferBytesPerSecond)/float64(plan.HostBytesPerSecond)))
		}
		plan.MigrationCount += uint32(len(vms))
	}
	for _, v := range batch.Canaries {
		canaryBytes = max(canaryBytes, v.Spec.MemoryBytes)
		plan.MigrationCount++
	}
	plan.RequiredMemoryBytes, plan.RequiredVcpuCount = max(plan.RequiredMemoryBytes, batchBytes), max(plan.RequiredVcpuCount, vcpuCount)
	concurrency := min(uint64(plan.Policy.Concurrency), uint64(cmp.Or(p.maxMigrations, maxConcurrency)))
	plan.EstimatedDurationNs += int64(float64(max(longestBytes, batchBytes/concurrency)+canaryBytes) / float64(plan.TransferBytesPerSecond) * float64(time.Second))
	plan.StageHostCounts[len(plan.StageHostCounts)-1] += uint32(len(batch.VMs))
	if batch.EndsStage {
		plan.EstimatedDurationNs += plan.Policy.HealthPeriodNs
		plan.StageHostCounts = append(plan.StageHostCounts, 0)
	}
}

func describePredictedBlocker(h *Host) string {
	if blocker := h.PredictBlocker(); !blocker.AllowsPermit() {
		return h.DescribeBlocker(blocker)
	}
	return ""
}
