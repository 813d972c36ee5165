package standin

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/platform/realtime"
)

func TestSlowCallRaisesThreadsThatWereNotListed(t *testing.T) {
	vm := newTestVM(t, newTestSpec())
	guest := vm.bootCopy().guest
	threads, err := realtime.ListThreads(guest.pid)
	require.NoError(t, err)
	if errors.Is(threads.Raise(), unix.EPERM) {
		t.Skip("real-time priority is not permitted")
	}
	threads.Lower()
	countRaised := func() (count int) {
		for _, threadID := range threads {
			if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_RR {
				count++
			}
		}
		return count
	}

	priority := &guestPriority{pid: guest.pid}
	lower := priority.RaisePriority()
	require.Zero(t, countRaised())
	priority.raiseNewThreads()
	vm.waitUntil("every thread is raised", func() bool { return countRaised() == len(threads) })
	lower()
	require.False(t, priority.listThreads())
	require.Zero(t, countRaised())
}
