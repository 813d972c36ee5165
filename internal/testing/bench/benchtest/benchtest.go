// Package benchtest runs the drainless executable for tests of its benchmarks.
package benchtest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"drainless/internal/testing/bench"
)

// Timeout bounds each wait. It is far above what a loaded two-core machine needs.
const Timeout = 5 * time.Minute

// Process is a running command. Its temporary files go to TemporaryDirectory.
type Process struct {
	TemporaryDirectory string
	Stdout, Stderr     Buffer

	t       *testing.T
	command *exec.Cmd
	exited  chan struct{}
}

// Buffer collects output, and may be read while the process writes.
type Buffer struct {
	mutex sync.Mutex
	data  bytes.Buffer
}

func (buffer *Buffer) Write(data []byte) (int, error) {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return buffer.data.Write(data)
}

func (buffer *Buffer) String() string {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return buffer.data.String()
}

// Start starts binary. When the test ends, it requires that no descendant
// remains, and logs the output if the test has failed.
func Start(t *testing.T, binary string, environment []string, arguments ...string) *Process {
	t.Helper()
	process := &Process{TemporaryDirectory: t.TempDir(), t: t, command: exec.Command(binary, arguments...), exited: make(chan struct{})}
	process.command.Env = slices.Concat(os.Environ(), environment, []string{"TMPDIR=" + process.TemporaryDirectory})
	process.command.Stdout, process.command.Stderr = &process.Stdout, &process.Stderr
	require.NoError(t, process.command.Start())
	go func() {
		_ = process.command.Wait() // Wait returns the exit code.
		close(process.exited)
	}()
	t.Cleanup(func() {
		process.Kill()
		if t.Failed() {
			t.Logf("%s\n%s%s", process.command, &process.Stderr, &process.Stdout)
		}
	})
	return process
}

// Signal sends a signal to the command itself.
func (process *Process) Signal(signal syscall.Signal) {
	require.NoError(process.t, process.command.Process.Signal(signal))
}

// Kill sends SIGKILL, and returns once all nodes and guests of the command have ended.
func (process *Process) Kill() {
	_ = process.command.Process.Kill() // It fails if the command has exited.
	<-process.exited
	require.Eventually(process.t, func() bool { return len(process.ListPrograms()) == 0 }, Timeout, 20*time.Millisecond)
}

// Wait returns the exit code, and requires that the command has left no process.
func (process *Process) Wait() int {
	process.t.Helper()
	select {
	case <-process.exited:
	case <-time.After(Timeout):
		require.FailNow(process.t, "the command has not exited")
	}
	require.Empty(process.t, process.ListPrograms())
	return process.command.ProcessState.ExitCode()
}

// WaitForProgress returns once the standard error contains text.
func (process *Process) WaitForProgress(text string) {
	process.t.Helper()
	for deadline := time.Now().Add(Timeout); !strings.Contains(process.Stderr.String(), text); {
		require.True(process.t, time.Now().Before(deadline), "the command has not printed %q", text)
		select {
		case <-process.exited:
			require.Contains(process.t, process.Stderr.String(), text)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// ListPrograms returns the executable's name for each process that has inherited the command's TMPDIR.
func (process *Process) ListPrograms() (names []string) {
	processes, err := procfs.AllProcs()
	require.NoError(process.t, err)
	for _, candidate := range processes {
		// This fails for the processes of other users, and for those that have exited.
		if environment, _ := candidate.Environ(); slices.Contains(environment, "TMPDIR="+process.TemporaryDirectory) {
			path, _ := candidate.Executable() // It fails if the process has just exited.
			names = append(names, filepath.Base(path))
		}
	}
	return names
}

// RequireCorrect requires that a run is valid, kept every promise and emptied every host. A
// scenario sets wave.max_pause so that a busy machine causes no rollback.
func RequireCorrect(t *testing.T, report *bench.Report) {
	t.Helper()
	RequirePromisesKept(t, report)
	require.True(t, report.IsValid, "%v %v", report.InvalidReasons, report.FailureReasons)
}

// RequirePromisesKept is RequireCorrect for a caller that checks the validity itself.
func RequirePromisesKept(t *testing.T, report *bench.Report) {
	t.Helper()
	require.Zero(t, report.Violations.GetTotal(), "%v", report.ViolationExamples)
	require.Equal(t, report.Hosts.Requested, report.Hosts.Emptied)
	require.Zero(t, report.GuestIOErrorCount)
	require.Empty(t, report.UnexpectedExits)
	require.NotZero(t, report.CheckedRequestCount)
}
