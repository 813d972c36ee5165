package machine

import (
	"maps"

	"drainless/internal/controller/record"
)

const (
	// PoolLabel separates hosts that cannot exchange VMs.
	PoolLabel     = "pool"
	agentlessPool = "store nodes and controllers"

	// A first Hello with a greater capacity needs an operator's approval.
	maxUnapprovedMemoryBytes = 4 << 40
	maxUnapprovedCPUCount    = 1024
	// Each kernel reserves another amount of memory. So an excess of one part in memoryToleranceDivisor is ignored.
	memoryToleranceDivisor = 32
)

// declaration is the part of a Hello that attracts VMs.
type declaration struct {
	pool, failureDomain string
	memoryBytes         uint64
	cpuCount            uint32
}

func getApproved(h *record.Host) declaration {
	return declaration{h.Labels[PoolLabel], h.FailureDomain, max(h.MemoryBytes, h.ApprovedMemoryBytes), max(h.CpuCount, h.ApprovedCpuCount)}
}

// limitTo returns what placement may use of d.
func (d declaration) limitTo(approved declaration) declaration {
	return declaration{approved.pool, approved.failureDomain, min(d.memoryBytes, approved.memoryBytes), min(d.cpuCount, approved.cpuCount)}
}

func (d declaration) exceeds(approved declaration) bool {
	d.memoryBytes -= d.memoryBytes / memoryToleranceDivisor
	return d.limitTo(approved) != d
}

// replacePool returns labels, or a copy if they have another pool.
func replacePool(labels map[string]string, pool string) map[string]string {
	if labels[PoolLabel] == pool {
		return labels
	}
	replaced := map[string]string{}
	maps.Copy(replaced, labels)
	if replaced[PoolLabel] = pool; pool == "" {
		delete(replaced, PoolLabel)
	}
	return replaced
}
