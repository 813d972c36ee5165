package qemu

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startSecondRound returns a pre-copy that nobody relays, and QEMU's end of its stream.
func startSecondRound(t *testing.T) (*outgoing, *os.File) {
	i, q := newScriptedInstance(t)
	require.NoError(t, i.EndMigration(t.Context()))
	q.mutex.Lock()
	q.status, q.runState, q.changes = "active", runStateRunning, nil
	q.mutex.Unlock()
	o, err := createOutgoing(t.Context(), i, nil)
	require.NoError(t, err)
	remote, err := os.OpenFile(o.stream.Load().Name(), os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, resizeStream(remote))
	require.NoError(t, i.startStream(t.Context(), "migrate", remote))
	i.handleEvent("MIGRATION_PASS", []byte(`{"pass":2}`), time.Time{})
	return o, remote
}

func TestAbortedPrecopyRelaysNoMoreBytes(t *testing.T) {
	o, remote := startSecondRound(t)
	relayedChunkCount := 0
	o.sink = func(...[]byte) error {
		relayedChunkCount++
		return nil
	}
	ended := make(chan error)
	go func() { ended <- o.end(t.Context()) }()
	// A write above the FIFO's capacity returns only once discardStream reads.
	_, err := remote.Write(make([]byte, 2*streamBufferBytes))
	require.NoError(t, err)
	go func() {
		defer remote.Close()
		_, _ = remote.Write(make([]byte, 256*streamBufferBytes))
	}()
	_, err = o.relayUntil(t.Context(), func(uint64) bool { return relayedChunkCount > 0 })
	require.Zero(t, relayedChunkCount, "relayUntil returned %v", err)
	require.NoError(t, <-ended)
}

func TestPauseThresholdWithMultifdStaysWithinItsLimit(t *testing.T) {
	i, _ := newScriptedInstance(t)
	o := i.outgoing
	o.pageCopy.Store(&pageCopy{reader: newMultifdReader(testMemoryBytes)})
	o.remainingBytes.Store(7 << 20)
	for _, step := range []struct{ maxBytes, expectedBytes uint64 }{{2<<20 - 1, 2 << 20}, {2<<20 - 1, 2 << 20}, {math.MaxUint64, 7 << 20}, {math.MaxUint64, 14 << 20}} {
		o.nextRaiseTime = time.Time{}
		require.NoError(t, o.RaisePauseThreshold(t.Context(), step.maxBytes))
		require.EqualValues(t, step.expectedBytes, o.downtimeLimit.Milliseconds()*thresholdBytesPerMillisecond)
	}
}
