package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/atomicfile"
	"drainless/internal/rpc/nodepb"
)

// A boot is the life of one runtime directory. Grants name it, so it must belong to one
// host, exist once, and count as ended only when none of its processes is left.
const (
	bootFileFormat  = "drainless runtime %d\nboot %x\n"
	ownerFileFormat = "host %s\nlocation %s\n"

	pidNamespacePrefix = "pid-namespace-"
)

// copyNamePattern matches the name of a copy's directory, whatever follows it. A domain's socket holder has it inside JSON.
var copyNamePattern = regexp.MustCompile(`^[0-9a-f]+-[0-9]+`)

func (r *runtimeDirectory) loadBootID() (err error) {
	if r.bootID, err = readBootID(r.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.bootID = rand.Uint64() | 1
	return atomicfile.ReplaceWithoutSync(filepath.Join(r.path, "boot"), fmt.Appendf(nil, bootFileFormat, RuntimeFormatVersion, r.bootID))
}

// raiseFormatVersion keeps earlier agents out. It overwrites the file in place, which needs no free space.
func (r *runtimeDirectory) raiseFormatVersion() error {
	file, err := os.OpenFile(filepath.Join(r.path, "boot"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, bootFileFormat, RuntimeFormatVersion, r.bootID)
	return errors.Join(err, file.Close())
}

// getUptime returns the time since the kernel started, or zero if that is unknown.
func getUptime() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // A failure leaves it zero.
	return time.Duration(uptime.Nano())
}

func readBootID(directory string) (bootID uint64, err error) {
	path := filepath.Join(directory, "boot")
	contents, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	var version int
	if _, err := fmt.Sscanf(string(contents), bootFileFormat, &version, &bootID); err != nil {
		return 0, fmt.Errorf("parse %s: %w", path, err)
	}
	if version < 1 || version > RuntimeFormatVersion {
		return 0, fmt.Errorf("it has format version %d, expected 1 to %d", version, RuntimeFormatVersion)
	}
	return bootID, nil
}

// claim refuses the directory of another host, and a copy of a directory. The agent
// of a copy would find no guest behind its records, and report running VMs as ended.
func (r *runtimeDirectory) claim(hostName string, directory *syscall.Stat_t) error {
	kernelBootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return err
	}
	r.kernelBootID = strings.TrimSpace(string(kernelBootID))
	location := fmt.Sprintf("%s/%d/%d", r.kernelBootID, directory.Dev, directory.Ino)
	path := filepath.Join(r.path, "owner")
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return atomicfile.ReplaceWithoutSync(path, fmt.Appendf(nil, ownerFileFormat, hostName, location))
	} else if err != nil {
		return err
	}
	var ownerName, ownerLocation string
	switch _, err := fmt.Sscanf(string(contents), ownerFileFormat, &ownerName, &ownerLocation); {
	case err != nil:
		return fmt.Errorf("parse %s: %w", path, err)
	case ownerName != hostName:
		return fmt.Errorf("it belongs to host %q, but the certificate names %q; drain and reboot a host before it gets another name", ownerName, hostName)
	case ownerLocation != location:
		return errors.New("it is a copy of a runtime directory; use the original, whose guests may still run")
	}
	return nil
}

// claimPIDNamespace refuses the copies of an agent in another container, whose processes this one cannot see or signal.
func (r *runtimeDirectory) claimPIDNamespace() error {
	var namespace unix.Stat_t
	if err := unix.Stat("/proc/self/ns/pid", &namespace); err != nil {
		return err
	}
	r.pidNamespace = namespace.Ino
	path := filepath.Join(r.path, fmt.Sprint(pidNamespacePrefix, r.pidNamespace))
	entries, err := os.ReadDir(r.path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), pidNamespacePrefix) || entry.Name() == filepath.Base(path) {
			continue
		}
		if copies, _ := os.ReadDir(filepath.Join(r.path, "copies")); len(copies) > 0 {
			return errors.New("its guests were started in another PID namespace; start the agent there or, once they have certainly ended, empty the directory and run `host confirm-down`")
		}
		if err := os.Remove(filepath.Join(r.path, entry.Name())); err != nil {
			return err
		}
	}
	// An empty file needs no page. Without even an inode, the guests must still get their agent.
	if err := os.WriteFile(path, nil, 0o600); !errors.Is(err, unix.ENOSPC) {
		return err
	}
	return nil
}

// checkBoot looks for the agent and the guests of an earlier boot on this machine.
func checkBoot(command *nodepb.CheckBoot) *nodepb.BootCheck {
	description, err := findRemainingProcess(command.RuntimeDirectory, command.BootId)
	if err != nil {
		description = fmt.Sprintf("an unknown process, since the search failed (%v)", err)
	}
	return &nodepb.BootCheck{BootId: command.BootId, RemainingProcess: strings.ToValidUTF8(description, "?")}
}

func findRemainingProcess(directory string, bootID uint64) (description string, err error) {
	// The directory may have been deleted under its guests, and then created by a later boot.
	foundBootID, err := readBootID(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	processes, err := filepath.Glob("/proc/[0-9]*")
	if err != nil {
		return "", err
	}
	for _, process := range processes {
		if copyPath := findCopyPath(process, directory); copyPath != "" {
			if _, err := os.Stat(copyPath); err != nil || foundBootID == bootID {
				return fmt.Sprintf("guest process %s of %s", filepath.Base(process), copyPath), nil
			}
		}
	}
	if foundBootID != bootID {
		return "", nil
	}
	return findLockingAgent(directory)
}

// findCopyPath returns the copy in directory that a process names in its arguments or
// has as its working directory, as every VMM does, or "".
func findCopyPath(process, directory string) string {
	// Both fail for a process that has exited.
	arguments, _ := os.ReadFile(process + "/cmdline")
	workingDirectory, _ := os.Readlink(process + "/cwd")
	prefix := filepath.Join(directory, "copies") + "/"
	_, rest, _ := strings.Cut(string(arguments)+workingDirectory, prefix)
	if name := copyNamePattern.FindString(rest); name != "" {
		return prefix + name
	}
	return ""
}

// findLockingAgent reads the kernel's table, since taking the lock could make a starting agent fail.
func findLockingAgent(directory string) (description string, err error) {
	var info unix.Stat_t
	if err := unix.Stat(directory, &info); err != nil {
		return "", err
	}
	locks, err := os.ReadFile("/proc/locks")
	fileID := fmt.Sprintf("%02x:%02x:%d", unix.Major(info.Dev), unix.Minor(info.Dev), info.Ino)
	for line := range strings.Lines(string(locks)) {
		if fields := strings.Fields(line); len(fields) > 5 && fields[1] == "FLOCK" && fields[5] == fileID {
			return fmt.Sprintf("agent process %s of %s", fields[4], directory), nil
		}
	}
	return "", err
}
