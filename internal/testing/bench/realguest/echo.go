package realguest

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/clock"
)

const (
	requestBytes = 100
	// replyTimeout is how long a request or a datagram may stay unanswered.
	replyTimeout       = 30 * time.Second
	receiveBufferBytes = 8 << 20
)

// echoWorkload is a verified disk load, with a connection pool, a datagram stream and a heartbeat.
type echoWorkload struct {
	Config
	startTime time.Time
	// stopSending lets the senders end once they have their replies. closeSockets also ends the receivers.
	stopSending, closeSockets context.CancelFunc
	senders, receivers        sync.WaitGroup
	requestCount              atomic.Uint64

	// mutex guards recorded, to which each goroutine adds as it ends.
	mutex    sync.Mutex
	recorded recording
}

func (echo *echoWorkload) prepare(ctx context.Context) error {
	return echo.runCommand(ctx, nil, "fill-memory")
}

func (echo *echoWorkload) start(ctx, lifetime context.Context) error {
	group := echo.Group
	if err := echo.runCommand(ctx, nil, "start-memory-writes", group.DirtyBytesPerSecond); err != nil {
		return err
	}
	if !group.IsIdle {
		if err := echo.runCommand(ctx, nil, "start-disk-load", group.DiskCount, group.QueueCount, group.QueueDepth, group.IOPS, group.ReadRatio, echo.Seed); err != nil {
			return err
		}
	}
	var sending context.Context
	lifetime, echo.closeSockets = context.WithCancel(lifetime)
	sending, echo.stopSending = context.WithCancel(lifetime)
	if err := echo.startHeartbeat(ctx, lifetime); err != nil {
		return err
	}
	var connections []net.Conn
	for _, protocol := range append([]string{"udp4"}, slices.Repeat([]string{"tcp4"}, group.Client.ConnectionCount)...) {
		connection, err := echo.openConnection(ctx, lifetime, protocol)
		if err != nil {
			return err
		}
		connections = append(connections, connection)
	}
	echo.startTime = time.Now()
	if group.Client.DatagramRate > 0 {
		echo.senders.Go(func() { echo.exchangeDatagrams(sending, connections[0]) })
	}
	for _, connection := range connections[1:] {
		echo.senders.Go(func() {
			for err := error(nil); err == nil; connection, err = echo.openConnection(sending, lifetime, "tcp4") {
				echo.exchangeRequests(sending, connection.(*net.TCPConn))
			}
		})
	}
	return nil
}

func (echo *echoWorkload) startHeartbeat(ctx, lifetime context.Context) error {
	var socket *net.UDPConn
	if err := echo.RunInClient(func() (err error) {
		socket, err = net.ListenUDP("udp4", nil)
		return err
	}); err != nil {
		return err
	}
	context.AfterFunc(lifetime, func() { socket.Close() })
	if err := echo.runCommand(ctx, nil, "start-heartbeat", socket.LocalAddr().(*net.UDPAddr).Port, echo.Group.Client.Heartbeat.Nanoseconds()); err != nil {
		return err
	}
	echo.receivers.Go(func() { echo.receiveHeartbeats(socket) })
	return nil
}

func (echo *echoWorkload) openConnection(ctx, lifetime context.Context, protocol string) (net.Conn, error) {
	connection, err := echo.dialGuest(ctx, protocol, echoPort)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(lifetime, func() { connection.Close() })
	if datagrams, isUDP := connection.(*net.UDPConn); isUDP {
		err = datagrams.SetReadBuffer(receiveBufferBytes)
	}
	return connection, err
}

func (echo *echoWorkload) addRecording(other recording) {
	echo.mutex.Lock()
	defer echo.mutex.Unlock()
	echo.recorded.counts.add(other.counts)
	echo.recorded.gaps = append(echo.recorded.gaps, other.gaps...)
	echo.recorded.completedCounts = append(echo.recorded.completedCounts, other.completedCounts...)
	echo.recorded.requests = append(echo.recorded.requests, other.requests...)
}

func (echo *echoWorkload) getDueTime(index uint64, rate float64) time.Time {
	return echo.startTime.Add(time.Duration(float64(index) / rate * float64(time.Second)))
}

func (echo *echoWorkload) receiveHeartbeats(connection net.Conn) {
	var recorded recording
	var buffer [8]byte
	for lastTime, err := time.Now(), error(nil); err == nil; {
		_, err = connection.Read(buffer[:])
		now := time.Now()
		recorded.completedCounts = append(recorded.completedCounts, binary.LittleEndian.Uint64(buffer[:]))
		recorded.gaps, lastTime = append(recorded.gaps, sample{lastTime.UnixNano(), now.Sub(lastTime)}), now
	}
	echo.addRecording(recorded)
}

// exchangeRequests serves the pool's next request, again and again, until ctx ends or the
// connection fails. Latency counts from the due time, so it includes a wait for a free connection.
func (echo *echoWorkload) exchangeRequests(ctx context.Context, connection *net.TCPConn) {
	defer connection.Close()
	var recorded recording
	for recorded.counts.ResetCount == 0 {
		index := echo.requestCount.Add(1)
		dueTime := echo.getDueTime(index, echo.Group.Client.RequestRate)
		if clock.Sleep(ctx, time.Until(dueTime)) != nil || ctx.Err() != nil {
			break
		}
		if !exchangeRequest(connection, index) {
			recorded.counts.ResetCount++
		}
		recorded.requests = append(recorded.requests, sample{dueTime.UnixNano(), time.Since(dueTime)})
	}
	// These calls fail only if the session was closed, and then nobody reads the counts.
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				recorded.counts.RetransmissionCount, recorded.counts.RetransmissionTimeoutCount = uint64(info.Total_retrans), uint64(info.Total_rto)
			}
		})
	}
	echo.addRecording(recorded)
}

func exchangeRequest(connection net.Conn, index uint64) (isEchoed bool) {
	var request, reply [requestBytes]byte
	binary.LittleEndian.PutUint64(request[:], index)
	_ = connection.SetDeadline(time.Now().Add(replyTimeout)) // Write reports a closed connection.
	if _, err := connection.Write(request[:]); err != nil {
		return false
	}
	_, err := io.ReadFull(connection, reply[:])
	return err == nil && reply == request
}

// exchangeDatagrams sends numbered datagrams until ctx ends, and counts their echoes.
func (echo *echoWorkload) exchangeDatagrams(ctx context.Context, connection net.Conn) {
	// The echo of endMarker follows all other echoes.
	const endMarker = math.MaxUint64
	var sentCount atomic.Uint64
	var echoCounts []uint32
	receiving, stopReceiving := context.WithCancel(context.Background())
	go func() {
		defer stopReceiving()
		var reply [8]byte
		for {
			_, err := connection.Read(reply[:])
			index := binary.LittleEndian.Uint64(reply[:])
			if errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) || index == endMarker {
				return
			}
			if err == nil && index < sentCount.Load() {
				echoCounts = append(echoCounts, make([]uint32, max(0, int(index)+1-len(echoCounts)))...)
				echoCounts[index]++
			}
		}
	}()
	// A datagram that cannot be sent counts as lost.
	sendDatagram := func(index uint64) { _, _ = connection.Write(binary.LittleEndian.AppendUint64(nil, index)) }
	for ctx.Err() == nil && clock.Sleep(ctx, time.Until(echo.getDueTime(sentCount.Load(), echo.Group.Client.DatagramRate))) == nil {
		sendDatagram(sentCount.Add(1) - 1)
	}
	_ = connection.SetReadDeadline(time.Now().Add(replyTimeout)) // Read reports a closed connection.
	for clock.Sleep(receiving, retryDelay) == nil {
		sendDatagram(endMarker)
	}
	counts := Counts{DatagramCount: sentCount.Load(), LostDatagramCount: sentCount.Load()}
	for _, echoCount := range echoCounts {
		if echoCount > 0 {
			counts.LostDatagramCount--
			counts.DuplicateDatagramCount += uint64(echoCount - 1)
		}
	}
	echo.addRecording(recording{counts: counts})
}

func (echo *echoWorkload) finish(ctx context.Context) (*recording, Checks, error) {
	defer context.AfterFunc(ctx, echo.closeSockets)()
	echo.stopSending()
	echo.senders.Wait()
	echo.closeSockets()
	echo.receivers.Wait()
	var reply struct {
		Checks
		Counts
	}
	err := echo.runCommand(ctx, &reply, "finish-load")
	echo.addRecording(recording{counts: reply.Counts})
	return &echo.recorded, reply.Checks, err
}
