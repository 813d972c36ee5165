package qemu

import (
	"bytes"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm"
	"drainless/internal/vmm/pages"
)

var errBulkRefused = errors.New("the round has begun a bulk copy")

// bulkRefusingStream implements only SendBulk.
type bulkRefusingStream struct{ vmm.Stream }

func (bulkRefusingStream) SendBulk(func() error) error { return errBulkRefused }

func TestRoundEndsAtASyncThatPrecedesTheReplyToItsQuery(t *testing.T) {
	i, q := newScriptedInstance(t)
	require.NoError(t, i.EndMigration(t.Context()))
	o, err := createOutgoing(t.Context(), i, nil)
	require.NoError(t, err)
	defer o.stream.Load().Close()
	stream, memory := bulkRefusingStream{}, make([]byte, testMemoryBytes)
	c := &pageCopy{
		stream: stream, reader: newMultifdReader(testMemoryBytes), mapping: &guestMapping{bytes: memory},
		sender: pages.NewSender(stream, memory, pages.SenderConfig{}), batch: guestmem.NewDirtyLog(testMemoryBytes),
	}
	q.mutex.Lock()
	q.status, q.remainingBytes = "active", testMemoryBytes
	q.events = []object{nil, {"event": "MIGRATION_PASS", "data": object{"pass": 2}}}
	q.mutex.Unlock()
	require.ErrorIs(t, o.copyRound(t.Context(), c, 1), errBulkRefused, "before the sync")
	require.NoError(t, o.copyRound(t.Context(), c, 1))
}

// observedStream implements only SendChunk.
type observedStream struct {
	vmm.Stream
	onChunk func()
}

func (s observedStream) SendChunk(...[]byte) error {
	s.onChunk()
	return nil
}

func TestPagesThatAreNamedDuringABatchAreSentInTheNext(t *testing.T) {
	const memoryBytes, firstBatchCount, lastIndex = 64 << 20, 100, 64<<20/pageBytes - 1
	memory, reader := bytes.Repeat([]byte{1}, memoryBytes), newMultifdReader(memoryBytes)
	var sentIndexes []uint64
	stream := observedStream{onChunk: func() { reader.dirtyLog.Mark(lastIndex*pageBytes, pageBytes) }}
	c := &pageCopy{
		reader: reader, mapping: &guestMapping{bytes: memory}, batch: guestmem.NewDirtyLog(memoryBytes),
		sender: pages.NewSender(stream, memory, pages.SenderConfig{OnPage: func(index uint64, _ []byte) { sentIndexes = append(sentIndexes, index) }}),
	}
	reader.dirtyLog.Mark(0, firstBatchCount*pageBytes)
	require.NoError(t, c.sendDirtyPages(t.Context(), c.sender.Send))
	require.Len(t, sentIndexes, firstBatchCount)
	require.NoError(t, c.sendDirtyPages(t.Context(), c.sender.Send))
	require.Equal(t, []uint64{lastIndex}, sentIndexes[firstBatchCount:])
}

func TestFirstRoundNeedsNoComparisonWhenQEMUIsAheadOfTheSender(t *testing.T) {
	const memoryBytes, firstBatchCount = 4 << 20, 100
	i, q := newScriptedInstance(t)
	require.NoError(t, i.EndMigration(t.Context()))
	o, err := createOutgoing(t.Context(), i, nil)
	require.NoError(t, err)
	defer o.stream.Load().Close()
	q.mutex.Lock()
	q.status, q.remainingBytes = "active", 0
	q.mutex.Unlock()
	memory, reader := bytes.Repeat([]byte{1}, memoryBytes), newMultifdReader(memoryBytes)
	// QEMU names all other pages while the first batch is being sent.
	stream := observedStream{onChunk: sync.OnceFunc(func() { reader.dirtyLog.Mark(firstBatchCount*pageBytes, memoryBytes-firstBatchCount*pageBytes) })}
	var observedIndexes []uint64
	c := &pageCopy{
		stream: stream, reader: reader, mapping: &guestMapping{bytes: memory}, ackTime: time.Now().Add(time.Hour),
		sender: pages.NewSender(stream, memory, pages.SenderConfig{}), batch: guestmem.NewDirtyLog(memoryBytes),
		observePage: func(index uint64, _ []byte) { observedIndexes = append(observedIndexes, index) },
	}
	reader.dirtyLog.Mark(0, firstBatchCount*pageBytes)
	reader.announcedCount = firstBatchCount
	require.NoError(t, o.copyBulk(t.Context(), c, 0, memoryBytes/pageBytes))
	reader.dirtyLog.Mark(7*pageBytes, pageBytes)
	_, err = o.sendAnnouncedPages(t.Context(), c)
	require.NoError(t, err)
	require.Equal(t, []uint64{7}, observedIndexes)
}
