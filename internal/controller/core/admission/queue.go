// Package admission decides which of a wave's hosts are emptied next. A running
// wave and its plan use the same Queue.
//
// A host is admitted only with a reservation for each of its VMs. Beyond that, each
// pool keeps one invariant: the host admitted last, once it is back and empty, can take
// all VMs of the largest queued host. That one can then take those of the next largest,
// and so on, so the wave finishes however its migrations and reboots are timed. Where no
// host meets the invariant at first, a search finds the hosts to empty until one does.
//
// Where the hosts of a pool cannot all run the same VMs, that chain runs within each placement.Class.
// The invariant then also requires room to empty the largest host of every other class, all together.
package admission

import (
	"errors"
	"maps"

	"github.com/tidwall/btree"

	"drainless/internal/controller/core/placement"
)

// maxRetryCount bounds, per pool with hosts out of service, the hosts that fail again in one call of Admit.
const maxRetryCount = 8

var (
	errIncomingVMs   = errors.New("VMs are still moving to the host")
	errLargerHost    = errors.New("a larger host of its pool must be emptied first")
	errFailureDomain = errors.New("a group would lose a failure domain until other hosts are back")
)

// Candidate is one host of a wave.
type Candidate struct {
	*placement.Host
	// StaysCordoned is set by the caller for a host that takes no VM after its patch.
	StaysCordoned bool
	// Cause is why Admit last passed over the host for another reason than a limit, or nil.
	Cause error
	// UnplacedVMs is set by Plan, and has those of a blocked host that no other host can take.
	UnplacedVMs []*placement.Error
	class       placement.Class

	// These are as of Add or MarkOutOfService, since a reboot may change the host's properties.
	pool          *poolQueue
	capacityBytes uint64
	failureDomain string
	// isExempt excludes it from the invariant, after a search has found no way to empty it.
	isExempt bool
	// isSelected is set from its reservations until it leaves the queue.
	isSelected bool
	// retryRound is the poolQueue.retryRound in which it last failed.
	retryRound int
}

// Limits bound the hosts that are out of service at once.
type Limits struct{ MaxHosts, MaxHostsPerDomain int }

// Queue has a wave's queued hosts, and counts those that are out of service.
// It is not safe for concurrent use.
type Queue struct {
	fleet             *placement.Fleet
	limits            Limits
	byName            btree.Map[string, *Candidate]
	pools             btree.Map[string, *poolQueue]
	outOfServiceCount int
	domainCounts      map[string]int
	classVersion      int
}

// NewQueue returns an empty Queue for hosts of fleet.
func NewQueue(fleet *placement.Fleet, limits Limits) *Queue {
	return &Queue{fleet: fleet, limits: limits, domainCounts: map[string]int{}}
}

func (q *Queue) getPool(name string) *poolQueue {
	p, _ := q.pools.Get(name)
	if p == nil {
		p = &poolQueue{fleet: q.fleet, byCapacity: newHostSet()}
		q.pools.Set(name, p)
	}
	return p
}

// Add queues a host that is neither queued nor out of service.
func (q *Queue) Add(c *Candidate) {
	*c = Candidate{Host: c.Host, StaysCordoned: c.StaysCordoned, pool: q.getPool(c.Pool), capacityBytes: c.MemoryBytes}
	q.byName.Set(c.Name, c)
	c.pool.byCapacity.Set(c)
	c.pool.addToClass(c)
}

// Remove reverts Add.
func (q *Queue) Remove(c *Candidate) {
	q.byName.Delete(c.Name)
	c.pool.byCapacity.Delete(c)
	c.pool.removeFromClass(c)
}

// MarkOutOfService counts a host that is not queued against the limits, until MarkEnded.
func (q *Queue) MarkOutOfService(c *Candidate) {
	c.pool, c.failureDomain = q.getPool(c.Pool), c.FailureDomain
	q.addOutOfService(c, 1)
}

// MarkEnded reverts MarkOutOfService.
func (q *Queue) MarkEnded(c *Candidate) { q.addOutOfService(c, -1) }

func (q *Queue) addOutOfService(c *Candidate, delta int) {
	q.outOfServiceCount += delta
	q.domainCounts[c.failureDomain] += delta
	c.pool.outOfServiceCount += delta
}

// selection is the state of one call of Admit.
type selection struct {
	maxCount, maxPerDomain int
	selected               []*Candidate
	// The counts include selected.
	domainCounts map[string]int
	poolCounts   map[*poolQueue]int
	retryCounts  map[*poolQueue]int
	// limitedPools have a connected host that only a limit keeps queued.
	limitedPools map[*poolQueue]bool
}

func (s *selection) isFull() bool { return len(s.selected) >= s.maxCount }

func (s *selection) isDomainFull(c *Candidate) bool {
	return c.FailureDomain != "" && s.domainCounts[c.FailureDomain] >= s.maxPerDomain
}

func (s *selection) isPoolIdle(p *poolQueue) bool { return p.outOfServiceCount+s.poolCounts[p] == 0 }

func (s *selection) add(c *Candidate) {
	c.isSelected, c.Cause = true, nil
	s.selected = append(s.selected, c)
	s.domainCounts[c.FailureDomain]++
	s.poolCounts[c.pool]++
}

// Admit selects at most maxCount hosts, in the order of their names where the invariant allows.
// It cordons them in the Fleet and reserves destinations for their VMs. The caller must then
// call Remove and MarkOutOfService for each.
func (q *Queue) Admit(maxCount int) []*Candidate {
	maxCount = min(maxCount, q.limits.MaxHosts-q.outOfServiceCount, q.byName.Len())
	if maxCount <= 0 {
		return nil
	}
	q.updateClasses()
	s := &selection{
		maxCount: maxCount, maxPerDomain: q.limits.MaxHostsPerDomain, domainCounts: maps.Clone(q.domainCounts),
		poolCounts: map[*poolQueue]int{}, retryCounts: map[*poolQueue]int{}, limitedPools: map[*poolQueue]bool{},
	}
	for hasProgress := true; hasProgress && !s.isFull(); {
		hasProgress = q.selectByName(s, true) || q.selectBySearch(s)
	}
	// A disconnected host would hold its slot until its timeout, so those come last.
	if len(s.limitedPools) == 0 && !s.isFull() {
		q.selectByName(s, false)
	}
	for _, p := range q.pools.Values() {
		if s.retryCounts[p] < maxRetryCount {
			p.retryRound++
		}
	}
	return s.selected
}

// selectByName selects the hosts that keep the invariant, and reports whether there were any.
func (q *Queue) selectByName(s *selection, isConnected bool) bool {
	previousCount := len(s.selected)
	defer q.markNextHosts(s)()
	q.byName.Scan(func(_ string, c *Candidate) bool {
		p := c.pool
		isRetry := c.Cause != nil && !errors.Is(c.Cause, errLargerHost) && !errors.Is(c.Cause, errIncomingVMs) && !s.isPoolIdle(p)
		switch {
		case c.isSelected || c.IsConnected != isConnected:
		case s.isDomainFull(c):
			s.limitedPools[p] = true
		case isRetry && (s.retryCounts[p] >= maxRetryCount || c.retryRound == p.retryRound):
		default:
			if c.Cause, c.retryRound = p.reserveWithInvariant(c, s.isPoolIdle(p)), p.retryRound; c.Cause == nil {
				s.add(c)
			} else if isRetry {
				s.retryCounts[p]++
			}
		}
		return !s.isFull()
	})
	return len(s.selected) > previousCount
}

// markNextHosts keeps VMs off the hosts that are likely to be selected together, until unmark.
func (q *Queue) markNextHosts(s *selection) (unmark func()) {
	var marked []*Candidate
	q.byName.Scan(func(_ string, c *Candidate) bool {
		if !c.isSelected && c.Cause == nil && c.Tier == placement.TierQueued && !s.isDomainFull(c) {
			q.fleet.SetState(c.Host, c.IsCordoned, placement.TierNext)
			marked = append(marked, c)
		}
		return len(marked)+len(s.selected) < s.maxCount
	})
	return func() {
		for _, c := range marked {
			q.fleet.SetState(c.Host, c.IsCordoned, placement.TierQueued)
		}
	}
}

// selectBySearch takes one step toward the invariant in each idle pool, and reports whether it changed anything.
func (q *Queue) selectBySearch(s *selection) (hasProgress bool) {
	for _, p := range q.pools.Values() {
		if s.isFull() || !s.isPoolIdle(p) || s.limitedPools[p] || findLargest(p.byCapacity, nil) == nil {
			continue
		}
		if first, strategy := p.searchFirstStep(new(maxSearchStepCount)); first != nil && p.reserve(first, strategy) == nil {
			s.add(first)
		} else {
			p.exemptLargest()
		}
		hasProgress = true
	}
	return hasProgress
}
