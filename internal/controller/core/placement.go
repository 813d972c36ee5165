package core

import (
	"cmp"
	"errors"
	"fmt"
	"math"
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
	poolLabel          = "pool"
	// maxDomainSearchCount bounds the hosts that one search skips for their failure domain.
	maxDomainSearchCount = 4096

	// These offsets of a host's score put it in a tier. Its load orders it within the tier.
	patchedScore = -1 << 10
	queuedScore  = 1 << 10
	penaltyScore = 1 << 20
	// A patched host is preferred until it reaches one of these shares of its memory or CPUs.
	maxPreferredMemoryShare = 0.9
	maxPreferredCPUShare    = 4
)

var errDestinationsBusy = errors.New("every suitable destination has its maximum of incoming migrations")

// hostPlacement is the index of the hosts that can take a VM.
type hostPlacement struct {
	// order is by pool, and then by score.
	order *btree.BTreeG[*host]
	// unplaceableBytes has, by pool, a size for which no host has free memory.
	unplaceableBytes map[string]uint64
	// unplacedVMs wait for more capacity.
	unplacedVMs      []*vm
	isRetryScheduled bool
	// rollout is that of the latest wave, or empty once a wave without a named rollout has ended.
	rollout string
}

// hostLoad is a host's part of hostPlacement.
type hostLoad struct {
	usedBytes    uint64
	usedVCPUs    uint32
	failureCount int
	penaltyEnd   time.Time

	// The remaining fields are as of the last updatePlacement.
	isPlaceable bool
	pool        string
	score       float64
	freeBytes   uint64
}

func isHostPreferred(a, b *host) bool {
	if a.load.pool != b.load.pool {
		return a.load.pool < b.load.pool
	}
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
	freeBytes := h.getFreeBytes()
	memoryShare, cpuShare := float64(load.usedBytes)/float64(max(h.MemoryBytes, 1)), float64(load.usedVCPUs)/float64(max(h.CpuCount, 1))
	score := memoryShare + cpuShare
	switch {
	case load.penaltyEnd.After(c.now):
		score += penaltyScore
	case h.waveHost != nil:
		score += queuedScore
	case h.Rollout != "" && h.Rollout == c.placement.rollout && memoryShare < maxPreferredMemoryShare && cpuShare < maxPreferredCPUShare:
		score += patchedScore
	}
	if isPlaceable && (!load.isPlaceable || freeBytes > load.freeBytes) {
		c.requeueUnplacedVMs()
	}
	if isPlaceable != load.isPlaceable || score != load.score {
		if load.isPlaceable {
			c.placement.order.Delete(h)
		}
		load.score, load.pool = score, h.getPool()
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

// chooseHost returns requestedName if it is set and can take the VM, and otherwise the
// first host in the placement order that can. It prefers one that is not in avoidedNames,
// and then one in a failure domain without a peer of the VM's group. If maxIncoming is
// not zero, a host with that many incoming attempts is busy.
func (c *Core) chooseHost(v *vm, requestedName string, avoidedNames []string, maxIncoming int) (*host, error) {
	memoryBytes, pool := v.Spec.MemoryBytes, v.Spec.Pool
	if requestedName != "" {
		h := c.getOrAddHost(requestedName)
		if !h.isConnected() {
			return nil, fmt.Errorf("host %s is disconnected", h.Name)
		}
		return h, checkHostCapacity(h, v)
	}

	var chosen, inPeerDomain, avoided *host
	var hasFreeMemory, hasPeerHost, hasBusyHost bool
	if limit := c.placement.unplaceableBytes[pool]; limit == 0 || memoryBytes < limit {
		owner, peerHosts := c.getOwner(v), v.listPeerHosts()
		remainingCount := maxDomainSearchCount
		c.placement.order.Ascend(&host{hostSchedule: hostSchedule{load: hostLoad{pool: pool, score: math.Inf(-1)}}}, func(h *host) bool {
			if h.load.pool != pool {
				return false
			}
			if h.load.freeBytes < memoryBytes {
				return true
			}
			hasFreeMemory = true
			switch {
			case h == owner || slices.Contains(v.reporters, h) && hasCopy(h.reports[v.Spec.Id]):
			case slices.Contains(peerHosts, h):
				hasPeerHost = true
			case hasBusyHost && h.load.score >= queuedScore:
				// Waiting for a slot is better than a second move or a failing host.
				return false
			case slices.Contains(avoidedNames, h.Name):
				avoided = cmp.Or(avoided, h)
			case maxIncoming > 0 && h.incomingSlotCount >= maxIncoming:
				hasBusyHost = true
			case h.FailureDomain != "" && slices.ContainsFunc(peerHosts, func(peer *host) bool { return peer.FailureDomain == h.FailureDomain }):
				inPeerDomain = cmp.Or(inPeerDomain, h)
				remainingCount--
			default:
				chosen = h
			}
			return chosen == nil && remainingCount > 0
		})
		if !hasFreeMemory {
			c.placement.unplaceableBytes[pool] = memoryBytes
		}
	}
	switch chosen = cmp.Or(chosen, inPeerDomain); {
	case chosen != nil:
		return chosen, nil
	case hasBusyHost || avoided != nil && maxIncoming > 0 && avoided.incomingSlotCount >= maxIncoming:
		return nil, errDestinationsBusy
	case avoided != nil:
		return avoided, nil
	}
	return nil, newPlacementError(v, hasPeerHost)
}

func newPlacementError(v *vm, hasPeerHost bool) error {
	if hasPeerHost {
		return fmt.Errorf("every host with %s of free memory has a VM of group %s", humanize.IBytes(v.Spec.MemoryBytes), v.Spec.Group)
	}
	if v.Spec.Pool != "" {
		return fmt.Errorf("no other connected, uncordoned host in pool %q has %s of free memory", v.Spec.Pool, humanize.IBytes(v.Spec.MemoryBytes))
	}
	return fmt.Errorf("no other connected, uncordoned host has %s of free memory", humanize.IBytes(v.Spec.MemoryBytes))
}

// getPool cannot change while the host is placeable, since labels come with a Hello.
func (h *host) getPool() string { return h.Labels[poolLabel] }

func (h *host) getFreeBytes() uint64 { return h.MemoryBytes - min(h.load.usedBytes, h.MemoryBytes) }

func checkHostCapacity(h *host, v *vm) error {
	switch {
	case h.IsCordoned:
		return fmt.Errorf("host %s is cordoned", h.Name)
	case h.getPool() != v.Spec.Pool:
		return fmt.Errorf("host %s is in pool %q, and the VM is in pool %q", h.Name, h.getPool(), v.Spec.Pool)
	case h.getFreeBytes() < v.Spec.MemoryBytes:
		return fmt.Errorf("host %s has %s of free memory, and the VM needs %s", h.Name, humanize.IBytes(h.getFreeBytes()), humanize.IBytes(v.Spec.MemoryBytes))
	case slices.Contains(v.listPeerHosts(), h):
		return fmt.Errorf("host %s has another VM of group %s", h.Name, v.Spec.Group)
	}
	return nil
}

// updateRollout prefers the hosts that the rollout of the latest wave has patched.
func (c *Core) updateRollout() {
	var rollout string
	if w := c.getLatestPatchWave(); w != nil && (w.EndUnixNs == 0 || w.patch.Rollout != formatID(w.Id)) {
		rollout = w.patch.Rollout
	}
	if rollout != c.placement.rollout {
		c.placement.rollout = rollout
		for _, h := range c.hostsByName.Values() {
			c.updatePlacement(h)
		}
	}
}

// parkUnplacedVM queues the VM again when a host gains capacity.
func (c *Core) parkUnplacedVM(v *vm, reason string) {
	v.waitReason = reason
	if !v.isUnplaced {
		v.isUnplaced = true
		c.placement.unplacedVMs = append(c.placement.unplacedVMs, v)
	}
}

func (c *Core) requeueUnplacedVMs() {
	placement := &c.placement
	clear(placement.unplaceableBytes)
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
