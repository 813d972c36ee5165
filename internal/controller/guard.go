package controller

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/tap"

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
	return []grpc.ServerOption{
		grpc.InTapHandle(checkServiceRole),
		grpc.ForceServerCodecV2(boundedCodec{encoding.GetCodecV2(grpcproto.Name)}),
		grpc.ChainUnaryInterceptor((&access.AuditLog{Logger: logger}).LogCall, access.RefuseRevoked(revocations), access.RestrictViewers, leader.RefuseUnknownFields),
	}
}

func checkServiceRole(ctx context.Context, info *tap.Info) (context.Context, error) {
	service, _, _ := strings.Cut(strings.TrimPrefix(info.FullMethodName, "/"), "/")
	roles, isServed := rolesByService[service]
	if !isServed {
		return ctx, nil // gRPC refuses it without reading a message.
	}
	_, err := transport.RequireRole(ctx, roles...)
	return ctx, err
}

type boundedCodec struct{ encoding.CodecV2 }

func (c boundedCodec) Unmarshal(data mem.BufferSlice, message any) error {
	switch message.(type) {
	case *nodepb.HostMessage, *nodepb.StoreMessage, *relay.Batch:
	default:
		if data.Len() > maxRequestBytes {
			return fmt.Errorf("the request has %d bytes, expected at most %d", data.Len(), maxRequestBytes)
		}
	}
	return c.CodecV2.Unmarshal(data, message)
}
