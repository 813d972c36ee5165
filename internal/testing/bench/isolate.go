package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"drainless/internal/testing/testnetwork"
)

// RunIsolated runs this program with arguments in a new network namespace, and interrupts it when ctx ends.
func RunIsolated(ctx context.Context, arguments []string, stdout, stderr io.Writer) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Stdout, command.Stderr = stdout, stderr
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	// In this session it would get a terminal's Ctrl-C twice, and skip its cleanup.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	testnetwork.Isolate(command)
	// The parent-death signal follows the thread that starts the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return fmt.Errorf("create a network namespace for the real guests: %w", err)
	}
	return command.Wait()
}
