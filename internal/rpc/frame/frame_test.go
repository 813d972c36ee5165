package frame

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// unevenReader returns random amounts of data, and timeouts in between.
type unevenReader struct {
	data   []byte
	random *rand.Rand
}

func (r *unevenReader) Read(destination []byte) (int, error) {
	if len(r.data) == 0 {
		return 0, io.EOF
	}
	if r.random.IntN(4) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	count := copy(destination, r.data[:min(len(r.data), 1<<r.random.IntN(20))])
	r.data = r.data[count:]
	return count, nil
}

type countingWriter struct {
	bytes.Buffer
	writeCount int
	err        error
}

func (w *countingWriter) Write(data []byte) (int, error) {
	if w.writeCount++; w.err != nil {
		return 0, w.err
	}
	return w.Buffer.Write(data)
}

func TestFramesSurviveAnySegmentation(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		var stream bytes.Buffer
		writer := NewWriter(&stream)
		expected := make([][]byte, 100)
		for index := range expected {
			payload := make([]byte, random.IntN(1<<random.IntN(21)))
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(payload)
			split := random.IntN(len(payload) + 1)
			require.NoError(t, writer.Write(byte(index), payload[:split], nil, payload[split:]))
			expected[index] = payload
		}
		require.NoError(t, writer.Flush())

		reader := NewReader(&unevenReader{stream.Bytes(), random}, 1<<20)
		var batch [][]byte
		for index := 0; index < len(expected); {
			kind, payload, err := reader.Next()
			if errors.Is(err, os.ErrDeadlineExceeded) {
				continue
			}
			require.NoError(t, err)
			require.Equal(t, byte(index), kind)
			index++
			// Payloads are compared only at the end of a batch, until which they must stay valid.
			if batch = append(batch, payload); !reader.HasBuffered() {
				for offset, payload := range batch {
					require.True(t, bytes.Equal(expected[index-len(batch)+offset], payload))
				}
				batch = nil
			}
		}
		_, _, err := reader.Next()
		require.Equal(t, io.EOF, err)
	}
}

func TestWriterBatchesAndKeepsItsError(t *testing.T) {
	var destination countingWriter
	writer := NewWriter(&destination)
	for range 3 * batchBytes / 2 / 4096 {
		require.NoError(t, writer.Write(1, make([]byte, 4096)))
	}
	require.NoError(t, writer.Flush())
	require.Equal(t, 2, destination.writeCount)
	require.Nil(t, writer.pending)

	destination.err = io.ErrClosedPipe
	require.ErrorIs(t, writer.Write(1, make([]byte, 4*batchBytes)), io.ErrClosedPipe)
	require.ErrorIs(t, writer.Write(1), io.ErrClosedPipe)
	require.ErrorIs(t, writer.Flush(), io.ErrClosedPipe)
	require.Equal(t, 3, destination.writeCount)
}

func TestReaderBufferShrinksWhenIdle(t *testing.T) {
	var stream bytes.Buffer
	writer, reader := NewWriter(&stream), NewReader(&stream, 1<<20)
	for _, length := range []int{1 << 20, 10, 10} {
		require.NoError(t, errors.Join(writer.Write(1, make([]byte, length)), writer.Flush()))
		_, payload, err := reader.Next()
		require.NoError(t, err)
		require.Len(t, payload, length)
	}
	require.Equal(t, minReadBytes, cap(reader.storage.Bytes))
}

func TestMalformedStreamsAreRefused(t *testing.T) {
	for expected, stream := range map[string][]byte{
		"has 4294967295 bytes, expected at most 100": {0xff, 0xff, 0xff, 0xff, 1},
		"unexpected EOF": {3, 0, 0, 0, 1},
	} {
		_, _, err := NewReader(bytes.NewReader(stream), 100).Next()
		require.ErrorContains(t, err, expected)
	}
}

func TestPreambleRefusesOtherProtocolsAndVersions(t *testing.T) {
	var stream bytes.Buffer
	writer := NewWriter(&stream)
	require.NoError(t, errors.Join(writer.WritePreamble("store", 2), writer.Flush()))
	readPreamble := func(data []byte, protocol string, version uint32) error {
		return NewReader(bytes.NewReader(data), 1<<30).ReadPreamble(protocol, version)
	}
	require.NoError(t, readPreamble(stream.Bytes(), "store", 2))
	require.ErrorContains(t, readPreamble(stream.Bytes(), "store", 1), `version 2 of protocol "store", expected version 1`)
	require.ErrorContains(t, readPreamble(stream.Bytes(), "handoff", 2), `protocol "store", expected "handoff"`)
	require.ErrorContains(t, readPreamble([]byte("GET / HTTP/1.1\r\n"), "store", 2), "expected at most 64")
	require.ErrorContains(t, readPreamble([]byte{0, 0, 0, 0, 0}, "store", 2), "expected the preamble")
}

func FuzzReader(f *testing.F) {
	f.Add([]byte{2, 0, 0, 0, 1, 'a', 'b', 0, 0, 0, 0, 9})
	f.Add([]byte{5, 0, 0, 0, 0, 1, 0, 0, 0, 'p'})
	f.Fuzz(func(t *testing.T, stream []byte) {
		_ = NewReader(bytes.NewReader(stream), 1024).ReadPreamble("p", 1)
		var encoded bytes.Buffer
		reader, writer := NewReader(bytes.NewReader(stream), 1024), NewWriter(&encoded)
		kind, payload, err := reader.Next()
		for ; err == nil; kind, payload, err = reader.Next() {
			require.NoError(t, writer.Write(kind, payload))
		}
		require.NoError(t, writer.Flush())
		require.True(t, bytes.HasPrefix(stream, encoded.Bytes()))
		require.Equal(t, errors.Is(err, io.EOF), encoded.Len() == len(stream))
	})
}
