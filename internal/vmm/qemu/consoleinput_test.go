package qemu

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newConsoleInstance returns a new agent's instance of a running guest whose input is fifo.
func newConsoleInstance(t *testing.T, fifo *os.File) (*instance, *scriptedQEMU) {
	i, q := newScriptedInstance(t)
	i.outgoing, i.serial = nil, &serialPort{input: newConsoleInput(fifo.Name())}
	q.setRunState(runStateRunning)
	i.handleEvent("RESUME", nil, time.Time{})
	return i, q
}

func (q *scriptedQEMU) setRunState(runState string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.runState = runState
}

func createInputFIFO(t *testing.T) *os.File {
	fifo, err := openFIFO(filepath.Join(t.TempDir(), serialFilePrefix+".in"))
	require.NoError(t, err)
	t.Cleanup(func() { fifo.Close() })
	return fifo
}

func requireAcceptedBytes(t *testing.T, i *instance, requestID uint64, text string, expectedBytes int) {
	t.Helper()
	acceptedBytes, err := i.writeConsole(t.Context(), requestID, []byte(text))
	require.NoError(t, err)
	require.Equal(t, expectedBytes, acceptedBytes)
}

func readInput(t *testing.T, fifo *os.File, maxBytes int) string {
	text := make([]byte, maxBytes)
	count, err := readAvailable(fifo, text)
	require.NoError(t, err)
	return string(text[:count])
}

// QEMU blocks in its read if the agent has taken back the bytes that it has polled.
func TestUnreadConsoleInputStaysInTheFIFO(t *testing.T) {
	fifo := createInputFIFO(t)
	i, _ := newConsoleInstance(t, fifo)
	requireAcceptedBytes(t, i, 1, "first", 5)
	requireAcceptedBytes(t, i, 2, "second", 0)
	require.Equal(t, "first", readInput(t, fifo, 100))
	requireAcceptedBytes(t, i, 2, "second", 0)
	requireAcceptedBytes(t, i, 3, string(make([]byte, 1000)), maxPendingInputBytes)
	require.Len(t, readInput(t, fifo, 1000), maxPendingInputBytes)
}

func TestNextAgentWritesRepeatedConsoleInputOnce(t *testing.T) {
	fifo := createInputFIFO(t)
	first, _ := newConsoleInstance(t, fifo)
	requireAcceptedBytes(t, first, 1, "once", 4)
	require.Equal(t, "once", readInput(t, fifo, 100))

	second, _ := newConsoleInstance(t, fifo)
	requireAcceptedBytes(t, second, 1, "once", 4)
	require.Empty(t, readInput(t, fifo, 100))

	// This agent crashes between the save and the write.
	unwritten := inputRequest{id: 2, acceptedBytes: 5}
	require.NoError(t, os.Chtimes(fifo.Name(), time.Time{}, unwritten.getMarkerTime()))
	require.NoError(t, second.serial.input.log.addRequests(unwritten))
	third, _ := newConsoleInstance(t, fifo)
	requireAcceptedBytes(t, third, 1, "once", 4)
	requireAcceptedBytes(t, third, 2, "later", 5)
	require.Equal(t, "later", readInput(t, fifo, 100))
}

func TestConsoleInputThatQEMUReadsAroundItsStopFailsTheAttempt(t *testing.T) {
	fifo := createInputFIFO(t)
	i, q := newConsoleInstance(t, fifo)
	requireAcceptedBytes(t, i, 1, "abcd", 4)
	require.Equal(t, "a", readInput(t, fifo, 1))
	require.NoError(t, i.confirmInput(t.Context(), false))
	text, err := i.serial.input.peekPendingInput()
	require.NoError(t, err)
	require.Equal(t, "bcd", string(text))

	q.setRunState(runStatePostMigrate)
	require.Equal(t, "b", readInput(t, fifo, 1))
	require.NoError(t, i.confirmInput(t.Context(), false))
	_, err = i.serial.input.peekPendingInput()
	require.ErrorIs(t, err, errInputInDoubt)
	require.Equal(t, "cd", readInput(t, fifo, 100))
}

func TestGuestThatIsAdoptedWhileSuspendedTakesInputAfterItsWakeUp(t *testing.T) {
	i, q := newScriptedInstance(t)
	require.NoError(t, i.EndMigration(t.Context()))
	i.isStopped.Store(false)
	q.mutex.Lock()
	q.runState = runStateSuspended
	q.mutex.Unlock()
	discarded := make(chan struct{})
	close(discarded)
	require.NoError(t, i.takeOverProcess(t.Context(), discarded))
	i.handleEvent("WAKEUP", nil, time.Time{})
	require.True(t, i.canTakeInput(t.Context()))
	require.False(t, i.ForbidFirstStep())
}
