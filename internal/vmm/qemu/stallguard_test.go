package qemu

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startSecondRound returns a guarded pre-copy that nobody relays, and QEMU's end of its stream.
func startSecondRound(t *testing.T) (*outgoing, *scriptedQEMU, *os.File) {
	i, q := newScriptedInstance(t)
	require.NoError(t, i.EndMigration(t.Context()))
	q.mutex.Lock()
	q.status, q.runState, q.changes = "active", runStateRunning, nil
	q.mutex.Unlock()
	i.precopies = &PrecopySet{}
	o, err := createOutgoing(t.Context(), i, nil)
	require.NoError(t, err)
	remote, err := os.OpenFile(o.stream.Name(), os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, resizeStream(remote))
	require.NoError(t, i.startStream(t.Context(), "migrate", remote))
	i.handleEvent("MIGRATION_PASS", []byte(`{"pass":2}`), time.Time{})
	o.startGuard()
	return o, q, remote
}

func TestStalledPrecopyThatBlocksQEMUIsEnded(t *testing.T) {
	o, q, remote := startSecondRound(t)
	// QEMU answers no command until its write has returned.
	q.mutex.Lock()
	_, err := remote.Write(make([]byte, 2*streamBufferBytes))
	q.mutex.Unlock()
	require.NoError(t, err)
	require.NoError(t, remote.Close())
	require.ErrorIs(t, o.guard.stop(errGuardStopped), errPrecopyStalled)
	require.Contains(t, q.getChanges(), "migrate_cancel")
	require.Error(t, o.SendFinal(t.Context()))
}

func TestStoppingAgentEndsItsPrecopies(t *testing.T) {
	o, q, remote := startSecondRound(t)
	require.NoError(t, remote.Close())
	o.instance.precopies.AbortAll()
	require.Contains(t, q.getChanges(), "migrate_cancel")
	require.ErrorIs(t, o.guard.stop(errGuardStopped), errAgentStopping)
}

func TestStoppingAgentLeavesAPausedMigration(t *testing.T) {
	o, q, remote := startSecondRound(t)
	defer remote.Close()
	o.instance.handleEvent("STOP", nil, time.Time{})
	o.instance.precopies.AbortAll()
	require.NoError(t, o.guard.stop(errGuardStopped))
	require.Equal(t, []string{"getfd", "migrate"}, q.getChanges())
}

func TestAbortedPrecopyRelaysNoMoreBytes(t *testing.T) {
	o, _, remote := startSecondRound(t)
	relayedChunkCount := 0
	o.sink = func(...[]byte) error {
		relayedChunkCount++
		return nil
	}
	go o.instance.precopies.AbortAll()
	// A write above the FIFO's capacity returns only once discardStream reads.
	_, err := remote.Write(make([]byte, 2*streamBufferBytes))
	require.NoError(t, err)
	go func() {
		defer remote.Close()
		_, _ = remote.Write(make([]byte, 256*streamBufferBytes))
	}()
	_, err = o.relayUntil(t.Context(), func(uint64) bool { return relayedChunkCount > 0 })
	require.Zero(t, relayedChunkCount, "relayUntil returned %v", err)
	require.ErrorIs(t, o.guard.stop(errGuardStopped), errAgentStopping)
}
