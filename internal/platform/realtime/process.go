package realtime

import (
	"cmp"
	"io"
	"os"
	"slices"
	"sync"
	"time"
	_ "unsafe" // For go:linkname.

	"golang.org/x/sys/unix"
)

// repeatDelay is the time after which a change of class is applied again, for a
// thread that was being created during the change.
const repeatDelay = 10 * time.Millisecond

// process is the class of the calling process, a host agent. All of its threads
// must have the same one: the Go runtime waits for another thread by spinning,
// and a real-time thread that spins keeps a normal one off its CPU indefinitely.
// See journal/decisions/priority-inversion.md.
var process struct {
	mutex    sync.Mutex
	isRaised bool
	repeat   *time.Timer
}

// SetProcessRaised moves the calling process into the real-time class or out of it.
// Its new threads and child processes inherit the class, so it must start processes
// through package launcher.
func SetProcessRaised(isRaised bool) error {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.isRaised = isRaised
	if process.repeat != nil {
		process.repeat.Stop()
	}
	process.repeat = time.AfterFunc(repeatDelay, func() {
		process.mutex.Lock()
		defer process.mutex.Unlock()
		_ = applyProcessClass() // The first application has returned any error.
	})
	return applyProcessClass()
}

// openTaskDirectory keeps the directory open, so that lowering needs no free descriptor.
var openTaskDirectory = sync.OnceValues(func() (*os.File, error) { return os.Open("/proc/self/task") })

func listOwnThreads() (Threads, error) {
	directory, err := openTaskDirectory()
	if err == nil {
		_, err = directory.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, err
	}
	return readThreads(directory)
}

func applyProcessClass() error {
	threads, err := listOwnThreads()
	if err != nil {
		return err
	}
	// Nothing may interrupt the caller while the classes differ. It is pinned against
	// the runtime, and has priority against the other threads until the end.
	procPin()
	defer procUnpin()
	if process.isRaised {
		return cmp.Or(callingThread.setClass(raisedAgentClass), threads.setClass(raisedAgentClass))
	}
	ownID := unix.Gettid()
	others := slices.DeleteFunc(threads, func(id int) bool { return id == ownID })
	return cmp.Or(others.setClass(normalAgentClass), callingThread.setClass(normalAgentClass))
}

// The runtime keeps these two available to other modules; see go.dev/issue/67401.

//go:linkname procPin runtime.procPin
func procPin() int

//go:linkname procUnpin runtime.procUnpin
func procUnpin()
