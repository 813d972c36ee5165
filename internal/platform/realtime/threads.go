// Package realtime moves processes into the real-time scheduling class for the
// few milliseconds of a pause. A pause is a chain of about ten wake-ups, and on a
// busy host each of them otherwise waits for another thread's time slice. Raising
// needs CAP_SYS_NICE or an RLIMIT_RTPRIO of 2. See journal/decisions/pause-priority.md.
package realtime

import (
	"fmt"
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// class holds the arguments of sched_setscheduler(2).
type class struct {
	policy   uintptr
	priority int32
}

// A guest has only a few instructions to run per message, and an agent may be
// serving many pauses, so the guest goes first. Both are below kernel threads.
var (
	normalAgentClass = class{unix.SCHED_NORMAL, 0}
	raisedAgentClass = class{unix.SCHED_RR, 1}
	normalGuestClass = class{unix.SCHED_NORMAL | unix.SCHED_RESET_ON_FORK, 0}
	raisedGuestClass = class{unix.SCHED_RR | unix.SCHED_RESET_ON_FORK, 2}
)

// Threads are the threads that a process had when they were listed.
type Threads []int

var callingThread = Threads{0}

// Raise gives a guest's threads priority. Threads that they start do not inherit it.
func (t Threads) Raise() error { return t.setClass(raisedGuestClass) }

// Lower returns a guest's threads to normal scheduling, which needs no permission.
func (t Threads) Lower() { _ = t.setClass(normalGuestClass) }

// LowerCallingThread is Lower for the thread that calls it.
func LowerCallingThread() { callingThread.Lower() }

// ListThreads returns the threads of a process.
func ListThreads(pid int) (Threads, error) {
	directory, err := os.Open(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return readThreads(directory)
}

func readThreads(directory *os.File) (Threads, error) {
	names, err := directory.Readdirnames(0)
	threadIDs := make(Threads, len(names))
	for index, name := range names {
		threadIDs[index], _ = strconv.Atoi(name) // The kernel lists only numbers.
	}
	return threadIDs, err
}

func (t Threads) setClass(c class) (err error) {
	for _, threadID := range t {
		_, _, errno := unix.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(threadID), c.policy, uintptr(unsafe.Pointer(&c.priority)))
		if errno != 0 && errno != unix.ESRCH {
			err = os.NewSyscallError("sched_setscheduler", errno)
		}
	}
	return err
}
