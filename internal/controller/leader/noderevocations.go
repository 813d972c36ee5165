package leader

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/transport"
)

// Closed records may lack revocations, which only the store nodes keep across a reboot. So
// nobody can confirm them until a store node has had the time to pass those on.
const (
	// revocationDelay covers a node's exchange with its controller, and that controller's with the leader.
	revocationDelay = 1500 * time.Millisecond
	// storeConnectTimeout is how long after the start of a term a call waits for the first store node.
	storeConnectTimeout = 4 * time.Second
	storePollInterval   = 50 * time.Millisecond

	noStoreCause = "No store node has connected, so the controllers cannot tell whether an operator's certificate was revoked; " +
		"start one, even an empty one, and `--confirm` then gets its code"
)

// waitForNodeRevocations reports whether the caller, who is then known not to be revoked, may confirm the records of l.
func (s *Service) waitForNodeRevocations(ctx context.Context, l *Leader) (bool, error) {
	for !s.hasNodeRevocations.Load() && l.closedStatus.StoreCount > 0 {
		state, reportTime := l.GetRecordsState(), l.firstStoreReportTime.Load()
		// Only a witness can show that undisputed records were rolled back, so they may be old too.
		if state != apiv1.RecordsState_RECORDS_STATE_AWAITING_CONFIRMATION && state != apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES {
			break
		}
		switch {
		case reportTime == nil && time.Since(l.startTime) > storeConnectTimeout:
			return false, nil
		case reportTime != nil && time.Since(*reportTime) > revocationDelay:
			s.hasNodeRevocations.Store(true)
		case s.Elected.Load() != l:
			return false, errNotLeader
		case clock.Sleep(ctx, storePollInterval) != nil:
			return false, status.FromContextError(ctx.Err()).Err()
		}
	}
	caller, _ := transport.GetPeer(ctx) // The server has authenticated it.
	if err := s.Credentials.GetRevocations().CheckCertificate(caller, transport.GetPeerCertificate(ctx)); err != nil {
		return false, status.Error(codes.PermissionDenied, err.Error())
	}
	return true, nil
}
