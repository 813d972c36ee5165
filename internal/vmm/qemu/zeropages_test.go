package qemu

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/vmm/precopy"
)

func encodeZeroPages(count int) (stream []byte) {
	for index := range uint64(count) {
		stream = append(binary.BigEndian.AppendUint64(stream, index*pageBytes|recordZero|recordSameBlock), 0)
	}
	return stream
}

func TestOnlyAStreamOfZeroPagesIsCounted(t *testing.T) {
	require.InDelta(t, 10_000, countZeroPages(encodeZeroPages(10_000)[4:]), 100)
	require.Zero(t, countZeroPages(append(encodeZeroPages(10), bytes.Repeat([]byte{1}, pageBytes)...)))
	for _, contents := range []string{"\"\x00a\x00\"\x00:\x00", "\"\x00\x00\x00\x00\x00\x00\x00", "\x00\x00\x00\x00\x00\x00\x00\"\x00"} {
		require.Zero(t, countZeroPages(bytes.Repeat([]byte(contents), 10_000)), "%q", contents)
	}
}

func TestRoundOfZeroPagesWaitsForTheDestination(t *testing.T) {
	const pageCount = 100_000
	i := &instance{directory: t.TempDir(), migration: newMigrationEvents()}
	o, err := createOutgoing(t.Context(), i, nil)
	require.NoError(t, err)
	defer o.stream.Load().Close()
	sentPages, acknowledgedPages := 0, 0
	errRoundSent := errors.New("the round is sent")
	o.sink = func(parts ...[]byte) error {
		sentPages += len(parts[1]) / zeroPageRecordBytes
		require.LessOrEqual(t, sentPages-acknowledgedPages, maxUnacknowledgedZeroPages+streamBufferBytes/zeroPageRecordBytes)
		if sentPages > pageCount*9/10 {
			return errRoundSent
		}
		return nil
	}
	o.waitForChunkAck = func() ([]byte, error) {
		acknowledgedPages = sentPages
		return nil, nil
	}
	writer, err := os.OpenFile(o.stream.Load().Name(), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	go func() { _, _ = writer.Write(encodeZeroPages(pageCount)) }() // The close ends it.
	require.ErrorIs(t, o.relayRound(t.Context(), 1), errRoundSent)
}

func TestChunkOfZeroPagesIsLoadedOnceQEMUHasReadIt(t *testing.T) {
	i, _ := newScriptedInstance(t)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	payload := encodeZeroPages(maxUnacknowledgedZeroPages)
	go func() {
		for range payload {
			_, _ = io.CopyN(io.Discard, reader, 1) // The close ends it.
		}
	}()
	in := &incoming{instance: i, stream: writer}
	require.NoError(t, in.loadChunk(slices.Concat([]byte{chunkFormatVersion, chunkStream}, payload)))
	require.Zero(t, countPipeBytes(writer))
}

func TestLongRoundWaitsForTheDestination(t *testing.T) {
	i := &instance{directory: t.TempDir(), migration: newMigrationEvents()}
	o, err := createOutgoing(t.Context(), i, nil)
	require.NoError(t, err)
	defer o.stream.Load().Close()
	writer, err := os.OpenFile(o.stream.Load().Name(), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	go func() { _, _ = writer.Write(bytes.Repeat([]byte{1}, 4*streamBufferBytes)) }() // The close ends it.
	errRefused, chunkCount := errors.New("the destination has lost the store"), 0
	o.sink = func(...[]byte) error {
		chunkCount++
		require.Equal(t, 1, chunkCount, "a chunk has followed the interval without an acknowledgement")
		time.Sleep(precopy.KeepaliveInterval + time.Millisecond)
		return nil
	}
	o.waitForChunkAck = func() ([]byte, error) { return nil, errRefused }
	require.ErrorIs(t, o.relayRound(t.Context(), 1), errRefused)
}
