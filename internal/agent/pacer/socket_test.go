package pacer

import (
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/testing/poll"
	"drainless/internal/testing/testnetwork"
)

func TestBacklogOmitsBytesThatWaitForTheStoreNode(t *testing.T) {
	const unsentBytes, inFlightBytes = 1 << 20, 4000
	getBacklog := func(info unix.TCPInfo) int {
		info.Notsent_bytes, info.Snd_mss = unsentBytes, 1448
		return getBacklogBytes(tcpInfo{TCPInfo: &info, unacknowledgedBytes: unsentBytes + inFlightBytes})
	}
	require.Equal(t, unsentBytes, getBacklog(unix.TCPInfo{Snd_wnd: 4 << 20}))
	require.Equal(t, unsentBytes, getBacklog(unix.TCPInfo{Snd_wnd: 4 << 20, Bytes_sent: 1 << 30}), "after the host's queue has refused packets")
	require.Zero(t, getBacklog(unix.TCPInfo{Snd_wnd: inFlightBytes}), "to a slow node")
	require.Zero(t, getBacklog(unix.TCPInfo{Snd_wnd: 4 << 20, Last_ack_recv: 1000}), "to an unreachable node")
}

func TestPacketsThatTheHostsQueueRefusedDoNotStayOutstanding(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a network namespace requires root")
	}
	runCommand := func(command *exec.Cmd) {
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	if !testnetwork.IsIsolated() {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		testnetwork.Isolate(command)
		runCommand(command)
		return
	}
	runCommand(exec.Command("ip", "link", "set", "lo", "up", "mtu", "1500"))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	socket, err := sender.SyscallConn()
	require.NoError(t, err)
	readStatus := New(1).NewFlow(1 << 30).AddSocket(socket).readStatus
	initialBytes := readStatus().AcknowledgedBytes

	// A limit of one byte refuses every packet, and each write tries the first one again.
	runCommand(exec.Command("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "1gbit", "burst", "1m", "limit", "1"))
	const writeCount, writeBytes = 8, 1000
	for range writeCount {
		_, err = sender.Write(make([]byte, writeBytes))
		require.NoError(t, err)
	}
	require.Positive(t, readStatus().OutstandingBytes)
	runCommand(exec.Command("tc", "qdisc", "delete", "dev", "lo", "root"))
	_, err = io.CopyN(io.Discard, receiver, writeCount*writeBytes)
	require.NoError(t, err)
	poll.UntilTimeout(t, time.Minute, time.Millisecond, "every byte is acknowledged", func() bool {
		return readStatus().AcknowledgedBytes == initialBytes+writeCount*writeBytes
	})
	require.Zero(t, readStatus().OutstandingBytes)
}
