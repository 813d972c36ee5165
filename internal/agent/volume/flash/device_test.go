package flash

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/virtualtime"
	"drainless/internal/virtio/blk/blktest"
)

const (
	testImageBytes = 4 * vdisk.BlockBytes
	sectorBytes    = 512
)

var (
	erasedImage = bytes.Repeat([]byte{erasedByte}, testImageBytes)
	errInjected = errors.New("injected failure")
)

// fixture is a guest on one host at a time, and a store that answers only in completeRequests.
type fixture struct {
	t       *testing.T
	storage *blktest.Storage
	device  *Device
	// log and image are the host's files, and memory is the VMM's copy of the flash.
	log, image, memory []byte
}

func runWithBootedGuest(t *testing.T, test func(t *testing.T, f *fixture)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := &fixture{t: t, storage: blktest.NewHeldStorage()}
		defer func() { f.device.Close() }()
		require.NoError(t, f.startCold(erasedImage))
		test(t, f)
	})
}

func (f *fixture) restartAgent() {
	if f.device != nil {
		f.device.Close()
	}
	var err error
	f.device, err = New(Config{DiskBytes: 1 << 20, Storage: f.storage, Log: f.log, OnStored: func() {}, Logger: slog.New(slog.DiscardHandler), MapImage: func(sizeBytes int) ([]byte, error) {
		if f.image == nil {
			f.image = make([]byte, sizeBytes)
		}
		return f.image, nil
	}})
	require.NoError(f.t, err)
}

func (f *fixture) replaceHost(contents []byte, isIncoming bool) {
	f.log, f.image = make([]byte, LogBytes), nil
	f.restartAgent()
	require.NoError(f.t, f.device.Initialize(contents, isIncoming))
}

// startCall returns once call has returned or waits.
func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	synctest.Wait()
	return result
}

func (f *fixture) completeRequests() {
	for len(f.storage.GetPending()) > 0 {
		f.storage.CompleteAll()
		synctest.Wait()
	}
}

func (f *fixture) startLoad(ctx context.Context, initial []byte) <-chan error {
	f.replaceHost(initial, false)
	// The store client recovers at every cold start.
	_, err := f.storage.Start(vdisk.StartRecovery, nil)
	require.NoError(f.t, err)
	return startCall(func() error { return f.device.Load(ctx) })
}

func (f *fixture) startCold(initial []byte) error {
	result := f.startLoad(f.t.Context(), initial)
	f.completeRequests()
	if err := <-result; err != nil {
		return err
	}
	require.True(f.t, f.device.IsBootPending())
	f.memory = make([]byte, f.device.Size())
	_, err := f.device.ReadAt(f.memory, 0)
	f.device.FinishBoot()
	return err
}

func (f *fixture) sendRange(offset, length int) <-chan error {
	device, data := f.device, slices.Clone(f.memory[offset:][:length])
	return startCall(func() error {
		_, err := device.WriteAt(data, int64(offset))
		return err
	})
}

func (f *fixture) startWrite(offset int, value byte) <-chan error {
	f.memory[offset] = value
	return f.sendRange(offset-offset%sectorBytes, sectorBytes)
}

func (f *fixture) writeByte(offset int, value byte) {
	result := f.startWrite(offset, value)
	f.completeRequests()
	require.NoError(f.t, <-result)
}

// migrateGuest requires that the pause neither waits for the store nor raises the fence.
func (f *fixture) migrateGuest() {
	f.device.Suspend()
	exported, sessionCount := f.device.ExportLog(), len(f.storage.GetSessions())
	f.replaceHost(make([]byte, testImageBytes), true)
	require.NoError(f.t, f.device.ImportLog(exported))
	for range 2 {
		require.NoError(f.t, <-f.sendRange(0, testImageBytes))
		f.restartAgent()
	}
	require.Len(f.t, f.storage.GetSessions(), sessionCount)
	require.NoError(f.t, f.device.Start())
}

func (f *fixture) readStoredImage() []byte { return f.storage.ReadBytes(headerBytes, testImageBytes) }

func (f *fixture) getLastStartMode() vdisk.StartMode {
	sessions := f.storage.GetSessions()
	return sessions[len(sessions)-1].Mode
}

func TestOnlyCommitsAndChangesOfBlockWaitForTheStore(t *testing.T) {
	runWithBootedGuest(t, func(t *testing.T, f *fixture) {
		require.NoError(t, <-f.startWrite(0, 0x7f))
		require.NoError(t, <-f.startWrite(sectorBytes, 1))
		for _, offset := range []int{vdisk.BlockBytes, vdisk.BlockBytes} {
			startTime := time.Now()
			result := f.startWrite(offset, f.memory[offset]>>1)
			time.Sleep(time.Second)
			require.Empty(t, result)
			require.Len(t, f.storage.GetPending(), 1)
			require.EqualValues(t, 1, f.storage.GetPending()[0].BlockCount)
			f.completeRequests()
			require.NoError(t, <-result)
			require.Equal(t, time.Second, f.device.GetLastWait(startTime.Add(-time.Hour)))
			require.Equal(t, time.Second/4, f.device.GetLastWait(startTime.Add(time.Second*3/4)))
			require.Zero(t, f.device.GetLastWait(startTime.Add(time.Hour)))
		}
		require.Equal(t, f.memory, f.readStoredImage())
	})
}

func TestDestinationStoresTheSourcesBufferedBlockFirst(t *testing.T) {
	runWithBootedGuest(t, func(t *testing.T, f *fixture) {
		f.writeByte(3*vdisk.BlockBytes, 1)
		expected := slices.Clone(f.memory)
		f.migrateGuest()
		require.Equal(t, vdisk.StartReplay, f.getLastStartMode())
		result := f.startWrite(0, 2)
		require.Empty(t, result)
		f.completeRequests()
		require.NoError(t, <-result)
		require.Equal(t, expected, f.readStoredImage())
	})
}

func TestWriteInFlightAtAHandoffCausesARecovery(t *testing.T) {
	runWithBootedGuest(t, func(t *testing.T, f *fixture) {
		f.writeByte(0, 1)
		f.migrateGuest()
		f.storage.Complete(f.storage.GetPending()...)
		require.Equal(t, vdisk.OperationWrite, f.storage.GetPending()[0].Kind)
		f.migrateGuest()
		require.Equal(t, vdisk.StartRecovery, f.getLastStartMode())
	})
}

func TestWriteThatIsRepeatedForANewAgentWaitsForTheStore(t *testing.T) {
	runWithBootedGuest(t, func(t *testing.T, f *fixture) {
		f.writeByte(0, 0x7f)
		interrupted := f.startWrite(0, 0x3f)
		f.restartAgent()
		require.ErrorIs(t, <-interrupted, errClosed)
		result := f.startWrite(0, 0x3f)
		require.Empty(t, result)
		require.Equal(t, vdisk.StartRecovery, f.getLastStartMode())
		f.completeRequests()
		require.NoError(t, <-result)
		require.Equal(t, f.memory, f.readStoredImage())
	})
}

func TestWriteWaitsWhileTheHostMayNotStart(t *testing.T) {
	runWithBootedGuest(t, func(t *testing.T, f *fixture) {
		f.device.Suspend()
		f.storage.SetStartError(errInjected)
		result := f.startWrite(0, 1)
		require.Empty(t, result)
		f.storage.SetStartError(nil)
		require.NoError(t, f.device.Start())
		f.completeRequests()
		require.NoError(t, <-result)
	})
}

func TestFailedWriteNeverCompletes(t *testing.T) {
	runWithBootedGuest(t, func(t *testing.T, f *fixture) {
		f.writeByte(0, 0x7f)
		result := f.startWrite(0, 0x3f)
		f.storage.Fail(f.storage.GetPending()[0], errInjected)
		synctest.Wait()
		require.Empty(t, result)
	})
}

func TestColdStartPrefersTheDiskAndRefusesWhatItCannotUse(t *testing.T) {
	runWithBootedGuest(t, func(t *testing.T, f *fixture) {
		f.writeByte(0, 0x7f)
		f.writeByte(0, 0x3f)
		expected := f.memory
		require.ErrorContains(t, f.startCold(erasedImage[:vdisk.BlockBytes]), "have 16384 bytes, and this host's --uefi-variables has 4096")

		result := f.startLoad(t.Context(), erasedImage)
		f.storage.Fail(f.storage.GetPending()[0], errInjected)
		require.ErrorIs(t, <-result, errInjected)

		ctx, cancel := context.WithCancel(f.t.Context())
		result = f.startLoad(ctx, erasedImage)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)

		require.NoError(t, f.startCold(erasedImage))
		require.Equal(t, expected, f.memory)
	})
}

func TestInterruptedImportLeavesTheDiskEmpty(t *testing.T) {
	runWithBootedGuest(t, func(t *testing.T, f *fixture) {
		f.storage = blktest.NewHeldStorage()
		f.startLoad(f.t.Context(), erasedImage)
		f.storage.Complete(f.storage.GetPending()...)
		f.storage.Apply(f.storage.GetPending()[0])
		imported := bytes.Repeat([]byte{1}, testImageBytes)
		require.NoError(t, f.startCold(imported))
		require.Equal(t, imported, f.memory)
		require.Equal(t, imported, f.readStoredImage())
	})
}

func TestRunningGuestRepairsALostDiskOrImage(t *testing.T) {
	runWithBootedGuest(t, func(t *testing.T, f *fixture) {
		f.image = nil
		f.restartAgent()
		f.writeByte(0, 0x7f)
		require.Equal(t, f.memory, f.image)

		f.migrateGuest()
		f.storage.Fail(f.storage.GetPending()[0], errInjected)
		require.EqualValues(t, testImageBytes/vdisk.BlockBytes, f.storage.GetPending()[0].BlockCount)
		f.writeByte(0, 0x3f)
		require.Equal(t, f.memory, f.readStoredImage())
	})
}

func TestInvalidInputIsRefused(t *testing.T) {
	device, err := New(Config{DiskBytes: testImageBytes, Log: make([]byte, LogBytes)})
	require.NoError(t, err)
	for _, sizeBytes := range []int{0, sectorBytes, testImageBytes} {
		require.ErrorContains(t, device.Initialize(make([]byte, sizeBytes), false), "expected a multiple of 4096 up to 12288")
	}
	require.ErrorContains(t, device.ImportLog(nil), "has 0 bytes, expected 1")
	require.NoError(t, checkHeader([]byte("drainless flash 1\nbytes 4096\n\x00"), 4096))
	require.ErrorContains(t, checkHeader([]byte("drainless flash 2\nbytes 4096\n\x00"), 4096), "format version 2, expected 1")
	require.ErrorContains(t, checkHeader([]byte("QFI"), 4096), "other data")
}

func TestDiskAlwaysHasAStateSinceTheLastCommit(t *testing.T) {
	for seed := range uint64(20) {
		runWithBootedGuest(t, func(_ *testing.T, f *fixture) { f.runRandomFaults(rand.New(rand.NewPCG(seed, 0))) })
	}
}

func (f *fixture) runRandomFaults(random *rand.Rand) {
	// states has the contents since the last completed commit. result is that of the write for which the guest waits, or nil.
	states := [][]byte{slices.Clone(f.memory)}
	var result <-chan error
	var offset int
	var isCommit bool
	for range 1000 {
		switch pending, choice := f.storage.GetPending(), random.IntN(20); {
		case choice < 8 && len(pending) > 0:
			f.storage.Complete(pending[random.IntN(len(pending))])
		case choice < 10 && len(pending) > 0:
			f.storage.Apply(pending[random.IntN(len(pending))])
		case choice == 10:
			if f.restartAgent(); result != nil {
				result = f.startWrite(offset, f.memory[offset])
			}
		case choice == 11 && random.IntN(4) == 0:
			require.NoError(f.t, f.startCold(erasedImage))
			require.Contains(f.t, states, f.memory)
			states, result = [][]byte{slices.Clone(f.memory)}, nil
		case result != nil:
		case choice == 12:
			f.migrateGuest()
		case choice == 13:
			f.device.Suspend()
			require.NoError(f.t, f.device.Start())
		default:
			if random.IntN(3) != 0 {
				offset = (offset + random.IntN(vdisk.BlockBytes/2)) % testImageBytes
			}
			isCommit = f.memory[offset] != erasedByte
			result = f.startWrite(offset, f.memory[offset]-1)
			states = append(states, slices.Clone(f.memory))
		}
		if synctest.Wait(); len(result) > 0 {
			require.NoError(f.t, <-result)
			if result = nil; isCommit {
				states = states[len(states)-1:]
			}
		}
		require.Contains(f.t, states, f.readStoredImage())
	}
}
