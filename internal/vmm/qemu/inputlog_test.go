package qemu

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsoleRequestsMoveWithTheGuest(t *testing.T) {
	const requestCount = 40
	sourceFIFO, destinationFIFO := createInputFIFO(t), createInputFIFO(t)
	source, _ := newConsoleInstance(t, sourceFIFO)
	destination, _ := newConsoleInstance(t, destinationFIFO)
	in := &incoming{instance: destination}
	o := &outgoing{instance: source, sink: func(parts ...[]byte) error { return in.loadChunk(slices.Concat(parts...)) }}
	require.NoError(t, source.serial.input.useLog(func(log *inputLog) error {
		for id := range uint64(requestCount) {
			require.NoError(t, log.addRequests(inputRequest{id: id + 1, acceptedBytes: 3}))
		}
		return nil
	}))
	require.NoError(t, o.sendInputRequests())
	requireAcceptedBytes(t, source, 1000, "late", 4)
	require.NoError(t, o.sendInputRequests())
	require.Len(t, destination.serial.input.log.requests, requestCount+1)

	restarted, _ := newConsoleInstance(t, destinationFIFO)
	for _, i := range []*instance{destination, restarted} {
		requireAcceptedBytes(t, i, 1, "early", 3)
		requireAcceptedBytes(t, i, 1000, "late", 4)
		require.Empty(t, readInput(t, destinationFIFO, 100))
	}
}

func TestInputLogKeepsTheLastRequestsAcrossAWrap(t *testing.T) {
	log := &inputLog{path: filepath.Join(t.TempDir(), inputLogFileName)}
	require.NoError(t, log.loadFile())
	requests := make([]inputRequest, rememberedInputCount+2)
	for index := range requests {
		requests[index] = inputRequest{id: uint64(index + 1), acceptedBytes: index % maxPendingInputBytes}
	}
	require.NoError(t, log.addRequests(requests...))
	loaded := &inputLog{path: log.path}
	require.NoError(t, loaded.loadFile())
	require.True(t, slices.Equal(log.requests, loaded.requests))
	require.Equal(t, 2, loaded.nextSlotIndex)
	require.Len(t, loaded.requests, rememberedInputCount)
	require.EqualValues(t, 3, loaded.requests[0].id)
}

func TestConsoleInputAndMigrationNeedNoNewInodeOrBlock(t *testing.T) {
	fifo := createInputFIFO(t)
	directory := filepath.Dir(fifo.Name())
	i, _ := newConsoleInstance(t, fifo)
	i.directory, i.console = directory, &consoleLog{path: filepath.Join(directory, consoleFileName)}
	require.NoError(t, i.reserveFiles())
	reserved := map[string]os.FileInfo{}
	for _, name := range []string{inputLogFileName, streamFileName} {
		// The link keeps the file system from reusing the inode's number.
		path := filepath.Join(directory, name)
		require.NoError(t, os.Link(path, path+".link"))
		info, err := os.Stat(path)
		require.NoError(t, err)
		reserved[path] = info
	}

	requireAcceptedBytes(t, i, 1, "text", 4)
	o, err := createOutgoing(t.Context(), i, nil)
	require.NoError(t, err)
	require.NoError(t, o.stream.Load().Close())
	for path, expected := range reserved {
		actual, err := os.Stat(path)
		require.NoError(t, err)
		require.True(t, os.SameFile(expected, actual), path)
		require.Equal(t, expected.Size(), actual.Size(), path)
	}
}
