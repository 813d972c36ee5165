package machine

import (
	"fmt"
	"maps"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

const (
	// PoolLabel separates hosts that cannot exchange VMs.
	PoolLabel = "pool"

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

func (d declaration) String() string {
	return fmt.Sprintf("the pool %.100q, the failure domain %.100q, %d MiB and %d CPUs", d.pool, d.failureDomain, d.memoryBytes>>20, d.cpuCount)
}

// applyDeclaration gives updated, which replaces recorded, the labels, failure domain and capacity of hello, as far as they are approved.
func applyDeclaration(updated, recorded *record.Host, hello *nodepb.HostHello) {
	declared := declaration{hello.Labels[PoolLabel], hello.FailureDomain, hello.MemoryBytes, hello.CpuCount}
	approved := getApproved(recorded)
	if isFirstHello := recorded.HandoffAddress == "" || recorded.IsRemoved; isFirstHello {
		approved = declared.limitTo(declaration{declared.pool, declared.failureDomain, maxUnapprovedMemoryBytes, maxUnapprovedCPUCount})
	}
	effective := declared.limitTo(approved)
	updated.Labels, updated.FailureDomain = replacePool(hello.Labels, effective.pool), effective.failureDomain
	updated.MemoryBytes, updated.CpuCount = effective.memoryBytes, effective.cpuCount
	if updated.ApprovedMemoryBytes, updated.ApprovedCpuCount = 0, 0; effective != approved {
		updated.ApprovedMemoryBytes, updated.ApprovedCpuCount = approved.memoryBytes, approved.cpuCount
	}
	if updated.Unapproved = nil; declared.exceeds(approved) {
		updated.Unapproved = &record.HostDeclaration{Pool: declared.pool, FailureDomain: declared.failureDomain, MemoryBytes: declared.memoryBytes, CpuCount: declared.cpuCount}
	}
}

// approveDeclaration accepts what the host has last declared.
func (h *Host) approveDeclaration() {
	declared := h.Unapproved
	if declared == nil {
		return
	}
	edited := h.Edit()
	edited.Labels, edited.FailureDomain = replacePool(h.Labels, declared.Pool), declared.FailureDomain
	edited.MemoryBytes, edited.CpuCount = declared.MemoryBytes, declared.CpuCount
	edited.Unapproved, edited.ApprovedMemoryBytes, edited.ApprovedCpuCount = nil, 0, 0
}

// DescribeUnapproved says why the host needs an approval, or returns "".
func (h *Host) DescribeUnapproved() string {
	declared := h.Unapproved
	if declared == nil {
		return ""
	}
	return fmt.Sprintf("it declares %s, but is approved for %s; if the declaration is true, run `host approve %s`",
		declaration{declared.Pool, declared.FailureDomain, declared.MemoryBytes, declared.CpuCount}, getApproved(h.Host), h.Name)
}
