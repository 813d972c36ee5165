package controller

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
)

func TestStartDoesNotWaitForAStalledHandshake(t *testing.T) {
	const grpcPrefaceTimeout = 2 * time.Minute
	authority := pkitest.NewAuthority(t)
	d := &daemon{config: Config{Transport: transport.New(authority.Issue(pki.RoleController, "controller"), nil)}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	stop, err := d.serveCause(listener, func() error { return io.EOF })
	require.NoError(t, err)

	config, startTime := authority.Issue(pki.RoleHost, "host").NewClientTLSConfig(pki.RoleController, ""), time.Now()
	config.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", listener.Addr().String(), config)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1)) // After its settings, the server waits for the client's preface.
	require.NoError(t, err)
	stop()
	require.Less(t, time.Since(startTime), grpcPrefaceTimeout)
}
