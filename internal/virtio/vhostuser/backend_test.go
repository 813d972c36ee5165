package vhostuser

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
)

func TestRepeatedMigrationCarriesRequestsAndLogsWrites(t *testing.T) {
	vm, source, storage := newRunningVM(t)
	for round := range byte(4) {
		write := vm.submitWrite(1, 0, round+1)
		storage.Complete(waitForOperations(t, storage, 1)...)
		vm.waitForRequests(write)
		requests := []*blktest.Request{vm.submitRequest(blktest.NewRead(0, 0, 3*blockBytes+512))}
		waitForOperations(t, storage, 1)
		requests = append(requests, vm.submitRequest(blktest.NewRead(0, 0, blockBytes)), vm.submitWrite(3, 9, 1))
		operations := waitForOperations(t, storage, 3)

		file, dirtyLog := createDirtyLog(t, vm)
		require.NoError(t, vm.frontend.SetDirtyLog(getContext(t), file))
		copied := slices.Clone(vm.Bytes)
		storage.Complete(operations[0])
		bases := vm.stopQueues()
		require.Equal(t, 2, source.device.GetPendingCount())
		requireChangesLogged(t, copied, vm.Bytes, dirtyLog)
		storage.CompleteAll()
		require.True(t, bytes.Equal(copied, vm.Bytes), "late replies")

		destination := newHost(t, testGuestConfig, storage)
		vm.moveToNewProcess()
		vm.connect(destination)
		require.NoError(t, destination.device.ImportLog(source.device.ExportLog()))
		vm.startQueues(bases)
		// The interrupt of this completion went to the source's descriptor.
		vm.waitForRequests(requests[0])
		storage.Complete(waitForOperations(t, storage, 2)...)
		vm.waitForRequests(requests...)
		require.Equal(t, write.Data, requests[1].ReadData)
		source = destination
	}
}

func TestStartTakesRequestsThatWereNeverKicked(t *testing.T) {
	vm, _, storage := newRunningVM(t)
	storage.Release()
	bases := vm.stopQueues()
	read := blktest.NewRead(2, 0, blockBytes)
	_, err := vm.Submit(read)
	require.NoError(t, err)
	vm.startQueues(bases)
	vm.waitForRequests(read)
	vm.waitForRequests(vm.submitWrite(0, 0, 1))
}

func TestReconnectReplaysABacklogExactlyOnce(t *testing.T) {
	for _, isAgentRestarted := range []bool{false, true} {
		vm, host, storage := newRunningVM(t)
		var requests []*blktest.Request
		for block := range uint64(6) {
			requests = append(requests, vm.submitRequest(blktest.NewRead(0, block*blockBytes, blockBytes)))
		}
		operations := waitForOperations(t, storage, 6)
		storage.Complete(operations[4], operations[1])
		if isAgentRestarted {
			host.restartAgent()
			<-vm.frontend.Disconnected()
			_, err := vm.frontend.Stop(getContext(t))
			require.ErrorIs(t, err, ErrDisconnected)
		} else {
			require.NoError(t, vm.frontend.Close())
		}
		vm.connect(host)
		require.True(t, operations[0].Session.IsStopped())
		// The memory of the first connection is unmapped now.
		storage.Release()
		require.Equal(t, vm.getUsedIndexes(), vm.stopQueues(), "a stop before any start")
		vm.startQueues(vm.getUsedIndexes())
		vm.waitForRequests(requests...)
		require.Equal(t, []uint16{6, 0, 0, 0}, vm.stopQueues())
		require.Equal(t, []uint16{6, 0, 0, 0}, vm.getUsedIndexes())
		require.Equal(t, vdisk.StartReplay, storage.GetSessions()[1].Mode)
	}
}

func TestRefusedStartKeepsTheConnectionAndTheBases(t *testing.T) {
	vm, source, storage := newRunningVM(t)
	write := vm.submitWrite(2, 0, 1)
	waitForOperations(t, storage, 1)
	bases := vm.stopQueues()
	destination := newHost(t, testGuestConfig, storage)
	vm.moveToNewProcess()
	vm.connect(destination)

	require.ErrorIs(t, vm.frontend.Start(getContext(t), bases), ErrRefused, "no log")
	require.Equal(t, bases, vm.stopQueues())
	require.NoError(t, destination.device.ImportLog(source.device.ExportLog()))
	storage.SetStartError(errors.New("not the owner"))
	require.ErrorIs(t, vm.frontend.Start(getContext(t), bases), ErrRefused)
	storage.SetStartError(nil)
	require.NoError(t, vm.frontend.SetDirtyLog(getContext(t), nil))
	require.Len(t, storage.GetSessions(), 1, "only an enable retries the start")

	storage.Release()
	vm.startQueues(bases)
	vm.waitForRequests(write)
}

func TestReplacedCallDescriptorGetsAnInterrupt(t *testing.T) {
	vm, _, storage := newRunningVM(t)
	vm.waitForInterrupt(1)
	vm.frontend.addRequest(setVringCall, encodeWords(1|vringFlagNoFD))
	_, err := vm.frontend.callForWord(getContext(t), message{code: getFeatures})
	require.NoError(t, err)
	write := vm.submitWrite(1, 0, 1)
	storage.Complete(waitForOperations(t, storage, 1)...)

	queue := &vm.setup.Queues[1]
	queue.CallFD, queue.KickFD = createEventFD(t), createEventFD(t)
	vm.frontend.addRequest(setVringCall, encodeWords(1), queue.CallFD)
	vm.frontend.addRequest(setVringKick, encodeWords(1), queue.KickFD)
	require.NoError(t, vm.frontend.flush())
	vm.waitForRequests(write)
	storage.Release()
	vm.waitForRequests(vm.submitWrite(1, 0, 2))
}

func TestQueuesMayShareOneKickDescriptor(t *testing.T) {
	vm := newVM(t, testGuestConfig)
	for index := range vm.setup.Queues {
		vm.setup.Queues[index].KickFD = vm.setup.Queues[0].KickFD
	}
	vm.connect(newHost(t, testGuestConfig, blktest.NewStorage()))
	vm.startQueues(vm.getUsedIndexes())
	for index := range 2000 {
		vm.waitForRequests(vm.submitWrite(index%testGuestConfig.QueueCount, 0, 1))
	}
}

func TestLiveMemoryTableKeepsPendingRequests(t *testing.T) {
	vm, _, storage := newRunningVM(t)
	write := vm.submitWrite(0, 0, 5)
	storage.Complete(waitForOperations(t, storage, 1)...)
	read := vm.submitRequest(blktest.NewRead(0, 0, 4*blockBytes))
	operations := waitForOperations(t, storage, 1)

	// The new table splits the read's buffer between two regions.
	const splitAddress = 6 * blockBytes
	low, high := vm.setup.Regions[0], vm.setup.Regions[0]
	low.SizeBytes = splitAddress
	high.GuestAddress, high.FileOffset, high.UserAddress, high.SizeBytes = splitAddress, splitAddress, 1<<20, high.SizeBytes-splitAddress
	vm.frontend.addRequest(setMemoryTable, encodeMemoryTable(append(vm.setup.Regions[:0], low, high)), vm.setup.RegionFDs[0], vm.setup.RegionFDs[0])
	_, err := vm.frontend.callForWord(getContext(t), message{code: getFeatures})
	require.NoError(t, err)
	storage.Complete(operations...)
	vm.waitForRequests(write, read)
	require.Equal(t, write.Data, read.ReadData[:blockBytes])
	require.Len(t, storage.GetSessions(), 1)
}

func TestInvalidRequestClosesTheConnectionAndSuspends(t *testing.T) {
	smallFile, _ := createSharedFile(t, 8)
	for name, request := range map[string]message{
		"unknown request":     {code: 99},
		"short payload":       {code: setFeatures},
		"long payload":        {code: setOwner, payload: make([]byte, maxPayloadBytes+1)},
		"reply flag":          {code: setFeatures, flags: flagReply},
		"version":             {code: setOwner, flags: 2},
		"missing descriptor":  {code: setVringCall, payload: encodeWords(0)},
		"extra descriptor":    {code: setOwner, fds: []int{int(smallFile.Fd())}},
		"queue index":         {code: getVringBase, payload: encodeVringState(4, 0)},
		"polling":             {code: setVringKick, payload: encodeWords(vringFlagNoFD)},
		"file as kick":        {code: setVringKick, payload: encodeWords(0), fds: []int{int(smallFile.Fd())}},
		"live base":           {code: setVringBase, payload: encodeVringState(0, 1)},
		"live ring move":      {code: setVringAddress, payload: encodeWords(0, testUserAddress, testUserAddress, testUserAddress, 0)},
		"live event index":    {code: setFeatures, payload: encodeWords(0)},
		"packed ring":         {code: setFeatures, payload: encodeWords(blk.Features | 1<<34)},
		"no region":           {code: setMemoryTable, payload: encodeWords(0)},
		"region beyond file":  {code: setMemoryTable, payload: encodeWords(1, 0, 4096, 0, 0), fds: []int{int(smallFile.Fd())}},
		"table without rings": {code: setMemoryTable, payload: encodeWords(1, 0, 8, 0, 0), fds: []int{int(smallFile.Fd())}},
		"config range":        {code: getConfig, payload: encodeWords(packUint32s(250, 7), 0)},
		"in-flight geometry":  {code: getInflightFD, payload: encodeInflight(0, 0, 4, 16)},
	} {
		t.Run(name, func(t *testing.T) {
			vm, host, storage := newRunningVM(t)
			write := vm.submitWrite(0, 0, 1)
			waitForOperations(t, storage, 1)
			vm.frontend.writer.addMessage(request)
			require.NoError(t, vm.frontend.flush())
			_, err := vm.frontend.receiveReply(getContext(t), request.code, 0)
			require.ErrorIs(t, err, ErrDisconnected)
			require.True(t, storage.GetSessions()[0].IsStopped())

			storage.Release()
			vm.connect(host)
			vm.startQueues(vm.getUsedIndexes())
			vm.waitForRequests(write)
		})
	}
}

func TestTooSmallDirtyLogSuspends(t *testing.T) {
	vm, _, storage := newRunningVM(t)
	file, _ := createDirtyLog(t, vm)
	file.SizeBytes = 8
	require.ErrorIs(t, vm.frontend.SetDirtyLog(getContext(t), file), ErrDisconnected)
	waitUntil(t, storage.GetSessions()[0].IsStopped)
}

// BenchmarkStopAndStart measures both batches of a pause over a socket, with
// 8 x 128 reads pending. The start follows a stop, so it resends the kick descriptors.
func BenchmarkStopAndStart(b *testing.B) {
	config := blktest.GuestConfig{QueueCount: 8, QueueSize: 128, MaxDataBytes: blockBytes, Features: blk.Features}
	vm := newVM(b, config)
	for index := range 1024 {
		vm.submitRequest(blktest.NewRead(index%8, 0, blockBytes))
	}
	storage := silentStorage{replayed: make(chan struct{}, 1)}
	vm.connect(newHost(b, config, storage))
	bases := vm.getUsedIndexes()
	var durations [2][]float64
	measureCall := func(index int, call func() error) {
		startTime := b.Elapsed()
		require.NoError(b, call())
		durations[index] = append(durations[index], float64(b.Elapsed()-startTime))
	}
	for b.Loop() {
		measureCall(0, func() error { return vm.frontend.Start(b.Context(), bases) })
		<-storage.replayed
		measureCall(1, func() (err error) { bases, err = vm.frontend.Stop(b.Context()); return err })
	}
	for index, unit := range []string{"start-p50-ns", "stop-p50-ns"} {
		slices.Sort(durations[index])
		b.ReportMetric(durations[index][b.N/2], unit)
	}
}

// silentStorage never replies.
type silentStorage struct{ replayed chan struct{} }

func (s silentStorage) Start(vdisk.StartMode, vdisk.Completer) (vdisk.Session, error) { return s, nil }
func (silentStorage) Submit([]*vdisk.Request)                                         {}
func (s silentStorage) EndReplay()                                                    { s.replayed <- struct{}{} }
func (silentStorage) Stop()                                                           {}
