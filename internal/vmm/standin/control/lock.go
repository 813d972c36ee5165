package control

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/filelock"
)

// The lock file identifies a guest process without a pid file, which could be
// missing after an interrupted launch or name a reused pid. A guest holds a
// POSIX lock on it for life, and the kernel reports the holder.
//
// The guest locks and then checks for revocation; a destroyer revokes and then
// looks for the holder. Whatever the interleaving, either the destroyer finds
// the guest or the guest exits before it does anything.

// AcquireLock makes the calling process the guest of the lock file.
func AcquireLock(descriptor int) error {
	if err := filelock.Acquire(descriptor); err != nil {
		return fmt.Errorf("lock descriptor %d: %w", descriptor, err)
	}
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return fmt.Errorf("stat the lock file: %w", err)
	}
	if status.Size != 0 || status.Nlink == 0 {
		return errors.New("the guest was destroyed while it was starting")
	}
	return nil
}

// RevokeLock makes every later AcquireLock fail. It allocates no storage, so it
// succeeds on a full file system.
func RevokeLock(descriptor int) error {
	if err := unix.Ftruncate(descriptor, int64(revoked)); err != nil {
		return fmt.Errorf("revoke the guest's lock file: %w", err)
	}
	return nil
}

// Milestone is the size of the guest's lock file, which outlives the guest and its agent.
type Milestone int64

// A guest of an earlier release is always at MayHaveStepped.
const (
	MayHaveStepped Milestone = iota
	revoked
	BeforeFirstStep
	PoweredOff
)

// SaveMilestone is called by the guest. MayHaveStepped must precede ClaimStep and the start of any disk.
func SaveMilestone(milestone Milestone) error {
	return unix.Ftruncate(LockDescriptor, int64(milestone))
}

// LoadMilestone returns the last milestone of the ended guest of the lock file at path.
func LoadMilestone(path string) Milestone {
	var status unix.Stat_t
	_ = unix.Lstat(path, &status) // A missing file proves nothing.
	return Milestone(status.Size)
}
