//go:build testhooks

package testhook

import (
	"maps"
	"os"
	"sync"
	"sync/atomic"
)

var (
	selectedMutation atomic.Value
	crashHandler     atomic.Pointer[func(name string)]

	branchMutex  sync.Mutex
	branchCounts = map[string]uint64{}
)

func init() { SetMutation(Mutation(os.Getenv(MutationVariable))) }

// SetMutation selects the mutation of this process. The empty value selects none.
func SetMutation(mutation Mutation) { selectedMutation.Store(mutation) }

// IsMutated reports whether the mutation is selected.
func IsMutated(mutation Mutation) bool { return selectedMutation.Load() == mutation }

// MarkBranch records that a rare branch ran.
func MarkBranch(name string) {
	branchMutex.Lock()
	defer branchMutex.Unlock()
	branchCounts[name]++
}

// GetBranchCounts returns how often each marked branch has run.
func GetBranchCounts() map[string]uint64 {
	branchMutex.Lock()
	defer branchMutex.Unlock()
	return maps.Clone(branchCounts)
}

// SetCrashHandler installs the function that every crash point calls. The
// handler simulates a crash by panicking. A nil handler removes it.
func SetCrashHandler(handler func(name string)) { crashHandler.Store(&handler) }

// ReachCrashPoint marks a position between two stores to memory that survives
// the process, where a test may simulate a crash.
func ReachCrashPoint(name string) {
	if handler := crashHandler.Load(); handler != nil && *handler != nil {
		(*handler)(name)
	}
}
