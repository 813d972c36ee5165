package core

import (
	"errors"
	"maps"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/admission"
	"drainless/internal/controller/core/placement"
)

const maxPlanListLength = 1000

// PlanWave implements the operator API.
func (c *Core) PlanWave(request *apiv1.PlanWaveRequest) (query Query[*apiv1.WavePlan], err error) {
	hosts, policy, err := c.selectWaveHosts(request.Wave)
	if err != nil {
		return query, err
	}
	if request.PatchNs < 0 || request.PatchNs > policy.PatchTimeoutNs {
		return query, newInvalidError("the patch time is %s, expected at most the patch timeout of %s", time.Duration(request.PatchNs), time.Duration(policy.PatchTimeoutNs))
	}
	areSurveysDone := c.startSurveys(hosts)
	return Query[*apiv1.WavePlan]{Topics: []Topic{{isSurvey: true}}, Poll: func() (*apiv1.WavePlan, bool, error) {
		if !areSurveysDone() {
			return nil, false, nil
		}
		plan, err := c.buildPlan(request)
		return plan, true, err
	}}, nil
}

// buildPlan selects the hosts again, since they may have changed during the surveys.
func (c *Core) buildPlan(request *apiv1.PlanWaveRequest) (*apiv1.WavePlan, error) {
	hosts, policy, err := c.selectWaveHosts(request.Wave)
	if err != nil {
		return nil, err
	}
	plan := &apiv1.WavePlan{Policy: policy, HostCount: uint32(len(hosts)), StageHostCounts: []uint32{0}}
	estimates := c.newEstimator(plan, hosts)
	var candidates []*admission.Candidate
	for _, h := range hosts {
		for _, v := range h.vms {
			if c.getShownHost(v) == h {
				plan.VmCount++
			}
		}
		blockers := c.listPlanBlockers(h)
		if plan.Blockers = append(plan.Blockers, blockers...); len(blockers) == 0 {
			candidates = append(candidates, &admission.Candidate{Host: &h.load, StaysCordoned: h.IsCordoned})
		}
	}
	batches, blocked := admission.Plan(c.fleet, candidates, getAdmissionLimits(policy), int(policy.FirstStageHostCount), c.countRolloutProofs(policy.Rollout, hosts))
	for index, batch := range batches {
		if index == 0 {
			plan.FreeMemoryBytes = batch.FreeBytes
		}
		addPlanBatch(plan, batch, estimates)
		plan.EstimatedDurationNs += request.PatchNs + policy.HealthPeriodNs
	}
	for _, candidate := range blocked {
		plan.Blockers = append(plan.Blockers, buildAdmissionBlocker(candidate))
	}
	plan.BlockerCount = uint32(len(plan.Blockers))
	plan.Blockers = plan.Blockers[:min(len(plan.Blockers), maxPlanListLength)]
	plan.StageHostCounts = removeItem(plan.StageHostCounts, 0)
	return plan, nil
}

func buildAdmissionBlocker(candidate *admission.Candidate) *apiv1.DrainBlocker {
	blocker := &apiv1.DrainBlocker{Host: candidate.Name, Reason: candidate.Cause.Error()}
	if unplaced, ok := errors.AsType[*placement.Error](candidate.Cause); ok {
		blocker.VmName = unplaced.VM.Spec.Name
	}
	return blocker
}

// listPlanBlockers returns what would keep the host from becoming safe, whatever the fleet's capacity.
func (c *Core) listPlanBlockers(h *host) (blockers []*apiv1.DrainBlocker) {
	addBlocker := func(vmName, reason string) {
		if reason != "" {
			blockers = append(blockers, &apiv1.DrainBlocker{Host: h.Name, VmName: vmName, Reason: reason})
		}
	}
	switch {
	case h.WaveId != 0:
		addBlocker("", "the host is already in wave or drain "+formatID(h.WaveId))
	case h.hasOpenHook():
		addBlocker("", c.describeOpenHook(h))
	case !h.isConnected() && !h.IsConfirmedDown && len(h.vms) == 0:
		addBlocker("", "the host is disconnected")
	default:
		addBlocker("", c.findReleaseCause(h))
	}
	for _, vmID := range slices.Sorted(maps.Keys(h.reports)) {
		if c.vms[vmID] == nil && hasCopy(h.reports[vmID]) {
			addBlocker("", "the host has a copy of "+c.describeVM(vmID))
		}
	}
	for _, v := range h.vms {
		if c.getShownHost(v) == h && (v.state != apiv1.VmState_VM_STATE_RUNNING || !h.isConnected()) {
			reason, _ := c.explainVM(v)
			addBlocker(v.Spec.Name, reason)
		}
	}
	return blockers
}

// addPlanBatch adds the batch's moves and their time, and that of the proofs if it ends a stage.
func addPlanBatch(plan *apiv1.WavePlan, batch admission.Batch, estimates *estimator) {
	var batchBytes, vcpuCount uint64
	for _, v := range slices.Concat(batch.VMs...) {
		batchBytes, vcpuCount = batchBytes+v.Spec.MemoryBytes, vcpuCount+uint64(v.Spec.VcpuCount)
		plan.MigrationCount++
	}
	plan.MigrationCount += uint32(len(batch.Canaries))
	plan.RequiredMemoryBytes, plan.RequiredVcpuCount = max(plan.RequiredMemoryBytes, batchBytes), max(plan.RequiredVcpuCount, vcpuCount)
	moveTime := estimates.estimateMoves(batch.VMs) + estimates.estimateMoves(slices.Collect(slices.Chunk(batch.Canaries, 1)))
	plan.EstimatedMigrationNs += int64(moveTime)
	plan.EstimatedDurationNs += int64(moveTime)
	plan.StageHostCounts[len(plan.StageHostCounts)-1] += uint32(len(batch.VMs))
	if batch.EndsStage {
		plan.EstimatedDurationNs += plan.Policy.HealthPeriodNs
		plan.StageHostCounts = append(plan.StageHostCounts, 0)
	}
}
