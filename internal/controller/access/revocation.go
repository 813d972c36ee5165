package access

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// RefuseRevoked returns an interceptor that refuses each call with a certificate of list.
func RefuseRevoked(list *pki.RevocationList) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		peer, _ := transport.GetPeer(ctx) // The server has authenticated it.
		if err := list.CheckCertificate(peer, transport.GetPeerCertificate(ctx)); err != nil {
			return nil, status.Error(codes.PermissionDenied, err.Error())
		}
		return handle(ctx, request)
	}
}
