package access

import (
	"context"
	"log/slog"
	"path"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/transport"
)

const (
	// maxRequestTextBytes bounds a line, since a request can name 40,000 hosts.
	maxRequestTextBytes = 4096
	pollLogInterval     = time.Minute
)

// AuditLog writes a line for each call that is not a read, whether or not it succeeds.
type AuditLog struct {
	Logger *slog.Logger

	mutex sync.Mutex
	// recentPolls has those that were logged since intervalStart.
	recentPolls   map[poll]bool
	intervalStart time.Time
}

// poll is a call that its client repeats for as long as a command runs.
type poll struct{ caller, method, subject, outcome string }

// LogCall is an interceptor.
func (a *AuditLog) LogCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	response, err := handle(ctx, request)
	// An exchange only passes on revocations, each of which has had its line.
	if _, isExchange := request.(*nodepb.ExchangeRevocationsRequest); isExchange || isReadCall(info.FullMethod, request) {
		return response, err
	}
	caller, _ := transport.GetPeer(ctx) // The server has authenticated it.
	call := poll{caller: caller.Name, method: path.Base(info.FullMethod), outcome: status.Code(err).String()}
	isPoll := false
	switch request := request.(type) {
	case *apiv1.ControlGuestRequest:
		call.subject, isPoll = request.Name+request.Action.String(), isConsoleAction(request.Action)
	case *apiv1.ClaimWaveHostsRequest:
		claimed, _ := response.(*apiv1.ClaimWaveHostsResponse)
		isPoll = len(claimed.GetNames()) == 0
	case *apiv1.ExchangeWaveNoticesRequest:
		isPoll = len(request.FinishedIds) == 0
	case *apiv1.RenewDiskGrantRequest, *apiv1.ExportRecordsRequest:
		isPoll = true
	}
	if !isPoll || a.addPoll(call) {
		connection, _ := peer.FromContext(ctx)
		text := prototext.MarshalOptions{}.Format(redactMessage(request))
		a.Logger.Info("audit", "caller", call.caller, "role", caller.Role, "serial_number", transport.GetPeerCertificate(ctx).SerialNumber,
			"address", connection.Addr, "method", call.method, "outcome", call.outcome, "request", text[:min(len(text), maxRequestTextBytes)])
	}
	return response, err
}

func isConsoleAction(action apiv1.GuestAction) bool {
	return action == apiv1.GuestAction_GUEST_ACTION_READ_CONSOLE || action == apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE
}

// addPoll reports whether call is the first of its kind in the current interval.
func (a *AuditLog) addPoll(call poll) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if time.Since(a.intervalStart) > pollLogInterval {
		a.recentPolls, a.intervalStart = map[poll]bool{}, time.Now()
	}
	isFirst := !a.recentPolls[call]
	a.recentPolls[call] = true
	return isFirst
}
