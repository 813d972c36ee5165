package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
)

// EncodeTrustAnchors returns the CAs as PEM, with name constraints that exclude every role but role. It is for
// a TLS client that takes only a CA file. Their signatures are arbitrary, since none of a trust anchor is verified.
func (c *Credentials) EncodeTrustAnchors(role Role) (anchors []byte, err error) {
	signer := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for block, rest := pem.Decode(c.getMaterial().authorityPEM); block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			continue // AppendCertsFromPEM has skipped it too.
		}
		for _, other := range allRoles {
			if other != role {
				authority.ExcludedDNSDomains = append(authority.ExcludedDNSDomains, other.GetServerName())
			}
		}
		authority.SignatureAlgorithm = x509.PureEd25519
		der, err := x509.CreateCertificate(nil, authority, &x509.Certificate{RawSubject: authority.RawIssuer}, authority.PublicKey, signer)
		if err != nil {
			return nil, fmt.Errorf("constrain the CA %q to the role %s: %w", authority.Subject, role, err)
		}
		anchors = append(anchors, pem.EncodeToMemory(&pem.Block{Type: block.Type, Bytes: der})...)
	}
	return anchors, nil
}
