package leader

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/rpc/vdisk"
)

// maxSerialNumberBits is the limit of RFC 5280.
const maxSerialNumberBits = 160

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
	tokens := make([][]byte, len(entries))
	for index, entry := range entries {
		tokens[index] = pki.SignRevocation(s.sign, entry)
	}
	_ = s.list.AddTokens(tokens...) // pki.Credentials.GrantSigner has checked the key.
}

// syncRevocations needs the mutex and the core.
func (l *Leader) syncRevocations() {
	s := l.sharing
	if s == nil || !l.core.Features.IsEnabled(feature.Records4) {
		return
	}
	tail := s.list.GetTail(s.recordedCount)
	for _, entry := range tail.Entries {
		l.revocations.AddEntry(entry)
	}
	s.recordedCount = tail.TokenCount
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

// enforceRevocation precedes the answer to a call that has revoked certificates of identity. So every
// later connection is refused with the cause, instead of being accepted and closed at the next tick.
func (s *Service) enforceRevocation(identity pki.Identity) {
	if l := s.Elected.Load(); l != nil && l.sharing != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.sharing.publishEntries([]pki.RevocationEntry{l.revocations.GetEntry(identity)})
	}
}

// RevokeCertificates implements apiv1.OperatorServiceServer.
func (s *Service) RevokeCertificates(ctx context.Context, request *apiv1.RevokeCertificatesRequest) (*apiv1.RevokeCertificatesResponse, error) {
	now := time.Now()
	entry, err := parseRevocation(request, now)
	if err != nil {
		return nil, apicall.NewInvalidError("%v", err)
	}
	caller, _ := transport.GetPeer(ctx) // The server has authenticated it.
	if entry.Contains(caller, transport.GetPeerCertificate(ctx)) {
		return nil, apicall.NewStateError("that would revoke the certificate of this call; use another operator's, or name the serial number of another one")
	}
	response, err := serveCall(ctx, s, request, callOptions{}, func(c *core.Core, _ *apiv1.RevokeCertificatesRequest) (*apiv1.RevokeCertificatesResponse, error) {
		if err := c.Features.CheckEnabled(feature.Records4, "`pki revoke`"); err != nil {
			return nil, err
		}
		if request.SerialNumber == "" && !request.Force {
			if err := c.Machines.CheckRevokedName(entry.Identity); err != nil {
				return nil, err
			}
		}
		c.Machines.GetRevocations().AddEntry(entry)
		return &apiv1.RevokeCertificatesResponse{}, nil
	})
	if err == nil {
		s.enforceRevocation(entry.Identity)
	}
	// A certificate that is issued after the answer must be valid.
	return response, cmp.Or(err, clock.Sleep(ctx, time.Until(time.Unix(entry.Revocation.MinNotBeforeUnix, 0))))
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
		return entry, nil
	}
	serialNumber, isValid := new(big.Int).SetString(request.SerialNumber, 16)
	if !isValid || serialNumber.Sign() < 0 || serialNumber.BitLen() > maxSerialNumberBits {
		return entry, fmt.Errorf("the serial number is %.64q, expected up to %d hexadecimal digits", request.SerialNumber, maxSerialNumberBits/4)
	}
	entry.Revocation.SerialNumbers = []string{serialNumber.Text(16)}
	return entry, nil
}
