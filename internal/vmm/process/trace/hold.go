// Package trace stops single threads of another process with ptrace. The kernel resumes them when their tracer exits.
package trace

import (
	"errors"
	"runtime"

	"golang.org/x/sys/unix"
)

// HoldThread keeps thread threadID in a ptrace stop, which no SIGCONT ends. The stop lasts until
// decide is called with true, the thread is killed or the caller exits. decide must be called once.
func HoldThread(threadID int) (decide func(shouldRelease bool), err error) {
	attached, decision := make(chan error), make(chan bool, 1)
	go func() {
		// Only the thread that has attached is the tracer.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := stopThread(threadID)
		if attached <- err; err == nil {
			waitForTracee(threadID, <-decision)
		}
	}()
	return func(shouldRelease bool) { decision <- shouldRelease }, <-attached
}

// stopThread does not wait for the stop.
func stopThread(threadID int) error {
	err := unix.PtraceSeize(threadID)
	if err == nil {
		_ = unix.PtraceInterrupt(threadID) // It fails only for a thread that has exited.
	}
	return err
}

// waitForTracee returns after the detach, or after the exit, which only then reaches the tracee's parent.
func waitForTracee(threadID int, shouldDetach bool) {
	for {
		var status unix.WaitStatus
		if _, err := unix.Wait4(threadID, &status, unix.WALL, nil); errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || !status.Stopped() {
			return
		}
		// A stop for the delivery of a signal has no event number. That signal must not be lost.
		var signal unix.Signal
		if status>>16 == 0 {
			signal = status.StopSignal()
		}
		if !shouldDetach {
			continue
		}
		if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(threadID), 0, uintptr(signal), 0, 0); errno == 0 {
			return
		}
	}
}
