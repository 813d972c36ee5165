//go:build qemu

package qemu

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestUnreadConsoleInputMovesWithTheGuest(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		// This kernel never reads its UART, which takes one byte.
		v := c.createFaultyVM("ring-outside-memory")
		text := strings.Repeat("input", 10)
		request := &apiv1.ControlGuestRequest{RequestId: 7, Name: v.name, Action: apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE, ConsoleInput: []byte(text)}
		status, err := c.Operator.ControlGuest(c.getContext(), request)
		require.NoError(t, err)
		require.Len(t, text, int(status.AcceptedInputBytes))
		v.migrate()
		v.migrate()
		fifo, err := os.OpenFile(filepath.Join(v.getDirectory(), "qemu.serial.in"), os.O_RDONLY|syscall.O_NONBLOCK, 0)
		require.NoError(t, err)
		defer fifo.Close()
		unread := make([]byte, len(text))
		count, err := syscall.Read(int(fifo.Fd()), unread)
		require.NoError(t, err)
		require.Equal(t, text[1:], string(unread[:count]))
	})
}

func TestConsoleRequestIsNotRepeatedAfterAColdStart(t *testing.T) {
	t.Parallel()
	v := startCluster(t).createFaultyVM("ring-in-rom")
	request := &apiv1.ControlGuestRequest{RequestId: 7, Name: v.name, Action: apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE, ConsoleInput: []byte("m")}
	// The guest echoes keys in order, so the echo of a later key shows that it has handled the request.
	countEchoesAfterRequest := func() int {
		status, err := v.Operator.ControlGuest(v.getContext(), request)
		require.NoError(t, err)
		require.EqualValues(t, 1, status.AcceptedInputBytes)
		v.sendKey("x")
		return strings.Count(v.runCommand("vm", "console", v.name), "<m>")
	}
	require.Equal(t, 1, countEchoesAfterRequest())
	v.migrate()
	require.Equal(t, 1, countEchoesAfterRequest())

	v.runCommand("vm", "stop", v.name, "--force")
	v.runCommand("vm", "start", v.name)
	v = &testVM{testCluster: v.testCluster, name: v.name}
	waitUntil(t, "the driver has started", func() bool { return strings.Contains(v.readConsole(), "driver ready") })
	require.Zero(t, countEchoesAfterRequest())
}
