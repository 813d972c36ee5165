package replacement

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// detachedVariable is set in the process that StartDetached starts, whose descriptor readyDescriptor is a pipe.
	detachedVariable = "_DRAINLESS_DETACHED"
	readyDescriptor  = 3
)

// IsDetached reports whether StartDetached has started this process.
func IsDetached() bool { return os.Getenv(detachedVariable) != "" }

// StartDetached runs this program again in a new session, and returns once that process has called
// the result of OpenServingReport. It never reaps the process, so the service manager gets the status of any exit.
func StartDetached(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	command := &exec.Cmd{
		Path: executable, Args: os.Args, Env: append(os.Environ(), detachedVariable+"=1"),
		Stdout: os.Stdout, Stderr: os.Stderr, ExtraFiles: []*os.File{writer}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err := errors.Join(command.Start(), writer.Close()); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = reader.Close() })()
	if _, err := reader.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("the new agent, process %d, does not serve; its own message has the cause", command.Process.Pid)
	}
	return nil
}

// OpenServingReport returns the function that ends the StartDetached of this process's parent.
// It does nothing in another process. It precedes the start of any child process.
func OpenServingReport() (reportServing func()) {
	if !IsDetached() {
		return func() {}
	}
	unix.CloseOnExec(readyDescriptor)
	pipe := os.NewFile(readyDescriptor, "ready")
	return func() {
		_, _ = pipe.Write([]byte{0}) // The parent may have timed out.
		_ = pipe.Close()
	}
}
