//go:build !testhooks

package testhook

// IsMutated reports whether the mutation is selected.
func IsMutated(Mutation) bool { return false }

// MarkBranch records that a rare branch ran.
func MarkBranch(string) {}

// ReachCrashPoint marks a position between two stores to memory that survives
// the process, where a test may simulate a crash.
func ReachCrashPoint(string) {}
