package access

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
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
type poll struct {
	caller                      pki.Identity
	certificate                 pki.CertificateID
	clientHost, method, subject string
	outcome                     codes.Code
}

// LogCall is an interceptor.
func (a *AuditLog) LogCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	response, err := handle(ctx, request)
	// An exchange only passes on revocations, each of which has had its line.
	if _, isExchange := request.(*nodepb.ExchangeRevocationsRequest); isExchange || isReadCall(info.FullMethod, request) {
		return response, err
	}
	if subject, isPoll := describePoll(request, response); !isPoll || a.addPoll(ctx, info.FullMethod, subject, err) {
		a.writeLine(ctx, info.FullMethod, prototext.MarshalOptions{}.Format(redactMessage(request)), err)
	}
	return response, err
}

// LogRefusal is for a call that is refused before its request is read, whatever its method. It does not block.
func (a *AuditLog) LogRefusal(ctx context.Context, fullMethod string, err error) {
	if a.addPoll(ctx, fullMethod, "", err) {
		a.writeLine(ctx, fullMethod, "", err)
	}
}

func describePoll(request, response any) (subject string, isPoll bool) {
	switch request := request.(type) {
	case *apiv1.ControlGuestRequest:
		return request.Name + request.Action.String(), isConsoleAction(request.Action)
	case *apiv1.ClaimWaveHostsRequest:
		claimed, _ := response.(*apiv1.ClaimWaveHostsResponse)
		return "", len(claimed.GetNames()) == 0
	case *apiv1.ExchangeWaveNoticesRequest:
		return "", len(request.FinishedIds) == 0
	case *apiv1.RenewDiskGrantRequest:
		return fmt.Sprint(request.DiskId), request.ImportDataBytes == nil
	case *apiv1.ExportRecordsRequest:
		return fmt.Sprint(request.Revision), request.NextKey != ""
	}
	return "", false
}

// writeLine calls the handler itself, so that no log level suppresses the line.
func (a *AuditLog) writeLine(ctx context.Context, fullMethod, requestText string, err error) {
	caller, _ := transport.GetPeer(ctx) // The server has authenticated it.
	connection, _ := peer.FromContext(ctx)
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	line.Add("caller", caller.Name, "role", caller.Role, "serial_number", transport.GetPeerCertificate(ctx).SerialNumber, "address", connection.Addr,
		"method", path.Base(fullMethod), "outcome", status.Code(err).String(), "request", requestText[:min(len(requestText), maxRequestTextBytes)])
	_ = a.Logger.Handler().Handle(ctx, line) // The log counts the lines that it drops.
}

func isConsoleAction(action apiv1.GuestAction) bool {
	return action == apiv1.GuestAction_GUEST_ACTION_READ_CONSOLE || action == apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE
}

// addPoll reports whether a call is the first of its kind in the current interval.
func (a *AuditLog) addPoll(ctx context.Context, fullMethod, subject string, err error) bool {
	call := poll{certificate: transport.GetPeerCertificate(ctx), method: fullMethod, subject: subject, outcome: status.Code(err)}
	call.caller, _ = transport.GetPeer(ctx) // The server has authenticated it.
	connection, _ := peer.FromContext(ctx)
	call.clientHost, _, _ = net.SplitHostPort(connection.Addr.String()) // It is a TCP address.
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if time.Since(a.intervalStart) > pollLogInterval {
		a.recentPolls, a.intervalStart = map[poll]bool{}, time.Now()
	}
	isFirst := !a.recentPolls[call]
	a.recentPolls[call] = true
	return isFirst
}
