// Package etcdtest starts an etcd that is external to the controllers of a test.
package etcdtest

import (
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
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
	s := newServer(t, authority, address)
	s.config.ListenPeerUrls = nil
	s.startMember()
	return s
}

// StartCluster returns one member of a cluster for each of peerAddresses.
func StartCluster(t testing.TB, authority *pkitest.Authority, peerAddresses ...string) (servers []*Server) {
	var members []string
	for _, address := range peerAddresses {
		members = append(members, address+"=http://"+address)
	}
	for _, address := range peerAddresses {
		s := newServer(t, authority, "127.0.0.1:0")
		peerURLs := []url.URL{{Scheme: "http", Host: address}}
		s.config.Name, s.config.ListenPeerUrls, s.config.AdvertisePeerUrls = address, peerURLs, peerURLs
		s.config.InitialCluster, s.config.ElectionMs = strings.Join(members, ","), 500
		s.startMember()
		servers = append(servers, s)
	}
	return servers
}

func newServer(t testing.TB, authority *pkitest.Authority, address string) *Server {
	credentials, config := authority.Issue(pki.RoleController, "etcd"), embed.NewConfig()
	directory, err := os.MkdirTemp("/dev/shm", "drainless-etcd-") //nolint:usetesting // Other tests can stall a disk for longer than etcd's request timeout.
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	config.Dir, config.ZapLoggerBuilder = directory, embed.NewZapLoggerBuilder(zap.NewNop())
	config.TickMs, config.ElectionMs, config.EnableGRPCGateway = 20, 100, false
	config.UnsafeNoFsync = true // The syncs of other tests must not depose a leader.
	config.SocketOpts.ReuseAddress = true
	config.ClientTLSInfo = etcdtransport.TLSInfo{
		CertFile: credentials.CertificatePath(), KeyFile: credentials.KeyPath(), TrustedCAFile: credentials.AuthorityPath(),
		ClientCertAuth: true, AllowedHostnames: []string{pki.RoleController.GetServerName()},
	}
	s := &Server{Address: address, t: t, config: config}
	t.Cleanup(func() { s.etcd.Close() })
	return s
}

// Partition drops every message between s and peers. Its clients can still reach it.
func (s *Server) Partition(peers []*Server) {
	for _, peer := range peers {
		s.etcd.Server.CutPeer(peer.etcd.Server.MemberID())
		peer.etcd.Server.CutPeer(s.etcd.Server.MemberID())
	}
}

// PutKey writes a key with valueBytes of zeros.
func (s *Server) PutKey(key string, valueBytes int) {
	_, err := s.etcd.Server.Put(s.t.Context(), &etcdserverpb.PutRequest{Key: []byte(key), Value: make([]byte, valueBytes)})
	require.NoError(s.t, err)
}

// DeleteKey keeps the history of key.
func (s *Server) DeleteKey(key string) {
	_, err := s.etcd.Server.DeleteRange(s.t.Context(), &etcdserverpb.DeleteRangeRequest{Key: []byte(key)})
	require.NoError(s.t, err)
}

// Compact drops the history of every key, as --auto-compaction-retention does.
func (s *Server) Compact() {
	_, err := s.etcd.Server.Compact(s.t.Context(), &etcdserverpb.CompactionRequest{Revision: s.etcd.Server.KV().Rev(), Physical: true})
	require.NoError(s.t, err)
}

// HasFullHistory reports whether nothing has compacted the member.
func (s *Server) HasFullHistory() bool { return s.etcd.Server.KV().FirstRev() <= 0 }

// SetQuota restarts the member with a limit on the size of its database.
func (s *Server) SetQuota(quotaBytes int64) {
	// etcd measures its database only at the end of a batch, and one of the default size could exceed a small quota.
	s.Restart(func() { s.config.QuotaBackendBytes, s.config.BackendBatchLimit = quotaBytes, 1 })
}

func (s *Server) startMember() {
	s.config.ListenClientUrls = []url.URL{{Scheme: "https", Host: s.Address}}
	etcd, err := embed.StartEtcd(s.config)
	require.NoError(s.t, err)
	s.etcd, s.Address = etcd, etcd.Clients[0].Addr().String()
}

// IsLeader reports whether the member is the leader of its cluster.
func (s *Server) IsLeader() bool { return s.etcd.Server.Leader() == s.etcd.Server.MemberID() }

// Restart stops the member, calls whileDown, and starts it on the same data.
func (s *Server) Restart(whileDown func()) {
	s.etcd.Server.HardStop()
	s.etcd.Close()
	whileDown()
	s.startMember()
}
