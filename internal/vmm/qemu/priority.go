package qemu

import (
	"context"
	"slices"

	"github.com/prometheus/procfs"

	"drainless/internal/platform/realtime"
)

// processThreads identifies QEMU and its vCPU threads in the agent's pid namespace.
type processThreads struct {
	pid   int
	vcpus realtime.Threads
}

// findThreads returns the zero value unless it has found every vCPU.
func (i *instance) findThreads(ctx context.Context) (found processThreads) {
	type vcpu struct {
		ThreadID uint64 `json:"thread-id"`
	}
	var vcpus []vcpu
	pid, _, err := findGuestMemory(i.directory)
	if err != nil || i.qmp.execute(ctx, "query-cpus-fast", nil, &vcpus) != nil {
		return found
	}
	found.pid = pid
	threadIDs, _ := realtime.ListThreads(found.pid) // After an error, vCPUs are missing.
	for _, threadID := range threadIDs {
		if slices.Contains(vcpus, vcpu{getInnermostID(threadID)}) {
			found.vcpus = append(found.vcpus, threadID)
		}
	}
	if len(found.vcpus) != len(vcpus) {
		return processThreads{}
	}
	return found
}

// getInnermostID returns the id that a thread has in its own pid namespace, or zero.
func getInnermostID(threadID int) uint64 {
	thread, err := procfs.NewProc(threadID)
	if err != nil {
		return 0
	}
	status, err := thread.NewStatus()
	if err != nil || len(status.NSpids) == 0 {
		return 0
	}
	return status.NSpids[len(status.NSpids)-1]
}

// RaisePriority implements vmm.Instance. It leaves out the vCPU threads, which never yield.
func (i *instance) RaisePriority() (lower func()) {
	threads, _ := realtime.ListThreads(i.threads.pid) // A process that is unknown or has exited has none.
	threads = slices.DeleteFunc(threads, func(id int) bool { return slices.Contains(i.threads.vcpus, id) })
	_ = threads.Raise() // The agent reports a missing permission at its start.
	return threads.Lower
}
