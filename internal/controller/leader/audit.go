package leader

import (
	"context"
	"encoding/json"
	"path"
	"regexp"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

const (
	maxAuditTextBytes = 4096
	// consoleAuditInterval is how often one operator's typing on one console gets an entry.
	consoleAuditInterval = 10 * time.Minute
)

// unauditedMethods change nothing, or only extend what an audited call has begun.
var unauditedMethods = regexp.MustCompile(`^(Get|List|Plan|WaitFor|Export|Renew)`)

// AuditCall is the grpc.UnaryServerInterceptor that writes the audit log.
func (s *Service) AuditCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	method, l := path.Base(info.FullMethod), s.Current.Load()
	operator, err := transport.RequireRole(ctx, pki.RoleOperator)
	if err != nil || l == nil || unauditedMethods.MatchString(method) || !l.needsAuditEntry(operator.Name, request) {
		return handle(context.WithValue(ctx, callLeaderKey{}, l), request)
	}
	caller, _ := peer.FromContext(ctx)
	entry := &apiv1.AuditEntry{
		StartUnixNs: time.Now().UnixNano(), Operator: operator.Name, Address: caller.Addr.String(), Method: method, Request: formatAuditMessage(request),
	}
	// A hook runner polls with this call, so only a claim that returns hosts gets an entry.
	_, isClaim := request.(*apiv1.ClaimWaveHostsRequest)
	if !isClaim {
		l.update(func() { l.core.SaveAuditEntry(entry) })
	}
	response, err := handle(context.WithValue(ctx, callLeaderKey{}, l), request)
	if isClaim {
		if claim, _ := response.(*apiv1.ClaimWaveHostsResponse); len(claim.GetNames()) == 0 {
			return response, err
		}
		entry.Request = formatAuditMessage(response)
	}
	result := status.Convert(err)
	entry.Code, entry.Error = result.Code().String(), truncateAuditText(result.Message())
	l.update(func() { l.core.SaveAuditEntry(entry) })
	s.Logger.Info("operator call", "operator", entry.Operator, "address", entry.Address, "method", method, "request", entry.Request, "code", entry.Code)
	return response, err
}

// callLeaderKey is the context key of the term in which a call arrived. A later term must not
// serve the call, because that term's log lacks it.
type callLeaderKey struct{}

// needsAuditEntry is false for a guest action that only reads, and for most console input.
func (l *Leader) needsAuditEntry(operator string, request any) (isNeeded bool) {
	control, isControl := request.(*apiv1.ControlGuestRequest)
	switch control.GetAction() {
	case apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED, apiv1.GuestAction_GUEST_ACTION_READ_CONSOLE:
		return !isControl
	case apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE:
		l.update(func() {
			if time.Since(l.consoleAuditTime) > consoleAuditInterval {
				l.consoleAuditTime, l.auditedConsoles = time.Now(), map[[2]string]bool{}
			}
			key := [2]string{operator, truncateAuditText(control.Name)}
			isNeeded, l.auditedConsoles[key] = !l.auditedConsoles[key], true
		})
		return isNeeded
	default:
		return true
	}
}

// formatAuditMessage omits the fields of type bytes, which hold console input and store state.
func formatAuditMessage(value any) string {
	message := proto.Clone(value.(proto.Message))
	for field := range message.ProtoReflect().Range {
		if field.Kind() == protoreflect.BytesKind {
			message.ProtoReflect().Clear(field)
		}
	}
	// Neither fails on a message that gRPC has decoded. The second removes protojson's unstable spaces.
	text, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
	text, _ = json.Marshal(json.RawMessage(text))
	return truncateAuditText(string(text))
}

func truncateAuditText(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxAuditTextBytes)], ""))
}

// ListAuditEntries implements apiv1.OperatorServiceServer.
func (s *Service) ListAuditEntries(ctx context.Context, request *apiv1.ListAuditEntriesRequest) (*apiv1.ListAuditEntriesResponse, error) {
	page, err := serveCall(ctx, s, request.Page, callOptions{}, (*core.Core).FindAuditPage)
	if err != nil {
		return nil, err
	}
	entries, err := s.Election.ReadAuditEntries(ctx, page.FirstSequence, page.EndSequence)
	return &apiv1.ListAuditEntriesResponse{Entries: entries, NextPageToken: page.NextToken}, err
}
