package vhostuser

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/virtio/blk/blktest"
)

func TestFrontEndCannotDamageTheLog(t *testing.T) {
	vm, host, storage := newRunningVM(t)
	write := vm.submitWrite(0, 0, 1)
	waitForOperations(t, storage, 1)
	_, err := vm.setup.Inflight.File.WriteAt(bytes.Repeat([]byte{6}, int(vm.setup.Inflight.SizeBytes)), 0)
	require.NoError(t, errors.Join(err, vm.setup.Inflight.File.Truncate(0)))
	host.restartAgent()
	vm.connect(host)
	vm.startQueues(vm.getUsedIndexes())
	storage.Release()
	vm.waitForRequests(write)
}

func TestTruncatedGuestMemoryStopsOnlyThatDevice(t *testing.T) {
	for name, accessMemory := range map[string]func(*testVM, *blktest.Storage){
		"completion": func(_ *testVM, storage *blktest.Storage) { storage.CompleteAll() },
		"kick":       func(vm *testVM, _ *blktest.Storage) { _, _ = unix.Write(vm.setup.Queues[0].KickFD, encodeWords(1)) },
		"stop":       func(vm *testVM, _ *blktest.Storage) { _, _ = vm.frontend.Stop(getContext(vm.t)) },
	} {
		t.Run(name, func(t *testing.T) {
			vm, host, storage := newRunningVM(t)
			vm.submitWrite(0, 0, 1)
			waitForOperations(t, storage, 1)
			require.NoError(t, unix.Ftruncate(vm.setup.RegionFDs[0], 0))
			accessMemory(vm, storage)
			waitUntil(t, storage.GetSessions()[0].IsStopped)
			require.Equal(t, 1, host.device.GetPendingCount())
		})
	}
}

func TestOverwrittenUsedIndexGivesABaseThatQEMUCanLoad(t *testing.T) {
	vm, _, storage := newRunningVM(t)
	vm.submitWrite(0, 0, 1)
	waitForOperations(t, storage, 1)
	for _, usedIndex := range []uint16{7, 40000, 65535, 2} {
		binary.LittleEndian.PutUint16(vm.Bytes[vm.setup.Queues[0].Layout.UsedAddress+2:], usedIndex)
		bases := vm.stopQueues()
		require.LessOrEqual(t, int(bases[0]-usedIndex), testGuestConfig.QueueSize)
		vm.startQueues(bases)
		require.Len(t, storage.GetSessions(), 1, "the device stays stopped")
	}
}

func TestLogLinesAreRateLimited(t *testing.T) {
	var output strings.Builder
	vm, host, _ := newRunningVM(t)
	require.NoError(t, host.backend.Close())
	backend := NewBackend(host.device, slog.New(slog.NewTextHandler(&output, nil)))
	vm.Bytes[vm.setup.Queues[0].Layout.UsedAddress+2] = 7
	for range 10 * logBurstCount {
		client, server := createSocketPair(t)
		writer := messageWriter{socket: client}
		for _, request := range (&qemuScript{testVM: vm, host: host, hasRegion: true}).getStartMessages(vm.getUsedIndexes()) {
			writer.addMessage(request)
		}
		writer.addMessage(message{code: 999})
		require.NoError(t, writer.flush())
		backend.serveSocket(server)
	}
	require.Contains(t, output.String(), "malformed ring")
	require.Contains(t, output.String(), "closed the vhost-user connection")
	require.InDelta(t, logBurstCount, strings.Count(output.String(), "\n"), 1)
}

func TestDeviceStartsWithEveryOrderOfKickAndEnable(t *testing.T) {
	isEnable := func(request message) bool { return request.code == setVringEnable }
	for name, arrange := range map[string]func(q *qemuScript, start []message) []message{
		"enables first": func(q *qemuScript, start []message) []message {
			return slices.Concat(q.getConnectMessages(), q.getEnableMessages(1), start)
		},
		"one ring at a time": func(q *qemuScript, start []message) []message {
			requests := q.getConnectMessages()
			for _, request := range start {
				if requests = append(requests, request); request.code == setVringKick {
					requests = append(requests, q.getEnableMessages(1)[request.getUint32(0)])
				}
			}
			return requests
		},
		"no protocol features": func(q *qemuScript, start []message) []message {
			for index := range start {
				if start[index].code == setFeatures {
					start[index].payload = encodeWords(q.setup.Features)
				}
			}
			return start
		},
	} {
		t.Run(name, func(t *testing.T) {
			q, storage := newRunningQEMU(t, testGuestConfig)
			replayed := q.submitWrite(2, 0, 1)
			waitForOperations(t, storage, 1)
			require.NoError(t, q.frontend.Close())
			q.frontend = q.host.dial()
			q.sendMessages(arrange(q, slices.DeleteFunc(q.getStartMessages(q.getUsedIndexes()), isEnable)))
			storage.Release()
			q.waitForRequests(replayed, q.submitWrite(3, 1, 2))
		})
	}
}

func TestMemorySlotsChangeWhileTheDeviceRuns(t *testing.T) {
	storage := blktest.NewStorage()
	q := &qemuScript{testVM: newVM(t, testGuestConfig), host: newHost(t, testGuestConfig, storage)}
	q.frontend = q.host.dial()
	replies := q.sendMessages([]message{{code: getProtocolFeatures}, {code: setOwner}, {code: getProtocolFeatures}})[getProtocolFeatures]
	require.Equal(t, protocolMemorySlots, replies[0].getUint64(0)^replies[1].getUint64(0))
	requests := q.getStartMessages(q.getUsedIndexes())
	// A table of one region has the same payload.
	requests[slices.IndexFunc(requests, func(m message) bool { return m.code == setMemoryTable })].code = addMemoryRegion
	q.sendMessages(requests)
	slot := encodeWords(0, 1<<40, 4096, 1<<40, 0)
	for range 2 * maxMemorySlotCount {
		q.sendMessages([]message{{code: addMemoryRegion, payload: slot, fds: q.setup.RegionFDs}})
		write := q.submitWrite(0, 0, 1)
		q.sendMessages([]message{{code: removeMemoryRegion, payload: slot}})
		q.waitForRequests(write)
	}
}

func TestADeviceOutlastsTheReplacementOfItsRingsRegion(t *testing.T) {
	q := &qemuScript{testVM: newVM(t, testGuestConfig), host: newHost(t, testGuestConfig, blktest.NewStorage())}
	q.host.device.RequireMemorySlots()
	q.frontend = q.host.dial()
	replies := q.sendMessages([]message{{code: getProtocolFeatures}, {code: getMaxMemorySlots}})
	require.NotZero(t, replies[getProtocolFeatures][0].getUint64(0)&protocolMemorySlots)
	require.EqualValues(t, maxDomainSlotCount, replies[getMaxMemorySlots][0].getUint64(0))
	requests := q.getStartMessages(q.getUsedIndexes())
	region := &requests[slices.IndexFunc(requests, func(m message) bool { return m.code == setMemoryTable })]
	region.code = addMemoryRegion
	q.sendMessages(requests)
	q.sendMessages([]message{
		{code: removeMemoryRegion, payload: region.payload},
		{code: addMemoryRegion, payload: encodeWords(0, 1<<40, 4096, 1<<40, 0), fds: q.setup.RegionFDs},
		*region,
	})
	q.waitForRequests(q.submitWrite(0, 0, 1))
}
