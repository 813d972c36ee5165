// Package presence shows, without an agent, that guests of a host still run. It uses the UDP port with the
// number of the handoff port. An answer can only make a controller refuse `host confirm-down`, so it is not authenticated.
package presence

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/clock"
)

const (
	// The answer is the shorter one, and is no query, so a forged source gains nothing.
	queryPrefix, answerPrefix = "drainless presence of ", "drainless runs "
	maxDatagramBytes          = 512
	queryCount, queryInterval = 5, 300 * time.Millisecond
	// maxRefusalCount gives a launcher time to listen after the exit of its agent.
	maxRefusalCount = 2
)

// Listen shares address with the other processes of this user that answer for the host.
func Listen(ctx context.Context, address string) (*net.UDPConn, error) {
	config := net.ListenConfig{Control: func(network, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(descriptor uintptr) {
			enableOption := func(level, option int) { err = errors.Join(err, unix.SetsockoptInt(int(descriptor), level, option, 1)) }
			enableOption(unix.SOL_SOCKET, unix.SO_REUSEPORT)
			enableOption(unix.SOL_IP, unix.IP_RECVORIGDSTADDR) // An IPv6 socket receives IPv4 too.
			if network == "udp6" {
				enableOption(unix.SOL_IPV6, unix.IPV6_RECVORIGDSTADDR)
			}
		})
		return errors.Join(controlErr, err)
	}}
	socket, err := config.ListenPacket(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	return socket.(*net.UDPConn), nil
}

// AnswerQueries returns once socket is closed.
func AnswerQueries(socket *net.UDPConn, hostName string) {
	datagram, control := make([]byte, maxDatagramBytes), make([]byte, unix.CmsgSpace(unix.SizeofSockaddrInet6))
	for {
		length, controlBytes, _, source, err := socket.ReadMsgUDP(datagram, control)
		if err != nil {
			return
		}
		if string(datagram[:length]) == queryPrefix+hostName {
			_, _, _ = socket.WriteMsgUDP([]byte(answerPrefix+hostName), buildAnswerControl(control[:controlBytes]), source) // The query is repeated.
		}
	}
}

// buildAnswerControl makes the query's destination the answer's source. A socket on all addresses would
// otherwise use the source of its route, which Probe and a stateful firewall discard.
func buildAnswerControl(queryControl []byte) []byte {
	messages, _ := unix.ParseSocketControlMessage(queryControl) // The kernel has written them.
	for _, message := range messages {
		destination, _ := unix.ParseOrigDstAddr(&message) // It is nil for any other message.
		switch destination := destination.(type) {
		case *unix.SockaddrInet4:
			return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: destination.Addr})
		case *unix.SockaddrInet6:
			return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: destination.Addr})
		}
	}
	return nil
}

// Probe reports whether a process at address answers for the host within 1.5 s.
// It queries each IP address of a DNS name, since a handoff connects to whichever one accepts.
func Probe(ctx context.Context, address, hostName string) bool {
	ctx, cancel := context.WithTimeout(ctx, queryCount*queryInterval)
	defer cancel()
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return false
	}
	ipAddresses, _ := net.DefaultResolver.LookupHost(ctx, name) // Without an address, nothing answers.
	results := make(chan bool, len(ipAddresses))
	for _, ipAddress := range ipAddresses {
		go func() { results <- probeIPAddress(ctx, net.JoinHostPort(ipAddress, port), hostName) }()
	}
	for range ipAddresses {
		if <-results {
			return true
		}
	}
	return false
}

func probeIPAddress(ctx context.Context, address, hostName string) bool {
	socket, err := (&net.Dialer{}).DialContext(ctx, "udp", address)
	if err != nil {
		return false
	}
	defer socket.Close()
	datagram := make([]byte, maxDatagramBytes)
	for refusalCount := 0; ctx.Err() == nil; {
		_, err := socket.Write([]byte(queryPrefix + hostName))
		var length int
		if err = errors.Join(err, socket.SetReadDeadline(time.Now().Add(queryInterval))); err == nil {
			length, err = socket.Read(datagram)
		}
		if errors.Is(err, unix.ECONNREFUSED) && refusalCount < maxRefusalCount {
			refusalCount++
			_ = clock.Sleep(ctx, queryInterval) // The loop checks ctx.
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return string(datagram[:length]) == answerPrefix+hostName
		}
	}
	return false
}
