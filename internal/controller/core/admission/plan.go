package admission

import (
	"slices"

	"drainless/internal/controller/core/placement"
)

// StageGrowthFactor is the most hosts that a stage may have per proven host.
const StageGrowthFactor = 4

// GetStageSize returns the number of hosts in the stage that follows provenCount proofs.
// unfinishedCount hosts of earlier stages are still out of service.
func GetStageSize(firstStageSize, provenCount, unfinishedCount int) int {
	return max(firstStageSize, StageGrowthFactor*provenCount-unfinishedCount)
}

// remainderDivisor lets a stage grow by a fifth to become the last. A further stage would take as long for a few hosts as for all,
// and the stragglers of each stage make the next up to an eighth smaller than planned.
const remainderDivisor = 5

// GetStageRoom returns how many of queuedCount hosts a stage of stageSize may add to its admittedCount.
// A stage that no proofs have widened does not grow.
func GetStageRoom(stageSize, admittedCount, queuedCount int, isMinimal bool) int {
	if !isMinimal && admittedCount+queuedCount <= stageSize+stageSize/remainderDivisor {
		stageSize = max(stageSize, admittedCount+queuedCount)
	}
	return max(0, stageSize-admittedCount)
}

// Batch is a set of hosts that a plan takes out of service together.
type Batch struct {
	// VMs has the VMs that leave each host.
	VMs [][]*placement.VM
	// FreeBytes is the free memory, before the moves, of the other available hosts in the batch's pools.
	FreeBytes uint64
	// EndsStage is set if the next batch waits for proofs, for which Canaries move.
	EndsStage bool
	Canaries  []*placement.VM
}

// Plan runs a wave over hosts as if each batch ended before the next began. fleet is a result of
// Fleet.Clone, which it changes. It also returns the hosts that the wave cannot be relied on to empty, each with its Cause.
func Plan(fleet *placement.Fleet, hosts []*Candidate, limits Limits, firstStageSize, provenCount int) (batches []Batch, blocked []*Candidate) {
	q := NewQueue(fleet, limits)
	for _, c := range hosts {
		fleet.CompleteMoves(c.Host)
		fleet.SetState(c.Host, c.IsCordoned, placement.TierQueued)
		q.Add(c)
	}
	var stage []*Candidate
	for {
		stageSize := GetStageSize(firstStageSize, provenCount, 0)
		room := GetStageRoom(stageSize, len(stage), q.byName.Len(), stageSize == firstStageSize)
		admitted := q.Admit(room)
		if len(admitted) == 0 {
			break
		}
		batch := q.simulateBatch(admitted)
		if stage = append(stage, admitted...); len(admitted) == room && q.byName.Len() > 0 {
			batch.EndsStage, batch.Canaries = true, q.simulateCanaries(stage)
			provenCount, stage = provenCount+len(stage), nil
		}
		batches = append(batches, batch)
	}
	blocked = q.byName.Values()
	for _, c := range blocked {
		c.UnplacedVMs = fleet.ListUnplacedVMs(c.Host)
	}
	for _, p := range q.pools.Values() {
		// Whether it finds room later depends on timing.
		if c := p.firstExempt; c != nil && p.firstExemptCause != nil && !slices.Contains(blocked, c) {
			c.Cause, blocked = p.firstExemptCause, append(blocked, c)
		}
	}
	return batches, blocked
}

func (q *Queue) simulateBatch(admitted []*Candidate) (batch Batch) {
	isPoolCounted := map[string]bool{}
	for _, c := range admitted {
		batch.VMs = append(batch.VMs, slices.Clone(c.ListVMs()))
		if batch.FreeBytes += c.GetUsedBytes(); !isPoolCounted[c.Pool] {
			isPoolCounted[c.Pool] = true
			batch.FreeBytes += q.fleet.GetFreeBytes(c.Pool)
		}
	}
	for _, c := range admitted {
		q.Remove(c)
		simulateReturn(q.fleet, c)
	}
	return batch
}

func (q *Queue) simulateCanaries(stage []*Candidate) (canaries []*placement.VM) {
	for _, c := range stage {
		if len(c.ListVMs()) > 0 {
			continue
		}
		if v := q.ReserveCanary(c.Host, func(*placement.VM) bool { return true }); v != nil {
			q.fleet.CompleteMoves(c.Host)
			canaries = append(canaries, v)
		}
	}
	return canaries
}
