package vhostuser

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/blk/blktest"
)

// qemuScript builds the message sequences of QEMU's vhost-user-blk device.
type qemuScript struct {
	*testVM
	host      *testHost
	hasRegion bool
	dirtyLog  *SharedFile
}

func newQEMUScript(vm *testVM, host *testHost) *qemuScript {
	q := &qemuScript{testVM: vm, host: host}
	q.frontend = host.dial()
	q.sendMessages(q.getConnectMessages())
	return q
}

// sendMessages sends one message at a time and returns the replies by request code.
func (q *qemuScript) sendMessages(requests []message) map[requestCode][]message {
	q.t.Helper()
	replies := map[requestCode][]message{}
	for _, request := range append(slices.Clone(requests), message{code: getQueueCount}) {
		if !requestTypes[request.code].hasReply {
			q.frontend.writer.addMessage(request)
			require.NoError(q.t, q.frontend.flush())
			continue
		}
		reply, err := q.frontend.call(getContext(q.t), request, 8)
		require.NoError(q.t, err)
		closeFDs(reply.fds...)
		replies[reply.code] = append(replies[reply.code], reply)
	}
	return replies
}

func (q *qemuScript) getConnectMessages() []message {
	requests := []message{
		{code: getFeatures}, {code: getProtocolFeatures}, {code: setProtocolFeatures, payload: encodeWords(requiredProtocolFeatures)},
		{code: getQueueCount}, {code: setOwner}, {code: getFeatures},
	}
	for index := range uint64(q.host.config.QueueCount) {
		fds := []int{q.setup.Queues[0].CallFD}
		requests = append(requests, message{code: setVringCall, payload: encodeWords(index), fds: fds}, message{code: setVringError, payload: encodeWords(index), fds: fds})
	}
	configRequest := make([]byte, configHeaderBytes+57)
	configRequest[4] = 57
	return append(requests, message{code: getConfig, payload: configRequest})
}

// getStartMessages configures the rings that the driver uses and enables all.
func (q *qemuScript) getStartMessages(bases []uint16) []message {
	const ringResetFeature = 1 << 40
	features, ringFlags := q.setup.Features|featureProtocolFeatures|ringResetFeature, uint32(0)
	if q.dirtyLog != nil {
		features, ringFlags = features|featureLogAll, vringFlagLog
	}
	geometry := encodeInflight(0, 0, uint16(q.host.config.QueueCount), uint16(q.host.config.QueueSize))
	requests := []message{{code: setFeatures, payload: encodeWords(features &^ featureLogAll)}}
	if !q.hasRegion {
		requests = append(requests, message{code: getInflightFD, payload: geometry})
	}
	requests = append(requests, message{code: setInflightFD, payload: geometry, fds: []int{int(q.host.logFile.Fd())}})
	for index, queue := range q.setup.Queues {
		requests = append(requests, message{code: setVringCall, payload: encodeWords(uint64(index)), fds: []int{queue.CallFD}})
	}
	requests = append(requests, message{code: setFeatures, payload: encodeWords(features)},
		message{code: setMemoryTable, payload: encodeMemoryTable(q.setup.Regions), fds: q.setup.RegionFDs})
	for index, queue := range q.setup.Queues {
		layout := queue.Layout
		requests = append(requests,
			message{code: setVringSize, payload: encodeVringState(index, uint32(layout.Size))},
			message{code: setVringBase, payload: encodeVringState(index, uint32(bases[index]))},
			message{code: setVringAddress, payload: encodeWords(packUint32s(uint32(index), ringFlags),
				testUserAddress+layout.DescriptorAddress, testUserAddress+layout.UsedAddress, testUserAddress+layout.AvailableAddress, layout.UsedAddress)},
			message{code: setVringKick, payload: encodeWords(uint64(index)), fds: []int{queue.KickFD}})
	}
	if q.dirtyLog != nil {
		requests = append(requests, message{code: setLogBase, payload: encodeWords(q.dirtyLog.SizeBytes, 0), fds: []int{int(q.dirtyLog.File.Fd())}})
	}
	return append(requests, q.getEnableMessages(1)...)
}

func (q *qemuScript) getEnableMessages(value uint32) []message {
	var requests []message
	for index := range q.host.config.QueueCount {
		requests = append(requests, message{code: setVringEnable, payload: encodeVringState(index, value)})
	}
	return requests
}

func (q *qemuScript) startDevice(bases []uint16) {
	q.sendMessages(q.getStartMessages(bases))
	q.hasRegion = true
}

func (q *qemuScript) stopDevice(code requestCode) []uint16 {
	requests := q.getEnableMessages(0)
	for index := range q.setup.Queues {
		requests = append(requests, message{code: code, payload: encodeVringState(index, 0)})
	}
	var bases []uint16
	for _, reply := range q.sendMessages(requests)[code] {
		bases = append(bases, uint16(reply.getUint32(4)))
	}
	return bases
}

func newRunningQEMU(t *testing.T, guestConfig blktest.GuestConfig) (*qemuScript, *blktest.Storage) {
	storage := blktest.NewHeldStorage()
	q := newQEMUScript(newVM(t, guestConfig), newHost(t, testGuestConfig, storage))
	q.startDevice(q.getUsedIndexes())
	return q, storage
}

func TestQEMUFirmwareStartsOneQueueThenTheKernelResets(t *testing.T) {
	q, storage := newRunningQEMU(t, blktest.GuestConfig{QueueCount: 1, QueueSize: 4, MaxDataBytes: blockBytes})
	q.submitWrite(0, 0, 1)
	waitForOperations(t, storage, 1)
	require.Equal(t, []uint16{1}, q.stopDevice(getVringBase))

	// The reset is recognized across an agent restart too.
	q.host.restartAgent()
	q = newQEMUScript(newVM(t, testGuestConfig), q.host)
	q.startDevice(q.getUsedIndexes())
	sessions := storage.GetSessions()
	require.Len(t, sessions, 2)
	require.Equal(t, []vdisk.StartMode{vdisk.StartReplay, vdisk.StartRecovery}, []vdisk.StartMode{sessions[0].Mode, sessions[1].Mode})
	storage.Release()
	read := q.submitRequest(blktest.NewRead(3, 0, blockBytes))
	q.waitForRequests(read)
	require.Equal(t, make([]byte, blockBytes), read.ReadData)
}

func TestQEMURebootUsesFewerQueuesThenMoreAgain(t *testing.T) {
	q, storage := newRunningQEMU(t, testGuestConfig)
	storage.Release()
	for bootIndex, queueCount := range []int{1, 4, 2} {
		q.stopDevice(getVringBase)
		vm := newVM(t, blktest.GuestConfig{QueueCount: queueCount, QueueSize: 8, MaxDataBytes: blockBytes})
		vm.frontend = q.frontend
		q.testVM, q.hasRegion = vm, false
		q.startDevice(q.getUsedIndexes())
		require.Len(t, storage.GetSessions(), bootIndex+2, "one start for each boot")
		q.waitForRequests(q.submitWrite(queueCount-1, 0, 1))
	}
}

func TestQEMUDeviceStartsAtTheLastEnableAndStopsAtTheFirstDisable(t *testing.T) {
	q, storage := newRunningQEMU(t, testGuestConfig)
	q.sendMessages(q.getEnableMessages(0)[2:3])
	require.True(t, storage.GetSessions()[0].IsStopped())
	requests := q.getStartMessages(q.stopDevice(getVringBaseSkipDrain))
	q.sendMessages(requests[:len(requests)-1])
	require.Len(t, storage.GetSessions(), 1)
	q.sendMessages(requests[len(requests)-1:])
	require.Len(t, storage.GetSessions(), 2)
}

func TestQEMUFirstRegionRequestKeepsTheImportedLog(t *testing.T) {
	source, storage := newRunningQEMU(t, testGuestConfig)
	write := source.submitWrite(3, 0, 1)
	waitForOperations(t, storage, 1)
	bases := source.stopDevice(getVringBase)
	host := newHost(t, testGuestConfig, storage)
	require.NoError(t, host.device.ImportLog(source.host.device.ExportLog()))
	source.moveToNewProcess()

	// The first reply is lost in a crash, so QEMU asks again.
	destination := newQEMUScript(source.testVM, host)
	destination.sendMessages(destination.getStartMessages(bases)[:2])
	host.restartAgent()
	destination = newQEMUScript(source.testVM, host)
	destination.startDevice(bases)
	storage.Release()
	destination.waitForRequests(write)
	require.Equal(t, vdisk.StartReplay, storage.GetSessions()[1].Mode)
}

func TestQEMURestartReplaysOnlyOnceTheDirtyLogIsSet(t *testing.T) {
	q, storage := newRunningQEMU(t, testGuestConfig)
	read := q.submitRequest(blktest.NewRead(1, 0, 2*blockBytes))
	waitForOperations(t, storage, 1)
	bases := q.stopDevice(getVringBase)
	file, dirtyLog := createDirtyLog(t, q.testVM)
	q.dirtyLog = file
	copied := slices.Clone(q.Bytes)

	requests := q.getStartMessages(bases)
	logIndex := slices.IndexFunc(requests, func(m message) bool { return m.code == setLogBase })
	q.sendMessages(slices.Concat(requests[:logIndex], requests[logIndex+1:]))
	require.Len(t, storage.GetSessions(), 1)
	q.sendMessages(requests[logIndex : logIndex+1])
	storage.Complete(waitForOperations(t, storage, 2)...)
	q.stopDevice(getVringBase)
	requireChangesLogged(t, copied, q.Bytes, dirtyLog)
	q.waitForRequests(read)
}

func TestQEMUReconnectsAfterADisconnectAtEveryMessage(t *testing.T) {
	q, storage := newRunningQEMU(t, testGuestConfig)
	write := q.submitWrite(2, 0, 1)
	waitForOperations(t, storage, 1)
	requests := append(q.getConnectMessages(), q.getStartMessages(q.getUsedIndexes())...)
	reconnect := func() {
		require.NoError(t, q.frontend.Close())
		q.frontend = q.host.dial()
		q.sendMessages(nil)
	}
	reconnect()
	fdCount := countOpenFDs(t)
	for messageCount := range requests {
		q.sendMessages(requests[:messageCount+1])
		reconnect()
	}
	require.Equal(t, fdCount, countOpenFDs(t))
	q.sendMessages(requests)
	storage.Release()
	q.waitForRequests(write)
}

func TestQEMUThatMissedAReconnectRestartsWithoutAHandshake(t *testing.T) {
	q, storage := newRunningQEMU(t, testGuestConfig)
	completed := q.submitWrite(2, 0, 1)
	storage.Complete(waitForOperations(t, storage, 1)...)
	q.waitForRequests(completed)
	pending := q.submitWrite(2, 8, 1)
	waitForOperations(t, storage, 1)
	q.host.restartAgent()
	require.NoError(t, q.frontend.Close())
	q.frontend = q.host.dial()

	bases := q.stopDevice(getVringBase)
	_, err := q.frontend.call(getContext(t), message{code: setOwner, flags: flagNeedReply}, 8)
	require.NoError(t, err)
	q.startDevice(bases)
	storage.Release()
	q.waitForRequests(pending)
}
