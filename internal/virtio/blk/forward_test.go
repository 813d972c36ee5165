package blk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

func TestStopKeepsTheOutcomesThatDidNotComplete(t *testing.T) {
	f := newStoppedFixture(t, getDefaultGuestConfig())
	kept := map[uint64][]byte{}
	f.config.KeepOutcome = func(request *vdisk.Request) { kept[request.Counter] = request.Data.Bytes }
	f.createDevice()
	f.startDevice()
	first := f.submitWrite(0, 0, 2*blockBytes, 1)
	f.storage.CompleteAll()
	f.requireCompleted(first)
	f.submitRead(0, 0, blockBytes)
	f.submitWrite(1, 0, blockBytes, 2)
	f.submitRead(0, blockBytes, blockBytes)
	operations := f.getOperations()
	f.storage.Complete(operations[0])
	require.Empty(t, kept)

	f.device.Suspend()
	expected := fillBytes(blockBytes, 1)
	require.Equal(t, map[uint64][]byte{1: expected}, kept, "the read that waited for a write")
	f.storage.Complete(operations[2])
	require.Equal(t, map[uint64][]byte{1: expected, 3: expected}, kept, "the read that met the closed gate")
	f.requireCompleted()
}
