package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRevokedSerialNumberSurvivesEveryChoiceOfAnchor(t *testing.T) {
	var certificates [][]byte
	var issuer *x509.Certificate
	var issuerKey ed25519.PrivateKey
	for _, name := range []string{"root", "policy", "issuing"} {
		publicKey, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().AddDate(20, 0, 0), IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		}
		if issuer == nil {
			issuer, issuerKey = template, key
		}
		der, err := x509.CreateCertificate(rand.Reader, template, issuer, publicKey, issuerKey)
		require.NoError(t, err)
		issuer, err = x509.ParseCertificate(der)
		require.NoError(t, err)
		issuerKey, certificates = key, append(certificates, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	}
	authorityDirectory, directory := t.TempDir(), t.TempDir()
	require.NoError(t, writeAuthority(authorityDirectory, issuer.Raw, issuerKey))
	require.NoError(t, Issue(authorityDirectory, directory, RoleOperator, "job"))
	leaf, err := os.ReadFile(filepath.Join(directory, certificateFile))
	require.NoError(t, err)
	require.NoError(t, writeFile(directory, certificateFile, slices.Concat(leaf, certificates[2], certificates[1])))

	var materials []*tlsMaterial
	var revocations []Revocation
	for index, anchor := range certificates {
		require.NoError(t, writeFile(directory, authorityCertificateFile, anchor))
		credentials, err := Load(directory)
		require.NoError(t, err)
		material, authorityIDs := credentials.getMaterial(), credentials.ListAuthorityIDs()
		require.Len(t, authorityIDs, len(certificates)-index, "no CA above the anchor counts")
		materials = append(materials, material)
		revocations = append(revocations, Revocation{SerialNumbers: ScopeSerialNumber(material.certificateID.SerialNumber, authorityIDs)})
	}
	for revokedIndex, revocation := range revocations {
		for checkedIndex, material := range materials {
			require.True(t, revocation.Contains(material.certificateID), "revoked under anchor %d, checked under %d", revokedIndex, checkedIndex)
		}
	}
}
