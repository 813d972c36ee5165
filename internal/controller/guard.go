package controller

import (
	"bytes"
	"context"
	"log/slog"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/access"
	"drainless/internal/controller/leader"
	"drainless/internal/controller/relay"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// maxRequestBytes bounds every message but those of the nodes' and the controllers' streams.
// A decoded message can take 40 times its size. A list of 40,000 names has up to 2.6 MiB.
const maxRequestBytes = 4 << 20

// maxMethodBytes exceeds the name of every method, and bounds what a refusal adds to the audit log.
const maxMethodBytes = 64

var clientRoles = []pki.Role{pki.RoleOperator, pki.RoleViewer, pki.RoleHost, pki.RoleStore, pki.RoleController}

// rolesByService admits a viewer to the backup service so that the interceptors refuse and audit its call.
var rolesByService = map[string][]pki.Role{
	apiv1.OperatorService_ServiceDesc.ServiceName:    {pki.RoleOperator, pki.RoleViewer},
	apiv1.BackupService_ServiceDesc.ServiceName:      {pki.RoleOperator, pki.RoleViewer},
	nodepb.HostService_ServiceDesc.ServiceName:       {pki.RoleHost},
	nodepb.StoreService_ServiceDesc.ServiceName:      {pki.RoleStore},
	nodepb.RevocationService_ServiceDesc.ServiceName: {pki.RoleHost, pki.RoleStore, pki.RoleController},
	relay.RelayService_ServiceDesc.ServiceName:       {pki.RoleController},
}

// listGuardOptions returns the options that refuse a bad request before it is decoded or applied.
// The leader refuses the stream of a revoked node, and shows that in the cluster's status.
func listGuardOptions(logger *slog.Logger, revocations *pki.RevocationList) []grpc.ServerOption {
	audit := &access.AuditLog{Logger: logger}
	return []grpc.ServerOption{
		grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
			err := checkServiceRole(ctx, info.FullMethodName)
			if err != nil {
				audit.LogRefusal(ctx, info.FullMethodName, err)
			}
			return ctx, err
		}),
		grpc.ForceServerCodecV2(boundedCodec{encoding.GetCodecV2(grpcproto.Name)}),
		grpc.ChainUnaryInterceptor(audit.LogCall, access.RefuseRevoked(revocations), refuseOversized, access.RestrictViewers, leader.RefuseUnknownFields),
	}
}

func checkServiceRole(ctx context.Context, fullMethod string) error {
	service, method, _ := strings.Cut(strings.TrimPrefix(fullMethod, "/"), "/")
	roles, isServed := rolesByService[service]
	if !isServed || len(method) > maxMethodBytes {
		return nil // gRPC refuses it without reading a message.
	}
	_, err := transport.RequireRole(ctx, roles...)
	return err
}

// oversizedMark is the only content of a request that was too large to decode. An error of the codec would skip the audit log.
var oversizedMark = protowire.AppendVarint(protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.VarintType), maxRequestBytes)

type boundedCodec struct{ encoding.CodecV2 }

func (c boundedCodec) Unmarshal(data mem.BufferSlice, message any) error {
	switch message.(type) {
	case *nodepb.HostMessage, *nodepb.StoreMessage, *relay.Batch:
	default:
		if data.Len() > maxRequestBytes {
			message.(proto.Message).ProtoReflect().SetUnknown(oversizedMark)
			return nil
		}
	}
	return c.CodecV2.Unmarshal(data, message)
}

func refuseOversized(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if bytes.Equal(request.(proto.Message).ProtoReflect().GetUnknown(), oversizedMark) {
		return nil, status.Errorf(codes.InvalidArgument, "the request has too many bytes, expected at most %d", maxRequestBytes)
	}
	return handle(ctx, request)
}
