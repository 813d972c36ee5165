package standin

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/history"
	"drainless/internal/vmm"
	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/sandbox"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

func TestGuestSurvivesAgentRestarts(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	vm.shuffleCompletions()
	current := vm.bootCopy()
	require.Equal(t, current.getPID(), current.readProcessField(sessionField))
	for index := range 20 {
		current.restartAgent()
		// The odd restarts hit the guest's reconnection at varying points.
		if index%2 == 0 {
			current.waitForCompletions(20)
		} else {
			time.Sleep(time.Duration(index) * 200 * time.Microsecond)
		}
	}
	current.migrate().finishWorkload()
	vm.requireCleanHistory()
}

func TestAdoptionInEveryStageOfMigration(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	vm.shuffleCompletions()
	source := vm.bootCopy()
	source.waitForCompletions(20)

	// Both agents die during pre-copy. The partial copy can never run.
	migration := source.startMigration()
	migration.sendRound()
	source.restartAgent()
	migration.destination.restartAgent()
	require.Error(t, migration.destination.guest.FinishIncoming(vm.ctx))
	require.Error(t, migration.destination.guest.Resume(vm.ctx))
	source.waitForCompletions(20)

	// The source's agent dies with a command sent and not answered.
	for _, command := range []control.Command{control.StopCPU, control.Pause, control.Resume} {
		_, err := source.guest.connection.send(command, 0)
		require.NoError(t, err)
		source.restartAgent()
		require.NoError(t, source.guest.Resume(vm.ctx))
		source.waitForCompletions(20)
	}

	// Both die after the state is loaded. Neither guest runs until it is told to.
	migration = source.startMigration()
	migration.pauseSource()
	migration.loadState()
	sessionCount := len(vm.storages[0].GetSessions())
	for _, side := range []*testCopy{source, migration.destination} {
		side.restartAgent()
		_, err := side.guest.connection.call(vm.ctx, control.GetStatus, 0)
		require.NoError(t, err)
	}
	migration.requireEqualMemory()
	require.Len(t, vm.storages[0].GetSessions(), sessionCount)
	require.NoError(t, migration.destination.guest.FinishIncoming(vm.ctx))
	migration.commit().finishWorkload()
	vm.requireCleanHistory()
}

func TestInvalidCommandEndsOnlyTheConnection(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	current := vm.bootCopy()
	socket := current.guest.connection.socket
	_, err := socket.Write([]byte{99})
	require.NoError(t, err)
	message, err := io.ReadAll(socket)
	require.NoError(t, err)
	reply, err := control.ParseReply(message)
	require.NoError(t, err)
	require.Contains(t, reply.Reason, "version 99")
	current.restartAgent()
	current.waitForCompletions(20)
}

func TestPauseWithoutBackEnd(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newStormSpec())
	stopCompletions := vm.shuffleCompletions()
	source := vm.bootCopy()
	source.waitForCompletions(500)
	stopCompletions()
	source.stopAgent()
	source.adoptGuest()
	require.NoError(t, source.guest.Pause(vm.ctx, nil))
	source.serveDisks()
	source.migrate().finishWorkload()
	vm.requireCleanHistory()
}

func TestRefusedStartIsRetried(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	vm.storages[0].SetStartError(errors.New("not runnable"))
	current := vm.bootCopy()
	vm.waitUntil("the guest has logged the refusal", func() bool {
		return strings.Contains(readOutputTail(filepath.Join(current.config.Directory, outputFileName)), "refused")
	})
	current = current.migrate()
	vm.storages[0].SetStartError(nil)
	current.finishWorkload()
	vm.requireCleanHistory()
}

func TestResumeAfterCancelledPause(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	vm.shuffleCompletions()
	current := vm.bootCopy()
	for _, isResumeQueued := range []bool{false, true} {
		current.waitForCompletions(20)
		thaw := current.freezeGuest()
		callWithTimeout := func(call func(context.Context) error) {
			ctx, cancel := context.WithTimeout(vm.ctx, 50*time.Millisecond)
			defer cancel()
			require.ErrorIs(t, call(ctx), context.DeadlineExceeded)
		}
		callWithTimeout(func(ctx context.Context) error { return current.guest.Pause(ctx, nil) })
		if isResumeQueued {
			callWithTimeout(current.guest.Resume)
		}
		thaw()
		require.NoError(t, current.guest.Resume(vm.ctx))
	}
	current.waitForCompletions(20)
	current.finishWorkload()
	vm.requireCleanHistory()
}

func TestPausedGuestModifiesNothing(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	current := vm.bootCopy()
	current.waitForCompletions(20)
	require.NoError(t, current.guest.Pause(vm.ctx, nil))
	pausedMemory := bytes.Clone(current.guest.memory.Guest)
	_, err := current.guest.ControlGuest(vm.ctx, &nodepb.ControlCopy{Action: apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD})
	require.ErrorIs(t, err, ErrPaused)
	require.ErrorIs(t, current.guest.Shutdown(vm.ctx), ErrPaused)
	require.NoError(t, current.guest.Pause(vm.ctx, nil))
	require.Equal(t, apiv1.GuestPhase_GUEST_PHASE_RUNNING, current.getStatus().Phase)
	requireEqualPages(t, pausedMemory, current.guest.memory.Guest)
	require.Len(t, vm.readRecords(1, history.KindPause), 1)
}

func TestOnlyAGuestThatHasNotRunCanBeKeptFromRunning(t *testing.T) {
	t.Parallel()
	require.False(t, newTestVM(t, newTestSpec()).bootCopy().guest.ForbidFirstStep())

	vm := newTestVM(t, newTestSpec())
	current := vm.launchCopy(false)
	require.True(t, current.guest.ForbidFirstStep())
	ctx, cancel := context.WithTimeout(vm.ctx, 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, current.guest.Resume(ctx), context.DeadlineExceeded)
	require.NoError(t, current.monitor.Destroy(current.config.Directory))
	require.ErrorIs(t, current.guest.Resume(vm.ctx), vmm.ErrNeverRan)
}

func TestAdoptionLetsAForbiddenGuestRun(t *testing.T) {
	t.Parallel()
	for _, isRecorded := range []bool{false, true} {
		vm := newTestVM(t, newTestSpec())
		current := vm.launchCopy(false)
		require.True(t, current.guest.ForbidFirstStep())
		current.config.KeepsFirstStepForbidden = isRecorded
		current.restartAgent()
		require.NoError(t, current.guest.Resume(vm.ctx))
		current.waitForCompletions(10)
	}
}

func TestResumeReturnsOnlyAfterTheDisksHaveStarted(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	for _, device := range vm.bootCopy().devices {
		var isStarted atomic.Bool
		device.NotifyReplayed(func() { isStarted.Store(true) })
		require.True(t, isStarted.Load())
	}
}

func TestShutdownWaitsForPendingRequests(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newStormSpec())
	vm.holdStorage()
	current := vm.bootCopy()
	current.waitForPending(1024)
	ctx, cancel := context.WithCancel(vm.ctx)
	result := make(chan error)
	go func() { result <- current.guest.Shutdown(ctx) }()
	current.waitForPhase(apiv1.GuestPhase_GUEST_PHASE_FINISHING)
	time.AfterFunc(50*time.Millisecond, cancel)
	require.ErrorIs(t, <-result, context.Canceled)
	timeoutCtx, cancelTimeout := context.WithTimeout(vm.ctx, 50*time.Millisecond)
	defer cancelTimeout()
	require.ErrorIs(t, current.guest.Shutdown(timeoutCtx), context.DeadlineExceeded)
	require.Equal(t, apiv1.GuestPhase_GUEST_PHASE_FINISHING, current.getStatus().Phase)
	vm.releaseStorage()
	require.NoError(t, current.guest.Shutdown(vm.ctx))
	<-current.guest.Exited()
	require.ErrorIs(t, current.guest.Resume(vm.ctx), vmm.ErrNotRunning)
	_, err := current.monitor.Adopt(vm.ctx, current.config)
	require.ErrorIs(t, err, vmm.ErrPoweredOff, "the next agent must not take the guest for lost")
	report := vm.checkHistory()
	require.True(t, report.IsClean())
	require.Empty(t, report.LostGuests)
	require.EqualValues(t, 1024, report.RequestCount)
}

func TestShutdownThatEndsUnderTheNextAgentIsAPowerOff(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newStormSpec())
	vm.holdStorage()
	current := vm.bootCopy()
	current.waitForPending(1024)
	ctx, cancel := context.WithCancel(vm.ctx)
	result := make(chan error)
	go func() { result <- current.guest.Shutdown(ctx) }()
	current.waitForPhase(apiv1.GuestPhase_GUEST_PHASE_FINISHING)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	timeoutCtx, cancelTimeout := context.WithTimeout(vm.ctx, 50*time.Millisecond)
	defer cancelTimeout()
	require.ErrorIs(t, current.guest.Shutdown(timeoutCtx), context.DeadlineExceeded)
	require.NoError(t, current.guest.Close())

	adopted, err := current.monitor.Adopt(vm.ctx, current.config)
	require.NoError(t, err)
	defer adopted.Close()
	vm.releaseStorage()
	<-adopted.Exited()
	state, err := adopted.GetExitCause()
	require.NoError(t, err)
	require.Equal(t, apiv1.GuestState_GUEST_STATE_POWERED_OFF, state)
}

func TestColdStartReadsBackEarlierBoots(t *testing.T) {
	t.Parallel()
	vmSpec := newTestSpec()
	vmSpec.GetStandin().Prefill = true
	vm := newTestVM(t, vmSpec)
	first := vm.bootCopy()
	first.waitForPhase(apiv1.GuestPhase_GUEST_PHASE_RUNNING)
	first.waitForCompletions(200)
	first.destroy()
	vm.storages[0].CompleteAll()
	vm.storages[1].CompleteAll()

	second := vm.bootCopy()
	require.Equal(t, apiv1.GuestPhase_GUEST_PHASE_RUNNING, second.getStatus().Phase, "a later boot must not prefill")
	second.finishWorkload()
	report := vm.requireCleanHistory()
	require.Len(t, report.LostGuests, 1)
	require.Greater(t, vm.readRecords(2, history.KindSubmission)[0].Submission.ID, history.NewRequestID(2, 0))
}

func TestSparseDiskReadsBackOnlyWrittenRanges(t *testing.T) {
	t.Parallel()
	vmSpec := newTestSpec()
	vmSpec.Disks = vmSpec.Disks[:1]
	vmSpec.Disks[0].SizeBytes = 1<<40 + spec.BlockBytes
	// A closed loop on held storage, so that the amount to read back does not grow with the elapsed time.
	vmSpec.Disks[0].QueueDepth, vmSpec.GetStandin().Iops = 32, 0
	vm := newTestVM(t, vmSpec)
	vm.holdStorage()
	current := vm.bootCopy()
	completeRequests := func() {
		expectedCount := current.getStatus().CompletedCount + 100
		vm.waitUntil("requests have completed", func() bool {
			vm.storages[0].Complete(vm.storages[0].GetPending()...)
			return current.getStatus().CompletedCount >= expectedCount
		})
	}
	completeRequests()
	m := current.startMigration()
	m.sendRound()
	completeRequests() // Their successors change pages of the written bitmap that the first round has sent.
	m.sendRound()
	m.pauseSource()
	m.loadState()
	m.requireEqualMemory()
	status := m.commit().finishWorkload()
	granuleBlocks := uint64(1) << current.getLayout().Disks[0].GranuleShift
	require.Greater(t, granuleBlocks, uint64(1))
	require.Less(t, vm.requireCleanHistory().ReadBlockCount, status.SubmittedCount*granuleBlocks)
}

func TestDestroy(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	current := vm.bootCopy()
	_, err := current.monitor.Launch(vm.ctx, current.config)
	require.ErrorContains(t, err, "already has a guest")
	pid := current.getPID()
	pidfd, err := unix.PidfdOpen(pid, 0)
	require.NoError(t, err)
	defer unix.Close(pidfd)
	current.freezeGuest()
	require.NoError(t, New(Config{}).Destroy(current.config.Directory))
	require.True(t, process.HasExited(uintptr(pidfd)))
	vm.waitUntil("the launcher has reaped the guest", func() bool { return unix.Kill(pid, 0) == unix.ESRCH })
	<-current.guest.Exited()
	_, err = current.monitor.Adopt(vm.ctx, current.config)
	require.ErrorIs(t, err, vmm.ErrNotRunning)
	require.NoError(t, current.monitor.Destroy(current.config.Directory))

	current.config.Directory = filepath.Join(vm.directory, "missing")
	require.NoError(t, current.monitor.Destroy(current.config.Directory))
	_, err = current.monitor.Adopt(vm.ctx, current.config)
	require.ErrorIs(t, err, vmm.ErrNotRunning)
}

func TestInterruptedLaunch(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newStormSpec())
	startCopy := func() *testCopy {
		c := vm.newCopy(false)
		config := &spec.Config{Machine: convertSpec(vm.spec), GrantNumber: c.config.GrantNumber, DiskSockets: c.config.DiskSockets}
		require.NoError(t, (&driver{Config{GuestBinary: guestBinary}}).startProcess(vm.ctx, c.config.Directory, config))
		return c
	}
	// The delays cover the time before and after the guest takes its lock.
	for delay := range 10 {
		destroyed := startCopy()
		time.Sleep(time.Duration(delay) * 300 * time.Microsecond)
		destroyed.destroy()
		_, err := destroyed.monitor.Adopt(vm.ctx, destroyed.config)
		require.ErrorIs(t, err, vmm.ErrNotRunning)
	}
	adopted := startCopy()
	adopted.restartAgent()
	require.NoError(t, adopted.guest.Resume(vm.ctx))
	adopted.waitForCompletions(10)
}

func TestFailedLaunchExplainsAndLeavesNoProcess(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	current := vm.newCopy(false)
	requireFailure := func(config Config, expected string) {
		t.Helper()
		_, err := New(config).Launch(vm.ctx, current.config)
		require.ErrorContains(t, err, expected)
		require.Zero(t, current.getPID())
	}
	requireFailure(Config{GuestBinary: filepath.Join(vm.directory, "missing")}, "missing: no such file")
	requireFailure(Config{GuestBinary: guestBinary}, "connect disk")
	requireFailure(Config{GuestBinary: guestBinary, HistoryDirectory: filepath.Join(guestBinary, "history")}, "create history directory")
}

func TestLongDirectoryAndPrivateFiles(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	current := vm.newCopy(false)
	current.config.Directory = filepath.Join(vm.directory, strings.Repeat("d", 200))
	require.NoError(t, os.Mkdir(current.config.Directory, 0o700))
	current.serveDisks()
	policy := sandbox.Policy{SharedPaths: current.config.DiskSockets}
	guest, err := New(Config{GuestBinary: guestBinary, Sandbox: policy}).Launch(vm.ctx, current.config)
	require.NoError(t, err)
	require.NoError(t, guest.Close())
	for _, name := range []string{configFileName, lockFileName, outputFileName, socketFileName} {
		info, err := os.Stat(filepath.Join(current.config.Directory, name))
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm(), name)
	}
}

func TestOnlyAGuestThatHasNotSteppedLeavesTheProof(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	for current, expectsProof := range map[*testCopy]bool{vm.bootCopy(): false, vm.launchCopy(true): true} {
		require.NoError(t, syscall.Kill(current.getPID(), syscall.SIGKILL))
		<-current.guest.Exited()
		_, err := current.monitor.Adopt(vm.ctx, current.config)
		require.ErrorIs(t, err, vmm.ErrNotRunning)
		require.Equal(t, expectsProof, errors.Is(err, vmm.ErrNeverRan))

		require.NoError(t, current.monitor.Destroy(current.config.Directory))
		_, err = current.monitor.Adopt(vm.ctx, current.config)
		require.NotErrorIs(t, err, vmm.ErrNeverRan, "a revoked lock proves nothing")
	}
}

// A started disk has taken the destination's epoch, so the source must not resume.
func TestGuestThatDiesInADiskStartLeavesNoProof(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	source := vm.bootCopy()
	started, killed := make(chan struct{}, len(vm.storages)), make(chan struct{})
	finishStarts := sync.OnceFunc(func() { close(killed) })
	defer finishStarts()
	vm.onDiskStart = func() {
		started <- struct{}{}
		<-killed
	}
	m := source.startMigration()
	m.sendRound()
	m.pauseSource()
	m.loadState()
	destination, resumed := m.destination, make(chan error, 1)
	go func() { resumed <- destination.guest.Resume(vm.ctx) }()
	vm.waitUntil("a disk is starting", func() bool { return len(started) > 0 })
	require.NoError(t, syscall.Kill(destination.getPID(), syscall.SIGKILL))
	<-destination.guest.Exited()
	finishStarts()
	require.ErrorIs(t, <-resumed, vmm.ErrNeverRan, "the guest has taken no step")

	// The next agent does not know that a disk has started.
	destination.stopAgent()
	_, err := destination.monitor.Adopt(vm.ctx, destination.config)
	require.ErrorIs(t, err, vmm.ErrNotRunning)
	require.NotErrorIs(t, err, vmm.ErrNeverRan)
}
