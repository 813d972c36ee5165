package nodelink

import (
	"context"
	"errors"
	"net"

	"golang.org/x/sys/unix"

	"drainless/internal/rpc/transport"
)

// synRetryCount ends the dial of a silent machine before the kernel's retransmissions are far apart. A node
// that waits between two of them misses the other controllers.
const synRetryCount = 1

var errUnreachable = errors.New("the controller's machine does not answer")

// newDialer returns a dialer for gRPC that calls cancel with errUnreachable if no SYN is answered.
func newDialer(cancel context.CancelCauseFunc) func(context.Context, string) (net.Conn, error) {
	// The heartbeats replace TCP's keepalive.
	dialer := net.Dialer{KeepAlive: -1, Control: transport.NewTCPOptionSetter(unix.TCP_SYNCNT, synRetryCount)}
	return func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := dialer.DialContext(ctx, "tcp", address)
		if errors.Is(err, unix.ETIMEDOUT) {
			cancel(errUnreachable)
		}
		return socket, err
	}
}
