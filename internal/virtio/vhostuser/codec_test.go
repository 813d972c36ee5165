package vhostuser

import (
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
)

func createSocketPair(t *testing.T) (client, server *net.UnixConn) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	var sockets [2]*net.UnixConn
	for index, fd := range fds {
		file := os.NewFile(uintptr(fd), "socket")
		socket, err := net.FileConn(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		t.Cleanup(func() { _ = socket.Close() })
		sockets[index] = socket.(*net.UnixConn)
	}
	return sockets[0], sockets[1]
}

func getInode(t *testing.T, fd int) uint64 {
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(fd, &status))
	return status.Ino
}

func TestPipelinedMessagesKeepTheirDescriptors(t *testing.T) {
	client, server := createSocketPair(t)
	var fds []int
	for range 4 {
		file, _ := createSharedFile(t, 8)
		fds = append(fds, int(file.Fd()))
	}
	// The batch exceeds the read buffer, so messages also straddle its end.
	sent := slices.Repeat([]message{
		{code: setVringBase, payload: encodeVringState(0, 1)},
		{code: setVringKick, payload: encodeWords(0), fds: fds[:1]},
		{code: setVringCall, payload: encodeWords(vringFlagNoFD)},
		{code: setConfig, payload: make([]byte, maxPayloadBytes)},
		{code: setMemoryTable, payload: encodeWords(2), fds: fds[1:3]},
		{code: setVringCall, payload: encodeWords(0), fds: fds[3:]},
		{code: setConfig, payload: make([]byte, maxPayloadBytes)}, {code: setConfig, payload: make([]byte, maxPayloadBytes)},
		{code: setConfig, payload: make([]byte, maxPayloadBytes)}, {code: setConfig, payload: make([]byte, 150)},
	}, 5)
	writer := messageWriter{socket: client}
	for _, m := range sent {
		writer.addMessage(m)
	}
	require.NoError(t, writer.flush())

	reader := newMessageReader(server)
	for _, expected := range sent {
		actual, err := reader.readMessage()
		require.NoError(t, err)
		require.Equal(t, expected.payload, actual.payload)
		require.Len(t, actual.fds, len(expected.fds))
		for index, fd := range actual.fds {
			require.Equal(t, getInode(t, expected.fds[index]), getInode(t, fd))
		}
		closeFDs(actual.fds...)
	}
}

func TestStopBatchIsAnsweredInOneRead(t *testing.T) {
	vm, _, _ := newRunningVM(t)
	require.NoError(t, vm.frontend.SendStop())
	require.Len(t, <-vm.frontend.replies, testGuestConfig.QueueCount)
}

// FuzzBackend sends arbitrary requests to a running device, with as many
// descriptors as each requires. Each request is a code, flags, a length and a payload.
func FuzzBackend(f *testing.F) {
	for code, request := range requestTypes {
		f.Add(append([]byte{byte(code), flagNeedReply, byte(request.payloadBytes)}, make([]byte, request.payloadBytes)...))
	}
	f.Add(slices.Concat([]byte{byte(setMemoryTable), 0, 40}, encodeWords(1, 0, 8192, testUserAddress, 0), []byte{byte(setLogBase), 0, 16}, encodeWords(64, 0)))
	f.Add(slices.Concat([]byte{byte(getVringBase), 0, 8}, encodeWords(0), []byte{byte(setVringKick), 0, 8}, encodeWords(0), []byte{byte(setVringEnable), 0, 8}, encodeVringState(0, 1)))
	f.Fuzz(func(t *testing.T, input []byte) {
		guestConfig := blktest.GuestConfig{QueueCount: 2, QueueSize: 4, MaxDataBytes: blockBytes}
		vm, storage := newVM(t, guestConfig), blktest.NewHeldStorage()
		host := &testHost{config: blk.Config{SizeBytes: 1 << 20, QueueCount: 2, QueueSize: 4, Storage: storage}}
		host.logFile, host.config.Log = createSharedFile(t, blk.GetLogBytes(2, 4))
		device, err := blk.New(host.config)
		require.NoError(t, err)
		client, server := createSocketPair(t)
		fdCount := countOpenFDs(t)
		var group sync.WaitGroup
		group.Go(func() { NewBackend(device, slog.New(slog.DiscardHandler)).serveSocket(server) })
		group.Go(func() { _, _ = io.Copy(io.Discard, client) })

		writer := messageWriter{socket: client}
		for _, request := range (&qemuScript{testVM: vm, host: host}).getStartMessages(vm.getUsedIndexes()) {
			writer.addMessage(request)
		}
		for len(input) >= 3 {
			length := min(int(input[2]), len(input)-3)
			request := message{code: requestCode(input[0]), flags: uint32(input[1]), payload: input[3:][:length]}
			if input = input[3+length:]; length >= requestTypes[request.code].payloadBytes {
				fd := vm.setup.Queues[0].KickFD
				if request.code == setMemoryTable || request.code == setLogBase {
					fd = vm.setup.RegionFDs[0]
				}
				request.fds = slices.Repeat([]int{fd}, min(request.countFDs(), maxRegionCount+1))
			}
			writer.addMessage(request)
		}
		_ = writer.flush() // The back end closes the connection at the first invalid request.
		require.NoError(t, client.CloseWrite())
		group.Wait()

		sessions := storage.GetSessions()
		require.True(t, sessions[len(sessions)-1].IsStopped())
		require.Equal(t, fdCount-1, countOpenFDs(t), "only the server's socket is closed")
	})
}
