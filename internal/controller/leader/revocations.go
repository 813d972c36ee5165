package leader

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/rpc/vdisk"
)

const (
	// maxSerialNumberBits is the limit of RFC 5280.
	maxSerialNumberBits = 160
	// maxSyncedEntryCount bounds the work of one tick after a restore that lacks many revocations.
	maxSyncedEntryCount = 256
)

// revocationSharing connects the revocations in the records with the list that the process enforces and passes on.
type revocationSharing struct {
	list *pki.RevocationList
	sign vdisk.Signer
	// recordedCount is the number of the list's entries that the records have.
	recordedCount int
}

// ShareRevocations adds the revocations of the records to list, now and after each witnessed
// change, and writes those that only list has into the records. Call it before the Leader is in use.
func (l *Leader) ShareRevocations(list *pki.RevocationList, sign vdisk.Signer) {
	l.sharing = &revocationSharing{list: list, sign: sign}
	l.sharing.publishEntries(l.revocations.ListEntries())
}

func (s *revocationSharing) publishEntries(entries []pki.RevocationEntry) {
	_ = s.list.AddEntries(s.sign, entries...) // pki.Credentials.GrantSigner has checked the key.
}

// syncRevocations needs the mutex and the core.
func (l *Leader) syncRevocations() {
	s := l.sharing
	if s == nil {
		return
	}
	entries := s.list.GetTail(s.recordedCount).Entries
	for _, entry := range entries[:min(len(entries), maxSyncedEntryCount)] {
		l.revocations.AddEntry(entry)
		l.core.EndWriteGroup()
		s.recordedCount++
	}
	if changed := l.revocations.TakeChangedEntries(); len(changed) > 0 {
		l.core.Settle() // The action must follow the write.
		l.queue.RunWhenWitnessed(func() { s.publishEntries(changed) })
	}
}

// checkCertificate returns an error if the records or the list revoke the certificate of node.
func (l *Leader) checkCertificate(node pki.Identity, certificate pki.CertificateID) error {
	err := l.revocations.CheckCertificate(node, certificate)
	if err == nil && l.sharing != nil {
		err = l.sharing.list.CheckCertificate(node, certificate)
	}
	return err
}

// enforceRevocation precedes the answer to a call that has added entry. So every later
// connection is refused with the cause, instead of being accepted and closed at the next tick.
func (s *Service) enforceRevocation(entry pki.RevocationEntry) {
	if l := s.Elected.Load(); l != nil && l.sharing != nil {
		l.sharing.publishEntries([]pki.RevocationEntry{entry})
	}
}

// RevokeCertificates implements apiv1.OperatorServiceServer.
func (s *Service) RevokeCertificates(ctx context.Context, request *apiv1.RevokeCertificatesRequest) (*apiv1.RevokeCertificatesResponse, error) {
	entry, err := parseRevocation(request, time.Now())
	if err != nil {
		return nil, apicall.NewInvalidError("%v", err)
	}
	serialNumber, err := parseSerialNumber(request.SerialNumber)
	if err != nil {
		return nil, apicall.NewInvalidError("%v", err)
	}
	if similar, isFound := s.Credentials.GetRevocations().FindSimilarSerialNumber(serialNumber); isFound && !request.Force {
		return nil, status.Errorf(codes.NotFound, "serial number %s has not connected to this controller, but %s has; nothing was revoked; use --force if a certificate has exactly this number", serialNumber, similar)
	}
	caller, _ := transport.GetPeer(ctx) // The server has authenticated it.
	authorityIDs := s.Credentials.ListAuthorityIDs()
	response, err := serveCall(ctx, s, request, callOptions{}, func(c *core.Core, _ *apiv1.RevokeCertificatesRequest) (*apiv1.RevokeCertificatesResponse, error) {
		if !c.Features.IsEnabled(feature.ScopedRevocations) {
			authorityIDs = nil
		}
		if serialNumber != "" {
			entry.Revocation.SerialNumbers = pki.ScopeSerialNumber(serialNumber, authorityIDs)
		} else {
			entry.Revocation.SerialNumbers = s.listSparedSerialNumbers(c, entry, authorityIDs)
		}
		if entry.Contains(caller, transport.GetPeerCertificate(ctx)) {
			return nil, apicall.NewStateError("that would revoke the certificate of this call; use another operator's, or name the serial number of another one")
		}
		if request.SerialNumber == "" && !request.Force {
			if err := cmp.Or(c.Machines.CheckRevokedName(entry.Identity), s.checkRevokedUser(entry.Identity)); err != nil {
				return nil, err
			}
		}
		c.Machines.GetRevocations().AddEntry(entry)
		return &apiv1.RevokeCertificatesResponse{IsUnmatched: !request.Force && !s.hasCertificate(c, entry.Identity, serialNumber)}, nil
	})
	if err != nil {
		return nil, err
	}
	s.enforceRevocation(entry)
	// A certificate that is issued after the answer must be valid.
	return response, clock.Sleep(ctx, time.Until(time.Unix(entry.Revocation.MinNotBeforeUnix, 0)))
}

// hasCertificate reports whether the certificate with serialNumber or, if that is empty, one of identity is known to exist.
func (s *Service) hasCertificate(c *core.Core, identity pki.Identity, serialNumber string) bool {
	if serialNumber == "" && (identity.Role == pki.RoleHost || identity.Role == pki.RoleStore) {
		return true // CheckRevokedName has found the node.
	}
	return s.Credentials.GetRevocations().HasAccepted(identity, serialNumber) || serialNumber != "" && c.Machines.GetHostCertificate(identity).SerialNumber == serialNumber
}

// checkRevokedUser returns an error if identity is probably a mistyped operator or viewer.
func (s *Service) checkRevokedUser(identity pki.Identity) error {
	if similar, isFound := s.Credentials.GetRevocations().FindSimilarUser(identity); isFound {
		return status.Errorf(codes.NotFound, "%s has not connected to this controller, but %s has; nothing was revoked; use --force if a certificate has exactly this role and name", identity, similar)
	}
	return nil
}

// listSparedSerialNumbers returns the scoped ones of the certificates in use that the time of entry misses, because their issuer's clock was ahead.
func (s *Service) listSparedSerialNumbers(c *core.Core, entry pki.RevocationEntry, authorityIDs []string) (serialNumbers []string) {
	certificates := s.Credentials.GetRevocations().ListFutureCertificates(entry.Identity)
	// A host's record lacks the CA.
	if recorded := c.Machines.GetHostCertificate(entry.Identity); !slices.ContainsFunc(certificates, func(other pki.CertificateID) bool {
		return other.SerialNumber == recorded.SerialNumber && other.NotBeforeUnix == recorded.NotBeforeUnix
	}) {
		certificates = append(certificates, recorded)
	}
	for _, certificate := range certificates {
		if certificate.NotBeforeUnix >= entry.Revocation.MinNotBeforeUnix {
			serialNumbers = append(serialNumbers, pki.ScopeSerialNumber(certificate.SerialNumber, certificate.ListIssuerIDs(authorityIDs))...)
		}
	}
	return serialNumbers
}

func parseRevocation(request *apiv1.RevokeCertificatesRequest, now time.Time) (pki.RevocationEntry, error) {
	entry := pki.RevocationEntry{Identity: pki.Identity{Role: pki.Role(request.Role), Name: request.Name}}
	if err := entry.Identity.Validate(); err != nil {
		return entry, err
	}
	if entry.Identity.Role == pki.RoleController {
		return entry, fmt.Errorf("%s has the grant key, so only a new authority can exclude it", entry.Identity)
	}
	if request.SerialNumber == "" {
		entry.Revocation.MinNotBeforeUnix = now.Unix() + 1
	}
	return entry, nil
}

// parseSerialNumber also takes the forms that OpenSSL prints, with colons or "0x". It returns "" only for "".
func parseSerialNumber(text string) (string, error) {
	if text == "" {
		return "", nil
	}
	serialNumber, isValid := new(big.Int).SetString(strings.ReplaceAll(strings.TrimPrefix(text, "0x"), ":", ""), 16)
	if !isValid || serialNumber.Sign() < 0 || serialNumber.BitLen() > maxSerialNumberBits {
		return "", fmt.Errorf("the serial number is %.64q, expected up to %d hexadecimal digits", text, maxSerialNumberBits/4)
	}
	return serialNumber.Text(16), nil
}
