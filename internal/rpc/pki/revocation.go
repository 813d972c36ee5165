package pki

import (
	"crypto/x509"
	"slices"
	"time"
)

// CertificateID tells the certificates of one Identity apart. The zero value is an unknown certificate.
type CertificateID struct {
	// SerialNumber is hexadecimal.
	SerialNumber  string
	NotBeforeUnix int64
}

// GetCertificateID returns the id of certificate.
func GetCertificateID(certificate *x509.Certificate) CertificateID {
	return CertificateID{SerialNumber: certificate.SerialNumber.Text(16), NotBeforeUnix: certificate.NotBefore.Unix()}
}

// Revocation is a set of certificates of one Identity. Checking it needs only the peer's certificate, and no clock.
type Revocation struct {
	// MinNotBeforeUnix revokes every certificate whose validity begins earlier.
	MinNotBeforeUnix int64
	SerialNumbers    []string
}

// Contains reports whether certificate is revoked.
func (r Revocation) Contains(certificate CertificateID) bool {
	return certificate.NotBeforeUnix < r.MinNotBeforeUnix || slices.Contains(r.SerialNumbers, certificate.SerialNumber)
}

// Extend returns r with lastUsed, with every older certificate, and with those that Issue has made before now.
func (r Revocation) Extend(lastUsed CertificateID, now time.Time) Revocation {
	r.MinNotBeforeUnix = max(r.MinNotBeforeUnix, lastUsed.NotBeforeUnix, now.Add(-maxClockSkew).Unix())
	if !r.Contains(lastUsed) {
		r.SerialNumbers = append(slices.Clip(r.SerialNumbers), lastUsed.SerialNumber)
	}
	return r
}
