package nbd

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const testSizeBytes = 1024

type fileDevice struct{ *os.File }

func (fileDevice) Size() int64 { return testSizeBytes }

func createDevice(t *testing.T) fileDevice {
	file, err := os.Create(filepath.Join(t.TempDir(), "device"))
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	return fileDevice{file}
}

func encodeMessages(t *testing.T, messages ...any) (encoded []byte) {
	for _, message := range messages {
		var err error
		encoded, err = binary.Append(encoded, binary.BigEndian, message)
		require.NoError(t, err)
	}
	return encoded
}

// exchangeRequests checks a handshake with an unknown option, and returns the replies to requests.
func exchangeRequests(t *testing.T, device Device, requests ...any) ([]byte, error) {
	input := encodeMessages(t, uint32(1), optionHeader{optionMagic, 8, 0}, optionHeader{optionMagic, optionGo, 6}, make([]byte, 6), encodeMessages(t, requests...))
	var output bytes.Buffer
	err := serveConnection(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(input), &output}, device)
	expected := encodeMessages(t, []byte("NBDMAGICIHAVEOPT\x00\x01"), optionReplyHeader{optionReplyMagic, 8, replyUnsupported, 0},
		optionReplyHeader{optionReplyMagic, optionGo, replyInfo, 12}, exportInfo{0, testSizeBytes, 1}, optionReplyHeader{optionReplyMagic, optionGo, replyAcknowledge, 0})
	require.Equal(t, expected, output.Next(len(expected)))
	return output.Bytes(), err
}

func TestReadReturnsWrittenBytes(t *testing.T) {
	replies, err := exchangeRequests(t, createDevice(t),
		requestHeader{Magic: requestMagic, Command: commandWrite, Cookie: 7, Offset: testSizeBytes - 4, Length: 4}, []byte("data"),
		requestHeader{Magic: requestMagic, Command: commandRead, Cookie: 8, Offset: testSizeBytes - 5, Length: 3},
		requestHeader{Magic: requestMagic, Command: commandDisconnect})
	require.NoError(t, err)
	require.Equal(t, encodeMessages(t, replyHeader{replyMagic, 0, 7}, replyHeader{replyMagic, 0, 8}, []byte("\x00da")), replies)
}

func TestInvalidRequestWritesNothingAndGetsNoReply(t *testing.T) {
	for expectedError, request := range map[string]requestHeader{
		"magic is 0x1":                {Magic: 1, Command: commandWrite, Length: 4},
		"4 bytes at offset 1021":      {Magic: requestMagic, Command: commandWrite, Offset: testSizeBytes - 3, Length: 4},
		"offset 18446744073709551615": {Magic: requestMagic, Command: commandWrite, Offset: math.MaxUint64, Length: 4},
		"4294967295 bytes":            {Magic: requestMagic, Command: commandRead, Length: math.MaxUint32},
		"command 3":                   {Magic: requestMagic, Command: 3},
		"unexpected EOF":              {Magic: requestMagic, Command: commandWrite, Length: 5},
	} {
		device := createDevice(t)
		replies, err := exchangeRequests(t, device, request, []byte("data"))
		require.ErrorContains(t, err, expectedError)
		require.Empty(t, replies)
		contents, err := io.ReadAll(device)
		require.NoError(t, err)
		require.Empty(t, contents)
	}
}

func TestFailedWriteGetsNoReply(t *testing.T) {
	device := createDevice(t)
	require.NoError(t, device.Close())
	replies, err := exchangeRequests(t, device, requestHeader{Magic: requestMagic, Command: commandWrite, Length: 4}, []byte("data"))
	require.ErrorIs(t, err, os.ErrClosed)
	require.Empty(t, replies)
}

func TestServeAcceptsReconnectsUntilItsContextEnds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sock")
	listener, err := net.Listen("unix", path)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	device := createDevice(t)
	var server sync.WaitGroup
	server.Go(func() { Serve(ctx, listener, device, slog.New(slog.DiscardHandler)) })
	connectClient := func() net.Conn {
		connection, err := net.Dial("unix", path)
		require.NoError(t, err)
		require.NoError(t, binary.Read(connection, binary.BigEndian, &greeting{}))
		return connection
	}
	require.NoError(t, connectClient().Close())
	defer connectClient().Close()
	cancel()
	server.Wait()
	require.NoFileExists(t, path)
}
