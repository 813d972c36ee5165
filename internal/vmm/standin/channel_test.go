package standin

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/hugepage"
	"drainless/internal/vmm"
	"drainless/internal/vmm/standin/spec"
)

// observedChannel calls onWrite before each write.
type observedChannel struct {
	net.Conn
	onWrite func(byteCount int)
}

func (c observedChannel) Write(data []byte) (int, error) {
	c.onWrite(len(data))
	return c.Conn.Write(data)
}

func (m *testMigration) openChannels(onWrite func(byteCount int)) (channels []vmm.Channel) {
	var loaders sync.WaitGroup
	m.source.t.Cleanup(loaders.Wait)
	for index := range 3 {
		local, remote := net.Pipe()
		m.source.t.Cleanup(func() { local.Close() })
		channels = append(channels, observedChannel{local, onWrite})
		destination := m.destination.guest
		loaders.Go(func() {
			defer remote.Close()
			_ = destination.LoadChannel(index, remote) // The source sees the closed channel.
		})
	}
	m.outgoing.addChannels(channels, func() error { return nil }) // The sink loads each chunk before it returns.
	return channels
}

func newChannelSpec() *apiv1.VmSpec {
	vmSpec := newTestSpec()
	vmSpec.MemoryBytes = (99+1024)*mebibyte + spec.PageBytes
	vmSpec.GetStandin().UnusedMemoryBytes, vmSpec.GetStandin().DirtyBytesPerSecond = 1024*mebibyte, 200*mebibyte
	return vmSpec
}

func (c *testCopy) getAllocatedBytes() int64 {
	var status unix.Stat_t
	require.NoError(c.t, unix.Fstat(c.guest.memory.descriptor, &status))
	return status.Blocks * 512
}

func TestChannelsLoseNoPageOfACancelledRound(t *testing.T) {
	t.Parallel()
	vmSpec := newChannelSpec()
	vmSpec.MemoryBytes, vmSpec.GetStandin().UnusedMemoryBytes = 257*mebibyte, 160*mebibyte
	vm := newTestVM(t, vmSpec)
	migration := vm.bootCopy().startMigration()
	ctx, cancel := context.WithCancel(vm.ctx)
	migration.openChannels(func(int) { cancel() })
	require.ErrorIs(t, migration.outgoing.SendRound(ctx), context.Canceled)
	for range 4 {
		migration.sendRound()
	}
	migration.pauseSource()
	migration.loadState()
	migration.requireEqualMemory()
	require.Zero(t, migration.commit().finishWorkload().ErrorCount)
	vm.requireCleanHistory()
}

func TestFailedChannelEndsTheMigration(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	migration := vm.bootCopy().startMigration()
	require.NoError(t, migration.openChannels(func(int) {})[1].Close())
	require.ErrorIs(t, migration.outgoing.SendRound(vm.ctx), io.ErrClosedPipe)
	migration.pauseSource()
	require.ErrorIs(t, migration.outgoing.SendFinal(vm.ctx), errOutgoingEnded)
}

func TestChannelsWaitForEarlierChunksOfTheStream(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	migration := vm.bootCopy().startMigration()
	migration.sendRound()
	migration.openChannels(func(int) { t.Error("a channel has sent before the stream's chunks were loaded") })
	migration.outgoing.waitForStream = func() error { return io.ErrNoProgress }
	migration.outgoing.dirtyLog.Mark(0, vm.spec.MemoryBytes)
	require.ErrorIs(t, migration.outgoing.SendRound(vm.ctx), io.ErrNoProgress)
}

func TestUnusedMemoryIsNeitherSentNorAllocated(t *testing.T) {
	t.Parallel()
	vmSpec := newChannelSpec()
	usedBytes := int64(vmSpec.MemoryBytes - vmSpec.GetStandin().UnusedMemoryBytes)
	vm := newTestVM(t, vmSpec)
	migration := vm.bootCopy().startMigration()
	var sentBytes atomic.Int64
	migration.openChannels(func(byteCount int) { sentBytes.Add(int64(byteCount)) })
	migration.sendRound()
	migration.pauseSource()
	migration.loadState()
	for _, byteCount := range []int64{sentBytes.Load(), migration.source.getAllocatedBytes(), migration.destination.getAllocatedBytes()} {
		require.InDelta(t, usedBytes, byteCount, 3*hugepage.PageBytes)
	}
	requireEqualPages(t, migration.source.guest.memory.Guest[:usedBytes], migration.destination.guest.memory.Guest[:usedBytes])
	require.Zero(t, migration.commit().finishWorkload().ErrorCount)
}

func loadChannelBytes(loader *chunkLoader, data []byte) (reply []byte, err error) {
	var written bytes.Buffer
	err = loader.loadChannel(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(data), &written})
	return written.Bytes(), err
}

func TestEmptyHugePageReplacesEarlierContents(t *testing.T) {
	for _, kind := range []chunkKind{chunkHoles, chunkZeros} {
		loader := newChunkLoader(make([]byte, hugepage.PageBytes))
		reply, err := loadChannelBytes(loader, slices.Concat(
			encodeChunk(chunkHeader{memoryBytes: hugepage.PageBytes}, 3, 500),
			appendChunkPrefix(nil, chunkHeader{kind: kind, sequence: 1, memoryBytes: hugepage.PageBytes}, []uint64{0}),
			encodeChunk(chunkHeader{kind: chunkSync, sequence: 2, memoryBytes: hugepage.PageBytes})))
		require.NoError(t, err)
		require.Len(t, reply, 1)
		require.True(t, isZero(loader.memory))
		require.Zero(t, loader.missingPageCount)
	}
}

func TestTruncatedChannelChunkPreventsTheResume(t *testing.T) {
	loader := newChunkLoader(make([]byte, chunkTestBytes))
	chunk := encodeChunk(chunkHeader{memoryBytes: chunkTestBytes}, 0, 1, 2)
	_, err := loadChannelBytes(loader, chunk[:len(chunk)-1])
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NoError(t, loader.load(encodeChunk(chunkHeader{kind: chunkFinal, memoryBytes: chunkTestBytes}), 0))
	require.ErrorContains(t, loader.checkComplete(), "arrived in part")
}

func FuzzChannelLoader(f *testing.F) {
	const memoryBytes = hugepage.PageBytes + spec.PageBytes
	for kind := range chunkSync + 2 {
		f.Add(encodeChunk(chunkHeader{kind: kind, memoryBytes: memoryBytes}, 0))
		f.Add(encodeChunk(chunkHeader{kind: kind, memoryBytes: memoryBytes}, 1, pagesPerHugePage))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		loader := newChunkLoader(make([]byte, memoryBytes))
		if _, err := loadChannelBytes(loader, data); err == nil {
			require.Zero(t, loader.openChunkCount)
		}
		require.GreaterOrEqual(t, loader.missingPageCount, 0)
	})
}
