// Package pkitest issues credentials for tests.
package pkitest

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
)

// Authority is a CA in a temporary directory of a test.
type Authority struct {
	// Directory is the authorityDirectory argument of pki.Issue.
	Directory string
	t         testing.TB
}

// NewAuthority creates a CA that is removed when the test ends.
func NewAuthority(t testing.TB) *Authority {
	t.Helper()
	authority := &Authority{Directory: filepath.Join(t.TempDir(), "authority"), t: t}
	require.NoError(t, pki.CreateAuthority(authority.Directory))
	return authority
}

// IssueWithClockOffset writes credentials to directory, as an issuer would whose clock is ahead by offset.
func (a *Authority) IssueWithClockOffset(directory string, role pki.Role, name string, offset time.Duration) {
	a.t.Helper()
	require.NoError(a.t, pki.Issue(a.Directory, directory, role, name))
	authority, err := tls.LoadX509KeyPair(filepath.Join(a.Directory, "ca.crt"), filepath.Join(a.Directory, "ca.key"))
	require.NoError(a.t, err)
	issued, err := tls.LoadX509KeyPair(filepath.Join(directory, "node.crt"), filepath.Join(directory, "node.key"))
	require.NoError(a.t, err)
	issued.Leaf.NotBefore = issued.Leaf.NotBefore.Add(offset)
	encoded, err := x509.CreateCertificate(rand.Reader, issued.Leaf, authority.Leaf, issued.Leaf.PublicKey, authority.PrivateKey)
	require.NoError(a.t, err)
	require.NoError(a.t, os.WriteFile(filepath.Join(directory, "node.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
}

// Issue returns new credentials for a node.
func (a *Authority) Issue(role pki.Role, name string) *pki.Credentials {
	a.t.Helper()
	directory := a.t.TempDir()
	require.NoError(a.t, pki.Issue(a.Directory, directory, role, name))
	credentials, err := pki.Load(directory)
	require.NoError(a.t, err)
	return credentials
}
