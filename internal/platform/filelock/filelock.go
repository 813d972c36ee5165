// Package filelock identifies a process by its POSIX lock on a file. Unlike a pid
// file, the lock ends with the process, so it never names a reused pid.
package filelock

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// Acquire locks the file without waiting, until the process exits or closes any
// descriptor of it.
func Acquire(descriptor int) error {
	return unix.FcntlFlock(uintptr(descriptor), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
}

// GetHolder returns the pid of another process that has the lock, or zero if there is none.
func GetHolder(descriptor int) (int, error) {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(uintptr(descriptor), unix.F_GETLK, &lock); err != nil {
		return 0, fmt.Errorf("query the lock file: %w", err)
	}
	switch {
	case lock.Type == unix.F_UNLCK:
		return 0, nil
	case lock.Pid <= 0:
		return 0, errors.New("the lock file is held from another pid namespace")
	}
	return int(lock.Pid), nil
}
