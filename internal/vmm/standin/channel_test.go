package standin

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/knownissue"
	"drainless/internal/vmm"
)

// countingLink is a testMigration with one channel. It counts the waits for an acknowledgement, each of which is a round trip.
type countingLink struct {
	*testMigration
	loadMutex sync.Mutex
	waitCount atomic.Int64
}

func (l *countingLink) OpenChannels() ([]vmm.Channel, error) {
	return []vmm.Channel{countingChannel{l}}, nil
}

func (l *countingLink) SendChunk(parts ...[]byte) error {
	l.loadMutex.Lock()
	defer l.loadMutex.Unlock()
	return l.destination.guest.LoadChunk(slices.Concat(parts...))
}

func (l *countingLink) WaitForChunkAck() ([]byte, error) {
	l.waitCount.Add(1)
	return nil, nil
}

type countingChannel struct{ *countingLink }

func (countingChannel) IsFast() bool { return false }

func (c countingChannel) WaitForChunkAck() error {
	c.waitCount.Add(1)
	return nil
}

func TestLastPagesWaitForNoAcknowledgement(t *testing.T) {
	t.Parallel()
	// The pause budget allows up to 10 MiB.
	const lastBytes = 8 * mebibyte
	source := newTestVM(t, newTestSpec()).bootCopy()
	link := &countingLink{testMigration: &testMigration{source: source, destination: source.launchCopy(true)}}
	var err error
	link.outgoing, err = source.guest.StartOutgoing(link)
	require.NoError(t, err)
	link.sendRound()
	link.pauseSource()
	link.outgoing.dirtyLog.Mark(0, lastBytes)
	link.waitCount.Store(0)
	link.loadState()
	link.requireEqualMemory()
	require.NoError(t, link.outgoing.Close())

	var violation error
	if waitCount := link.waitCount.Load(); waitCount > 0 {
		violation = fmt.Errorf("the last %d bytes add %d waits for an acknowledgement to the pause, expected 0", lastBytes, waitCount)
	}
	knownissue.ExpectFailure(t, "channels-add-round-trip-to-pause", violation)
}
