package standin

import (
	"sync"
	"time"

	"drainless/internal/platform/realtime"
)

// relistInterval is how long a raised guest may take to answer before its threads
// are listed and raised again.
const relistInterval = 15 * time.Millisecond

// guestPriority is the scheduling class of a guest's threads.
type guestPriority struct {
	pid int

	mutex sync.Mutex
	// threads are listed ahead of each pause, since that takes 100 µs.
	threads  realtime.Threads
	isRaised bool
}

// RaisePriority implements vmm.Instance.
func (p *guestPriority) RaisePriority() (lower func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRaised = true
	_ = p.threads.Raise() // The agent reports a missing permission at its start.
	return p.lowerPriority
}

func (p *guestPriority) lowerPriority() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRaised = false
	p.threads.Lower()
}

// listThreads also raises them if the guest is raised, which it reports.
func (p *guestPriority) listThreads() (isRaised bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.threads, _ = realtime.ListThreads(p.pid) // A guest that has exited has none.
	if p.isRaised {
		_ = p.threads.Raise()
	}
	return p.isRaised
}

// raiseNewThreads covers one call to a raised guest, until stop is called. The guest's
// runtime may move its work to a new thread, which has normal priority and can
// starve for as long as the host has pauses.
func (p *guestPriority) raiseNewThreads() (stop func() bool) {
	return time.AfterFunc(relistInterval, func() {
		if p.listThreads() {
			// The first raise can itself let the runtime start a thread.
			time.AfterFunc(relistInterval, func() { p.listThreads() })
		}
	}).Stop
}
