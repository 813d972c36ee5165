package pages

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/platform/hugepage"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm"
)

const testMemoryBytes = hugepage.MinMemoryBytes + 5*pageBytes

func createMemory(t *testing.T) (memory []byte, descriptor int) {
	descriptor, err := unix.MemfdCreate("test", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	require.NoError(t, unix.Ftruncate(descriptor, testMemoryBytes))
	memory, err = hugepage.Map(descriptor, testMemoryBytes)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(hugepage.Unmap(memory), unix.Close(descriptor))) })
	return memory, descriptor
}

// lazyConnection loads its chunks as late as it may: when they are acknowledged.
type lazyConnection struct {
	copy                *testCopy
	chunks              [][]byte
	isFast, isContended bool
}

func (c *lazyConnection) IsFast() bool { return c.isFast }

func (c *lazyConnection) IsContended() bool { return c.isContended }

func (c *lazyConnection) SendChunk(parts ...[]byte) error {
	c.chunks = append(c.chunks, slices.Concat(parts...))
	if sizeBytes := len(c.chunks[len(c.chunks)-1]); sizeBytes > vmm.MaxChunkBytes || !c.isFast && sizeBytes > 256<<10 {
		return fmt.Errorf("chunk has %d bytes with isFast=%t", sizeBytes, c.isFast)
	}
	if c.copy.sentBytes.Add(int64(len(c.chunks[len(c.chunks)-1]))); c.copy.onChunk != nil {
		c.copy.onChunk()
	}
	return nil
}

func (c *lazyConnection) WaitForChunkAck() (err error) {
	for _, chunk := range c.chunks {
		err = errors.Join(err, c.copy.loader.Load(chunk))
	}
	c.chunks = nil
	return err
}

// testCopy implements Link.
type testCopy struct {
	lazyConnection
	source, destination   []byte
	destinationDescriptor int
	dirtyLog              *guestmem.DirtyLog
	sender                *Sender
	loader                *Loader
	sentBytes             atomic.Int64
	onChunk               func()
	markerTimeout         time.Duration
	channels              []*lazyConnection
}

func newTestCopy(t *testing.T) *testCopy {
	c := &testCopy{dirtyLog: guestmem.NewDirtyLog(testMemoryBytes)}
	c.source, _ = createMemory(t)
	c.destination, c.destinationDescriptor = createMemory(t)
	c.copy, c.loader, c.sender = c, NewLoader(c.destination), NewSender(c, c.source, SenderConfig{})
	c.dirtyLog.Mark(0, testMemoryBytes)
	return c
}

func (c *testCopy) WaitForChunkAck() ([]byte, error) { return nil, c.lazyConnection.WaitForChunkAck() }

func (c *testCopy) OpenChannels() ([]vmm.Channel, error) {
	c.channels = []*lazyConnection{{copy: c}, {copy: c}, {copy: c, isFast: true}}
	return []vmm.Channel{c.channels[0], c.channels[1], c.channels[2]}, nil
}

func (c *testCopy) Flush() error { return nil }

func (c *testCopy) GetMarkerTimeout() time.Duration { return c.markerTimeout }

func (c *testCopy) writePages(firstPage, pageCount uint64, value byte) {
	copy(c.source[firstPage*pageBytes:], bytes.Repeat([]byte{value}, int(pageCount*pageBytes)))
	c.dirtyLog.Mark(firstPage*pageBytes, pageCount*pageBytes)
}

func (c *testCopy) finishCopy(t *testing.T) {
	require.NoError(t, c.sender.Send(t.Context(), c.dirtyLog))
	require.NoError(t, errors.Join(c.lazyConnection.WaitForChunkAck(), c.loader.CheckComplete()))
}

func TestLaterSendWinsOnAnyConnection(t *testing.T) {
	c, random := newTestCopy(t), rand.New(rand.NewPCG(1, 2))
	for round := range 40 {
		if round >= 20 {
			c.channels[0].isContended = random.IntN(2) == 0
		}
		// The large writes take the channels, the small ones the stream, and a third of both are zero.
		for range 3 {
			c.writePages(windowPages-600+random.Uint64N(600), []uint64{1, 100, 1500}[random.IntN(3)], byte(random.IntN(3)))
		}
		require.NoError(t, c.sender.Send(t.Context(), c.dirtyLog))
	}
	c.writePages(testMemoryBytes/pageBytes-2, 2, 7)
	c.finishCopy(t)
	require.True(t, bytes.Equal(c.source, c.destination))
}

func TestSmallRoundTakesTheChannelsOnlyOnAContendedLink(t *testing.T) {
	c := newTestCopy(t)
	c.finishCopy(t)
	for _, isContended := range []bool{true, false} {
		c.channels[0].isContended = isContended
		c.writePages(0, 64, 1)
		require.NoError(t, c.sender.Send(t.Context(), c.dirtyLog))
		require.Equal(t, isContended, len(c.chunks) == 0, "whether the stream is unused")
	}
}

func TestEmptyMemoryIsNeitherSentNorAllocated(t *testing.T) {
	c := newTestCopy(t)
	c.writePages(3*pagesPerHugePage+1, 1, 1)
	c.writePages(9*pagesPerHugePage, pagesPerHugePage, 0)
	require.ErrorContains(t, c.loader.CheckComplete(), "have not arrived")
	c.finishCopy(t)
	require.Less(t, c.sentBytes.Load(), int64(2*pageBytes))
	require.EqualValues(t, len(c.destination)-pageBytes, c.sender.GetZeroBytes())
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(c.destinationDescriptor, &status))
	require.LessOrEqual(t, status.Blocks*512, int64(hugepage.PageBytes))
	require.EqualValues(t, 1, getPage(c.destination, 3*pagesPerHugePage+1)[0])
}

func TestCancelledSendLosesNoPage(t *testing.T) {
	c := newTestCopy(t)
	c.writePages(0, 2*windowPages, 1)
	ctx, cancel := context.WithCancel(t.Context())
	c.onChunk = func() {
		if c.sentBytes.Load() > 1<<20 {
			cancel()
		}
	}
	require.ErrorIs(t, c.sender.Send(ctx, c.dirtyLog), context.Canceled)
	c.writePages(0, 10, 2)
	c.finishCopy(t)
	require.True(t, bytes.Equal(c.source, c.destination))
}

func TestLoaderRefusesInvalidChunks(t *testing.T) {
	memory := make([]byte, 2*hugepage.PageBytes)
	for expected, chunk := range map[string][]byte{
		"expected at least":     {kindData},
		"kind 9":                appendHeader(nil, 9, nil),
		"7 bytes for 1 numbers": appendHeader(nil, kindData, []uint64{0}),
		"kind 4 has":            appendHeader(nil, kindMarker, []uint64{0}),
		"kind 2 has":            appendHeader(nil, kindZero, []uint64{0}),
		"has page 1024":         append(appendHeader(nil, kindData, []uint64{0, 1024}), bytes.Repeat([]byte{1}, 2*pageBytes)...),
		"has page 8589934589":   appendHeader(nil, kindZero, []uint64{0, 1, 1<<32 - 1, 1<<32 - 1}),
		"from a multiple of":    appendHeader(nil, kindAllocate, []uint64{1, 512}),
	} {
		loader := NewLoader(memory)
		require.ErrorContains(t, loader.Load(chunk), expected)
		require.ErrorContains(t, loader.CheckComplete(), "1024 pages")
		require.Zero(t, memory[0])
	}
}
