package host

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
)

func readTestFile(t *testing.T, directory, name string) []byte {
	contents, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	return contents
}

func TestRefusedCredentialsLeaveAnAgentWithoutVMsServing(t *testing.T) {
	t.Parallel()
	c := startReplacementFixture(t)
	host := c.GetNode("host-1")
	require.Zero(t, c.GetHost(host.Name).VmCount)
	root := t.TempDir()
	authority, revoked := filepath.Join(root, "authority"), filepath.Join(root, "revoked")
	foreign, untrusted := filepath.Join(root, "foreign"), filepath.Join(root, "untrusted")
	require.NoError(t, pki.CreateAuthority(authority))
	require.NoError(t, pki.Issue(authority, foreign, pki.RoleHost, host.Name))

	// This is a rotation whose new CA the controllers do not trust yet.
	require.NoError(t, pki.Issue(authority, untrusted, pki.RoleHost, host.Name))
	bothAuthorities := append(readTestFile(t, untrusted, "ca.crt"), readTestFile(t, host.CredentialsDirectory, "ca.crt")...)
	require.NoError(t, os.WriteFile(filepath.Join(untrusted, "ca.crt"), bothAuthorities, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(untrusted, "grant.pub"), readTestFile(t, host.CredentialsDirectory, "grant.pub"), 0o600))

	require.NoError(t, c.IssueCredentials(revoked, pki.RoleHost, host.Name))
	pair, err := tls.LoadX509KeyPair(filepath.Join(revoked, "node.crt"), filepath.Join(revoked, "node.key"))
	require.NoError(t, err)
	c.RunCommand("pki", "revoke", "host", host.Name, "--serial="+pki.GetCertificateID(pair.Leaf).SerialNumber)
	c.WaitUntil("the host has saved the revocation", func() bool {
		_, err := os.Stat(filepath.Join(host.RuntimeDirectory, "revocations"))
		return err == nil
	})

	pid := host.GetPID()
	requireRefusal := func(directory, expectedError string) {
		require.ErrorContains(t, host.Replace(c.Context, "--pki-directory="+directory), expectedError)
		require.Equal(t, pid, host.GetPID())
	}
	requireRefusal(untrusted, "none of --controllers accepts")
	require.True(t, c.GetHost(host.Name).IsConnected)

	c.GetNode("controller-0").Kill()
	requireRefusal(revoked, "was revoked")
	requireRefusal(foreign, "belongs to another cluster")
	c.WaitUntil("a valid successor replaces the agent without a controller", func() bool { return host.Replace(c.Context) == nil })
	require.NotEqual(t, pid, host.GetPID())
}
