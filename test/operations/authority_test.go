package operations

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSecurityPageWithAnIntermediateCA(t *testing.T) {
	page, s := loadWalkthrough(t, "docs/security.md"), newShell(t)
	expiryTime := time.Now().Add(48 * time.Hour).UTC()
	writeCertificate := func(name string, template, issuer *x509.Certificate, publicKey, issuerKey any) *x509.Certificate {
		template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), expiryTime
		der, err := x509.CreateCertificate(rand.Reader, template, issuer, publicKey, issuerKey)
		require.NoError(t, err)
		s.writeFile(name, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})))
		certificate, err := x509.ParseCertificate(der)
		require.NoError(t, err)
		return certificate
	}
	newAuthority := func(name string) (*x509.Certificate, ed25519.PrivateKey) {
		_, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		return &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}, key
	}
	root, rootKey := newAuthority("root")
	intermediate, key := newAuthority("intermediate")
	intermediate = writeCertificate("our-ca.crt", intermediate, root, key.Public(), rootKey)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	s.writeFile("our-ca.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})))

	require.Contains(t, s.runScript(page.takeScript("Your own CA")), "valid until "+expiryTime.Format(time.RFC3339))
	s.requireUsageError("drainless pki init --authority-directory other --ca-certificate host-1/node.crt --ca-key host-1/node.key", "may not sign")

	block, _ := pem.Decode([]byte(s.runScript("cp our-ca.crt host-2/ca.crt; cat host-2/node.csr")))
	request, err := x509.ParseCertificateRequest(block.Bytes)
	require.NoError(t, err)
	template := &x509.Certificate{Subject: request.Subject, DNSNames: request.DNSNames, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	writeCertificate("host-2/node.crt", template, intermediate, request.PublicKey, key)
	s.requireUsageError("drainless host run --pki-directory host-2 --dry-run", "serverAuth")
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	writeCertificate("host-2/node.crt", template, intermediate, request.PublicKey, key)
	// A request for a renewal leaves the current credentials valid.
	s.runScript("drainless pki request host host-2 --authority-directory ca --pki-directory host-2; drainless pki show --pki-directory host-2")
}
