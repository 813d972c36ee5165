package pki_test

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/virtualtime"
)

func TestOnlyControllersSignGrants(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	signer, err := authority.Issue(pki.RoleController, "controller-0").GrantSigner()
	require.NoError(t, err)
	token := vdisk.SignToken(signer, vdisk.Grant{Number: 7})
	for _, role := range []pki.Role{pki.RoleHost, pki.RoleStore, pki.RoleOperator} {
		credentials := authority.Issue(role, "node")
		require.Equal(t, pki.Identity{Name: "node", Role: role}, credentials.Identity())
		_, err := credentials.GrantSigner()
		require.ErrorIs(t, err, fs.ErrNotExist)
		_, err = vdisk.VerifyToken[vdisk.Grant](credentials.GrantVerifier(), token)
		require.NoError(t, err)
	}
	_, err = vdisk.VerifyToken[vdisk.Grant](pkitest.NewAuthority(t).Issue(pki.RoleStore, "node").GrantVerifier(), token)
	require.ErrorContains(t, err, "signature")
}

func TestFilesArePrivate(t *testing.T) {
	root := filepath.Join(t.TempDir(), "pki")
	require.NoError(t, pki.CreateAuthority(filepath.Join(root, "authority")))
	require.NoError(t, pki.Issue(filepath.Join(root, "authority"), filepath.Join(root, "node"), pki.RoleController, "node"))
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, path)
		return nil
	}))
	require.NoFileExists(t, filepath.Join(root, "node", "ca.key"))
}

func TestInvalidInputIsRefused(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	require.ErrorIs(t, pki.CreateAuthority(authority.Directory), fs.ErrExist)
	require.ErrorContains(t, pki.Issue(authority.Directory, t.TempDir(), "admin", "node"), `role "admin" is invalid`)
	require.ErrorContains(t, pki.Issue(authority.Directory, t.TempDir(), pki.RoleHost, "../node"), `node name "../node" is invalid`)
	require.ErrorContains(t, pki.Issue(t.TempDir(), t.TempDir(), pki.RoleHost, "node"), "load the certificate authority")
	_, err := pki.Load(t.TempDir())
	require.ErrorContains(t, err, "node.crt")

	credentials := authority.Issue(pki.RoleHost, "node")
	foreignAuthority, err := os.ReadFile(pkitest.NewAuthority(t).Issue(pki.RoleHost, "node").AuthorityPath())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(credentials.AuthorityPath(), foreignAuthority, 0o600))
	_, err = pki.Load(filepath.Dir(credentials.AuthorityPath()))
	require.ErrorContains(t, err, "verify node.crt against ca.crt")
}

func TestCertificateMustNameOneRole(t *testing.T) {
	for _, dnsNames := range [][]string{nil, {"*.drainless.internal"}, {pki.RoleHost.GetServerName(), pki.RoleController.GetServerName()}} {
		_, err := pki.ParseIdentity(&x509.Certificate{Subject: pkix.Name{CommonName: "node"}, DNSNames: dnsNames})
		require.ErrorContains(t, err, "expected one DNS name")
	}
}

func TestCertificateReloads(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		authority := pkitest.NewAuthority(t)
		credentials := authority.Issue(pki.RoleHost, "host-0")
		directory := filepath.Dir(credentials.CertificatePath())
		getCertificate := func() []byte {
			// File times are coarse, so each version gets a distinct one.
			require.NoError(t, os.Chtimes(credentials.CertificatePath(), time.Now(), time.Now()))
			time.Sleep(2 * time.Second)
			return credentials.NewClientTLSConfig(pki.RoleStore, "").Certificates[0].Certificate[0]
		}
		first := getCertificate()

		require.NoError(t, pki.Issue(authority.Directory, directory, pki.RoleHost, "host-0"))
		second := getCertificate()
		require.False(t, bytes.Equal(first, second))

		require.NoError(t, os.WriteFile(credentials.KeyPath(), []byte("truncated"), 0o600))
		require.Equal(t, second, getCertificate(), "an unreadable key must not replace a valid one")

		require.NoError(t, pki.Issue(authority.Directory, directory, pki.RoleHost, "host-1"))
		require.Equal(t, second, getCertificate(), "a running node must not change its identity")
	})
}
