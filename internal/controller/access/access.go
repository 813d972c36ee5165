// Package access decides which calls of the operator API a viewer may make, and logs all other calls.
package access

import (
	"context"
	"path"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// IsReadMethod reports whether fullMethod changes nothing and returns no disk, console or backup, whatever its request.
func IsReadMethod(fullMethod string) bool {
	name := path.Base(fullMethod)
	return strings.HasPrefix(name, "Get") || strings.HasPrefix(name, "List") || name == "PlanWave" || name == "WaitForSafeHosts"
}

func isReadCall(fullMethod string, request any) bool {
	switch request := request.(type) {
	case *apiv1.ReconcileClusterRequest:
		return request.ConfirmationCode == ""
	case *apiv1.ControlGuestRequest:
		return request.Action == apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED
	}
	return IsReadMethod(fullMethod)
}

// RestrictViewers is an interceptor that gives a viewer only the reads, with redacted answers.
func RestrictViewers(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if peer, _ := transport.GetPeer(ctx); peer.Role != pki.RoleViewer {
		return handle(ctx, request)
	}
	if !isReadCall(info.FullMethod, request) {
		_, err := transport.RequireRole(ctx, pki.RoleOperator)
		return nil, err
	}
	response, err := handle(ctx, request)
	if err != nil {
		return nil, err
	}
	return redactMessage(response), nil
}

// redactMessage returns a copy without kernel command lines and without any bytes, which are consoles, grants or records.
func redactMessage(message any) proto.Message {
	redacted := proto.Clone(message.(proto.Message))
	_ = protorange.Range(redacted.ProtoReflect(), func(values protopath.Values) error { // The callback never fails.
		if field := values.Index(-1).Step.FieldDescriptor(); field != nil && (field.Kind() == protoreflect.BytesKind || field.Name() == "kernel_command_line") {
			values.Index(-2).Value.Message().Clear(field)
		}
		return nil
	})
	return redacted
}
