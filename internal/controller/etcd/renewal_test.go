package etcd_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/etcd"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

func TestExternalEtcdGetsARenewedCertificate(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", authority.Issue(pki.RoleController, "etcd").NewServerTLSConfig(pki.RoleController))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	credentials := authority.Issue(pki.RoleController, "controller")
	client, err := etcd.DialExternal(credentials, []string{listener.Addr().String()})
	require.NoError(t, err)
	defer client.Close()
	client.ActiveConnection().Connect()

	// The listener closes every connection, so the client keeps dialling.
	waitForCurrentCertificate := func() {
		expected, err := tls.LoadX509KeyPair(credentials.CertificatePath(), credentials.KeyPath())
		require.NoError(t, err)
		for isPresented := false; !isPresented; {
			socket, err := listener.Accept()
			require.NoError(t, err, "the client has not presented the certificate in its directory")
			conn := socket.(*tls.Conn)
			isPresented = conn.HandshakeContext(ctx) == nil && bytes.Equal(conn.ConnectionState().PeerCertificates[0].Raw, expected.Certificate[0])
			conn.Close()
		}
	}
	waitForCurrentCertificate()
	require.NoError(t, pki.Issue(authority.Directory, filepath.Dir(credentials.KeyPath()), pki.RoleController, "controller"))
	waitForCurrentCertificate()
}
