package migration

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

func skipTurn(int) func() { return func() {} }

func encodeBlocks(t *testing.T, linkTime time.Duration, mayCompress bool, writes ...[]byte) (wire []byte, tryCount int) {
	w := blockWriter{
		beginTurn: func(int) func() { return func() { tryCount++ } },
		send: func(data []byte) (time.Duration, error) {
			wire = append(wire, data...)
			return linkTime, nil
		},
	}
	// In the bubble, compression takes no time.
	synctest.Test(t, func(t *testing.T) {
		for _, data := range writes {
			require.NoError(t, w.writeBlocks(data, mayCompress))
		}
	})
	decoded, err := decodeBlocks(wire)
	require.NoError(t, err)
	require.True(t, bytes.Equal(bytes.Join(writes, nil), decoded))
	return wire, tryCount
}

func decodeBlocks(wire []byte) ([]byte, error) {
	return io.ReadAll(&blockReader{source: bytes.NewReader(wire), beginTurn: skipTurn})
}

func createRandomBytes(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestBlocksKeepMixedData(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var writes [][]byte
	for range 60 {
		writes = append(writes, createRandomBytes(random.IntN(1<<random.IntN(23))), bytes.Repeat(createRandomBytes(7), random.IntN(1<<random.IntN(20))))
	}
	wire, _ := encodeBlocks(t, time.Second, true, writes...)
	require.Less(t, len(wire), sumLengths(writes))
}

func TestOnlyAWaitingChannelCompresses(t *testing.T) {
	first, text := []byte("first"), bytes.Repeat([]byte("page"), 1<<20)
	wire, _ := encodeBlocks(t, time.Second, true, first, text)
	require.Less(t, len(wire), len(text)/10)
	_, tryCount := encodeBlocks(t, 0, true, first, text)
	require.Zero(t, tryCount, "on a fast link")
	_, tryCount = encodeBlocks(t, time.Second, false, first, text)
	require.Zero(t, tryCount, "after the first round")
	_, tryCount = encodeBlocks(t, time.Second, true, first, createRandomBytes(128*maxDecodedBytes))
	require.InDelta(t, 6, tryCount, 2, "for incompressible data")
}

func TestInvalidBlocksAreRefused(t *testing.T) {
	newBlock := func(header int, payload []byte) []byte {
		return append(binary.LittleEndian.AppendUint32(nil, uint32(header)), payload...)
	}
	oversized := s2.Encode(nil, make([]byte, maxDecodedBytes+1))
	for _, test := range []struct {
		expected string
		wire     []byte
	}{
		{"unexpected EOF", []byte{1}},
		{"unexpected EOF", newBlock(5, []byte("page"))},
		{"unexpected EOF", newBlock(compressedFlag|5, nil)},
		{"block has", newBlock(compressedFlag|(maxDecodedBytes+1), nil)},
		{"block decodes to", newBlock(compressedFlag|len(oversized), oversized)},
		{"corrupt", newBlock(compressedFlag|4, []byte("page"))},
	} {
		_, err := decodeBlocks(test.wire)
		require.ErrorContains(t, err, test.expected)
	}
}
