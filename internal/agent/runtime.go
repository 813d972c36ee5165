package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"drainless/internal/platform/atomicfile"
	"drainless/internal/platform/filelock"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

// RuntimeFormatVersion covers the layout of the runtime directory:
//
//	boot                   format version and boot id
//	owner                  the host and the location that the directory was made for
//	records/VM             its recordLog
//	records/VM.damaged     a record that could not be read
//	records/VM.end         the final state of an ended copy, until the controller has it
//	pid-namespace-N        empty; N is that of the agent which has started the copies
//	heartbeat              the monotonic time at which an agent last ran
//	replacement.sock       the socket at which a new agent asks to replace the running one
//	revocations            the pki.RevocationList, if it has an entry
//	floors                 the floorTable of VMs without a record
//	release-mark           the nodepb.ReleaseMark, if this boot has had one
//	copies/VM-GRANT/       one copy: its assignment, its VMM's files, and for each
//	                       disk N the files N.log, N.state and N.sock
//
// Nothing in it is synced. It must end together with the guests, so it has to be
// on tmpfs: after a power loss, a record on a disk could be an old one.
//
// In version 2 an assignment can have a disk's bridge slot and limits, or a VM of libvirt.
const RuntimeFormatVersion = 2

const temporarySuffix = atomicfile.TemporarySuffix

// runtimeDirectory is the state that survives a crash of the agent.
type runtimeDirectory struct {
	// resolvedPath is what the search for an earlier boot's processes compares with their working directories.
	resolvedPath string
	path         string
	bootID       uint64
	lock         *os.File
	// These two name the processes that the agent can see.
	kernelBootID string
	pidNamespace uint64
}

// openRuntimeDirectory leaves the lock to inheritLock if isInUse.
func openRuntimeDirectory(path, hostName string, isInUse bool) (*runtimeDirectory, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	resolvedPath, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	if len(resolvedPath) <= len(path) { // A socket's path has at most 107 bytes.
		path = resolvedPath
	}
	if isInUse {
		if err := checkSocketPaths(path); err != nil {
			return nil, err
		}
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	r := &runtimeDirectory{path: path, resolvedPath: resolvedPath, lock: lock}
	if err := r.initialize(hostName, isInUse); err != nil {
		lock.Close()
		return nil, fmt.Errorf("--runtime-directory %s: %w", path, err)
	}
	return r, nil
}

// checkSocketPaths refuses a path, such as that of a bind mount, by which a successor could not name the sockets of the running copies.
func checkSocketPaths(path string) error {
	const maxPathBytes = len(unix.RawSockaddrUnix{}.Path) - 1
	// These are N.sock and qemu.sock. The others work at any length.
	names, err := fs.Glob(os.DirFS(path), "copies/*/[0-9q]*.sock")
	for _, name := range names {
		if socketPath := filepath.Join(path, name); len(socketPath) > maxPathBytes {
			return fmt.Errorf("--runtime-directory is too long: the socket %s would have %d bytes, expected at most %d", socketPath, len(socketPath), maxPathBytes)
		}
	}
	return err
}

func (r *runtimeDirectory) initialize(hostName string, isInUse bool) error {
	var fileSystem unix.Statfs_t
	if err := unix.Fstatfs(int(r.lock.Fd()), &fileSystem); err != nil {
		return err
	}
	if fileSystem.Type != unix.TMPFS_MAGIC {
		return errors.New("it is not on tmpfs; use a directory under /run or /dev/shm")
	}
	info, err := r.lock.Stat()
	if err != nil {
		return err
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() {
		return fmt.Errorf("it belongs to user %d, not to user %d", owner, os.Geteuid())
	}
	if !isInUse {
		if err := unix.Flock(int(r.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
			return fmt.Errorf("another agent is using it: %w", err)
		}
	}
	if err := filelock.RestrictDirectory(r.lock); err != nil {
		return err
	}
	if err := r.claim(hostName, info.Sys().(*syscall.Stat_t)); err != nil {
		return err
	}
	for _, name := range []string{"records", "copies"} {
		if err := os.MkdirAll(filepath.Join(r.path, name), 0o700); err != nil {
			return err
		}
	}
	if err := r.claimPIDNamespace(); err != nil {
		return err
	}
	return r.loadBootID()
}

// inheritLock takes a descriptor that has the lock. The two conversions make /proc/locks name this process.
func (r *runtimeDirectory) inheritLock(lock *os.File) error {
	r.lock, lock = lock, r.lock
	return errors.Join(lock.Close(), unix.Flock(int(r.lock.Fd()), unix.LOCK_SH), unix.Flock(int(r.lock.Fd()), unix.LOCK_EX))
}

// checkAccess returns an error if a step after the commit point of a replacement would fail for a file of the whole host.
func (r *runtimeDirectory) checkAccess() error {
	_, floorsErr := os.ReadFile(r.getFloorTablePath())
	if errors.Is(floorsErr, fs.ErrNotExist) {
		floorsErr = nil
	}
	_, listErr := r.listVMs()
	return errors.Join(floorsErr, listErr, os.NewSyscallError("write access to boot", unix.Access(filepath.Join(r.path, "boot"), unix.W_OK)))
}

func (r *runtimeDirectory) getFloorTablePath() string { return filepath.Join(r.path, "floors") }

func (r *runtimeDirectory) getRecordPath(vmID uint64) string {
	return filepath.Join(r.path, "records", strconv.FormatUint(vmID, 16))
}

func (r *runtimeDirectory) getCopyPath(vmID uint64, grantNumber uint32) string {
	return filepath.Join(r.path, "copies", fmt.Sprintf("%x-%d", vmID, grantNumber))
}

// listVMs maps each VM that has a record or a copy to the grant numbers of its copies.
// It ignores files with other names.
func (r *runtimeDirectory) listVMs() (map[uint64][]uint32, error) {
	grantNumbersByVM := map[uint64][]uint32{}
	records, recordsErr := os.ReadDir(filepath.Join(r.path, "records"))
	for _, entry := range records {
		if vmID, err := strconv.ParseUint(entry.Name(), 16, 64); err == nil {
			grantNumbersByVM[vmID] = nil
		}
	}
	copies, copiesErr := os.ReadDir(filepath.Join(r.path, "copies"))
	for _, entry := range copies {
		var vmID uint64
		var grantNumber uint32
		if _, err := fmt.Sscanf(entry.Name(), "%x-%d\n", &vmID, &grantNumber); err == nil {
			grantNumbersByVM[vmID] = append(grantNumbersByVM[vmID], grantNumber)
		}
	}
	return grantNumbersByVM, errors.Join(recordsErr, copiesErr)
}

func saveMessage(path string, message proto.Message) error {
	contents, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return atomicfile.ReplaceWithoutSync(path, contents)
}
