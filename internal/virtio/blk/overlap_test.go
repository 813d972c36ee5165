package blk_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/blk/blktest"
	"drainless/internal/virtio/virtioblk"
)

func TestWriteCompletesAfterEarlierOverlappingWrites(t *testing.T) {
	f := newFixture(t)
	first, second := f.submitWrite(1, 0, 2*blockBytes, 1), f.submitWrite(0, blockBytes, 2*blockBytes, 2)
	third, disjoint := f.submitWrite(0, 2*blockBytes, blockBytes, 3), f.submitWrite(0, 3*blockBytes, blockBytes, 4)
	operations := f.getOperations()
	require.Len(t, operations, 4, "overlapping whole-block writes are in storage together")

	f.storage.Complete(operations[1:]...)
	f.requireCompleted(disjoint)
	f.storage.Complete(operations[0])
	f.requireCompleted(first, second, third)
}

func TestReadCompletesAfterWritesPendingAtItsReply(t *testing.T) {
	f := newFixture(t)
	read := f.submitRead(0, 0, 2*blockBytes)
	laterWrite := f.submitWrite(1, blockBytes, blockBytes, 1)
	f.storage.Complete(f.getOperations()[0])
	f.requireCompleted()

	f.submitWrite(1, 0, 2*blockBytes, 2)
	f.storage.Complete(f.getOperations()[0])
	f.requireCompleted(laterWrite, read)
}

func TestWriteIsPendingUntilItsUsedIndexAdvances(t *testing.T) {
	f := newFixture(t)
	first, second := f.submitWrite(0, 0, blockBytes, 1), f.submitWrite(0, 0, 2*blockBytes, 2)
	read := f.submitRead(1, blockBytes, blockBytes)
	f.storage.Complete(f.getOperations()[1:]...)
	f.requireCompleted()
	f.storage.CompleteAll()
	f.requireCompleted(first, second, read)
}

func TestDiscardIsOrderedLikeAWrite(t *testing.T) {
	f := newFixture(t)
	write := f.submitWrite(0, 500<<20, blockBytes, 1)
	discard := f.submitRequest(blktest.NewZero(1, virtioblk.TypeDiscard, 0, 1<<30, 0))
	read := f.submitRead(1, 7*blockBytes, blockBytes)
	f.storage.Complete(f.getOperations()[1:]...)
	f.requireCompleted()
	f.storage.CompleteAll()
	f.requireCompleted(write, discard, read)
	require.Equal(t, fillBytes(blockBytes, 0), f.storage.ReadBytes(500<<20, blockBytes))
}

func TestReplayedReadWaitsForAWriteThatIsNotYetDispatched(t *testing.T) {
	f := newFixture(t)
	read, write := f.submitRead(0, 0, blockBytes), f.submitWrite(1, 0, blockBytes, 1)
	f.storage.Apply(f.getOperations()[1])
	f.config.MaxDispatchedBytes = blockBytes
	f.migrateGuest()

	require.Len(t, f.getOperations(), 1)
	f.storage.Complete(f.getOperations()[0])
	f.requireCompleted()
	f.storage.CompleteAll()
	f.requireCompleted(read, write)
}

func TestPartialWritesOfOneBlockAllTakeEffect(t *testing.T) {
	for name, restartDevice := range startKinds {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			requests := []*blktest.Request{
				f.submitWrite(0, 0, blockBytes, 1),
				f.submitWrite(1, 512, 512, 2),
				f.submitRequest(blktest.NewZero(0, virtioblk.TypeWriteZeroes, 1024, 512, 0)),
				f.submitWrite(1, 3584, 1024, 3),
			}
			for len(f.getOperations()) > 0 {
				f.storage.Complete(f.getOperations()...)
				if pending := f.getOperations(); len(pending) > 0 && pending[0].Kind == vdisk.OperationWrite {
					// The merged block lands, but its reply is lost.
					f.storage.Apply(pending[0])
					restartDevice(f)
					f.storage.Complete(f.getOperations()...)
				}
			}
			f.requireCompleted(requests...)
			expected := slices.Concat(fillBytes(512, 1), fillBytes(512, 2), fillBytes(512, 0), fillBytes(2048, 1), fillBytes(1024, 3), fillBytes(3584, 0))
			require.Equal(t, expected, f.storage.ReadBytes(0, 2*blockBytes))
		})
	}
}

func TestWholeWritesAreSubmittedAfterAnEarlierPartialWriteHasCompleted(t *testing.T) {
	f := newFixture(t)
	f.submitWrite(0, 512, 512, 1)
	f.submitWrite(0, 0, 2*blockBytes, 2)
	f.submitWrite(1, blockBytes, blockBytes, 3)
	require.Len(t, f.getOperations(), 1)
	f.storage.Complete(f.getOperations()...)
	require.Len(t, f.getOperations(), 1, "the partial write is alone in storage")
	f.storage.Complete(f.getOperations()...)
	require.Len(t, f.getOperations(), 2, "a whole write waits for the submission of a whole write, not for its completion")
	f.storage.CompleteAll()
	require.Equal(t, slices.Concat(fillBytes(blockBytes, 2), fillBytes(blockBytes, 3)), f.storage.ReadBytes(0, 2*blockBytes))
}

func TestReplayedPartialWriteIsNotMergedIntoALaterWrite(t *testing.T) {
	for name, restartDevice := range startKinds {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			partial, whole := f.submitWrite(0, 0, sectorBytes, 1), f.submitWrite(0, 0, blockBytes, 2)
			f.storage.Complete(f.getOperations()...)
			for _, operation := range f.getOperations() {
				f.storage.Apply(operation)
			}
			restartDevice(f)
			f.storage.Complete(f.getOperations()...)
			f.storage.Apply(f.getOperations()[0])
			read := f.submitRead(1, 0, blockBytes)
			operations := f.getOperations()
			f.storage.Complete(operations[len(operations)-1])
			f.storage.CompleteAll()
			f.requireCompleted(partial, whole, read)
			require.Equal(t, slices.Concat(fillBytes(sectorBytes, 1), fillBytes(blockBytes-sectorBytes, 0)), read.ReadData)
			require.Equal(t, fillBytes(blockBytes, 2), f.storage.ReadBytes(0, blockBytes))
		})
	}
}

func TestReplayEndsAfterEveryReplayedWriteIsSubmitted(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.getSession().IsReplayEnded(), "an empty log")
	f.submitWrite(0, 512, 512, 1)
	f.submitWrite(0, 1024, 512, 2)
	f.submitWrite(1, 8*blockBytes, blockBytes, 3)
	f.migrateGuest()
	for range 3 {
		require.False(t, f.getSession().IsReplayEnded())
		f.storage.Complete(f.getOperations()...)
	}
	lastWrite := f.getOperations()[0]
	require.Equal(t, vdisk.OperationWrite, lastWrite.Kind)
	require.False(t, lastWrite.IsAfterReplay)
	require.True(t, f.getSession().IsReplayEnded())
}
