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
	"path/filepath"
	"slices"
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

// WriteRequest writes a node's keys and a signing request for an external CA, and returns the request's path. Without
// replacesKey it keeps that node's existing key, so that a running node's certificate stays valid until the new one replaces it.
func WriteRequest(authorityDirectory, outputDirectory string, identity Identity, replacesKey bool) (string, error) {
	if err := identity.Validate(); err != nil {
		return "", err
	}
	if err := installGrantFiles(authorityDirectory, outputDirectory, identity.Role); err != nil {
		return "", err
	}
	key, err := readKey[crypto.Signer](filepath.Join(outputDirectory, keyFile), x509.ParsePKCS8PrivateKey)
	if replacesKey || errors.Is(err, fs.ErrNotExist) || err == nil && isKeyOfAnotherNode(outputDirectory, key, identity) {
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

// isKeyOfAnotherNode reports whether the certificate or the request in directory binds key to another identity.
func isKeyOfAnotherNode(directory string, key crypto.Signer, identity Identity) bool {
	isOtherNode := func(publicKey any, subject pkix.Name, serverNames []string) bool {
		return key.Public().(interface{ Equal(crypto.PublicKey) bool }).Equal(publicKey) &&
			(subject.CommonName != identity.Name || !slices.Contains(serverNames, identity.Role.GetServerName()))
	}
	certificate, err := readKey[*x509.Certificate](filepath.Join(directory, certificateFile), func(der []byte) (any, error) { return x509.ParseCertificate(der) })
	if err == nil && isOtherNode(certificate.PublicKey, certificate.Subject, certificate.DNSNames) {
		return true
	}
	request, err := readKey[*x509.CertificateRequest](filepath.Join(directory, requestFile), func(der []byte) (any, error) { return x509.ParseCertificateRequest(der) })
	return err == nil && isOtherNode(request.PublicKey, request.Subject, request.DNSNames)
}
