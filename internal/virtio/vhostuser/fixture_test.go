package vhostuser

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
	"drainless/internal/virtio/guestmem"
)

const (
	testTimeout     = 30 * time.Second
	blockBytes      = vdisk.BlockBytes
	testUserAddress = 0x7f00_0000_0000
)

var testGuestConfig = blktest.GuestConfig{QueueCount: 4, QueueSize: 8, MaxDataBytes: 4 * blockBytes, Features: blk.Features}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func createSharedFile(t testing.TB, sizeBytes int) (*os.File, []byte) {
	fd, err := unix.MemfdCreate("test", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	file := os.NewFile(uintptr(fd), "test")
	require.NoError(t, file.Truncate(int64(sizeBytes)))
	mapping, err := unix.Mmap(fd, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, unix.Munmap(mapping))
		require.NoError(t, file.Close())
	})
	return file, mapping
}

func createEventFD(t testing.TB) int {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	require.NoError(t, err)
	t.Cleanup(func() { closeFDs(fd) })
	return fd
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

// testHost is the agent's side of one disk.
type testHost struct {
	t          testing.TB
	config     blk.Config
	logFile    *os.File
	socketPath string
	device     *blk.Device
	backend    *Backend
}

func newHost(t testing.TB, guestConfig blktest.GuestConfig, storage vdisk.Storage) *testHost {
	directory, err := os.MkdirTemp("", "vhost") //nolint:usetesting // The path of t.TempDir can exceed the limit of a socket address.
	require.NoError(t, err)
	h := &testHost{t: t, socketPath: filepath.Join(directory, "disk")}
	h.config = blk.Config{SizeBytes: 1 << 30, QueueCount: guestConfig.QueueCount, QueueSize: guestConfig.QueueSize, Storage: storage}
	h.logFile, h.config.Log = createSharedFile(t, blk.GetLogBytes(guestConfig.QueueCount, guestConfig.QueueSize))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	h.restartAgent()
	return h
}

// restartAgent keeps only the log.
func (h *testHost) restartAgent() {
	if h.backend != nil {
		require.NoError(h.t, h.backend.Close())
	}
	listener, err := net.Listen("unix", h.socketPath)
	require.NoError(h.t, err)
	h.device, err = blk.New(h.config)
	require.NoError(h.t, err)
	backend := NewBackend(h.device, slog.New(slog.DiscardHandler))
	h.backend = backend
	served := make(chan error, 1)
	go func() { served <- backend.Serve(listener) }()
	h.t.Cleanup(func() {
		require.NoError(h.t, backend.Close())
		require.NoError(h.t, <-served)
	})
	// Close can wait only for a Serve that has begun.
	frontend := h.dial()
	_, err = frontend.callForWord(getContext(h.t), message{code: getFeatures})
	require.NoError(h.t, err)
	require.NoError(h.t, frontend.Close())
}

func (h *testHost) dial() *Frontend {
	frontend, err := Dial(getContext(h.t), h.socketPath)
	require.NoError(h.t, err)
	h.t.Cleanup(func() { require.NoError(h.t, frontend.Close()) })
	return frontend
}

func getContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// testVM is a guest in shared memory that relies on kicks and interrupts.
type testVM struct {
	*blktest.Guest
	t        testing.TB
	setup    *Setup
	frontend *Frontend
}

func newVM(t testing.TB, config blktest.GuestConfig) *testVM {
	vm := &testVM{t: t}
	var err error
	vm.Guest, err = blktest.NewGuest(config, make([]byte, config.GetMemoryBytes()))
	require.NoError(t, err)
	vm.moveToNewProcess()
	return vm
}

// moveToNewProcess copies guest memory to a new file, with new descriptors and no in-flight region.
func (vm *testVM) moveToNewProcess() {
	file, mapping := createSharedFile(vm.t, len(vm.Bytes))
	require.NoError(vm.t, vm.MoveMemory(mapping))
	setup := &Setup{
		Features:  vm.Config.Features,
		Regions:   []guestmem.Region{{SizeBytes: uint64(len(mapping)), UserAddress: testUserAddress}},
		RegionFDs: []int{int(file.Fd())},
	}
	for _, driver := range vm.Drivers {
		setup.Queues = append(setup.Queues, QueueSetup{Layout: driver.GetLayout(), KickFD: createEventFD(vm.t), CallFD: createEventFD(vm.t)})
	}
	vm.t.Cleanup(func() {
		if setup.Inflight != nil {
			require.NoError(vm.t, setup.Inflight.File.Close())
		}
	})
	vm.setup = setup
}

func (vm *testVM) connect(host *testHost) {
	vm.frontend = host.dial()
	configSpace, err := vm.frontend.Configure(getContext(vm.t), vm.setup)
	require.NoError(vm.t, err)
	require.Equal(vm.t, host.device.GetConfigSpace(), configSpace)
}

func (vm *testVM) getUsedIndexes() []uint16 {
	var indexes []uint16
	for _, driver := range vm.Drivers {
		indexes = append(indexes, driver.GetUsedIndex())
	}
	return indexes
}

func (vm *testVM) startQueues(bases []uint16) {
	vm.t.Helper()
	require.NoError(vm.t, vm.frontend.Start(getContext(vm.t), bases))
}

func (vm *testVM) stopQueues() []uint16 {
	bases, err := vm.frontend.Stop(getContext(vm.t))
	require.NoError(vm.t, err)
	return bases
}

func newRunningVM(t testing.TB) (*testVM, *testHost, *blktest.Storage) {
	storage := blktest.NewHeldStorage()
	vm, host := newVM(t, testGuestConfig), newHost(t, testGuestConfig, storage)
	vm.connect(host)
	vm.startQueues(vm.getUsedIndexes())
	return vm, host, storage
}

func (vm *testVM) submitRequest(request *blktest.Request) *blktest.Request {
	needsKick, err := vm.Submit(request)
	require.NoError(vm.t, err)
	if needsKick {
		_, err = unix.Write(vm.setup.Queues[request.Queue].KickFD, encodeWords(1))
		require.NoError(vm.t, err)
	}
	return request
}

func (vm *testVM) submitWrite(queue int, block uint64, value byte) *blktest.Request {
	return vm.submitRequest(blktest.NewWrite(queue, block*blockBytes, bytes.Repeat([]byte{value}, blockBytes)))
}

// waitForInterrupt consumes one interrupt of a queue.
func (vm *testVM) waitForInterrupt(queue int) {
	vm.t.Helper()
	deadline := time.Now().Add(testTimeout)
	fd := vm.setup.Queues[queue].CallFD
	for {
		if _, err := unix.Read(fd, make([]byte, 8)); err == nil {
			return
		}
		require.True(vm.t, time.Now().Before(deadline), "no interrupt on queue %d", queue)
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 1000)
	}
}

// waitForRequests looks at the used rings only after an interrupt.
func (vm *testVM) waitForRequests(requests ...*blktest.Request) {
	vm.t.Helper()
	for _, request := range requests {
		for !request.IsDone {
			vm.waitForInterrupt(request.Queue)
			_, err := vm.Reap()
			require.NoError(vm.t, err)
		}
		require.Zero(vm.t, request.Status)
	}
}

func waitForOperations(t testing.TB, storage *blktest.Storage, count int) []*blktest.Operation {
	t.Helper()
	waitUntil(t, func() bool { return len(storage.GetPending()) == count })
	return storage.GetPending()
}

func createDirtyLog(t testing.TB, vm *testVM) (*SharedFile, *guestmem.DirtyLog) {
	file, bitmap := createSharedFile(t, int(guestmem.GetDirtyLogBytes(uint64(len(vm.Bytes)))))
	dirtyLog, err := guestmem.WrapDirtyLog(bitmap)
	require.NoError(t, err)
	return &SharedFile{File: file, SizeBytes: uint64(len(bitmap))}, dirtyLog
}

// requireChangesLogged checks that dirtyLog has every page that differs from previous.
func requireChangesLogged(t testing.TB, previous, current []byte, dirtyLog *guestmem.DirtyLog) {
	t.Helper()
	require.False(t, bytes.Equal(previous, current))
	for _, page := range dirtyLog.CollectPages(nil) {
		offset := int(page) * guestmem.PageBytes
		copy(previous[offset:min(offset+guestmem.PageBytes, len(previous))], current[offset:])
	}
	require.True(t, bytes.Equal(previous, current))
}

func countOpenFDs(t testing.TB) int {
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	return len(entries)
}
