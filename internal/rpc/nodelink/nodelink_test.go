package nodelink_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
)

// hostService says nothing on its first stream, and on later ones sends an
// empty command and then one with the stream's stamp.
type hostService struct {
	nodepb.UnimplementedHostServiceServer
	streamCount atomic.Int32
}

func (s *hostService) ConnectHost(stream nodepb.HostService_ConnectHostServer) error {
	if s.streamCount.Add(1) > 1 {
		for _, command := range []*nodepb.HostCommand{{}, {CommandId: uint64(nodelink.GetStamp(stream.Context()))}} {
			if err := stream.Send(command); err != nil {
				return err
			}
		}
	}
	<-stream.Context().Done()
	return nil
}

func TestRunLeavesASilentControllerAndHidesEmptyCommands(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.New(authority.Issue(pki.RoleController, "controller"), nil).NewServer(pki.RoleHost)
	service := &hostService{}
	nodepb.RegisterHostServiceServer(server, service)
	go server.Serve(listener) //nolint:errcheck // It ends with Stop.
	defer server.Stop()

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := nodelink.Config{Transport: transport.New(authority.Issue(pki.RoleHost, "host"), nil), Addresses: []string{listener.Addr().String()}}
	var command *nodepb.HostCommand
	require.NoError(t, nodelink.Run(ctx, config, nodelink.OpenHost, func(_ context.Context, stream nodelink.HostStream) (err error) {
		if command, err = stream.Recv(); err == nil {
			cancel()
		}
		return err
	}))
	require.NotZero(t, command.CommandId)
	require.GreaterOrEqual(t, service.streamCount.Load(), int32(2))

	require.ErrorContains(t, nodelink.Run(ctx, nodelink.Config{}, nodelink.OpenHost, nil), "addresses is empty")
}
