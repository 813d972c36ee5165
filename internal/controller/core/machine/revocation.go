package machine

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/pki"
)

// Revocations has the revoked certificates of every role.
type Revocations struct {
	group      *writes.Group
	byIdentity map[pki.Identity]pki.Revocation
	changed    []pki.RevocationEntry
}

// LoadRevocations returns the revocations of records.
func LoadRevocations(group *writes.Group, records []*record.Revocation) *Revocations {
	r := &Revocations{group: group, byIdentity: map[pki.Identity]pki.Revocation{}}
	for _, value := range records {
		r.byIdentity[pki.Identity{Role: pki.Role(value.Role), Name: value.Name}] = pki.Revocation{MinNotBeforeUnix: value.MinNotBeforeUnix, SerialNumbers: value.SerialNumbers}
	}
	return r
}

// RecordCertificate remembers the newest certificate with which the host was admitted.
func (h *Host) RecordCertificate(certificate pki.CertificateID) {
	if certificate.NotBeforeUnix >= h.CertificateNotBeforeUnix {
		writes.Set(h.registry.config.Writes, h.Host, &h.CertificateSerialNumber, certificate.SerialNumber)
		writes.Set(h.registry.config.Writes, h.Host, &h.CertificateNotBeforeUnix, certificate.NotBeforeUnix)
	}
}

// revokeHost revokes the certificates that the host has had until now.
func (r *Revocations) revokeHost(h *record.Host, now time.Time) {
	identity := pki.Identity{Role: pki.RoleHost, Name: h.Name}
	extended := r.byIdentity[identity].Extend(pki.CertificateID{SerialNumber: h.CertificateSerialNumber, NotBeforeUnix: h.CertificateNotBeforeUnix}, now)
	r.AddEntry(pki.RevocationEntry{Identity: identity, Revocation: extended})
}

// CheckRevokedName returns an error if identity is probably mistyped, so that its revocation would exclude no node.
func (r *Registry) CheckRevokedName(identity pki.Identity) error {
	var similarNodes []string
	for role, names := range map[pki.Role][]string{pki.RoleHost: slices.Collect(maps.Keys(r.hosts)), pki.RoleStore: r.config.Storage.GetStores().Keys()} {
		for _, name := range names {
			if role == identity.Role && name == identity.Name {
				return nil
			} else if strings.EqualFold(name, identity.Name) {
				similarNodes = append(similarNodes, fmt.Sprint(role, " ", name))
			}
		}
	}
	slices.Sort(similarNodes)
	const remedy = "nothing was revoked; use --force if a certificate has exactly this role and name"
	switch _, isRevoked := r.revocations.byIdentity[identity]; {
	case isRevoked:
	case len(similarNodes) > 0:
		return status.Errorf(codes.NotFound, "the cluster does not know %s %s, but has %s; %s", identity.Role, identity.Name, strings.Join(similarNodes, " and "), remedy)
	case identity.Role == pki.RoleHost || identity.Role == pki.RoleStore:
		return status.Errorf(codes.NotFound, "the cluster has no %s %s; %s", identity.Role, identity.Name, remedy)
	}
	return nil
}

// AddEntry writes nothing if the records already have entry.
func (r *Revocations) AddEntry(entry pki.RevocationEntry) {
	identity := entry.Identity
	merged, hasGrown := r.byIdentity[identity].Merge(entry.Revocation)
	if !hasGrown {
		return
	}
	r.byIdentity[identity], r.changed = merged, append(r.changed, entry)
	r.group.Create(&record.Revocation{Role: string(identity.Role), Name: identity.Name, MinNotBeforeUnix: merged.MinNotBeforeUnix, SerialNumbers: merged.SerialNumbers})
}

// GetEntry returns everything that is revoked of identity.
func (r *Revocations) GetEntry(identity pki.Identity) pki.RevocationEntry {
	return pki.RevocationEntry{Identity: identity, Revocation: r.byIdentity[identity]}
}

// GetHostCertificate returns the newest certificate with which identity was admitted as a host, or the zero value.
func (r *Registry) GetHostCertificate(identity pki.Identity) pki.CertificateID {
	h := r.hosts[identity.Name]
	if h == nil || identity.Role != pki.RoleHost {
		return pki.CertificateID{}
	}
	return pki.CertificateID{SerialNumber: h.CertificateSerialNumber, NotBeforeUnix: h.CertificateNotBeforeUnix}
}

// ListEntries returns all revocations, in no order.
func (r *Revocations) ListEntries() (entries []pki.RevocationEntry) {
	for identity, revocation := range r.byIdentity {
		entries = append(entries, pki.RevocationEntry{Identity: identity, Revocation: revocation})
	}
	return entries
}

// TakeChangedEntries returns the entries that have added something since its last call.
func (r *Revocations) TakeChangedEntries() (changed []pki.RevocationEntry) {
	changed, r.changed = r.changed, nil
	return changed
}

// CheckCertificate returns an error if the certificate of identity is revoked.
func (r *Revocations) CheckCertificate(identity pki.Identity, certificate pki.CertificateID) error {
	if revocation, exists := r.byIdentity[identity]; exists && revocation.Contains(certificate) {
		return fmt.Errorf("the certificate of %s %s was revoked at its removal or by `pki revoke`; %s", identity.Role, identity.Name, revocation.DescribeRemedy(certificate))
	}
	return nil
}
