// Package realtime moves processes into the real-time scheduling class for the
// few milliseconds of a pause. A pause is a chain of about ten wake-ups, and on a
// busy host each of them otherwise waits for another thread's time slice. See
// journal/pause-priority.md.
package realtime

import (
	"fmt"
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Priority is a real-time priority. Both are below those of kernel threads.
type Priority int32

// A guest has only a few instructions to run per message, and an agent may be
// serving many pauses, so the guest goes first.
const (
	AgentPriority Priority = iota + 1
	GuestPriority
)

// Threads are the threads that a process had when they were listed.
type Threads []int

// Raise gives the threads priority. Threads and processes that they start do not
// inherit it. It needs CAP_SYS_NICE or an RLIMIT_RTPRIO of at least priority.
func (t Threads) Raise(priority Priority) error { return t.setPolicy(unix.SCHED_RR, priority) }

// Lower returns the threads to normal scheduling, which needs no permission.
func (t Threads) Lower() { _ = t.setPolicy(unix.SCHED_NORMAL, 0) }

// LowerCallingThread is Lower for the thread that calls it.
func LowerCallingThread() { Threads{0}.Lower() }

// ListThreads returns the threads of a process.
func ListThreads(pid int) (Threads, error) {
	directory, err := os.Open(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	threadIDs := make(Threads, len(names))
	for index, name := range names {
		threadIDs[index], _ = strconv.Atoi(name) // The kernel lists only numbers.
	}
	return threadIDs, err
}

func (t Threads) setPolicy(policy uintptr, priority Priority) (err error) {
	for _, threadID := range t {
		_, _, errno := unix.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(threadID),
			policy|unix.SCHED_RESET_ON_FORK, uintptr(unsafe.Pointer(&priority)))
		if errno != 0 && errno != unix.ESRCH {
			err = os.NewSyscallError("sched_setscheduler", errno)
		}
	}
	return err
}
