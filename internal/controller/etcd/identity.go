package etcd

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
)

// Two processes that act as one Raft member can vote twice. A member therefore starts only
// in a directory of its own name, and only in the process that its peer address leads to.

// processPath is where a process that has yet to start etcd serves a random token.
const processPath = "/drainless-process"

// holdPeerAddress serves the peer port until release, and returns once address is seen to lead
// to it. If isEmpty, the port tells the other controllers that this member has no data.
func holdPeerAddress(ctx context.Context, config MemberConfig, address string, isEmpty bool, state memberState, wait *startWait) (release func(), err error) {
	listener, err := tls.Listen("tcp", config.PeerListen, config.Credentials.NewServerTLSConfig(pki.RoleController))
	if err != nil {
		return nil, fmt.Errorf("listen on --etcd-peer-listen: %w", err)
	}
	token := rand.Text()
	server := &http.Server{ReadHeaderTimeout: peerTimeout, ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(
		func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Path == processPath:
				fmt.Fprint(writer, token)
			case request.URL.Path == membersPath && isEmpty:
				fmt.Fprint(writer, "[]")
			case request.URL.Path == statePath:
				serveState(writer, state)
			default:
				http.Error(writer, "etcd has not started", http.StatusServiceUnavailable)
			}
		})}
	go server.Serve(listener) //nolint:errcheck // It ends with Close.
	release = func() {
		server.Close()
		listener.Close()
	}
	if err := waitForOwnToken(ctx, config, address, token, wait); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func waitForOwnToken(ctx context.Context, config MemberConfig, address, token string, wait *startWait) error {
	name := config.Credentials.Identity().Name
	for ctx.Err() == nil {
		switch body, err := fetchPeerPath(ctx, config.Credentials, name, address, processPath); {
		case err != nil:
			cause := fmt.Errorf("this controller's address in --etcd-cluster does not lead to this process, so another may have its certificate; correct %s, or stop that process: %w", address, err)
			if err := wait.reportCause(cause); err != nil {
				return err
			}
		case string(body) == token:
			return nil
		default:
			return fmt.Errorf("controller %s is already running in another process, at %s; each node needs its own certificate", name, address)
		}
		_ = clock.Sleep(ctx, retryDelay)
	}
	return ctx.Err()
}
