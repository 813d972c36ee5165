package link

import (
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
)

func TestSilenceLastsWhileOnlyTheHostsPacketsArrive(t *testing.T) {
	t.Parallel()
	authority, f := pkitest.NewAuthority(t), &fixture{replyIDs: make(chan uint64, 1)}
	listener, err := transport.New(authority.Issue(pki.RoleStore, "store-0"), nil).WithProtocols(Protocol.ListNames()).Listen("127.0.0.1:0", pki.RoleHost)
	require.NoError(t, err)
	var server sync.WaitGroup
	server.Go(func() {
		if socket, err := listener.Accept(); err == nil {
			f.serveStore(Accept(socket))
		}
	})
	hostSockets := make(chan syscall.RawConn, 1)
	dialer := NewDialer(transport.New(authority.Issue(pki.RoleHost, "host-0"), nil).WithSocketControl(func(_, _ string, socket syscall.RawConn) error {
		select {
		case hostSockets <- socket:
		default:
		}
		return nil
	}), slog.New(slog.DiscardHandler))
	f.link = dialer.Dial("store-0", listener.Addr().String(), f)
	f.waitUntilConnected(t, true)
	conn := f.storeConn.Load()
	t.Cleanup(func() { dialer.Close(); listener.Close(); conn.Close(); server.Wait() })

	time.Sleep(3 * tickInterval)
	requestTime := time.Now()
	require.Eventually(t, func() bool {
		f.sendWrite(0, 1)
		<-f.replyIDs
		return time.Now().Add(-conn.GetSilence()).After(requestTime)
	}, testTimeout, tickInterval/4, "a link that works must show evidence")

	require.NoError(t, (<-hostSockets).Control(func(descriptor uintptr) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}))
	require.NoError(t, err)
	time.Sleep(3 * tickInterval)
	// The idle link has been cut for longer than the margin of GetSilence.
	laterTime := time.Now().Add(-5 * tickInterval / 2)
	conn.GetSilence()
	f.sendWrite(0, 1)
	for range 12 {
		time.Sleep(tickInterval / 4)
		if sampleTime, silence := time.Now(), conn.GetSilence(); f.isConnected.Load() {
			require.True(t, sampleTime.Add(-silence).Before(laterTime), "the silence is %s", silence)
		}
	}
	require.Eventually(t, func() bool { return conn.GetSilence() > 0 && conn.IsDeliveryStalled() }, testTimeout, tickInterval/4)
	conn.Close()
	require.GreaterOrEqual(t, conn.GetSilence(), 5*tickInterval, "the end of the connection is no evidence")
}

// recordedSocket returns info as the kernel's statistics.
type recordedSocket struct {
	transport.Conn
	info unix.TCPInfo
}

func (s recordedSocket) ReadTCPInfo() (*unix.TCPInfo, error) { return &s.info, nil }

func TestUnsentDataIsNoDelivery(t *testing.T) {
	var tracker deliveryTracker
	const idleDuration = 3 * time.Second
	idle := unix.TCPInfo{Bytes_acked: 1000, Last_data_sent: uint32(idleDuration.Milliseconds())}
	require.Equal(t, idleDuration, tracker.extendSilence(recordedSocket{info: idle}, 0))

	// Linux reports this while the node's own firewall drops the segment.
	refused := unix.TCPInfo{Bytes_acked: idle.Bytes_acked, Notsent_bytes: 80}
	require.GreaterOrEqual(t, tracker.extendSilence(recordedSocket{info: refused}, 0), idleDuration)
	require.True(t, tracker.isStalled)

	delivered := unix.TCPInfo{Bytes_acked: idle.Bytes_acked + uint64(refused.Notsent_bytes)}
	require.Zero(t, tracker.extendSilence(recordedSocket{info: delivered}, 0))
	require.False(t, tracker.isStalled)
}
