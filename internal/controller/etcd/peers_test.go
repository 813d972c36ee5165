package etcd

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

// newPeerDialer returns a function that dials, as the member "first", a peer whose certificate has name and dnsNames.
func newPeerDialer(t *testing.T) func(name string, dnsNames ...string) error {
	authority := pkitest.NewAuthority(t)
	issuer, err := tls.LoadX509KeyPair(filepath.Join(authority.Directory, "ca.crt"), filepath.Join(authority.Directory, "ca.key"))
	require.NoError(t, err)
	config := MemberConfig{Credentials: authority.Issue(pki.RoleController, "first"), DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, savePeerCredentials(config))
	clientConfig, err := newEtcdConfig(config, map[string]string{"first": "127.0.0.1:0", "second": "127.0.0.1:0"}).PeerTLSInfo.ClientConfig()
	require.NoError(t, err)
	return func(name string, dnsNames ...string) error {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, DNSNames: dnsNames, NotAfter: time.Now().Add(time.Hour)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
		require.NoError(t, err)
		peer := httptest.NewUnstartedServer(nil)
		peer.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}}
		peer.StartTLS()
		defer peer.Close()
		conn, err := tls.Dial("tcp", peer.Listener.Addr().String(), clientConfig)
		if err == nil {
			conn.Close()
		}
		return err
	}
}

func TestMemberDialsOnlyCertificatesThatNameAMember(t *testing.T) {
	dialPeer := newPeerDialer(t)
	require.NoError(t, dialPeer("second", pki.RoleController.GetServerName()))
	require.Error(t, dialPeer("host-0", "*.drainless.internal"))
	require.Error(t, dialPeer("host-0", pki.RoleHost.GetServerName(), pki.RoleController.GetServerName()))
}

func TestMemberDialsNoCertificateOfSeveralRolesInAMembersName(t *testing.T) {
	dialPeer := newPeerDialer(t)
	require.ErrorContains(t, dialPeer("second", "*.drainless.internal"), "excluded")
	require.ErrorContains(t, dialPeer("second", pki.RoleHost.GetServerName(), pki.RoleController.GetServerName()), "excluded")
	require.NoError(t, dialPeer("second", "second.example.com", pki.RoleController.GetServerName()))
}
