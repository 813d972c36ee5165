package qemu

import (
	"bytes"
	"encoding/json"
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/vmm"
)

// scriptedQEMU answers QMP commands as a QEMU that has stopped its guest
// itself and completed the migration.
type scriptedQEMU struct {
	mutex            sync.Mutex
	status, runState string
	remainingBytes   uint64
	// changes has the commands that are not queries.
	changes []string
	// exitOutput, if not nil, is what QEMU writes at its next command before it exits.
	exitOutput *string
	// events has the event, or nil, that precedes each of the next replies.
	events []object
	// diskSockets and diskDevices are the results of query-chardev and qom-list.
	diskSockets, diskDevices []object
}

func (q *scriptedQEMU) takeEvent() (event object) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.events) > 0 {
		event, q.events = q.events[0], q.events[1:]
	}
	return event
}

func (q *scriptedQEMU) setExitOutput(output string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.exitOutput = &output
}

func (q *scriptedQEMU) getExitOutput() *string {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.exitOutput
}

func (q *scriptedQEMU) getChanges() []string {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.changes)
}

func (q *scriptedQEMU) runCommand(command string) any {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch command {
	case "query-status":
		return object{"status": q.runState}
	case "query-migrate":
		return object{"status": q.status, "ram": object{"remaining": q.remainingBytes}}
	case "query-chardev":
		return q.diskSockets
	case "qom-list":
		return q.diskDevices
	case "migrate_cancel":
		q.status, q.runState = statusCancelled, "running"
	}
	q.changes = append(q.changes, command)
	if command == "human-monitor-command" {
		return "portw[0x0604] = 0x0401" // The guest has selected suspendSleepType.
	}
	return object{}
}

func newScriptedInstance(t *testing.T) (*instance, *scriptedQEMU) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	local, remote := os.NewFile(uintptr(descriptors[0]), "local"), os.NewFile(uintptr(descriptors[1]), "remote")
	defer local.Close()
	socket, err := net.FileConn(local)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	q := &scriptedQEMU{status: statusCompleted, runState: runStatePostMigrate}
	go func() {
		defer remote.Close()
		var request struct {
			Execute string
			ID      uint64
		}
		for decoder := json.NewDecoder(remote); decoder.Decode(&request) == nil; {
			if output := q.getExitOutput(); output != nil {
				_, _ = remote.WriteString(*output)
				return
			}
			if event := q.takeEvent(); event != nil {
				_ = json.NewEncoder(remote).Encode(event)
			}
			_ = json.NewEncoder(remote).Encode(object{"id": request.ID, "return": q.runCommand(request.Execute)})
		}
	}()
	i := &instance{directory: t.TempDir(), qmp: newQMPClient(socket.(*net.UnixConn)), migration: newMigrationEvents(), guestState: newGuestState()}
	i.output, err = openOutputLog(i.directory)
	require.NoError(t, err)
	t.Cleanup(func() { i.output.fifo.Close() })
	go i.qmp.readMessages(i.handleEvent)
	i.outgoing, err = createOutgoing(t.Context(), i, nil)
	require.NoError(t, err)
	i.handleEvent("STOP", nil, time.Time{})
	<-i.outgoing.Paused()
	return i, q
}

func TestOnlyResumeRunsAGuestAfterPause(t *testing.T) {
	i, q := newScriptedInstance(t)
	require.NoError(t, i.Pause(t.Context()))
	require.NoError(t, i.EndMigration(t.Context()))
	require.Empty(t, q.getChanges())
	require.NoError(t, i.Resume(t.Context()))
	require.Equal(t, []string{"cont"}, q.getChanges())
}

func TestCloseUndoesAPauseThatOnlyQEMUAskedFor(t *testing.T) {
	i, q := newScriptedInstance(t)
	require.NoError(t, i.EndMigration(t.Context()))
	require.Equal(t, []string{"cont"}, q.getChanges())
}

// QEMU holds its global lock while it writes, so no QMP command may precede the relay.
func TestLastStateIsRelayedBeforeSendFinal(t *testing.T) {
	i, _ := newScriptedInstance(t)
	require.NoError(t, i.EndMigration(t.Context()))
	var relayed []byte
	o, err := createOutgoing(t.Context(), i, func(parts ...[]byte) error {
		relayed = append(relayed, parts[1]...)
		return nil
	})
	require.NoError(t, err)
	defer o.stream.Load().Close()
	remote, err := os.OpenFile(o.stream.Load().Name(), os.O_RDWR, 0)
	require.NoError(t, err)
	defer remote.Close()
	i.handleEvent("STOP", nil, time.Time{})
	state := bytes.Repeat([]byte("state"), streamBufferBytes)
	_, err = remote.Write(state)
	require.NoError(t, err)
	i.handleEvent("MIGRATION", []byte(`{"status":"completed"}`), time.Time{})
	<-o.relayed
	require.NoError(t, o.relayErr)
	require.True(t, bytes.Equal(state, relayed))
}

func TestIncompleteCopyNeverGetsCont(t *testing.T) {
	i, q := newScriptedInstance(t)
	i.isIncomplete, i.incoming = true, &incoming{instance: i}
	require.ErrorIs(t, i.Resume(t.Context()), vmm.ErrIncomplete)
	require.ErrorContains(t, i.incoming.finish(t.Context()), "has not ended")
	require.Empty(t, q.getChanges())
}

func TestOnlyAnExitBeforeTheResumeEventProvesThatTheGuestNeverRan(t *testing.T) {
	for output, expectedNeverRan := range map[string]bool{"": true, `{"event": "RESUME"}` + "\r\n": false} {
		i, q := newScriptedInstance(t)
		i.outgoing = nil
		q.setExitOutput(output)
		for range 2 { // The second call fails in its write.
			err := i.Resume(t.Context())
			require.ErrorIs(t, err, vmm.ErrNotRunning)
			require.Equal(t, expectedNeverRan, errors.Is(err, vmm.ErrNeverRan))
		}
	}
}

func TestDecodeMessagesSkipsFragmentsAndBoundsLines(t *testing.T) {
	var ids []uint64
	collect := func(message qmpMessage) { ids = append(ids, message.ID) }
	require.NoError(t, decodeMessages(strings.NewReader("1}\r\n{\"id\": 2}\r\n{\"id\": 3"), collect))
	require.Equal(t, []uint64{2}, ids)
	require.Error(t, decodeMessages(bytes.NewReader(make([]byte, maxQMPMessageBytes+1)), collect))
}

func TestStopStartsAtTheLastSyncBeforeTheStopEvent(t *testing.T) {
	for sequence, expectedIndex := range map[string]int64{"1 2 3 STOP 4": 2, "1 STOP 2": 0, "0 STOP": 1} {
		events := newMigrationEvents()
		events.reset()
		for index, word := range strings.Fields(sequence) {
			name := "MIGRATION_PASS"
			if word == "STOP" {
				name = word
			}
			events.handleEvent(name, []byte(`{"pass": `+word+`}`), time.Unix(int64(index), 0))
		}
		require.Equal(t, expectedIndex, events.getStopStartTime().Unix(), sequence)
	}
}
