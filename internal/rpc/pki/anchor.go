package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
)

// EncodeTrustAnchors returns the CAs as PEM, with name constraints that exclude every role but role. It is for
// a TLS client that takes only a CA file. Their signatures are arbitrary, since none of a trust anchor is verified.
func (c *Credentials) EncodeTrustAnchors(role Role) (anchors []byte, err error) {
	signer := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for _, authority := range c.parseAuthorities() {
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
		anchors = append(anchors, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return anchors, nil
}

// ListAuthorityIDs returns the key ids of the trusted CAs, or nil if one of them has none. These include
// the intermediates of this node's certificate, since one of those may later replace its anchor in ca.crt.
func (c *Credentials) ListAuthorityIDs() (ids []string) {
	for _, authority := range append(c.parseAuthorities(), c.getMaterial().intermediates...) {
		if len(authority.SubjectKeyId) == 0 {
			return nil
		}
		ids = append(ids, hex.EncodeToString(authority.SubjectKeyId))
	}
	return ids
}

func (c *Credentials) parseAuthorities() (authorities []*x509.Certificate) {
	for block, rest := pem.Decode(c.getMaterial().authorityPEM); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil { // AppendCertsFromPEM has skipped the others too.
			authorities = append(authorities, authority)
		}
	}
	return authorities
}
