package placement

import (
	"cmp"
	"errors"
	"slices"
)

// maxBacktrackCount bounds the reservations that one best-fit packing may revert.
const maxBacktrackCount = 200

// Strategy is a way to distribute the VMs of an evacuation.
type Strategy uint8

const (
	// Spread gives each VM the host that Choose would. It packs them only if they do not fit that way.
	Spread Strategy = iota
	// Pack gives each VM the fullest host that can take it, which keeps the free memory in large pieces.
	Pack
	// Gather gives all VMs to one host if it can, an empty one first, which leaves the other hosts as they are.
	Gather
)

// ReserveEvacuation reserves a destination for each VM on sources that is not pinned and has no
// reservation or open move. If it finds no room for all, it returns an *Error and changes nothing.
// The sources are cordoned and in one pool. It always succeeds if one host can take all of the VMs.
func (f *Fleet) ReserveEvacuation(strategy Strategy, sources ...*Host) error {
	vms, totalBytes := f.listVMsToEvacuate(sources)
	if len(vms) == 0 {
		return nil
	}
	if _, err := f.chooseUnreserved(vms[0], f.getRestrictions(vms[0])); err != nil {
		return err
	}
	// A host whose pool label has changed may have VMs of several pools.
	isOnePool := !slices.ContainsFunc(vms, func(v *VM) bool { return v.Spec.Pool != vms[0].Spec.Pool })
	if isOnePool && totalBytes > f.GetFreeBytes(vms[0].Spec.Pool) {
		return &Error{VM: vms[0], cause: causeOtherVMs}
	}
	if strategy == Gather && isOnePool && f.reserveOneHost(vms, totalBytes) || strategy != Spread && f.packVMs(vms, new(maxBacktrackCount)) {
		return nil
	}
	err := f.spreadVMs(vms)
	if err != nil && (strategy == Spread && f.packVMs(vms, new(maxBacktrackCount)) || isOnePool && f.reserveOneHost(vms, totalBytes)) {
		return nil
	}
	return err
}

// listVMsToEvacuate returns the VMs that ReserveEvacuation places, in its order, and their memory.
func (f *Fleet) listVMsToEvacuate(sources []*Host) (vms []*VM, totalBytes uint64) {
	for _, source := range sources {
		for _, v := range source.boundVMs {
			if v.reservation == nil && len(v.boundHosts) == 1 && !f.getRestrictions(v).IsPinned {
				vms, totalBytes = append(vms, v), totalBytes+v.Spec.MemoryBytes
			}
		}
	}
	slices.SortFunc(vms, compareDifficulty)
	return vms, totalBytes
}

// ListUnplacedVMs returns an error for each VM on source that no host can take, even by itself.
func (f *Fleet) ListUnplacedVMs(source *Host) (unplaced []*Error) {
	vms, _ := f.listVMsToEvacuate([]*Host{source})
	for _, v := range vms {
		_, err := f.chooseUnreserved(v, f.getRestrictions(v))
		if cause, isUnplaced := errors.AsType[*Error](err); isUnplaced {
			unplaced = append(unplaced, cause)
		}
	}
	return unplaced
}

// compareDifficulty puts the VMs that are hardest to place first.
func compareDifficulty(a, b *VM) int {
	countPeers := func(v *VM) int { return len(cmp.Or(v.Group, &Group{}).VMs) }
	return cmp.Or(cmp.Compare(b.Spec.MemoryBytes, a.Spec.MemoryBytes), cmp.Compare(countPeers(b), countPeers(a)), cmp.Compare(a.Spec.Name, b.Spec.Name))
}

func (f *Fleet) spreadVMs(vms []*VM) error {
	var unplaced *VM
	isSpread := f.Try(func() bool {
		for _, v := range vms {
			destination, err := f.chooseUnreserved(v, f.getRestrictions(v))
			if err != nil {
				unplaced = v
				return false
			}
			f.Reserve(v, destination)
		}
		return true
	})
	if isSpread {
		return nil
	}
	_, err := f.chooseUnreserved(unplaced, f.getRestrictions(unplaced))
	return cmp.Or[error](err, &Error{VM: unplaced, cause: causeOtherVMs})
}

// packVMs is best fit with backtracking. It decrements remainingBacktrackCount.
func (f *Fleet) packVMs(vms []*VM, remainingBacktrackCount *int) bool {
	if len(vms) == 0 {
		return true
	}
	v := vms[0]
	p, r := f.pools[v.Spec.Pool], newRequest(v, f.getRestrictions(v))
	for previous := (&Host{Properties: Properties{MemoryBytes: v.Spec.MemoryBytes}}); p != nil && *remainingBacktrackCount > 0; *remainingBacktrackCount-- {
		var destination *Host
		p.byFreeBytes.Ascend(previous, func(h *Host) bool {
			if h != previous && r.isAcceptedBy(h) {
				destination = h
			}
			return destination == nil
		})
		if destination == nil {
			return false
		}
		isPacked := f.Try(func() bool {
			f.Reserve(v, destination)
			return f.packVMs(vms[1:], remainingBacktrackCount)
		})
		if isPacked {
			return true
		}
		previous = destination
	}
	return false
}

func (f *Fleet) reserveOneHost(vms []*VM, totalBytes uint64) bool {
	var destinations []*Host
	f.pools[vms[0].Spec.Pool].byFreeBytes.Ascend(&Host{Properties: Properties{MemoryBytes: totalBytes}}, func(h *Host) bool {
		destinations = append(destinations, h)
		return len(destinations) < maxVisitCount
	})
	slices.SortStableFunc(destinations, func(a, b *Host) int { return cmp.Compare(min(a.usedBytes, 1), min(b.usedBytes, 1)) })
	return slices.ContainsFunc(destinations, func(destination *Host) bool {
		return f.Try(func() bool {
			for _, v := range vms {
				if !f.CanReserve(v, destination) {
					return false
				}
				f.Reserve(v, destination)
			}
			return true
		})
	})
}
