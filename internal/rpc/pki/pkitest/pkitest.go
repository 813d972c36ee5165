// Package pkitest issues credentials for tests.
package pkitest

import (
	"path/filepath"
	"testing"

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

// Issue returns new credentials for a node.
func (a *Authority) Issue(role pki.Role, name string) *pki.Credentials {
	a.t.Helper()
	directory := a.t.TempDir()
	require.NoError(a.t, pki.Issue(a.Directory, directory, role, name))
	credentials, err := pki.Load(directory)
	require.NoError(a.t, err)
	return credentials
}
