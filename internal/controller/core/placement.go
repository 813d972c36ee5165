package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/tidwall/btree"
)

const (
	// A destination that fails this many attempts in a row is chosen last for
	// penaltyDuration. Otherwise it would stay the emptiest and attract every retry.
	penaltyFailureCount = 3
	penaltyDuration     = 10 * time.Second
	// unplacedRetryDelay batches the capacity changes that wake unplaced VMs.
	unplacedRetryDelay = 50 * time.Millisecond
)

// hostPlacement is the index of the hosts that can take a VM.
type hostPlacement struct {
	order *btree.BTreeG[*host]
	// unplaceableBytes, if not zero, is a size for which no host has free memory.
	unplaceableBytes uint64
	// unplacedVMs wait for more capacity.
	unplacedVMs      []*vm
	isRetryScheduled bool
}

// hostLoad is a host's part of hostPlacement.
type hostLoad struct {
	usedBytes    uint64
	usedVCPUs    uint32
	failureCount int
	penaltyEnd   time.Time

	// The remaining fields are as of the last updatePlacement.
	isPlaceable bool
	score       float64
	freeBytes   uint64
}

func isHostPreferred(a, b *host) bool {
	if a.load.score != b.load.score {
		return a.load.score < b.load.score
	}
	return a.Name < b.Name
}

// updatePlacement orders the host by the sum of its used shares of memory and
// CPUs. Memory is a hard limit; CPUs may be oversubscribed.
func (c *Core) updatePlacement(h *host) {
	load := &h.load
	isPlaceable := h.isConnected() && !h.IsCordoned
	if !isPlaceable && !load.isPlaceable {
		return
	}
	freeBytes := h.MemoryBytes - min(load.usedBytes, h.MemoryBytes)
	score := float64(load.usedBytes)/float64(max(h.MemoryBytes, 1)) + float64(load.usedVCPUs)/float64(max(h.CpuCount, 1))
	if load.penaltyEnd.After(c.now) {
		score += 1 << 20
	}
	if isPlaceable && (!load.isPlaceable || freeBytes > load.freeBytes) {
		c.noteCapacityGain()
	}
	if isPlaceable != load.isPlaceable || score != load.score {
		if load.isPlaceable {
			c.placement.order.Delete(h)
		}
		load.score = score
		if isPlaceable {
			c.placement.order.Set(h)
		}
	}
	load.isPlaceable, load.freeBytes = isPlaceable, freeBytes
}

func (c *Core) bindVM(v *vm, h *host) {
	h.vms = append(h.vms, v)
	h.load.usedBytes += v.Spec.MemoryBytes
	h.load.usedVCPUs += v.Spec.VcpuCount
	c.updatePlacement(h)
}

func (c *Core) unbindVM(v *vm, h *host) {
	h.vms = removeItem(h.vms, v)
	h.load.usedBytes -= v.Spec.MemoryBytes
	h.load.usedVCPUs -= v.Spec.VcpuCount
	c.updatePlacement(h)
	c.hostQueue.push(h)
}

func (c *Core) noteDestinationOutcome(h *host, isSuccess bool) {
	switch {
	case h == nil:
		return
	case isSuccess:
		h.load.failureCount, h.load.penaltyEnd = 0, time.Time{}
	default:
		if h.load.failureCount++; h.load.failureCount >= penaltyFailureCount {
			h.load.penaltyEnd = c.now.Add(penaltyDuration)
			c.schedule(h.load.penaltyEnd, func() { c.updatePlacement(h) })
		}
	}
	c.updatePlacement(h)
}

// chooseHost returns requestedName if it is set and can take the VM, and
// otherwise the least loaded host that can, preferring one that is not in avoidedNames.
func (c *Core) chooseHost(v *vm, requestedName string, avoidedNames []string) (*host, error) {
	memoryBytes := v.Spec.MemoryBytes
	if requestedName != "" {
		h := c.getOrAddHost(requestedName)
		if !h.isConnected() {
			return nil, fmt.Errorf("host %s is disconnected", h.Name)
		}
		return h, checkHostCapacity(h, memoryBytes)
	}

	var chosen, fallback *host
	hasFreeMemory := false
	if limit := c.placement.unplaceableBytes; limit == 0 || memoryBytes < limit {
		c.placement.order.Scan(func(h *host) bool {
			if h.load.freeBytes < memoryBytes {
				return true
			}
			hasFreeMemory = true
			switch {
			case hasCopy(h.reports[v.Spec.Id]) || h == c.getOwner(v):
			case slices.Contains(avoidedNames, h.Name):
				fallback = cmp.Or(fallback, h)
			default:
				chosen = h
			}
			return chosen == nil
		})
		if !hasFreeMemory {
			c.placement.unplaceableBytes = memoryBytes
		}
	}
	if chosen = cmp.Or(chosen, fallback); chosen == nil {
		return nil, fmt.Errorf("no other connected, uncordoned host has %s of free memory", humanize.IBytes(memoryBytes))
	}
	return chosen, nil
}

func checkHostCapacity(h *host, memoryBytes uint64) error {
	freeBytes := h.MemoryBytes - min(h.load.usedBytes, h.MemoryBytes)
	switch {
	case h.IsCordoned:
		return fmt.Errorf("host %s is cordoned", h.Name)
	case freeBytes < memoryBytes:
		return fmt.Errorf("host %s has %s of free memory, and the VM needs %s", h.Name, humanize.IBytes(freeBytes), humanize.IBytes(memoryBytes))
	}
	return nil
}

// parkUnplacedVM queues the VM again when a host gains capacity.
func (c *Core) parkUnplacedVM(v *vm, reason string) {
	v.waitReason = reason
	if !v.isUnplaced {
		v.isUnplaced = true
		c.placement.unplacedVMs = append(c.placement.unplacedVMs, v)
	}
}

func (c *Core) noteCapacityGain() {
	placement := &c.placement
	placement.unplaceableBytes = 0
	if len(placement.unplacedVMs) == 0 || placement.isRetryScheduled {
		return
	}
	placement.isRetryScheduled = true
	c.schedule(c.now.Add(unplacedRetryDelay), func() {
		for _, v := range placement.unplacedVMs {
			v.isUnplaced = false
			c.vmQueue.push(v)
		}
		placement.unplacedVMs, placement.isRetryScheduled = nil, false
	})
}
