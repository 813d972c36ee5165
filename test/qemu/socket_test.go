//go:build qemu

package qemu

import (
	"bufio"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// dialSocket connects to a socket in the working directory of the QEMU of directory.
func dialSocket(directory, name string) (net.Conn, error) {
	if pid, err := os.ReadFile(filepath.Join(directory, "qemu.pid")); err == nil {
		directory = filepath.Join("/proc", strings.TrimSpace(string(pid)), "cwd")
	}
	socket, err := net.Dial("unix", filepath.Join(directory, name))
	if err != nil {
		return nil, err
	}
	return socket, socket.SetDeadline(time.Now().Add(*waitTimeout))
}

// runInGuest runs a shell command in the guest of directory, and requires success.
func runInGuest(t *testing.T, directory, command string) string {
	t.Helper()
	socket, err := dialSocket(directory, "shell.sock")
	require.NoError(t, err)
	defer socket.Close()
	id := rand.Uint32()
	_, err = fmt.Fprintf(socket, "%d %s\n", id, command)
	require.NoError(t, err)
	var output strings.Builder
	for reader := bufio.NewReader(socket); ; {
		line, err := reader.ReadString('\n')
		require.NoError(t, err, "guest command %q, after %q", command, output.String())
		if status, isEnd := strings.CutPrefix(line, fmt.Sprintf("end %d ", id)); isEnd {
			require.Equal(t, "0\n", status, "guest command %q: %s", command, output.String())
			return strings.TrimSpace(output.String())
		} else if strings.HasSuffix(line, fmt.Sprintf("begin %d\n", id)) {
			output.Reset()
		} else {
			output.WriteString(line)
		}
	}
}

// monitor is the test's own QMP connection, independent of the agent's.
type monitor struct {
	socket  net.Conn
	decoder *json.Decoder
	// eventTimes has QEMU's timestamp of the latest event of each name.
	eventTimes map[string]time.Time
}

type monitorMessage struct {
	Return, Error json.RawMessage
	Event         string
	Data          struct{ Status string }
	Timestamp     struct{ Seconds, Microseconds int64 }
}

func dialMonitor(directory string) (*monitor, error) {
	socket, err := dialSocket(directory, "test.sock")
	if err != nil {
		return nil, err
	}
	m := &monitor{socket: socket, decoder: json.NewDecoder(socket), eventTimes: map[string]time.Time{}}
	if err := m.execute("qmp_capabilities", "{}", nil); err != nil {
		socket.Close()
		return nil, err
	}
	return m, nil
}

func (m *monitor) readMessage() (message monitorMessage, err error) {
	if err = m.decoder.Decode(&message); message.Event != "" {
		m.eventTimes[message.Event] = time.Unix(message.Timestamp.Seconds, 1000*message.Timestamp.Microseconds)
	}
	return message, err
}

func (m *monitor) execute(command, arguments string, result any) error {
	if _, err := fmt.Fprintf(m.socket, `{"execute":%q,"arguments":%s}`, command, arguments); err != nil {
		return err
	}
	for {
		switch message, err := m.readMessage(); {
		case err != nil:
			return err
		case message.Error != nil:
			return fmt.Errorf("%s: %s", command, message.Error)
		case message.Return != nil && result != nil:
			return json.Unmarshal(message.Return, result)
		case message.Return != nil:
			return nil
		}
	}
}

func (m *monitor) getMigrationStatus(t *testing.T) string {
	var migration struct{ Status string }
	require.NoError(t, m.execute("query-migrate", "{}", &migration))
	return migration.Status
}

// isInPrecopy reports whether an outgoing migration is active, and has sent 1 MiB.
func (m *monitor) isInPrecopy(t *testing.T) bool {
	var migration struct {
		Status string
		RAM    struct{ Transferred int }
	}
	require.NoError(t, m.execute("query-migrate", "{}", &migration))
	return migration.Status == "active" && migration.RAM.Transferred >= 1<<20
}

func (m *monitor) waitForEvent(t *testing.T, name string) time.Time {
	t.Helper()
	for m.eventTimes[name].IsZero() {
		_, err := m.readMessage()
		require.NoError(t, err, "wait for the event %s", name)
	}
	return m.eventTimes[name]
}

// isGuestRunning reports whether the QEMU of directory says within a second that
// its vCPUs run. One in the final phase of a migration does not answer.
func isGuestRunning(directory string) bool {
	answer := make(chan bool, 1)
	go func() {
		var status struct{ Running bool }
		if m, err := dialMonitor(directory); err == nil {
			_ = m.execute("query-status", "{}", &status)
			m.socket.Close()
		}
		answer <- status.Running
	}()
	select {
	case isRunning := <-answer:
		return isRunning
	case <-time.After(time.Second):
		return false
	}
}
