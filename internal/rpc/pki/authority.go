package pki

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const (
	authorityValidity = 10 * 365 * 24 * time.Hour
	nodeValidity      = 2 * 365 * 24 * time.Hour
	// Certificates are valid from this long before they are issued.
	maxClockSkew = 7 * 24 * time.Hour
)

// CreateAuthority writes a new CA and a new grant key to directory. If
// directory already has a file of a CA, the error matches fs.ErrExist.
func CreateAuthority(directory string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "drainless CA " + rand.Text()[:8]},
		NotBefore:             time.Now().Add(-maxClockSkew),
		NotAfter:              time.Now().Add(authorityValidity),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	return writeAuthority(directory, certificate, key)
}

func writeAuthority(directory string, certificate []byte, key any) error {
	for _, name := range []string{authorityCertificateFile, authorityKeyFile, grantPrivateKeyFile, grantPublicKeyFile} {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return fmt.Errorf("directory %s contains a certificate authority's %s: %w", directory, name, fs.ErrExist)
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	grantPublicKey, grantPrivateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return err
	}
	err = errors.Join(
		writePrivateKey(directory, authorityKeyFile, key),
		writePrivateKey(directory, grantPrivateKeyFile, grantPrivateKey),
		writePublicKey(directory, grantPublicKeyFile, grantPublicKey),
	)
	if err != nil {
		return err
	}
	// The certificate is written last because it marks the authority as complete.
	return writeCertificate(directory, authorityCertificateFile, certificate)
}

// Issue writes the credentials of one node to outputDirectory, replacing any
// that are there. Only a controller receives the private grant key.
func Issue(authorityDirectory, outputDirectory string, role Role, name string) error {
	if err := (Identity{Name: name, Role: role}).Validate(); err != nil {
		return err
	}
	authority, err := tls.LoadX509KeyPair(
		filepath.Join(authorityDirectory, authorityCertificateFile), filepath.Join(authorityDirectory, authorityKeyFile))
	if err != nil {
		return fmt.Errorf("load the certificate authority in %s: %w", authorityDirectory, err)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{backdatedUnit}},
		DNSNames:    []string{role.GetServerName()},
		NotBefore:   time.Now().Add(-maxClockSkew),
		NotAfter:    time.Now().Add(nodeValidity),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return err
	}
	if err := installGrantFiles(authorityDirectory, outputDirectory, role); err != nil {
		return err
	}
	if err := copyFiles(authorityDirectory, outputDirectory, authorityCertificateFile); err != nil {
		return err
	}
	if err := writePrivateKey(outputDirectory, keyFile, key); err != nil {
		return err
	}
	return writeCertificate(outputDirectory, certificateFile, certificate)
}
