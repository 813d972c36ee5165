package qemu

import (
	"errors"
	"runtime"

	"golang.org/x/sys/unix"
)

// holdThread keeps thread threadID in a ptrace stop, which no SIGCONT ends. The stop lasts until
// decide is called with true, the thread is killed or the agent exits. decide must be called once.
func holdThread(threadID int) (decide func(shouldRelease bool), err error) {
	attached, decision := make(chan error), make(chan bool, 1)
	go func() {
		// Only the thread that has attached is the tracer.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := unix.PtraceSeize(threadID)
		if err == nil {
			_ = unix.PtraceInterrupt(threadID) // It fails only for a thread that has exited.
		}
		if attached <- err; err == nil {
			waitForTracee(threadID, <-decision)
		}
	}()
	return func(shouldRelease bool) { decision <- shouldRelease }, <-attached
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
