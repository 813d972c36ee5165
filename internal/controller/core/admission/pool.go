package admission

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"drainless/internal/controller/core/placement"
)

const (
	// maxSearchStepCount bounds the evacuations that one search tries.
	maxSearchStepCount = 500
	// maxCanaryTrialCount bounds the VMs that ReserveCanary checks with a search.
	maxCanaryTrialCount = 8
	// mixedCanaryCount is the number of VMs of which a pool with several classes tries the smallest, since
	// a canary from another class takes room that it does not free in its destination's.
	mixedCanaryCount = 64
)

// listStrategies returns them in the order of preference.
func (p *poolQueue) listStrategies() []placement.Strategy {
	if p.byClass.Len() > 1 {
		return []placement.Strategy{placement.Spread, placement.Pack, placement.Gather}
	}
	return []placement.Strategy{placement.Spread, placement.Pack}
}

// poolQueue has the queued hosts of one pool.
type poolQueue struct {
	fleet             *placement.Fleet
	byCapacity        *hostSet
	byClass           btree.Map[placement.Class, *hostSet]
	outOfServiceCount int
	// retryRound lets the hosts that have failed take turns: each is tried once per round.
	retryRound int
	// firstExempt is the first host for which a search has failed, and firstExemptCause is why.
	firstExempt      *Candidate
	firstExemptCause error
}

// canReturn reports whether emptying the host now would give the pool an empty host.
func (c *Candidate) canReturn() bool { return !c.isSelected && c.IsConnected && !c.StaysCordoned }

// canTakeLargest reports whether c, once it is back, can take the VMs of the largest other host of its class.
func (p *poolQueue) canTakeLargest(c *Candidate) bool {
	largest := findLargest(p.getClassHosts(c), c)
	return largest == nil || !c.StaysCordoned && c.MemoryBytes >= min(largest.GetUsedBytes(), largest.MemoryBytes)
}

// reserve cordons c and reserves its evacuation, or changes nothing.
func (p *poolQueue) reserve(c *Candidate, strategy placement.Strategy) (err error) {
	if c.HasIncomingVMs() {
		return errIncomingVMs
	}
	p.fleet.Try(func() bool {
		p.fleet.SetState(c.Host, true, c.Tier)
		err = p.fleet.ReserveEvacuation(strategy, c.Host)
		return err == nil
	})
	return err
}

// reserveWithInvariant is reserve, if the invariant holds afterwards. Unless isIdle is set,
// hosts are about to return, and a group waits for them instead of losing a failure domain.
func (p *poolQueue) reserveWithInvariant(c *Candidate, isIdle bool) (err error) {
	if !p.canTakeLargest(c) {
		return errLargerHost
	}
	for _, strategy := range p.listStrategies() {
		hasRoom := false
		p.fleet.Try(func() bool {
			err = p.reserve(c, strategy)
			if hasRoom = err == nil; hasRoom {
				err = p.checkInvariant(c)
			}
			if err == nil && !isIdle && slices.ContainsFunc(c.ListVMs(), func(v *placement.VM) bool { return v.ReducesDomainCount(v.GetReservation()) }) {
				err = errFailureDomain
			}
			return err == nil
		})
		if err == nil || !hasRoom {
			break
		}
	}
	return err
}

// searchFirstStep looks, depth first, for hosts to empty one after another until the invariant
// holds. It returns the first of them, or nil. It decrements remainingStepCount and changes nothing else.
func (p *poolQueue) searchFirstStep(remainingStepCount *int) (first *Candidate, strategy placement.Strategy) {
	for _, isLastStep := range []bool{true, false} {
		p.byCapacity.Scan(func(c *Candidate) bool {
			if !c.canReturn() || isLastStep && !p.canTakeLargest(c) {
				return true
			}
			for _, strategy = range slices.Backward(p.listStrategies()) {
				hasRoom, isSolved := p.simulateStep(c, strategy, isLastStep, remainingStepCount)
				if isSolved {
					first = c
				}
				if isSolved || !hasRoom {
					break
				}
			}
			return first == nil && *remainingStepCount > 0
		})
		if first != nil || *remainingStepCount <= 0 {
			break
		}
	}
	return first, strategy
}

func (p *poolQueue) simulateStep(c *Candidate, strategy placement.Strategy, isLastStep bool, remainingStepCount *int) (hasRoom, isSolved bool) {
	*remainingStepCount--
	p.fleet.Simulate(func() {
		if hasRoom = p.reserve(c, strategy) == nil; !hasRoom {
			return
		}
		if isSolved = p.checkInvariant(c) == nil; !isSolved && !isLastStep {
			c.isSelected = true
			simulateReturn(p.fleet, c)
			next, _ := p.searchFirstStep(remainingStepCount)
			c.isSelected, isSolved = false, next != nil
		}
	})
	return hasRoom, isSolved
}

// simulateReturn completes an admitted host's evacuation and patch.
func simulateReturn(fleet *placement.Fleet, c *Candidate) {
	fleet.CompleteMoves(c.Host)
	fleet.SetState(c.Host, c.StaysCordoned, placement.TierPatched)
}

// exemptLargest lets the smaller hosts go ahead of those that no search can empty.
func (p *poolQueue) exemptLargest() {
	largest, cause := p.findStuckClass(nil)
	if largest = cmp.Or(largest, findLargest(p.byCapacity, nil)); p.firstExempt == nil {
		p.firstExempt, p.firstExemptCause = largest, cmp.Or(cause, largest.Cause)
	}
	p.getClassHosts(largest).Scan(func(c *Candidate) bool {
		c.isExempt = c.isExempt || c == largest || c.MemoryBytes >= largest.GetUsedBytes()
		return true
	})
}

func compareSize(a, b *placement.VM) int {
	return cmp.Or(cmp.Compare(a.Spec.MemoryBytes, b.Spec.MemoryBytes), cmp.Compare(a.Spec.Name, b.Spec.Name))
}

// ReserveCanary reserves destination for one VM of a queued host for which isEligible is true, and
// returns it, or nil if none fits without costing its group a failure domain.
// It prefers a VM of the destination's cell, and then a small one whose move leaves the other hosts a way to be emptied.
func (q *Queue) ReserveCanary(destination *placement.Host, isEligible func(*placement.VM) bool) *placement.VM {
	canary := q.reserveEligibleCanary(destination, func(v *placement.VM) bool { return q.fleet.IsInCell(v, destination) && isEligible(v) })
	if canary == nil && q.fleet.GetCells().GetCount() > 1 {
		return q.reserveEligibleCanary(destination, isEligible)
	}
	return canary
}

func (q *Queue) reserveEligibleCanary(destination *placement.Host, isEligible func(*placement.VM) bool) *placement.VM {
	if !destination.IsAvailable() {
		return nil
	}
	q.updateClasses()
	p := q.getPool(destination.Pool)
	var canaries []*placement.VM
	isMixed := p.byClass.Len() > 1
	p.byCapacity.Scan(func(source *Candidate) bool {
		vms := slices.DeleteFunc(slices.Clone(source.ListVMs()), func(v *placement.VM) bool {
			return !q.fleet.CanReserve(v, destination) || v.ReducesDomainCount(destination) || !isEligible(v)
		})
		slices.SortFunc(vms, compareSize)
		canaries = append(canaries, vms...)
		return len(canaries) < maxCanaryTrialCount || isMixed && len(canaries) < mixedCanaryCount
	})
	if isMixed {
		slices.SortFunc(canaries, compareSize)
	}
	if len(canaries) == 0 {
		return nil
	}
	isSolvable := func() bool {
		first, _ := p.searchFirstStep(new(maxSearchStepCount))
		return first != nil
	}
	if isSolvable() {
		for _, v := range canaries[:min(len(canaries), maxCanaryTrialCount)] {
			isReserved := q.fleet.Try(func() bool {
				q.fleet.Reserve(v, destination)
				return isSolvable()
			})
			if isReserved {
				return v
			}
		}
	}
	q.fleet.Reserve(canaries[0], destination)
	return canaries[0]
}
