package pacer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/virtualtime"
)

// The kernel holds a socket's lock during a write, so such a read would make all writers of the host wait for that one.
func TestPollDoesNotReadAConnectionThatIsBeingWritten(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		flow, readCount := New(4).NewFlow(1<<30), 0
		writing := flow.AddConnection(func() Status {
			readCount++
			return Status{}
		})
		other := flow.AddConnection(func() Status { return Status{} })
		writing.BeginWrite(t.Context(), 1)
		time.Sleep(2 * pollInterval)
		other.BeginWrite(t.Context(), 1)
		other.EndWrite()
		require.Zero(t, readCount)

		time.Sleep(minPolledWriteTime)
		other.BeginWrite(t.Context(), 1)
		require.Equal(t, 1, readCount, "a blocked write is not polled")
	})
}
