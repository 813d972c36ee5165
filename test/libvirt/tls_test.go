//go:build libvirt

package libvirt

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
)

var getAuthorityKey = sync.OnceValues(func() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) })

// writeCertificates gives the host's libvirtd and QEMUs one certificate for both directions.
func (h *host) writeCertificates() {
	authorityKey, err := getAuthorityKey()
	require.NoError(h.t, err)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(h.t, err)
	authority := &x509.Certificate{Subject: pkix.Name{CommonName: "authority"}, IsCA: true, KeyUsage: x509.KeyUsageCertSign}
	encodePEM := func(kind string, contents []byte, err error) string {
		require.NoError(h.t, err)
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: contents}))
	}
	signCertificate := func(template *x509.Certificate, subjectKey *ecdsa.PrivateKey) string {
		template.BasicConstraintsValid, template.NotBefore, template.NotAfter = true, time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
		contents, err := x509.CreateCertificate(rand.Reader, template, authority, &subjectKey.PublicKey, authorityKey)
		return encodePEM("CERTIFICATE", contents, err)
	}
	leaf := &x509.Certificate{
		Subject: pkix.Name{CommonName: h.name}, DNSNames: []string{h.name}, IPAddresses: []net.IP{net.ParseIP(h.address)},
		KeyUsage: x509.KeyUsageDigitalSignature | x509.KeyUsageKeyEncipherment, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	for contents, paths := range map[string][]string{
		signCertificate(authority, authorityKey): {"CA/cacert.pem", "qemu/ca-cert.pem"},
		signCertificate(leaf, key):               {"libvirt/servercert.pem", "libvirt/clientcert.pem", "qemu/server-cert.pem", "qemu/client-cert.pem"},
		encodePEM("PRIVATE KEY", keyBytes, err):  {"libvirt/private/serverkey.pem", "libvirt/private/clientkey.pem", "qemu/server-key.pem", "qemu/client-key.pem"},
	} {
		for _, path := range paths {
			writeFile(h.t, filepath.Join(h.directory, "etc/pki", path), contents)
		}
	}
}
