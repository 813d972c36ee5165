package transport

import (
	"bytes"
	"crypto/rand"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWritePartsSendsTheirConcatenation(t *testing.T) {
	client, server := newFixture(t).connect(t)
	var parts [][]byte
	for _, length := range []int{maxRecordBytes, 0, 5, 3 * maxRecordBytes, maxRecordBytes - 5, 2 * maxRecordBytes, 4096, 4096, 3 * bulkWriteBytes, 1} {
		part := make([]byte, length)
		rand.Read(part)
		parts = append(parts, part)
	}
	go func() {
		defer client.Close()
		assert.NoError(t, client.WriteParts(parts))
	}()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.True(t, bytes.Equal(slices.Concat(parts...), received))
	require.Error(t, client.WriteParts(parts), "the connection is closed")
}

func TestTryReadNeverWaitsAndLosesNoByte(t *testing.T) {
	client, server := newFixture(t).connect(t)
	sent, received := make([]byte, 8<<20), make([]byte, 8<<20)
	count, err := server.TryRead(received)
	require.NoError(t, err)
	require.Zero(t, count)
	rand.Read(sent)
	go func() {
		defer client.Close()
		assert.NoError(t, client.WriteParts([][]byte{sent}))
	}()
	for rest := received; len(rest) > 0; rest = rest[count:] {
		if count, err = server.TryRead(rest); count == 0 && err == nil {
			count, err = server.Read(rest[:1])
		}
		require.NoError(t, err)
	}
	require.True(t, bytes.Equal(sent, received))
	for err == nil {
		_, err = server.TryRead(received)
	}
	require.ErrorIs(t, err, io.EOF)
}
