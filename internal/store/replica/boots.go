package replica

import (
	"slices"

	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// startMutationCount is the number of mutations of a process that fails right after
// New: the engine's record of the boot, and the node's metadata.
const startMutationCount = 2

// appendBoot ends the last boot of history at what the engine has recovered, and adds boot.
func appendBoot(history wire.BootHistory, recovered engine.NodeState, boot uint64) wire.BootHistory {
	if len(history) > 0 {
		// A process that failed before New has logged the engine's record of its boot, and nothing else.
		last := &history[len(history)-1]
		last.End = recovered.Position - (recovered.BootCount - min(last.GetBootCount(), recovered.BootCount))
	}
	if len(history) == wire.MaxBootCount {
		index := selectEvictedBoot(history)
		history = slices.Delete(history, index, index+1)
	}
	return append(history, wire.BootRecord{Boot: boot})
}

// selectEvictedBoot returns the index of the oldest boot that has stored nothing, so that a loop
// of failed starts cannot evict the boots whose positions reveal a rollback. Otherwise it returns 0.
// The last boot stays, because hosts remember it even if they have only read from it.
func selectEvictedBoot(history wire.BootHistory) int {
	for index := 1; index < len(history)-1; index++ {
		previous, record := history[index-1], history[index]
		if record.End-previous.End <= startMutationCount*(record.GetBootCount()-previous.GetBootCount()) {
			return index
		}
	}
	return 0
}
