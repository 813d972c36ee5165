package qemu

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConsoleLogKeepsABoundedTailAcrossAgents(t *testing.T) {
	path := filepath.Join(t.TempDir(), consoleFileName)
	log, err := openConsoleLog(path)
	require.NoError(t, err)
	var written []byte
	for index := range 5 {
		text := bytes.Repeat([]byte{'\n', byte(index)}, maxConsoleBytes/4)
		written = append(written, text...)
		log.loadTail(text, uint64(len(written)))
	}
	log, err = openConsoleLog(path)
	require.NoError(t, err)
	text, endOffset := log.getTail(0)
	require.Equal(t, written[len(written)-maxConsoleBytes:], text)
	require.EqualValues(t, len(written), endOffset)
	text, _ = log.getTail(endOffset - 3)
	require.Equal(t, written[len(written)-3:], text)

	// Text after a gap replaces the log, so that offsets stay exact.
	log.loadTail([]byte("later"), endOffset+100)
	text, _ = log.getTail(0)
	require.Equal(t, "later", string(text))

	require.NoError(t, os.Truncate(path, 5))
	_, err = openConsoleLog(path)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(path, []byte("drainless console 2 end 0\n"), 0o600))
	_, err = openConsoleLog(path)
	require.ErrorContains(t, err, "format version 2, expected 1")
}

func TestConsoleLogKeepsItsEndWhenNoFileCanBeCreated(t *testing.T) {
	path := filepath.Join(t.TempDir(), consoleFileName)
	log, err := openConsoleLog(path)
	require.NoError(t, err)
	log.loadTail(nil, 0)
	require.NoError(t, os.Mkdir(path+".new", 0o700))
	for _, text := range []string{"OK", strings.Repeat("x", 2*pageBytes) + "end"} {
		require.NoError(t, log.collect(func() ([]byte, error) { return []byte(text), nil }))
		reopened, err := openConsoleLog(path)
		require.NoError(t, err)
		saved, endOffset := reopened.getTail(0)
		require.Equal(t, log.endOffset, endOffset)
		require.Greater(t, len(saved), min(len(text)-1, pageBytes/2))
		require.True(t, strings.HasSuffix(text, string(saved)))
	}
}

func TestConsoleOutputIsInTheFileOnceItHasLeftTheFIFO(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, consoleFileName)
	require.NoError(t, os.WriteFile(path, []byte("drainless console 1 end 100\nrelease "), 0o600))
	log, err := openConsoleLog(path)
	require.NoError(t, err)
	require.NoError(t, createSerialFIFOs(directory))
	i := &instance{directory: directory, console: log}
	i.serial, err = openSerialPort(directory)
	require.NoError(t, err)
	defer i.serial.output.Close()
	require.NoError(t, i.reserveFiles())
	_, err = i.serial.output.WriteString("output")
	require.NoError(t, err)
	requireSavedOnce := func(t require.TestingT) {
		reopened, err := openConsoleLog(path)
		require.NoError(t, err)
		text, endOffset := reopened.getTail(0)
		require.Equal(t, "release output", string(text))
		require.EqualValues(t, 106, endOffset)
	}

	log.mutex.Lock() // This holds the collection between its read and its save.
	result := make(chan error, 1)
	go func() { result <- i.collectConsole(t.Context()) }()
	require.EventuallyWithT(t, func(t *assert.CollectT) { requireSavedOnce(t) }, time.Minute, time.Millisecond)
	log.mutex.Unlock()
	require.NoError(t, <-result)
	requireSavedOnce(t)
}
