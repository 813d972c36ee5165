package pki

import (
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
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
	// AuthorityIDs has the hexadecimal key id of each CA above the certificate, with commas. It is empty if they are unknown.
	AuthorityIDs string
}

// GetCertificateID returns the id of certificate, which has verifiedChains.
func GetCertificateID(certificate *x509.Certificate, verifiedChains ...[]*x509.Certificate) CertificateID {
	notBefore := certificate.NotBefore
	if slices.Contains(certificate.Subject.OrganizationalUnit, backdatedUnit) {
		notBefore = notBefore.Add(maxClockSkew)
	}
	var authorityIDs []string
	// An anchor's own issuer counts too, because ca.crt may have had that one at a revocation.
	for _, member := range slices.Concat(verifiedChains...) {
		if authorityIDs = append(authorityIDs, hex.EncodeToString(member.AuthorityKeyId)); member.IsCA {
			authorityIDs = append(authorityIDs, hex.EncodeToString(member.SubjectKeyId))
		}
	}
	authorityIDs = slices.DeleteFunc(slices.Compact(authorityIDs), func(id string) bool { return id == "" })
	return CertificateID{SerialNumber: certificate.SerialNumber.Text(16), NotBeforeUnix: notBefore.Unix(), AuthorityIDs: strings.Join(authorityIDs, ",")}
}

// authoritySeparator precedes the key id of the only CA under which a serial number is revoked.
const authoritySeparator = "@"

// ScopeSerialNumber returns the elements of Revocation.SerialNumbers that revoke serialNumber under
// authorityIDs or, without any, under every CA. Release 0.4.0 enforces only the latter form.
func ScopeSerialNumber(serialNumber string, authorityIDs []string) (scoped []string) {
	if len(authorityIDs) == 0 {
		return []string{serialNumber}
	}
	for _, id := range authorityIDs {
		scoped = append(scoped, serialNumber+authoritySeparator+id)
	}
	return scoped
}

// ListIssuerIDs returns the key id of the CA that has signed the certificate, or trustedIDs if that is unknown or trustedIDs is empty.
func (c CertificateID) ListIssuerIDs(trustedIDs []string) []string {
	if issuerID, _, _ := strings.Cut(c.AuthorityIDs, ","); issuerID != "" && len(trustedIDs) > 0 {
		return []string{issuerID}
	}
	return trustedIDs
}

// isListedIn takes results of ScopeSerialNumber. A certificate whose CAs are unknown counts under each.
func (c CertificateID) isListedIn(serialNumbers []string) bool {
	return slices.ContainsFunc(serialNumbers, func(scoped string) bool {
		serialNumber, authorityID, _ := strings.Cut(scoped, authoritySeparator)
		return serialNumber == c.SerialNumber && (c.AuthorityIDs == "" || strings.Contains(c.AuthorityIDs, authorityID))
	})
}

// Revocation is a set of certificates of one Identity. Checking it needs only the peer's certificate, and no clock.
type Revocation struct {
	// MinNotBeforeUnix revokes every certificate with a lower NotBeforeUnix.
	MinNotBeforeUnix int64
	// SerialNumbers are from ScopeSerialNumber.
	SerialNumbers []string
}

// Contains reports whether certificate is revoked.
func (r Revocation) Contains(certificate CertificateID) bool {
	return certificate.NotBeforeUnix < r.MinNotBeforeUnix || certificate.isListedIn(r.SerialNumbers)
}

// DescribeRemedy says what replaces certificate, which r contains.
func (r Revocation) DescribeRemedy(certificate CertificateID) string {
	const remedy = "it needs a new one from `pki issue`, or from `pki request --new-key`"
	if certificate.NotBeforeUnix >= r.MinNotBeforeUnix {
		return remedy
	}
	formatTime := func(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.RFC3339) }
	return fmt.Sprintf("%s. Its validity begins at %s, before the revocation at %s, so a CA that backdates must wait for that long before it signs the new one",
		remedy, formatTime(certificate.NotBeforeUnix), formatTime(r.MinNotBeforeUnix))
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
