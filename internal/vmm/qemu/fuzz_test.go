package qemu

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/vmm"
)

func FuzzDecodeMessages(f *testing.F) {
	f.Add([]byte(`{"event":"STOP"}` + "\r\n" + `{"event":"MIGRATION","data":{"status":"completed"}}` + "\r\n" + `{"event":"MIGRATION_PASS","data":{"pass":2}}`))
	f.Add([]byte(`{"id":1,"error":{"desc":"refused"}}`))
	f.Fuzz(func(t *testing.T, input []byte) {
		events := newMigrationEvents()
		events.reset()
		err := decodeMessages(bytes.NewReader(input), func(message qmpMessage) { events.handleEvent(message.Event, message.Data, time.Time{}) })
		require.True(t, err == nil || len(input) >= maxQMPMessageBytes)
	})
}

func FuzzParseChunk(f *testing.F) {
	f.Add([]byte{chunkFormatVersion, chunkEnd})
	f.Add([]byte{chunkFormatVersion, chunkStream, 1})
	f.Add([]byte{chunkFormatVersion, chunkConsole, 1, 0, 0, 0, 0, 0, 0, 0, 'a'})
	f.Add([]byte{chunkFormatVersion, chunkConsole, 1})
	f.Add([]byte{chunkFormatVersion + 1, chunkEnd})
	f.Fuzz(func(t *testing.T, chunk []byte) {
		kind, payload, err := parseChunk(chunk)
		if err == nil {
			require.Equal(t, chunk, slices.Concat([]byte{chunkFormatVersion, kind}, payload))
			require.True(t, kind != chunkConsole || len(payload) >= 8)
		}
	})
}

// FuzzQMPOutput answers a command with any bytes, and exits. The command must
// return, and a RESUME event must never be missed.
func FuzzQMPOutput(f *testing.F) {
	f.Add([]byte(`{"id":1,"return":{"status":"active","ram":{"remaining":4096}}}`))
	f.Add([]byte(`{"id":1,"return":{"ram":-1}}` + "\n" + `{"id":1,"return":{}}` + "\n" + `{"id":1,"error":{}}`))
	f.Add([]byte(`{"event":"MIGRATION","data":[]}` + "\n" + `{"event":"STOP"}` + "\n" + `{"event":"STOP"}` + "\n" + `{"event":"RES`))
	f.Fuzz(func(t *testing.T, output []byte) {
		if len(output) >= maxQMPMessageBytes {
			t.Skip("TestDecodeMessagesSkipsFragmentsAndBoundsLines covers long lines")
		}
		i, q := newScriptedInstance(t)
		defer i.outgoing.stream.Load().Close()
		i.qmp.lastID = 0
		q.setExitOutput(string(output) + "\r\n" + `{"event": "RESUME"}` + "\r\n")
		_, _ = i.queryMigration(t.Context()) // Any result is valid.
		<-i.qmp.ended
		require.ErrorIs(t, i.qmp.endErr, vmm.ErrNotRunning)
		require.True(t, i.hasResumed.Load())
	})
}

// FuzzLoadChunks loads three chunks from a peer. QEMU must get exactly the stream
// chunks that precede the end, and the console log must stay bounded and readable.
func FuzzLoadChunks(f *testing.F) {
	stream, end := []byte{chunkFormatVersion, chunkStream, 1, 2}, []byte{chunkFormatVersion, chunkEnd}
	newConsoleChunk := func(endOffset uint64) []byte {
		return append(binary.LittleEndian.AppendUint64([]byte{chunkFormatVersion, chunkConsole}, endOffset), "text"...)
	}
	f.Add(stream, end, stream)
	f.Add(newConsoleChunk(4), newConsoleChunk(8), newConsoleChunk(1<<64-1))
	f.Add(newConsoleChunk(3), stream, end)
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		received := make(chan []byte)
		go func() {
			contents, _ := io.ReadAll(reader) // A failure shows in the comparison.
			received <- contents
		}()
		console := &consoleLog{path: filepath.Join(t.TempDir(), consoleFileName)}
		in := &incoming{instance: &instance{console: console}, stream: writer}
		var expected []byte
		for _, chunk := range [][]byte{first, second, third} {
			if hadEnded := in.hasEnded.Load(); in.loadChunk(chunk) == nil {
				require.False(t, hadEnded)
				if chunk[1] == chunkStream {
					expected = append(expected, chunk[chunkHeaderBytes:]...)
				}
			}
		}
		require.NoError(t, writer.Close())
		require.Equal(t, string(expected), string(<-received))

		reopened, err := openConsoleLog(console.path)
		require.NoError(t, err)
		text, endOffset := reopened.getTail(0)
		require.Equal(t, string(console.text), string(text))
		require.Equal(t, console.endOffset, endOffset)
		require.LessOrEqual(t, len(text), maxConsoleBytes)
	})
}
