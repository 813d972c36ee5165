package calls

import (
	"time"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// EnsureRevocation asks a host, after delay, for a binding answer about the grants
// below grantNumber. It has given it once the returned call has succeeded.
func (s *Set) EnsureRevocation(link *Link, grantNumber uint32, discardReleased bool, delay time.Duration) *Call {
	k := s.Ensure(Key{Link: link, Kind: Revoke, Number: uint64(grantNumber), IsForced: discardReleased})
	if s.waitUntil(k.CreateTime.Add(delay)) {
		k.SendUntilSuccess(func() *nodepb.HostCommand { return NewRevokeCommand(s.vmID, grantNumber, discardReleased) })
	}
	return k
}

// EnsureStop powers off the copy that a host has under grantNumber.
func (s *Set) EnsureStop(link *Link, grantNumber uint32, request *record.StopRequest) *Call {
	k := s.Ensure(Key{Link: link, Kind: Stop, Number: uint64(grantNumber), IsForced: request.Force})
	k.SendUntilSuccess(func() *nodepb.HostCommand {
		stop := NewStopCommand(s.vmID, grantNumber, request.Force)
		stop.GetStop().TimeoutNs = max(0, request.DeadlineUnixNs-s.clock.Now().UnixNano())
		return stop
	})
	return k
}

// EnsureCancellation asks the source of an attempt to end it.
func (s *Set) EnsureCancellation(link *Link, attemptID uint64) {
	s.Ensure(Key{Link: link, Kind: Cancel, Number: attemptID}).SendOnce(func() *nodepb.HostCommand {
		return &nodepb.HostCommand{Body: &nodepb.HostCommand_Cancel{Cancel: &nodepb.CancelAttempt{VmId: s.vmID, AttemptId: attemptID}}}
	})
}

// NewRevokeCommand revokes the grants below grantNumber.
func NewRevokeCommand(vmID uint64, grantNumber uint32, discardReleased bool) *nodepb.HostCommand {
	return &nodepb.HostCommand{Body: &nodepb.HostCommand_Revoke{
		Revoke: &nodepb.RevokeGrants{VmId: vmID, GrantNumber: grantNumber, DiscardReleased: discardReleased},
	}}
}

// NewStopCommand powers off the copy under grantNumber.
func NewStopCommand(vmID uint64, grantNumber uint32, force bool) *nodepb.HostCommand {
	return &nodepb.HostCommand{Body: &nodepb.HostCommand_Stop{
		Stop: &nodepb.StopCopy{VmId: vmID, GrantNumber: grantNumber, Force: force},
	}}
}
