package handoff

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

// filteredBinaryVariable makes the test executable a launcher of the named one.
const filteredBinaryVariable = "DRAINLESS_TEST_FILTERED_BINARY"

var storeNames = []string{"store-0", "store-1", "store-2"}

// execWithoutSync replaces this process with binary. Unless it is a store node or
// a controller, the kernel kills it, or any child, at its first call that syncs a file.
func execWithoutSync(binary string) {
	runtime.LockOSThread()
	var err error
	if !slices.Contains([]string{"store", "controller"}, os.Args[1]) {
		program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}}
		for _, number := range []uint32{
			unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_SYNC, unix.SYS_SYNCFS, unix.SYS_SYNC_FILE_RANGE, unix.SYS_MSYNC,
		} {
			program = append(program,
				unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
				unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_KILL_PROCESS})
		}
		program = append(program, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
		filter := &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
		if err = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err == nil {
			if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(filter))); errno != 0 {
				err = errno
			}
		}
	}
	if err == nil {
		err = unix.Exec(binary, append([]string{binary}, os.Args[1:]...), os.Environ())
	}
	fmt.Fprintln(os.Stderr, "launch", binary, err)
	os.Exit(1)
}

// The agents and guests run under a filter that kills them on fsync, and every
// store node and the controller are frozen from the pause until the guest runs.
func TestPauseNeedsNoStoreControllerOrFsync(t *testing.T) {
	launcher, err := os.Executable()
	require.NoError(t, err)
	syncProgram, err := exec.LookPath("sync")
	require.NoError(t, err)
	control := exec.Command(launcher, launcher)
	control.Env = append(os.Environ(), filteredBinaryVariable+"="+syncProgram)
	require.ErrorContains(t, control.Run(), "bad system call", "the filter must kill a program that syncs")

	t.Setenv(filteredBinaryVariable, clustertest.Build(t))
	c := clustertest.StartLoaded(t, cluster.Config{InitialProgram: cluster.Program{Binary: launcher}})
	signalServices := func(signal syscall.Signal) {
		for _, node := range append(c.GetNodes(pki.RoleStore), c.GetNodes(pki.RoleController)...) {
			assert.NoError(t, node.Signal(signal))
		}
	}
	started := make(chan struct{})
	c.OnPhase(fault.PhasePrepare, func() { <-started })
	frozen := c.OnPhase(fault.PhasePaused, func() { signalServices(syscall.SIGSTOP) })
	resumed := c.OnPhase(fault.PhaseReplay, func() {})
	id := c.StartMigration("host-1", clustertest.WaitTimeout)
	close(started)
	c.WaitForSignal("the store nodes and the controller are frozen", frozen)
	c.WaitForSignal("the guest runs on the destination", resumed)
	c.WaitForGuestCount(1)

	signalServices(syscall.SIGCONT)
	c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	c.FinishAndCheck()
}

func TestGuestMovesWhileStorageRepliesAreHeld(t *testing.T) {
	c := clustertest.StartLoaded(t, cluster.Config{})
	c.PartitionNode("host-0", storeNames...)
	c.WaitUntil("the queues are full", func() bool {
		status := c.GetGuestStatus(clustertest.VMName)
		return status.SubmittedCount-status.CompletedCount == clustertest.FullDepth
	})
	// The phase follows Ready, which needs the destination's own replies.
	c.OnPhase(fault.PhasePaused, func() { c.PartitionNode("host-1", storeNames...) })
	id := c.StartMigration("host-1", clustertest.WaitTimeout)
	c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_FINISHING)
	c.WaitUntil("the VM is on host-1", func() bool { return c.GetVM(clustertest.VMName).Host == "host-1" })

	before := c.GetGuestStatus(clustertest.VMName)
	c.WaitUntil("the guest steps", func() bool { return c.GetGuestStatus(clustertest.VMName).StepCount > before.StepCount+10 })
	time.Sleep(time.Second)
	require.Equal(t, before.CompletedCount, c.GetGuestStatus(clustertest.VMName).CompletedCount)
	c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_FINISHING)

	c.PartitionNode("host-0")
	c.PartitionNode("host-1")
	migration := c.WaitForMigration(id, apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
	require.EqualValues(t, clustertest.FullDepth, migration.Result.Metrics.CarriedRequestCount)
	c.RequireProgress()
	c.FinishAndCheck()
}
