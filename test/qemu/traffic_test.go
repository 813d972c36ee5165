//go:build qemu

package qemu

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"drainless/internal/testing/testnetwork"
)

const (
	connectionCount = 32
	// maxUnansweredCount slows a stream before a stalled test machine can overflow a tap's queue.
	maxUnansweredCount = 500
)

var (
	echoAddress      = netip.AddrPortFrom(testnetwork.GetGuestAddress(0), 7)
	broadcastAddress = netip.MustParseAddrPort("198.18.255.255:7")
)

// traffic is an outside client of the guest's echo server.
type traffic struct {
	t                  *testing.T
	group              errgroup.Group
	cancel             context.CancelFunc
	unicast, broadcast *datagramStream
}

func startTraffic(t *testing.T, network *testnetwork.Network) *traffic {
	ctx, cancel := context.WithCancel(t.Context())
	client := &traffic{t: t, cancel: cancel}
	for index := range connectionCount {
		var conn net.Conn
		waitUntil(t, "the guest accepts a connection", func() bool {
			return network.RunInClient(func() (err error) {
				conn, err = net.DialTimeout("tcp", echoAddress.String(), 5*time.Second)
				return err
			}) == nil
		})
		requestBytes := 100
		if index < 2 {
			requestBytes = 20_000 // These cross the taps unsegmented.
		}
		client.group.Go(func() error { return repeatRequests(ctx, conn, requestBytes) })
	}
	client.unicast = client.startStream(ctx, network, echoAddress, time.Millisecond)
	client.broadcast = client.startStream(ctx, network, broadcastAddress, 10*time.Millisecond)
	return client
}

func repeatRequests(ctx context.Context, conn net.Conn, requestBytes int) error {
	defer conn.Close()
	request, response := make([]byte, requestBytes), make([]byte, requestBytes)
	for ; ctx.Err() == nil; time.Sleep(connectionCount * time.Millisecond) {
		_, _ = rand.Read(request)
		_ = conn.SetDeadline(time.Now().Add(*waitTimeout)) // The write reports a closed connection.
		if _, err := conn.Write(request); err != nil {
			return err
		}
		if _, err := io.ReadFull(conn, response); err != nil {
			return err
		}
		if !bytes.Equal(request, response) {
			return errors.New("a response differs from its request")
		}
	}
	return nil
}

type datagramStream struct {
	mutex sync.Mutex
	// replyCounts is indexed by sequence number.
	replyCounts []int
	// answeredLength is the highest answered sequence number plus one.
	answeredLength int
}

func (c *traffic) startStream(ctx context.Context, network *testnetwork.Network, address netip.AddrPort, interval time.Duration) *datagramStream {
	var conn *net.UDPConn
	require.NoError(c.t, network.RunInClient(func() (err error) {
		conn, err = net.ListenUDP("udp4", nil)
		return err
	}))
	c.t.Cleanup(func() { conn.Close() })
	raw, err := conn.SyscallConn()
	require.NoError(c.t, err)
	require.NoError(c.t, raw.Control(func(descriptor uintptr) { enlargeReceiveBuffer(c.t, int(descriptor)) }))
	s := &datagramStream{}
	go func() {
		var reply [4]byte
		for _, err := conn.Read(reply[:]); err == nil; _, err = conn.Read(reply[:]) {
			sequence := int(binary.LittleEndian.Uint32(reply[:]))
			s.mutex.Lock()
			s.replyCounts[sequence]++
			s.answeredLength = max(s.answeredLength, sequence+1)
			s.mutex.Unlock()
		}
	}()
	c.group.Go(func() error {
		for sequence, ticks := 0, time.Tick(interval); ctx.Err() == nil; sequence++ {
			s.mutex.Lock()
			s.replyCounts = append(s.replyCounts, 0)
			s.mutex.Unlock()
			if _, err := conn.WriteToUDPAddrPort(binary.LittleEndian.AppendUint32(nil, uint32(sequence)), address); err != nil {
				return err
			}
			if sentCount, answeredLength := s.getProgress(); sentCount-answeredLength > maxUnansweredCount {
				time.Sleep(100 * time.Millisecond)
			}
			<-ticks
		}
		return nil
	})
	return s
}

func (s *datagramStream) getProgress() (sentCount, answeredLength int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.replyCounts), s.answeredLength
}

func (s *datagramStream) checkReplies() (lostSequences []int, duplicateCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for sequence, replyCount := range s.replyCounts {
		if duplicateCount += max(0, replyCount-1); replyCount == 0 {
			lostSequences = append(lostSequences, sequence)
		}
	}
	return lostSequences, duplicateCount
}

// waitForReply returns once the guest has answered a datagram that follows the call.
func (c *traffic) waitForReply() {
	c.t.Helper()
	sentCount, _ := c.unicast.getProgress()
	waitUntil(c.t, "the guest answers", func() bool {
		_, answeredLength := c.unicast.getProgress()
		return answeredLength > sentCount
	})
}

// stop requires that every connection gets its last response.
func (c *traffic) stop() {
	c.t.Helper()
	c.waitForReply()
	c.cancel()
	require.NoError(c.t, c.group.Wait())
	for _, stream := range []*datagramStream{c.unicast, c.broadcast} {
		waitUntil(c.t, "the last datagram is answered", func() bool {
			sentCount, answeredLength := stream.getProgress()
			return answeredLength == sentCount
		})
	}
}

func enlargeReceiveBuffer(t *testing.T, descriptor int) {
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20))
}

// watchSenders records which interfaces, of those created later, receive frames from
// macAddress. The result has one index for each change of the sender.
func watchSenders(t *testing.T, macAddress string) (listSenders func() []int) {
	address, err := net.ParseMAC(macAddress)
	require.NoError(t, err)
	fixedInterfaces, err := net.Interfaces()
	require.NoError(t, err)
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.ETH_P_ALL<<8)
	require.NoError(t, err)
	enlargeReceiveBuffer(t, descriptor)
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1))
	socket := os.NewFile(uintptr(descriptor), "packet socket")
	t.Cleanup(func() { socket.Close() })
	raw, err := socket.SyscallConn()
	require.NoError(t, err)
	var published atomic.Value
	published.Store([]int(nil))
	go func() {
		var senders []int
		var header [12]byte
		// It returns when the socket is closed.
		_ = raw.Read(func(descriptor uintptr) bool {
			for {
				_, origin, err := unix.Recvfrom(int(descriptor), header[:], 0)
				if err != nil {
					return false
				}
				index := origin.(*unix.SockaddrLinklayer).Ifindex
				if bytes.Equal(header[6:], address) && !slices.ContainsFunc(fixedInterfaces, func(fixed net.Interface) bool { return fixed.Index == index }) {
					senders = slices.Compact(append(senders, index))
					published.Store(slices.Clone(senders))
				}
			}
		})
	}()
	return func() []int { return published.Load().([]int) }
}
