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
