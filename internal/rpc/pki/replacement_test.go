package pki_test

import (
	"crypto/x509"
	"encoding/pem"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

func readCredential(t *testing.T, directory, name string) string {
	contents, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	return string(contents)
}

func TestKeysOfAnAuthorityAreNeverReplaced(t *testing.T) {
	directory, other := pkitest.NewAuthority(t).Directory, pkitest.NewAuthority(t).Directory
	expected := readCredential(t, directory, "ca.key") + readCredential(t, directory, "grant.key")
	require.NoError(t, pki.Issue(directory, directory, pki.RoleOperator, "operator"))
	require.ErrorContains(t, pki.Issue(other, directory, pki.RoleController, "node"), "another certificate authority")
	require.NoError(t, os.Remove(filepath.Join(directory, "ca.crt")))
	require.ErrorIs(t, pki.CreateAuthority(directory), fs.ErrExist)
	require.Equal(t, expected, readCredential(t, directory, "ca.key")+readCredential(t, directory, "grant.key"))
}

func TestReusedDirectoryKeepsNoKeyOfTheEarlierNode(t *testing.T) {
	authority, staging := pkitest.NewAuthority(t).Directory, t.TempDir()
	require.NoError(t, pki.Issue(authority, staging, pki.RoleController, "controller-0"))
	require.ErrorContains(t, pki.Issue(pkitest.NewAuthority(t).Directory, staging, pki.RoleHost, "host-0"), "has no copy")
	require.NoError(t, pki.Issue(authority, staging, pki.RoleHost, "host-0"))
	require.NoFileExists(t, filepath.Join(staging, "grant.key"))

	requestKey := func(name string) string {
		_, err := pki.WriteRequest(authority, staging, pki.Identity{Role: pki.RoleHost, Name: name}, false)
		require.NoError(t, err)
		return readCredential(t, staging, "node.key")
	}
	issuedKey := readCredential(t, staging, "node.key")
	require.Equal(t, issuedKey, requestKey("host-0"))
	requestedKey := requestKey("host-1")
	require.NotEqual(t, issuedKey, requestedKey)
	require.Equal(t, requestedKey, requestKey("host-1"))
	require.NotEqual(t, requestedKey, requestKey("host-2"))
}

func TestRequestWithANewKeyDoesNotCertifyTheStolenOne(t *testing.T) {
	authority, directory := pkitest.NewAuthority(t).Directory, t.TempDir()
	require.NoError(t, pki.Issue(authority, directory, pki.RoleHost, "host-0"))
	loadPublicKey := func(replacesKey bool) any {
		_, err := pki.WriteRequest(authority, directory, pki.Identity{Role: pki.RoleHost, Name: "host-0"}, replacesKey)
		require.NoError(t, err)
		block, _ := pem.Decode([]byte(readCredential(t, directory, "node.csr")))
		request, err := x509.ParseCertificateRequest(block.Bytes)
		require.NoError(t, err)
		return request.RawSubjectPublicKeyInfo
	}
	stolenKey, newKey := loadPublicKey(false), loadPublicKey(true)
	require.NotEqual(t, stolenKey, newKey)
	require.Equal(t, newKey, loadPublicKey(false), "node.key is not that of the request")
}
