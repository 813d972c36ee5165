package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"math/big"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
)

func TestRevocationContainsOnlyEarlierCertificates(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	issueCertificate := func(serialNumber string, age time.Duration) CertificateID {
		return CertificateID{SerialNumber: serialNumber, NotBeforeUnix: now.Add(-age).Unix()}
	}
	for _, age := range []time.Duration{0, time.Hour} {
		lastUsed := issueCertificate("b", age)
		revocation := Revocation{}.Extend(lastUsed, now)
		require.True(t, revocation.Contains(lastUsed))
		require.True(t, revocation.Contains(issueCertificate("a", time.Second)))
		require.True(t, revocation.Contains(CertificateID{}))
		replacement := issueCertificate("c", 0)
		require.False(t, revocation.Contains(replacement))

		revocation = revocation.Extend(replacement, now.Add(-time.Minute))
		require.True(t, revocation.Contains(lastUsed))
		require.True(t, revocation.Contains(replacement))
	}
}

// Another authority may not backdate its certificates, and one of an earlier release does not say that it has.
func TestOnlyAMarkedCertificateCountsAsBackdated(t *testing.T) {
	certificate := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: time.Unix(1_800_000_000, 0)}
	require.Equal(t, certificate.NotBefore.Unix(), GetCertificateID(certificate).NotBeforeUnix)
	certificate.Subject.OrganizationalUnit = []string{backdatedUnit}
	require.Equal(t, certificate.NotBefore.Add(maxClockSkew).Unix(), GetCertificateID(certificate).NotBeforeUnix)
}

func TestRevocationListTakesOnlySignedTokensAndSurvivesARestart(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	_, otherKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	path, peer := filepath.Join(t.TempDir(), "revocations"), Identity{Name: "alice", Role: RoleOperator}
	entry := RevocationEntry{Identity: peer, Revocation: Revocation{SerialNumbers: []string{"a"}}}
	list := newRevocationList(vdisk.NewVerifier(publicKey))
	var closedSerials []string
	for _, serialNumber := range []string{"a", "b"} {
		_, err := list.WatchCertificate(peer, CertificateID{SerialNumber: serialNumber}, func() { closedSerials = append(closedSerials, serialNumber) })
		require.NoError(t, err)
	}
	for _, invalid := range [][]byte{nil, []byte(revocationTokenPrefix), SignRevocation(vdisk.NewSigner(otherKey), entry)} {
		require.Error(t, list.AddTokens(invalid))
	}
	require.Zero(t, list.GetDigest())

	require.NoError(t, list.OpenFile(path))
	require.NoError(t, list.AddTokens(SignRevocation(vdisk.NewSigner(privateKey), entry)))
	require.Equal(t, []string{"a"}, closedSerials)
	require.Eventually(t, func() bool {
		restarted := newRevocationList(vdisk.NewVerifier(publicKey))
		return restarted.OpenFile(path) == nil && errors.Is(restarted.CheckCertificate(peer, CertificateID{SerialNumber: "a"}), ErrRevoked)
	}, time.Minute, time.Millisecond)
}

func TestRevocationMatchesSerialNumbersOfAnyIdentityAndUserNamesInAnyCase(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	bySerialNumber, byTime := Revocation{SerialNumbers: []string{"a"}}, Revocation{MinNotBeforeUnix: 2}
	for _, testCase := range []struct {
		named, peer Identity
		revocation  Revocation
		isRevoked   bool
	}{
		{Identity{"frank", RoleViewer}, Identity{"frank", RoleOperator}, bySerialNumber, true},
		{Identity{"frank", RoleViewer}, Identity{"host-0", RoleHost}, bySerialNumber, true},
		{Identity{"frank", RoleViewer}, Identity{"frank", RoleController}, bySerialNumber, false},
		{Identity{"frank", RoleViewer}, Identity{"frank", RoleViewer}, Revocation{SerialNumbers: []string{"b"}}, false},
		{Identity{"CAROL", RoleOperator}, Identity{"carol", RoleOperator}, byTime, true},
		{Identity{"carol", RoleViewer}, Identity{"Carol", RoleViewer}, byTime, true},
		{Identity{"node", RoleStore}, Identity{"node", RoleHost}, byTime, false},
		{Identity{"NODE", RoleHost}, Identity{"node", RoleHost}, byTime, false},
	} {
		entry, certificate := RevocationEntry{Identity: testCase.named, Revocation: testCase.revocation}, CertificateID{SerialNumber: "a", NotBeforeUnix: 1}
		list := newRevocationList(vdisk.NewVerifier(publicKey))
		require.NoError(t, list.AddTokens(SignRevocation(vdisk.NewSigner(privateKey), entry)))
		require.Equal(t, testCase.isRevoked, errors.Is(list.CheckCertificate(testCase.peer, certificate), ErrRevoked), "%+v", testCase)
		require.Equal(t, testCase.isRevoked, entry.Contains(testCase.peer, certificate), "%+v", testCase)
	}
}
