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
)

const (
	// The answer is the shorter one, and is no query, so a forged source gains nothing.
	queryPrefix, answerPrefix = "drainless presence of ", "drainless runs "
	maxDatagramBytes          = 512
	queryCount, queryInterval = 5, 300 * time.Millisecond
)

// Listen shares address with the other processes of this user that answer for the host.
func Listen(ctx context.Context, address string) (net.PacketConn, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		})
		return errors.Join(controlErr, err)
	}}
	return config.ListenPacket(ctx, "udp", address)
}

// AnswerQueries returns once socket is closed.
func AnswerQueries(socket net.PacketConn, hostName string) {
	datagram := make([]byte, maxDatagramBytes)
	for {
		length, source, err := socket.ReadFrom(datagram)
		if err != nil {
			return
		}
		if string(datagram[:length]) == queryPrefix+hostName {
			_, _ = socket.WriteTo([]byte(answerPrefix+hostName), source) // The query is repeated.
		}
	}
}

// Probe reports whether a process at address answers for the host within 1.5 s.
func Probe(ctx context.Context, address, hostName string) bool {
	ctx, cancel := context.WithTimeout(ctx, queryCount*queryInterval)
	defer cancel()
	socket, err := (&net.Dialer{}).DialContext(ctx, "udp", address)
	if err != nil {
		return false
	}
	defer socket.Close()
	datagram := make([]byte, maxDatagramBytes)
	for ctx.Err() == nil {
		if _, err := socket.Write([]byte(queryPrefix + hostName)); errors.Join(err, socket.SetReadDeadline(time.Now().Add(queryInterval))) != nil {
			return false
		}
		if length, err := socket.Read(datagram); !errors.Is(err, os.ErrDeadlineExceeded) {
			return string(datagram[:length]) == answerPrefix+hostName
		}
	}
	return false
}
