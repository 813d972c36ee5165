package operations

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"

	"github.com/stretchr/testify/require"
)

func TestEtcdPeerPortAcceptsOnlyTheControllerRole(t *testing.T) {
	started, _ := startCluster(t, cluster.Config{Size: cluster.Size{ControllerCount: 3, HostCount: 1, StoreCount: 3}})
	controller := started.GetNode("controller-0")
	directory := filepath.Join(controller.CredentialsDirectory, "../../authority")
	authority, err := tls.LoadX509KeyPair(filepath.Join(directory, "ca.crt"), filepath.Join(directory, "ca.key"))
	require.NoError(t, err)
	credentials, err := pki.Load(controller.CredentialsDirectory)
	require.NoError(t, err)
	fetchMembers := func(dnsNames ...string) error {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{Subject: pkix.Name{CommonName: "caller"}, DNSNames: dnsNames, NotAfter: time.Now().Add(time.Hour)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, publicKey, authority.PrivateKey)
		require.NoError(t, err)
		config := credentials.NewClientTLSConfig(pki.RoleController, "")
		config.Certificates = []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}
		client := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}, Timeout: waitTimeout}
		response, err := client.Get("https://" + controller.EtcdPeerAddress + "/members")
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.NoError(t, fetchMembers(pki.RoleController.GetServerName()))
	require.Error(t, fetchMembers(pki.RoleHost.GetServerName()))
	require.Error(t, fetchMembers("*.drainless.internal"))
	require.Error(t, fetchMembers(pki.RoleController.GetServerName(), pki.RoleHost.GetServerName()))
}

func TestNoNodeUsesADirectoryThatAllUsersCanWrite(t *testing.T) {
	started, s := startCluster(t, cluster.Config{})
	for _, name := range []string{"store-0", "host-0", "controller-0"} {
		node := started.GetNode(name)
		directory := cmp.Or(node.DataDirectory, node.RuntimeDirectory)
		node.Kill()
		require.NoError(t, os.Chmod(directory, 0o777))
		require.NoError(t, node.Start(t.Context()))
		s.waitForOutput("stat -c %a "+directory, "^700$")
	}
	s.requireUsageError(`cp -r "$CLUSTER/pki/host-0" shared; chmod 777 shared; drainless host run --pki-directory shared --dry-run`, "expected no write access for others")
}
