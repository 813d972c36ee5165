// Package placement chooses hosts for VMs and reserves their memory.
//
// The caller owns every Host, VM and Group, and reports each change through a Fleet.
// Nothing here has a clock or random input, so equal calls give equal results, and
// Fleet.Try makes any sequence of calls a dry run. Nothing is safe for concurrent use.
package placement

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/cells"
)

// Tier orders the hosts that can take a VM. Their load orders them within a tier.
type Tier int8

// The tiers, from the best.
const (
	// TierPatched spares the VM another move in the same rollout.
	TierPatched Tier = iota - 1
	TierOrdinary
	// TierQueued is emptied later in a wave, and TierNext at once if it gets no VM.
	TierQueued
	TierNext
	// TierSuspect may be unable to run a VM.
	TierSuspect
)

// A host of TierPatched counts as TierOrdinary beyond any of these limits.
const (
	maxPreferredMemoryShare = 0.9
	maxPreferredCPUShare    = 4
	// maxPreferredReservationCount keeps a few patched hosts from serializing the drains of many.
	maxPreferredReservationCount = 16
)

// Properties are what the caller knows about a host.
type Properties struct {
	Name, Pool, FailureDomain string
	MemoryBytes               uint64
	CPUCount                  uint32
	IsConnected, IsCordoned   bool
	Tier                      Tier
	Offer
}

// Host is a host's memory and VMs. Its zero value takes no VM until Fleet.UpdateHost.
type Host struct {
	// Properties is read-only.
	Properties
	// The used amounts include reservedVMs.
	boundVMs, reservedVMs []*VM
	usedBytes             uint64
	usedVCPUs             uint32
	// cell and rank are its key in pool.byRank.
	cell    int
	rank    rank
	cellKey cells.Key
}

// VM is a VM's use of hosts. The caller sets Spec and Group before it passes the VM to Fleet.SetBoot.
type VM struct {
	Spec *apiv1.VmSpec
	// Group is nil if Spec names none.
	Group *Group
	// boundHosts has the source of a migration before its destination.
	boundHosts  []*Host
	reservation *Host
	requirement *requirement
}

// Group is a set of VMs that never share a host. The caller maintains VMs.
type Group struct{ VMs []*VM }

// Restrictions are what a VM's history says about its next host.
type Restrictions struct {
	// AvoidedHosts are chosen last, and ExcludedHosts never.
	AvoidedHosts, ExcludedHosts []string
	// IsPinned leaves the VM out of evacuations.
	IsPinned bool
}

// ExcludesHost reports whether the VM must not move to h.
func (r *Restrictions) ExcludesHost(h *Host) bool {
	return slices.Contains(r.ExcludedHosts, h.Name)
}

// Fleet indexes the hosts that can take a VM.
type Fleet struct {
	getRestrictions func(*VM) Restrictions
	pools           map[string]*pool
	layout          cells.Layout
	profiles
	// undoLog reverts the changes of the trialDepth calls of Try that are open.
	undoLog    []func()
	trialDepth int
}

// pool has the available hosts of one pool.
type pool struct {
	byRank, byFreeBytes *btree.BTreeG[*Host]
	freeBytes           uint64
}

type rank struct {
	tier Tier
	// load is the sum of the used shares of memory and CPUs. Only memory is a hard limit.
	load float64
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.tier, other.tier), cmp.Compare(r.load, other.load))
}

// NewFleet returns a Fleet without hosts. Evacuations call getRestrictions, which must not change the Fleet.
func NewFleet(getRestrictions func(*VM) Restrictions) *Fleet {
	return &Fleet{getRestrictions: getRestrictions, pools: map[string]*pool{}, profiles: profiles{runningRequirements: map[string][]*requirement{}}}
}

func newPool() *pool {
	newIndex := func(compare func(a, b *Host) int) *btree.BTreeG[*Host] {
		return btree.NewBTreeGOptions(func(a, b *Host) bool {
			order := compare(a, b)
			return order < 0 || order == 0 && a.Name < b.Name
		}, btree.Options{NoLocks: true})
	}
	return &pool{
		byRank:      newIndex(func(a, b *Host) int { return cmp.Or(a.cell-b.cell, a.rank.compare(b.rank)) }),
		byFreeBytes: newIndex(func(a, b *Host) int { return cmp.Compare(a.GetFreeBytes(), b.GetFreeBytes()) }),
	}
}

// IsAvailable reports whether the host may be given a VM.
func (h *Host) IsAvailable() bool { return h.IsConnected && !h.IsCordoned }

// GetFreeBytes returns the memory that is neither bound nor reserved.
func (h *Host) GetFreeBytes() uint64 { return h.MemoryBytes - min(h.usedBytes, h.MemoryBytes) }

// GetUsedBytes returns the memory that is bound or reserved.
func (h *Host) GetUsedBytes() uint64 { return h.usedBytes }

// ListVMs returns the bound VMs. The result is read-only, and valid until the next change.
func (h *Host) ListVMs() []*VM { return h.boundVMs }

// HasIncomingVMs reports whether a VM is migrating to the host or has a reservation on it.
func (h *Host) HasIncomingVMs() bool {
	return len(h.reservedVMs) > 0 || slices.ContainsFunc(h.boundVMs, func(v *VM) bool { return v.boundHosts[0] != h })
}

// computeRank returns the host's rank with added, which may be nil.
func (h *Host) computeRank(added *apiv1.VmSpec) rank {
	memoryShare := float64(h.usedBytes+added.GetMemoryBytes()) / float64(max(h.MemoryBytes, 1))
	cpuShare := float64(h.usedVCPUs+added.GetVcpuCount()) / float64(max(h.CPUCount, 1))
	result := rank{tier: h.Tier, load: memoryShare + cpuShare}
	if h.Tier == TierPatched && (memoryShare > maxPreferredMemoryShare || cpuShare > maxPreferredCPUShare || len(h.reservedVMs) >= maxPreferredReservationCount) {
		result.tier = TierOrdinary
	}
	return result
}

// GetReservation returns the host that keeps memory for the VM, or nil.
func (v *VM) GetReservation() *Host { return v.reservation }

// getFinalHost returns where the VM is once its reserved or open move is complete, or nil.
func (v *VM) getFinalHost() *Host {
	if v.reservation != nil || len(v.boundHosts) == 0 {
		return v.reservation
	}
	return v.boundHosts[len(v.boundHosts)-1]
}

// GetFreeBytes returns the free memory of a pool's available hosts.
func (f *Fleet) GetFreeBytes(poolName string) uint64 {
	if p := f.pools[poolName]; p != nil {
		return p.freeBytes
	}
	return 0
}

// Try runs trial, and reverts its changes to the Fleet unless it returns true. Calls may nest.
func (f *Fleet) Try(trial func() bool) bool {
	undoCount := len(f.undoLog)
	f.trialDepth++
	isKept := trial()
	f.trialDepth--
	if !isKept {
		for _, undo := range slices.Backward(f.undoLog[undoCount:]) {
			undo()
		}
		f.undoLog = f.undoLog[:undoCount]
	}
	if f.trialDepth == 0 {
		f.undoLog = nil
	}
	return isKept
}

// Simulate runs simulation, and reverts its changes to the Fleet.
func (f *Fleet) Simulate(simulation func()) {
	f.Try(func() bool {
		simulation()
		return false
	})
}

// applyChange runs change, which may modify h and v but no existing element of their slices. v may be nil.
func (f *Fleet) applyChange(h *Host, v *VM, change func()) {
	if f.trialDepth > 0 {
		v = cmp.Or(v, &VM{})
		previousHost, previousVM := *h, *v
		f.undoLog = append(f.undoLog, func() { f.reindexHost(h, func() { *h, *v = previousHost, previousVM }) })
	}
	f.reindexHost(h, change)
}

func (f *Fleet) reindexHost(h *Host, change func()) {
	if h.IsAvailable() {
		p := f.pools[h.Pool]
		p.byRank.Delete(h)
		p.byFreeBytes.Delete(h)
		p.freeBytes -= h.GetFreeBytes()
	}
	change()
	if !h.IsAvailable() {
		return
	}
	p := f.pools[h.Pool]
	if p == nil {
		p = newPool()
		f.pools[h.Pool] = p
	}
	h.cell, h.rank = f.layout.GetIndex(h.cellKey), h.computeRank(nil)
	p.byRank.Set(h)
	p.byFreeBytes.Set(h)
	p.freeBytes += h.GetFreeBytes()
}

// UpdateHost adds a host or changes its properties.
func (f *Fleet) UpdateHost(h *Host, properties Properties) {
	if h.Offer != properties.Offer && !properties.IsCordoned {
		f.classVersion++
	}
	if h.Name != properties.Name {
		h.cellKey = cells.HashName(properties.Name)
	}
	if h.Properties != properties {
		f.applyChange(h, nil, func() { h.Properties = properties })
	}
}

// SetCells changes the number of cells. No call of Try may be open.
func (f *Fleet) SetCells(layout cells.Layout) {
	if layout == f.layout {
		return
	}
	f.layout = layout
	for _, p := range f.pools {
		for _, h := range p.byRank.Items() {
			f.reindexHost(h, func() {})
		}
	}
}

// GetCells returns the argument of SetCells.
func (f *Fleet) GetCells() cells.Layout { return f.layout }

// IsInCell reports whether v belongs to the cell of h.
func (f *Fleet) IsInCell(v *VM, h *Host) bool {
	return f.layout.GetIndex(cells.GetVMKey(v.Spec.Id)) == f.layout.GetIndex(h.cellKey)
}

// SetState is UpdateHost for two of the properties.
func (f *Fleet) SetState(h *Host, isCordoned bool, tier Tier) {
	properties := h.Properties
	properties.IsCordoned, properties.Tier = isCordoned, tier
	f.UpdateHost(h, properties)
}

// Bind records that v runs on h, starts there or migrates there.
func (f *Fleet) Bind(v *VM, h *Host) {
	f.applyChange(h, v, func() {
		h.boundVMs, v.boundHosts = append(h.boundVMs, v), append(v.boundHosts, h)
		h.usedBytes, h.usedVCPUs = h.usedBytes+v.Spec.MemoryBytes, h.usedVCPUs+v.Spec.VcpuCount
	})
}

// Unbind reverts Bind.
func (f *Fleet) Unbind(v *VM, h *Host) {
	f.applyChange(h, v, func() {
		h.boundVMs, v.boundHosts = copyWithout(h.boundVMs, v), copyWithout(v.boundHosts, h)
		h.usedBytes, h.usedVCPUs = h.usedBytes-v.Spec.MemoryBytes, h.usedVCPUs-v.Spec.VcpuCount
	})
}

// Reserve keeps memory on h for v, and keeps v's group off h, until Release. It replaces v's reservation.
func (f *Fleet) Reserve(v *VM, h *Host) {
	f.Release(v)
	f.applyChange(h, v, func() {
		h.reservedVMs, v.reservation = append(h.reservedVMs, v), h
		h.usedBytes, h.usedVCPUs = h.usedBytes+v.Spec.MemoryBytes, h.usedVCPUs+v.Spec.VcpuCount
	})
}

// Release ends v's reservation, if it has one.
func (f *Fleet) Release(v *VM) {
	if h := v.reservation; h != nil {
		f.applyChange(h, v, func() {
			h.reservedVMs, v.reservation = copyWithout(h.reservedVMs, v), nil
			h.usedBytes, h.usedVCPUs = h.usedBytes-v.Spec.MemoryBytes, h.usedVCPUs-v.Spec.VcpuCount
		})
	}
}

// CompleteMoves applies the reserved and open moves from and to h. It is for use within Simulate.
func (f *Fleet) CompleteMoves(h *Host) {
	for _, v := range slices.Concat(h.boundVMs, h.reservedVMs) {
		if destination := v.reservation; destination != nil {
			f.Release(v)
			f.Bind(v, destination)
		}
		for len(v.boundHosts) > 1 {
			f.Unbind(v, v.boundHosts[0])
		}
	}
}

// copyWithout leaves items intact, since the undo log may refer to it.
func copyWithout[T comparable](items []T, item T) []T {
	index := slices.Index(items, item)
	return slices.Concat(items[:index], items[index+1:])
}
