package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const requestFile = "node.csr"

// ImportAuthority is CreateAuthority with the operator's own CA, which may be an
// intermediate one. Nodes trust only that certificate, and not its issuers.
func ImportAuthority(directory, certificatePath, keyPath string) error {
	authority, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return fmt.Errorf("load %s and %s: %w", certificatePath, keyPath, err)
	}
	switch leaf := authority.Leaf; {
	case !leaf.IsCA || leaf.KeyUsage != 0 && leaf.KeyUsage&x509.KeyUsageCertSign == 0:
		return fmt.Errorf("the first certificate in %s may not sign certificates; expected CA:TRUE and keyCertSign", certificatePath)
	case time.Now().After(leaf.NotAfter):
		return fmt.Errorf("%s expired on %s", certificatePath, leaf.NotAfter.Format(time.DateOnly))
	}
	return writeAuthority(directory, authority.Certificate[0], authority.PrivateKey)
}

// WriteRequest writes a node's keys and a signing request for an external CA, and
// returns the request's path. It keeps an existing node key, so that a running
// node's certificate stays valid until the new one replaces it.
func WriteRequest(authorityDirectory, outputDirectory string, identity Identity) (string, error) {
	if err := identity.Validate(); err != nil {
		return "", err
	}
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return "", err
	}
	if err := copyFiles(authorityDirectory, outputDirectory, listGrantFiles(identity.Role)...); err != nil {
		return "", err
	}
	key, err := readKey[crypto.Signer](filepath.Join(outputDirectory, keyFile), x509.ParsePKCS8PrivateKey)
	if errors.Is(err, fs.ErrNotExist) {
		if key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err == nil {
			err = writePrivateKey(outputDirectory, keyFile, key)
		}
	}
	if err != nil {
		return "", err
	}
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{
		Subject: pkix.Name{CommonName: identity.Name}, DNSNames: []string{identity.Role.GetServerName()},
	}, key)
	if err != nil {
		return "", err
	}
	contents := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: request})
	return filepath.Join(outputDirectory, requestFile), writeFile(outputDirectory, requestFile, contents)
}
