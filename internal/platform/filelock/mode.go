package filelock

import (
	"errors"
	"fmt"
	"os"
	"slices"
)

// sharedDirectories must stay writable for every user.
var sharedDirectories = []string{"/tmp", "/var/tmp", "/dev/shm", "/run/lock"}

// RestrictDirectory makes a directory private if every user can write to it, as to the
// root of a new tmpfs. Any of them could otherwise replace a node's files.
func RestrictDirectory(directory *os.File) error {
	info, err := directory.Stat()
	if err != nil || info.Mode()&0o002 == 0 {
		return err
	}
	if resolved, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", directory.Fd())); slices.Contains(sharedDirectories, resolved) {
		return errors.New("all users of the machine share it; use a directory below it")
	}
	if err := directory.Chmod(0o700); err != nil {
		return fmt.Errorf("it has mode %04o, expected no write access for others: %w", info.Mode().Perm(), err)
	}
	return nil
}
