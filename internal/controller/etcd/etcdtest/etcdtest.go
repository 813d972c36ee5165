// Package etcdtest starts an etcd that is external to the controllers of a test.
package etcdtest

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

// Server is one etcd member with its default limits and a TLS client port.
type Server struct {
	// Address is the client port, which Restart keeps.
	Address string

	t      testing.TB
	config *embed.Config
	etcd   *embed.Etcd
}

// Start returns a Server that listens on address until the test ends.
func Start(t testing.TB, authority *pkitest.Authority, address string) *Server {
	credentials, config := authority.Issue(pki.RoleController, "etcd"), embed.NewConfig()
	config.Dir, config.ZapLoggerBuilder = t.TempDir(), embed.NewZapLoggerBuilder(zap.NewNop())
	config.TickMs, config.ElectionMs, config.EnableGRPCGateway = 20, 100, false
	config.ListenPeerUrls, config.SocketOpts.ReuseAddress = nil, true
	config.ClientTLSInfo = etcdtransport.TLSInfo{
		CertFile: credentials.CertificatePath(), KeyFile: credentials.KeyPath(), TrustedCAFile: credentials.AuthorityPath(),
		ClientCertAuth: true, AllowedHostnames: []string{pki.RoleController.GetServerName()},
	}
	s := &Server{Address: address, t: t, config: config}
	s.startMember()
	t.Cleanup(func() { s.etcd.Close() })
	return s
}

func (s *Server) startMember() {
	s.config.ListenClientUrls = []url.URL{{Scheme: "https", Host: s.Address}}
	etcd, err := embed.StartEtcd(s.config)
	require.NoError(s.t, err)
	s.etcd, s.Address = etcd, etcd.Clients[0].Addr().String()
}

// Restart stops the member, calls whileDown, and starts it on the same data.
func (s *Server) Restart(whileDown func()) {
	s.etcd.Server.HardStop()
	s.etcd.Close()
	whileDown()
	s.startMember()
}
