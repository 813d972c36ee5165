package pki

import (
	"crypto/x509"
	"slices"
	"time"
)

// backdatedUnit is in the subject of a certificate whose validity begins maxClockSkew before its issue.
const backdatedUnit = "backdated"

// CertificateID tells the certificates of one Identity apart. The zero value is an unknown certificate.
type CertificateID struct {
	// SerialNumber is hexadecimal.
	SerialNumber string
	// NotBeforeUnix is the latest time before which the certificate was certainly not issued.
	NotBeforeUnix int64
}

// GetCertificateID returns the id of certificate.
func GetCertificateID(certificate *x509.Certificate) CertificateID {
	notBefore := certificate.NotBefore
	if slices.Contains(certificate.Subject.OrganizationalUnit, backdatedUnit) {
		notBefore = notBefore.Add(maxClockSkew)
	}
	return CertificateID{SerialNumber: certificate.SerialNumber.Text(16), NotBeforeUnix: notBefore.Unix()}
}

// Revocation is a set of certificates of one Identity. Checking it needs only the peer's certificate, and no clock.
type Revocation struct {
	// MinNotBeforeUnix revokes every certificate with a lower NotBeforeUnix.
	MinNotBeforeUnix int64
	SerialNumbers    []string
}

// Contains reports whether certificate is revoked.
func (r Revocation) Contains(certificate CertificateID) bool {
	return certificate.NotBeforeUnix < r.MinNotBeforeUnix || slices.Contains(r.SerialNumbers, certificate.SerialNumber)
}

// Merge returns the union of r and other, and whether that is more than r.
func (r Revocation) Merge(other Revocation) (merged Revocation, hasGrown bool) {
	merged = Revocation{MinNotBeforeUnix: max(r.MinNotBeforeUnix, other.MinNotBeforeUnix), SerialNumbers: slices.Clip(r.SerialNumbers)}
	for _, serialNumber := range other.SerialNumbers {
		if !slices.Contains(merged.SerialNumbers, serialNumber) {
			merged.SerialNumbers = append(merged.SerialNumbers, serialNumber)
		}
	}
	return merged, merged.MinNotBeforeUnix > r.MinNotBeforeUnix || len(merged.SerialNumbers) > len(r.SerialNumbers)
}

// Extend returns r with lastUsed, with every older certificate, and with those that were issued before now.
func (r Revocation) Extend(lastUsed CertificateID, now time.Time) Revocation {
	r.MinNotBeforeUnix = max(r.MinNotBeforeUnix, lastUsed.NotBeforeUnix, now.Unix())
	if !r.Contains(lastUsed) {
		r.SerialNumbers = append(slices.Clip(r.SerialNumbers), lastUsed.SerialNumber)
	}
	return r
}
