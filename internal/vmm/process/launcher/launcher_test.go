package launcher

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/platform/realtime"
)

// runScript returns what a shell script writes to descriptor 7.
func runScript(t *testing.T, directory, script string) string {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	command := Command{Arguments: []string{"/bin/sh", "-c", "exec >&7; " + script}, Environment: []string{"VALUE=a b"}, Directory: directory}
	require.NoError(t, errors.Join(Start(t.Context(), command, []*os.File{0: os.Stdin, 2: os.Stderr, 7: writer}), writer.Close()))
	output, err := io.ReadAll(reader) // It returns only if the helper has closed its copy.
	require.NoError(t, err)
	return strings.TrimSpace(string(output))
}

func TestProcessGetsItsCommandAndNoOtherDescriptor(t *testing.T) {
	directory := t.TempDir()
	require.Equal(t, "a b "+directory, runScript(t, directory, `echo "$VALUE" "$PWD" $GOMAXPROCS`))
	// The test of -e omits the descriptor with which the shell has listed the directory.
	require.Equal(t, "0\n1\n2\n7", runScript(t, "", "for path in /proc/self/fd/*; do [ -e $path ] && echo ${path##*/}; done"))
}

func TestProcessLeadsASessionAndIsReaped(t *testing.T) {
	pid, sessionID, _ := strings.Cut(runScript(t, "", "cut -d ' ' -f 1,6 /proc/$$/stat"), " ")
	require.Equal(t, pid, sessionID)
	require.Eventually(t, func() bool { return unix.Access("/proc/"+pid, unix.F_OK) != nil }, time.Minute, time.Millisecond)
}

func TestFailedStartNamesItsCause(t *testing.T) {
	err := Start(t.Context(), Command{Arguments: []string{"/missing"}}, nil)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.ErrorContains(t, err, "/missing")
	require.ErrorIs(t, Start(t.Context(), Command{Arguments: []string{"/bin/true", strings.Repeat("x", maxRequestBytes)}}, nil), unix.E2BIG)
	require.Equal(t, "next", runScript(t, "", "echo next"))
}

func signalHelper(t *testing.T, signal unix.Signal) (pid int) {
	pid, err := strconv.Atoi(runScript(t, "", "echo $PPID"))
	require.NoError(t, err)
	require.NotEqual(t, os.Getpid(), pid)
	require.NoError(t, unix.Kill(pid, signal))
	return pid
}

func TestContextEndsTheWaitForAStoppedHelper(t *testing.T) {
	pid := signalHelper(t, unix.SIGSTOP)
	require.NoError(t, unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED|unix.WNOWAIT, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, Start(ctx, Command{Arguments: []string{"/bin/true"}}, nil), context.DeadlineExceeded)
	require.Equal(t, "next", runScript(t, "", "echo next"))
}

func TestKilledHelperIsReplacedAtNormalPriority(t *testing.T) {
	require.NoError(t, unix.Waitid(unix.P_PID, signalHelper(t, unix.SIGKILL), nil, unix.WEXITED|unix.WNOWAIT, nil))
	_ = realtime.SetProcessRaised(true) // Without the permission, only the replacement is tested.
	defer func() { require.NoError(t, realtime.SetProcessRaised(false)) }()
	require.Equal(t, fmt.Sprint(unix.SCHED_NORMAL), runScript(t, "", "cut -d ' ' -f 41 /proc/$$/stat"))
}

func TestProcessGetsTheHardDescriptorLimit(t *testing.T) {
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: limit.Max}))
	require.NoError(t, unix.Waitid(unix.P_PID, signalHelper(t, unix.SIGKILL), nil, unix.WEXITED|unix.WNOWAIT, nil))
	require.Equal(t, fmt.Sprint(limit.Max), runScript(t, "", "ulimit -Sn"))
}

// A terminal signals the agent's whole process group, and the helper must outlive the agent as its children do.
func TestHelperLeadsAProcessGroup(t *testing.T) {
	pid, groupID, _ := strings.Cut(runScript(t, "", "cut -d ' ' -f 1,5 /proc/$PPID/stat"), " ")
	require.Equal(t, pid, groupID)
}

// Only the parent of the earlier processes can answer package presence for them.
func TestCanceledStartKeepsTheHelper(t *testing.T) {
	const maxAttemptCount = 5 // A busy machine can delay the helper beyond cancellationDelay.
	for range maxAttemptCount {
		pid := signalHelper(t, unix.SIGSTOP)
		require.NoError(t, unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED|unix.WNOWAIT, nil))
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		context.AfterFunc(ctx, func() {
			time.Sleep(50 * time.Millisecond)
			_ = unix.Kill(pid, unix.SIGCONT) // It fails if the helper was replaced.
		})
		err := Start(ctx, Command{Arguments: []string{"/bin/true"}}, nil)
		cancel()
		if runScript(t, "", "echo $PPID") == strconv.Itoa(pid) && err == nil {
			return
		}
	}
	t.Fatalf("none of %d canceled starts was completed by its helper", maxAttemptCount)
}
