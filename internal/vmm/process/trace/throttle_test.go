package trace

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/testing/poll"
)

var tracerPattern = regexp.MustCompile(`TracerPid:\s+(\d+)`)

func startBusyProcess(t *testing.T) (pid int) {
	command := exec.Command("sh", "-c", "while :; do :; done")
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	decide, err := HoldThread(command.Process.Pid)
	if err != nil {
		t.Skip("ptrace is not permitted: ", err)
	}
	decide(true)
	waitUntil(t, "the hold has ended", func() bool { return getTracer(t, command.Process.Pid) == 0 })
	return command.Process.Pid
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	poll.UntilTimeout(t, time.Minute, time.Millisecond, description, condition)
}

func getTracer(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	tracer, err := strconv.Atoi(string(tracerPattern.FindSubmatch(status)[1]))
	require.NoError(t, err)
	return tracer
}

func waitForTracer(t *testing.T, pid, excludedTracer int) (tracer int) {
	waitUntil(t, "a helper has stopped the process", func() bool {
		tracer = getTracer(t, pid)
		return tracer != 0 && tracer != excludedTracer
	})
	return tracer
}

func hasExited(pid int) bool { return unix.Kill(pid, 0) != nil }

func countTimeSlices(t *testing.T, pid int) uint64 {
	process, err := procfs.NewProc(pid)
	require.NoError(t, err)
	statistics, err := process.Schedstat()
	require.NoError(t, err)
	return statistics.RunTimeslices
}

func TestThrottledThreadIsStoppedAndResumedUntilStop(t *testing.T) {
	pid := startBusyProcess(t)
	throttle := StartThrottle(pid, []int{pid}, 0.99)
	defer throttle.Stop()
	for range 10 {
		waitForTracer(t, pid, 0)
		startCount := countTimeSlices(t, pid)
		waitUntil(t, "the process has run again", func() bool { return countTimeSlices(t, pid) > startCount+1 })
	}
	throttle.Stop()
	require.NoError(t, throttle.GetError())
	waitUntil(t, "the process is not traced", func() bool { return getTracer(t, pid) == 0 })
}

func TestFrozenOrKilledHelperIsReplaced(t *testing.T) {
	pid := startBusyProcess(t)
	throttle := StartThrottle(pid, []int{pid}, 0.9)
	defer throttle.Stop()
	helper := waitForTracer(t, pid, 0)
	for _, signal := range []unix.Signal{unix.SIGSTOP, unix.SIGKILL} {
		_ = unix.Kill(helper, signal) // Its watchdog may have been faster on a busy machine.
		waitUntil(t, "the helper has exited", func() bool { return hasExited(helper) })
		helper = waitForTracer(t, pid, helper)
	}
	require.NoError(t, throttle.GetError())
}

func TestHelperExitsWithoutRenewals(t *testing.T) {
	pid := startBusyProcess(t)
	socket, err := startHelper(t.Context(), []string{helperName, strconv.Itoa(pid), strconv.Itoa(pid)})
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, sendRenewal(socket, 0.99))
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
	require.Empty(t, readExitMessage(socket))
	require.ErrorIs(t, sendRenewal(socket, 0.99), unix.EPIPE)
	waitUntil(t, "the process is not traced", func() bool { return getTracer(t, pid) == 0 })
}

func TestThreadThatCannotBeTracedIsAnError(t *testing.T) {
	pid := startBusyProcess(t)
	decide, err := HoldThread(pid)
	require.NoError(t, err)
	defer decide(true)
	throttle := StartThrottle(pid, []int{pid}, 0.5)
	waitUntil(t, "the throttle has failed", func() bool { return throttle.GetError() != nil })
	require.ErrorContains(t, throttle.GetError(), "with ptrace: operation not permitted")
}
