package standin

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func (l *countingLink) GetMarkerTimeout() time.Duration { return time.Minute }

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

func (countingChannel) IsContended() bool { return false }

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
	require.Zero(t, link.waitCount.Load(), "each wait adds a round trip to the pause")
}
