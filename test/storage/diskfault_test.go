package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

const (
	// diskFaultVariable makes the test binary a launcher. It names a directory
	// with a link to the real binary and, while the fault is on, a file with the
	// number of a system call, its seccomp action, and a prefix of the nodes' names.
	diskFaultVariable = "DRAINLESS_TEST_DISK_FAULT"
	// firstFailingDescriptor is reached once a node has about 24 log files.
	firstFailingDescriptor = 40
)

var smallLogFiles = map[pki.Role][]string{pki.RoleStore: {"--log-file-size", "1MiB"}}

func init() {
	if directory := os.Getenv(diskFaultVariable); directory != "" {
		fmt.Fprintln(os.Stderr, "launch with a disk fault:", execWithDiskFault(directory))
		os.Exit(1)
	}
}

// execWithDiskFault starts a store node under a seccomp filter that fails or blocks one
// system call on the descriptors from firstFailingDescriptor on.
func execWithDiskFault(directory string) error {
	runtime.LockOSThread()
	binary, err := os.Readlink(filepath.Join(directory, "binary"))
	if err != nil {
		return err
	}
	var call, action uint32
	var namePrefix string
	contents, _ := os.ReadFile(filepath.Join(directory, "fault"))
	if _, err := fmt.Sscan(string(contents), &call, &action, &namePrefix); err == nil && strings.Contains(strings.Join(os.Args, " "), "--failure-domain="+namePrefix) {
		const firstArgumentOffset = 16
		program := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
			{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jf: 3},
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: firstArgumentOffset},
			{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: firstFailingDescriptor, Jf: 1},
			{Code: unix.BPF_RET | unix.BPF_K, K: action},
			{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		}
		if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
			return err
		}
		filter := &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
		listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(filter)))
		if errno != 0 {
			return errno
		}
		// SECCOMP_RET_USER_NOTIF blocks a call for as long as the listener is open and silent.
		if _, err := unix.FcntlInt(listener, unix.F_SETFD, 0); err != nil {
			return err
		}
	}
	return unix.Exec(binary, append([]string{binary}, os.Args[1:]...), os.Environ())
}

// startWithDiskFault returns a function that lifts the fault for later processes.
func startWithDiskFault(t *testing.T, call int, action uint32, namePrefix string) (c *clustertest.LoadedFixture, liftFault func()) {
	directory := t.TempDir()
	faultPath := filepath.Join(directory, "fault")
	require.NoError(t, os.Symlink(clustertest.Build(t), filepath.Join(directory, "binary")))
	require.NoError(t, os.WriteFile(faultPath, fmt.Appendln(nil, call, action, namePrefix), 0o600))
	t.Setenv(diskFaultVariable, directory)
	launcher, err := os.Executable()
	require.NoError(t, err)
	return clustertest.StartLoaded(t, cluster.Config{InitialProgram: cluster.Program{Binary: launcher}, Flags: smallLogFiles}), func() { require.NoError(t, os.Remove(faultPath)) }
}

func liftStorageLatency(c *clustertest.LoadedFixture) {
	for _, store := range c.GetNodes(pki.RoleStore) {
		// A node that has just exited applies the settings at its next start.
		c.WaitUntil("the latency is lifted", func() bool {
			return store.UpdateFaults(c.Context, func(settings *fault.Settings) { *settings = fault.Settings{} }) == nil
		})
	}
}

func TestFailedSyncEndsTheNodeAndLosesNothing(t *testing.T) {
	c, liftFault := startWithDiskFault(t, unix.SYS_FDATASYNC, unix.SECCOMP_RET_ERRNO|uint32(unix.EIO), "store")
	liftFault()
	liftStorageLatency(c)
	for _, store := range c.GetNodes(pki.RoleStore) {
		c.WaitUntil(store.Name+" has exited", func() bool { return store.GetCrashCount() > 0 })
		log, err := os.ReadFile(store.LogPath)
		require.NoError(t, err)
		require.Regexp(t, `fdatasync \S+\.log: input/output error`, string(log))
	}
	c.RequireProgress()
	c.ExpectedStoreCrashCount = 1
	c.FinishAndCheck()
}

func TestHungSyncIsReportedAndStopsNoRequest(t *testing.T) {
	c, liftFault := startWithDiskFault(t, unix.SYS_FDATASYNC, unix.SECCOMP_RET_USER_NOTIF, "store-0")
	liftFault()
	liftStorageLatency(c)
	node := c.GetNode("store-0")
	c.WaitUntil("the node reports its disk", func() bool {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		return strings.Contains(string(log), "fdatasync has been running")
	})
	c.RequireProgress()
	node.Kill()
	require.NoError(t, node.Start(c.Context))
	c.FinishAndCheck()
}

// requireStallAndRecovery waits until the full nodes stall the guest, migrates it
// meanwhile, and checks that it continues without an error after freeSpace.
func requireStallAndRecovery(c *clustertest.LoadedFixture, freeSpace func()) {
	liftStorageLatency(c)
	c.WaitUntil("the guest stalls", func() bool {
		completedCount := c.GetGuestStatus(clustertest.VMName).CompletedCount
		time.Sleep(time.Second)
		return c.GetGuestStatus(clustertest.VMName).CompletedCount == completedCount
	})
	c.WaitForMigration(c.StartMigration("host-1", clustertest.WaitTimeout), apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	freeSpace()
	c.RequireProgress()
	c.FinishAndCheck()
}

func TestFullDiskStallsWritesUntilSpaceIsFree(t *testing.T) {
	t.Run("tmpfs", func(t *testing.T) {
		// Each node gets 24 MiB for a disk of 32 MiB.
		const sizeMiB, availableMiB = 256, 72
		directory := t.TempDir()
		err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size="+strconv.Itoa(sizeMiB<<20))
		if errors.Is(err, unix.EPERM) {
			t.Skip("mounting a tmpfs needs CAP_SYS_ADMIN")
		}
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
		paddingPath := filepath.Join(directory, "padding")
		require.NoError(t, os.WriteFile(paddingPath, make([]byte, (sizeMiB-availableMiB)<<20), 0o600))
		c := clustertest.StartLoaded(t, cluster.Config{StoreDirectory: directory, Flags: smallLogFiles})
		requireStallAndRecovery(c, func() { require.NoError(t, os.Remove(paddingPath)) })
	})
	t.Run("injected", func(t *testing.T) {
		c, liftFault := startWithDiskFault(t, unix.SYS_FALLOCATE, unix.SECCOMP_RET_ERRNO|uint32(unix.ENOSPC), "store")
		requireStallAndRecovery(c, func() {
			liftFault()
			for _, store := range c.GetNodes(pki.RoleStore) {
				store.Kill()
				require.NoError(t, store.Start(c.Context))
			}
		})
	})
}
