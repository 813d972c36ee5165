package daemon

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// StateDirectory has NAME.pid for each QEMU domain that has a process.
const StateDirectory = "/run/libvirt/qemu"

// PIDPath is the pid file of the daemon that runs the QEMU domains.
const PIDPath = StateDirectory + "/driver.pid"

// ListDomains returns the sorted names of the domains in stateDirectory that have a process.
// It needs no daemon, since the domains outlive that.
func ListDomains(stateDirectory string) (names []string, err error) {
	entries, err := os.ReadDir(stateDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	// driver.pid is the file of the daemon itself, unless a domain has that name.
	hasDriverDomain := slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == "driver.xml" })
	for _, entry := range entries {
		if name, isPIDFile := strings.CutSuffix(entry.Name(), ".pid"); isPIDFile && (name != "driver" || hasDriverDomain) && mayHaveProcess(filepath.Join(stateDirectory, entry.Name())) {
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
