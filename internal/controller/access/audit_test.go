package access

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	apiv1 "drainless/api/v1"
)

func TestAuditLogIgnoresTheLogLevel(t *testing.T) {
	var output bytes.Buffer
	audit := &AuditLog{Logger: slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelError}))}
	ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{IP: net.IPv6loopback}})
	_, err := audit.LogCall(ctx, &apiv1.DeleteDiskRequest{Name: "data"}, &grpc.UnaryServerInfo{FullMethod: apiv1.OperatorService_DeleteDisk_FullMethodName},
		func(context.Context, any) (any, error) { return nil, nil })
	require.NoError(t, err)
	require.Contains(t, output.String(), "method=DeleteDisk outcome=OK")
}
