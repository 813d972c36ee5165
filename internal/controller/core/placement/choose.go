package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"drainless/internal/controller/core/cells"
)

// One search of an index visits at most maxVisitCount hosts, and compares at most
// maxComparisonCount of those that have no penalty.
const (
	maxVisitCount      = 1024
	maxComparisonCount = 16
)

// penalty is a set of reasons against a host. A higher value is worse.
type penalty uint8

const (
	penaltyOtherCell penalty = 1 << iota
	penaltyPeerDomain
	penaltySuspect
	penaltyAvoided
)

// Error says why no host can take a VM.
type Error struct {
	VM    *VM
	cause errorCause
	// With causeIncompatible, mismatch is why the host with hostName cannot run the VM.
	hostName string
	mismatch error
}

type errorCause uint8

const (
	causeMemory errorCause = iota
	causeNoHost
	causeOnlyLabelledHosts
	causeIncompatible
	causeGroup
	causeExclusion
	causeOtherVMs
)

func (e *Error) Error() string {
	spec, hosts := e.VM.Spec, "connected, uncordoned host"
	if len(e.VM.boundHosts) > 0 {
		hosts = "other " + hosts
	}
	if spec.Pool != "" {
		hosts += fmt.Sprintf(" in pool %q", spec.Pool)
	}
	size := humanize.IBytes(spec.MemoryBytes)
	switch e.cause {
	case causeNoHost:
		return "there is no " + hosts
	case causeOnlyLabelledHosts:
		return "there is no " + hosts + " without a pool label, and the VM names no pool"
	case causeIncompatible:
		return fmt.Sprintf("no %s with %s of free memory can run the VM; for example %s: %v", hosts, size, e.hostName, e.mismatch)
	case causeGroup:
		return fmt.Sprintf("every host with %s of free memory has a VM of group %s", size, spec.Group)
	case causeExclusion:
		return fmt.Sprintf("every host with %s of free memory has refused the VM or still has an earlier copy of it", size)
	case causeOtherVMs:
		return fmt.Sprintf("no %s has %s of free memory beside the other VMs that must move", hosts, size)
	default:
		return fmt.Sprintf("no %s has %s of free memory", hosts, size)
	}
}

// request is one VM's constraints at one moment.
type request struct {
	Restrictions
	vm          *VM
	peerHosts   []*Host
	peerDomains []string
}

func newRequest(v *VM, restrictions Restrictions) *request {
	r := &request{Restrictions: restrictions, vm: v}
	if v.Group == nil {
		return r
	}
	for _, peer := range v.Group.VMs {
		if final := peer.getFinalHost(); peer != v && final != nil {
			r.peerHosts = append(append(r.peerHosts, peer.boundHosts...), final)
			if final.FailureDomain != "" {
				r.peerDomains = append(r.peerDomains, final.FailureDomain)
			}
		}
	}
	return r
}

// checkHost reports whether h, which is available and in the VM's pool, can take the VM, and otherwise why not.
func (r *request) checkHost(h *Host) (errorCause, bool) {
	switch {
	case h.GetFreeBytes() < r.vm.Spec.MemoryBytes || slices.Contains(r.vm.boundHosts, h):
		return causeMemory, false
	case r.vm.CheckOffer(h.Offer) != nil:
		return causeIncompatible, false
	case slices.Contains(r.peerHosts, h):
		return causeGroup, false
	}
	return causeExclusion, !r.ExcludesHost(h)
}

func (r *request) isAcceptedBy(h *Host) bool {
	_, isAccepted := r.checkHost(h)
	return isAccepted
}

func (r *request) findPenalties(h *Host) (penalties penalty) {
	if slices.Contains(r.peerDomains, h.FailureDomain) {
		penalties |= penaltyPeerDomain
	}
	if h.Tier == TierSuspect {
		penalties |= penaltySuspect
	}
	if slices.Contains(r.AvoidedHosts, h.Name) {
		penalties |= penaltyAvoided
	}
	return penalties
}

// search keeps the best host that it has been shown.
type search struct {
	*request
	// cell is that of the VM. It is negative for a VM without an id, which has none yet.
	cell int
	// minPenalties are those of every host that remains to be shown.
	minPenalties  penalty
	best          *Host
	bestPenalties penalty
	bestRank      rank
	// cause is the highest of any host, and causeHost is the first that has it.
	cause     errorCause
	causeHost *Host
}

// compareHost reports whether h can take the VM with no more than minPenalties.
func (s *search) compareHost(h *Host) bool {
	if cause, isAccepted := s.checkHost(h); !isAccepted {
		if cause > s.cause {
			s.cause, s.causeHost = cause, h
		}
		return false
	}
	penalties, rankAfterMove := s.findPenalties(h), h.computeRank(s.vm.Spec)
	if s.cell >= 0 && h.cell != s.cell {
		penalties |= penaltyOtherCell
	}
	if s.best == nil || cmp.Or(cmp.Compare(penalties, s.bestPenalties), rankAfterMove.compare(s.bestRank)) < 0 {
		s.best, s.bestPenalties, s.bestRank = h, penalties, rankAfterMove
	}
	return penalties <= s.minPenalties
}

func (s *search) hasHostWithoutPenalty() bool {
	return s.best != nil && s.bestPenalties <= s.minPenalties
}

// compareCell shows s the best hosts of each tier in one cell of p.
func (s *search) compareCell(p *pool, cell int) {
	pivot := &Host{cell: cell}
	for tier := TierPatched; tier <= TierSuspect; tier++ {
		if s.hasHostWithoutPenalty() && s.bestRank.tier < tier {
			return
		}
		visitCount, comparisonCount := 0, 0
		pivot.rank.tier = tier
		p.byRank.Ascend(pivot, func(h *Host) bool {
			// A move never lowers a host's rank.
			if h.cell != cell || h.rank.tier != tier || s.hasHostWithoutPenalty() && h.rank.compare(s.bestRank) >= 0 {
				return false
			}
			if visitCount++; s.compareHost(h) {
				comparisonCount++
			}
			return visitCount < maxVisitCount && comparisonCount < maxComparisonCount
		})
	}
}

// Choose returns the best host for v as the hosts would be after the move, or an *Error. It prefers
// one that is not avoided, then one that is not suspect, then a failure domain without a VM of
// v's group, then v's cell, and then the lowest tier and load. It ignores v's own reservation, and changes nothing.
func (f *Fleet) Choose(v *VM, restrictions Restrictions) (chosen *Host, err error) {
	f.Simulate(func() {
		f.Release(v)
		chosen, err = f.chooseUnreserved(v, restrictions)
	})
	return chosen, err
}

// ChooseForRestart is Choose for the next cold start of a VM that may still run. The memory that it has now counts as free.
func (f *Fleet) ChooseForRestart(v *VM, restrictions Restrictions) (chosen *Host, err error) {
	defer func(current *requirement) { v.requirement = current }(v.requirement)
	f.SetBoot(v, false, nil)
	f.Simulate(func() {
		f.Release(v)
		for _, h := range slices.Clone(v.boundHosts) {
			f.Unbind(v, h)
		}
		chosen, err = f.chooseUnreserved(v, restrictions)
	})
	return chosen, err
}

func (f *Fleet) chooseUnreserved(v *VM, restrictions Restrictions) (*Host, error) {
	p := f.pools[v.Spec.Pool]
	if p == nil || p.byRank.Len() <= 1 && !slices.ContainsFunc(p.byRank.Items(), func(h *Host) bool { return !slices.Contains(v.boundHosts, h) }) {
		if v.Spec.Pool == "" && slices.ContainsFunc(slices.Collect(maps.Values(f.pools)), func(other *pool) bool { return other != p && other.freeBytes > 0 }) {
			return nil, &Error{VM: v, cause: causeOnlyLabelledHosts}
		}
		return nil, &Error{VM: v, cause: causeNoHost}
	}
	if emptiest, _ := p.byFreeBytes.Max(); emptiest.GetFreeBytes() < v.Spec.MemoryBytes {
		return nil, &Error{VM: v, cause: causeMemory}
	}
	s := &search{request: newRequest(v, restrictions), cell: -1}
	if v.Spec.Id != 0 {
		s.cell = f.layout.GetIndex(cells.GetVMKey(v.Spec.Id))
		s.compareCell(p, s.cell)
	}
	if !s.hasHostWithoutPenalty() {
		if s.cell >= 0 && f.layout.GetCount() > 1 {
			s.minPenalties = penaltyOtherCell
		}
		for cell := range f.layout.GetCount() {
			if cell != s.cell {
				s.compareCell(p, cell)
			}
		}
	}
	visitCount := 0
	p.byFreeBytes.Reverse(func(h *Host) bool {
		visitCount++
		isDone := s.hasHostWithoutPenalty() || s.best != nil && visitCount > maxVisitCount
		return !isDone && h.GetFreeBytes() >= v.Spec.MemoryBytes && !s.compareHost(h)
	})
	switch {
	case s.best != nil:
		return s.best, nil
	case s.cause == causeIncompatible:
		return nil, &Error{VM: v, cause: s.cause, hostName: s.causeHost.Name, mismatch: v.CheckOffer(s.causeHost.Offer)}
	}
	return nil, &Error{VM: v, cause: s.cause}
}

// CheckCapacity returns why h cannot take v, or nil. It does not require h to be connected.
func (h *Host) CheckCapacity(v *VM) error { return h.checkCapacity(v, h.Offer) }

// CheckRequestedMove is CheckCapacity for an operator's choice. It leaves QEMU to the host, which checks
// the one that it launches before any pause, and so needs no time to notice a new version.
func (h *Host) CheckRequestedMove(v *VM) error {
	offer := h.Offer
	offer.QEMU = nil
	return h.checkCapacity(v, offer)
}

func (h *Host) checkCapacity(v *VM, offer Offer) error {
	usedBytes := h.usedBytes
	if v.reservation == h {
		usedBytes -= v.Spec.MemoryBytes
	}
	switch freeBytes := h.MemoryBytes - min(usedBytes, h.MemoryBytes); {
	case h.IsCordoned:
		return fmt.Errorf("host %s is cordoned", h.Name)
	case h.Pool != v.Spec.Pool:
		return fmt.Errorf("host %s is in pool %q, and the VM is in pool %q", h.Name, h.Pool, v.Spec.Pool)
	case v.CheckOffer(offer) != nil:
		return fmt.Errorf("host %s cannot run the VM: %w", h.Name, v.CheckOffer(offer))
	case freeBytes < v.Spec.MemoryBytes && len(h.reservedVMs) > 0:
		return fmt.Errorf("host %s has %s of free memory that no drain has reserved, and the VM needs %s", h.Name, humanize.IBytes(freeBytes), humanize.IBytes(v.Spec.MemoryBytes))
	case freeBytes < v.Spec.MemoryBytes:
		return fmt.Errorf("host %s has %s of free memory, and the VM needs %s", h.Name, humanize.IBytes(freeBytes), humanize.IBytes(v.Spec.MemoryBytes))
	case slices.Contains(newRequest(v, Restrictions{}).peerHosts, h):
		return fmt.Errorf("host %s has another VM of group %s", h.Name, v.Spec.Group)
	}
	return nil
}

// CanReserve reports whether h can take v, which has no reservation and no open move.
func (f *Fleet) CanReserve(v *VM, h *Host) bool {
	if v.reservation != nil || len(v.boundHosts) != 1 || !h.IsAvailable() || h.Pool != v.Spec.Pool {
		return false
	}
	r := newRequest(v, f.getRestrictions(v))
	return !r.IsPinned && r.isAcceptedBy(h)
}

// ReducesDomainCount reports whether a move to destination, which may be nil, leaves v's group in fewer failure domains.
func (v *VM) ReducesDomainCount(destination *Host) bool {
	if v.Group == nil || destination == nil {
		return false
	}
	domains := newRequest(v, Restrictions{}).peerDomains
	return slices.Contains(domains, destination.FailureDomain) && !slices.Contains(domains, v.boundHosts[0].FailureDomain)
}
