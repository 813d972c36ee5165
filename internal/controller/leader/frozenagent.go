package leader

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"time"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/rpc/pki"
)

const (
	// agentDialTimeout covers one retransmission. Each confirmation of a host without power takes that long.
	agentDialTimeout      = 1500 * time.Millisecond
	agentHandshakeTimeout = 2 * time.Second
)

// checkAgentNotFrozen fails if the host's kernel accepts a connection to address, and no process answers on it.
func (s *Service) checkAgentNotFrozen(ctx context.Context, hostName, address string) error {
	socket, err := (&net.Dialer{Timeout: agentDialTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return ctx.Err()
	}
	defer socket.Close()
	if err = socket.SetDeadline(time.Now().Add(agentHandshakeTimeout)); err == nil {
		err = tls.Client(socket, s.Credentials.NewClientTLSConfig(pki.RoleHost, hostName)).HandshakeContext(ctx)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return apicall.NewStateError("host %s is not down: %s accepts connections and does not answer, so its agent is frozen; restart the agent or power the host off first, or stop the proxy or other program that has this address", hostName, address)
	}
	return ctx.Err()
}
