package core

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

const (
	maxPlanBlockerCount = 1000
	// The estimate uses the last maxSampleCount completed attempts that are resident, and without any assumedTransferRate.
	maxSampleCount      = 1000
	assumedTransferRate = 1 << 30
)

// plannedHost is a host's memory and VMs in a dry run.
type plannedHost struct {
	*host
	pool       string
	freeBytes  uint64
	plannedVMs []*vm
	// isPending is set until the wave has patched it.
	isPending bool
}

// planner empties a wave's hosts in batches of max_hosts, on a copy of the fleet's free memory.
type planner struct {
	*apiv1.WavePlan
	core *Core
	// destinations has each pool's pending hosts last, and otherwise those with the most free memory first.
	destinations *btree.BTreeG[*plannedHost]
	// locations has the VMs that the plan has moved.
	locations map[*vm]*host
}

func isPlannedHostPreferred(a, b *plannedHost) bool {
	if a.pool != b.pool {
		return a.pool < b.pool
	}
	if a.isPending != b.isPending {
		return b.isPending
	}
	return cmp.Or(cmp.Compare(b.freeBytes, a.freeBytes), cmp.Compare(a.Name, b.Name)) < 0
}

// PlanWave implements the operator API.
func (c *Core) PlanWave(request *apiv1.PlanWaveRequest) (*apiv1.WavePlan, error) {
	hosts, policy, err := c.selectWaveHosts(request.Wave)
	if err != nil {
		return nil, err
	}
	if request.PatchNs < 0 || request.PatchNs > policy.PatchTimeoutNs {
		return nil, newInvalidError("the patch time is %s, expected at most the patch timeout of %s", time.Duration(request.PatchNs), time.Duration(policy.PatchTimeoutNs))
	}
	p := &planner{
		WavePlan: &apiv1.WavePlan{Policy: policy, HostCount: uint32(len(hosts))},
		core:     c, destinations: newOrderedSet(isPlannedHostPreferred), locations: map[*vm]*host{},
	}
	p.measureTransferRate()
	sources := make([]*plannedHost, len(hosts))
	sourcesByHost := make(map[*host]*plannedHost, len(hosts))
	for index, h := range hosts {
		sources[index] = &plannedHost{host: h, pool: h.getPool(), freeBytes: h.getFreeBytes(), isPending: true}
		sources[index].plannedVMs = slices.DeleteFunc(slices.Clone(h.vms), func(v *vm) bool { return c.getShownHost(v) != h })
		sourcesByHost[h] = sources[index]
		p.VmCount += uint32(len(sources[index].plannedVMs))
	}
	for _, h := range c.placement.order.Items() {
		p.destinations.Set(cmp.Or(sourcesByHost[h], &plannedHost{host: h, pool: h.getPool(), freeBytes: h.getFreeBytes()}))
	}
	for len(sources) > 0 {
		var batch []*plannedHost
		batch, sources = p.takeBatch(sources)
		p.EstimatedDurationNs += int64(p.emptyBatch(batch)) + request.PatchNs + policy.HealthPeriodNs
	}
	return p.WavePlan, nil
}

func (p *planner) measureTransferRate() {
	var memoryBytes, seconds float64
	p.core.residentAttempts.Reverse(func(_ uint64, a *attempt) bool {
		if v := p.core.vms[a.VmId]; v != nil && a.State == migrationCompleted && a.EndUnixNs > a.StartUnixNs {
			memoryBytes += float64(v.Spec.MemoryBytes)
			seconds += time.Duration(a.EndUnixNs - a.StartUnixNs).Seconds()
			p.SampleCount++
		}
		return p.SampleCount < maxSampleCount
	})
	p.TransferBytesPerSecond = assumedTransferRate
	if p.SampleCount > 0 {
		p.TransferBytesPerSecond = max(uint64(memoryBytes/seconds), 1)
	}
	if limit := p.Policy.Options.BandwidthBytesPerSecond; limit > 0 {
		p.TransferBytesPerSecond = min(p.TransferBytesPerSecond, limit)
	}
}

// takeBatch splits off the first hosts that may be out of service together.
func (p *planner) takeBatch(sources []*plannedHost) (batch, remaining []*plannedHost) {
	domainCounts := map[string]uint32{}
	skippedCount := 0
	for _, source := range sources {
		if len(batch) == int(p.Policy.MaxHosts) {
			break
		}
		if source.FailureDomain != "" && domainCounts[source.FailureDomain] == p.Policy.MaxHostsPerDomain {
			sources[skippedCount] = source
			skippedCount++
			continue
		}
		domainCounts[source.FailureDomain]++
		batch = append(batch, source)
	}
	copy(sources[len(batch):], sources[:skippedCount])
	return batch, sources[len(batch):]
}

// emptyBatch moves the VMs of batch, returns its hosts to service, and estimates the time of the moves.
func (p *planner) emptyBatch(batch []*plannedHost) time.Duration {
	for _, source := range batch {
		p.destinations.Delete(source)
	}
	if p.EstimatedDurationNs == 0 {
		pools := map[string]bool{}
		for _, source := range batch {
			pools[source.pool] = true
		}
		for _, destination := range p.destinations.Items() {
			if pools[destination.pool] {
				p.FreeMemoryBytes += destination.freeBytes
			}
		}
	}
	var batchBytes, vcpuCount, longestBytes uint64
	var emptied []*plannedHost
	for _, source := range batch {
		blockerCount := p.BlockerCount
		if source.WaveId != 0 {
			p.addBlocker(source, "", "the host is already in wave or drain "+formatID(source.WaveId))
		} else if !source.isConnected() && !source.IsConfirmedDown && len(source.plannedVMs) == 0 {
			p.addBlocker(source, "", "the host is disconnected")
		}
		for _, vmID := range slices.Sorted(maps.Keys(source.reports)) {
			if p.core.vms[vmID] == nil && hasCopy(source.reports[vmID]) {
				p.addBlocker(source, "", "the host has a copy of "+p.core.describeVM(vmID))
			}
		}
		var hostBytes uint64
		for _, v := range source.plannedVMs {
			hostBytes, vcpuCount = hostBytes+v.Spec.MemoryBytes, vcpuCount+uint64(v.Spec.VcpuCount)
			longestBytes = max(longestBytes, v.Spec.MemoryBytes)
			if reason := p.moveVM(v); reason != "" {
				p.addBlocker(source, v.Spec.Name, reason)
			}
		}
		batchBytes, longestBytes = batchBytes+hostBytes, max(longestBytes, hostBytes/uint64(p.Policy.MaxPerSource))
		if p.BlockerCount == blockerCount && !source.IsCordoned {
			emptied = append(emptied, source)
		}
	}
	for _, source := range emptied {
		source.freeBytes, source.isPending = source.MemoryBytes, false
		p.destinations.Set(source)
	}
	p.RequiredMemoryBytes, p.RequiredVcpuCount = max(p.RequiredMemoryBytes, batchBytes), max(p.RequiredVcpuCount, vcpuCount)
	concurrency := min(uint64(p.Policy.Concurrency), uint64(cmp.Or(p.core.config.MaxMigrations, maxConcurrency)))
	return time.Duration(float64(max(longestBytes, batchBytes/concurrency)) / float64(p.TransferBytesPerSecond) * float64(time.Second))
}

// moveVM returns why the VM cannot move, or else an empty string.
func (p *planner) moveVM(v *vm) string {
	if owner := p.core.getOwner(v); v.state != apiv1.VmState_VM_STATE_RUNNING || owner != nil && !owner.isConnected() {
		if reason, _ := p.core.explainVM(v); reason != "" {
			return reason
		}
	}
	var peerHosts []*host
	if v.group != nil {
		for _, peer := range v.group.vms {
			peerHosts = append(peerHosts, cmp.Or(p.locations[peer], p.core.getShownHost(peer)))
		}
	}
	var chosen *plannedHost
	hasPeerHost := false
	for _, isPending := range []bool{false, true} {
		p.destinations.Ascend(&plannedHost{host: &host{Host: &record.Host{}}, pool: v.Spec.Pool, freeBytes: math.MaxUint64, isPending: isPending}, func(candidate *plannedHost) bool {
			if chosen != nil || candidate.pool != v.Spec.Pool || candidate.freeBytes < v.Spec.MemoryBytes {
				return false
			}
			if slices.Contains(peerHosts, candidate.host) {
				hasPeerHost = true
			} else {
				chosen = candidate
			}
			return chosen == nil
		})
	}
	if chosen == nil {
		return newPlacementError(v, hasPeerHost).Error()
	}
	p.destinations.Delete(chosen)
	chosen.freeBytes -= v.Spec.MemoryBytes
	chosen.plannedVMs = append(chosen.plannedVMs, v)
	p.destinations.Set(chosen)
	p.locations[v] = chosen.host
	p.MigrationCount++
	return ""
}

func (p *planner) addBlocker(source *plannedHost, vmName, reason string) {
	if p.BlockerCount++; len(p.Blockers) < maxPlanBlockerCount {
		p.Blockers = append(p.Blockers, &apiv1.DrainBlocker{Host: source.Name, VmName: vmName, Reason: reason})
	}
}
