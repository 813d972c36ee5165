package qemu

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process/trace"
)

// startEchoProcess returns an instance whose process copies input to output.
func startEchoProcess(t *testing.T) (i *instance, input io.Writer, output *os.File) {
	output, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	command := exec.Command("cat")
	command.Stdout = writer
	input, err = command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		// The tracer may reap the process first.
		_, _, _ = command.Process.Kill(), command.Wait(), output.Close()
	})
	i, _ = newScriptedInstance(t)
	i.threads.pid = command.Process.Pid
	return i, input, output
}

func TestForbiddenFirstStepSurvivesSIGCONT(t *testing.T) {
	i, input, output := startEchoProcess(t)
	decide, err := trace.HoldThread(i.threads.pid)
	if errors.Is(err, unix.EPERM) {
		t.Skip("ptrace is not permitted")
	}
	require.NoError(t, err)
	decide(true)
	_, err = input.Write([]byte("1"))
	require.NoError(t, err)
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err, "a released process runs")

	i, input, output = startEchoProcess(t)
	require.True(t, i.ForbidFirstStep())
	require.NoError(t, unix.Kill(i.threads.pid, unix.SIGCONT))
	_, err = input.Write([]byte("2"))
	require.NoError(t, err)
	require.NoError(t, output.SetReadDeadline(time.Now().Add(300*time.Millisecond)))
	_, err = output.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestFirstStepIsNotForbiddenWithoutPtrace(t *testing.T) {
	i, _, _ := startEchoProcess(t)
	// A process has one tracer, so this hold makes the next one fail.
	if decide, err := trace.HoldThread(i.threads.pid); err == nil {
		defer decide(true)
	}
	require.False(t, i.ForbidFirstStep())
	i.threads.pid = 0
	require.False(t, i.ForbidFirstStep())
}
