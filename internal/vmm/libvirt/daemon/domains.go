package daemon

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// StateDirectory has NAME.pid for each QEMU domain that has a process.
const StateDirectory = "/run/libvirt/qemu"

// ListDomains returns the sorted names of the domains in stateDirectory that have a process.
// It needs no daemon, since the domains outlive that.
func ListDomains(stateDirectory string) (names []string, err error) {
	entries, err := os.ReadDir(stateDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		// The file of the daemon itself is driver.pid.
		if name, isPIDFile := strings.CutSuffix(entry.Name(), ".pid"); isPIDFile && name != "driver" && mayHaveProcess(filepath.Join(stateDirectory, entry.Name())) {
			names = append(names, name)
		}
	}
	return names, err
}

func mayHaveProcess(pidPath string) bool {
	contents, err := os.ReadFile(pidPath)
	if errors.Is(err, fs.ErrNotExist) {
		return false
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(contents)))
	return err != nil || !errors.Is(unix.Kill(pid, 0), unix.ESRCH)
}
