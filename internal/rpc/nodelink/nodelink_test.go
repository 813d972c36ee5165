package nodelink_test

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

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

func TestNodeTriesEveryOtherControllerBeforeItRepeatsOne(t *testing.T) {
	addresses := []string{"a:1", "b:1", "c:1", "d:1", "e:1", "f:1", "g:1"}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	dialedAddresses := make(chan string)
	config := nodelink.Config{Transport: transport.New(pkitest.NewAuthority(t).Issue(pki.RoleHost, "host"), nil), Addresses: addresses}
	config.DialOptions = []grpc.DialOption{transport.WithMaxReconnectDelay(time.Hour), grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		select {
		case dialedAddresses <- address:
		case <-ctx.Done():
		}
		return nil, syscall.ECONNREFUSED
	})}
	go nodelink.Run(ctx, config, nodelink.OpenHost, nil) //nolint:errcheck // It ends with ctx.
	var rounds [2][]string
	for index := range rounds {
		for range addresses {
			rounds[index] = append(rounds[index], <-dialedAddresses)
		}
	}
	require.ElementsMatch(t, addresses, rounds[0])
	require.Equal(t, rounds[0], rounds[1])
}
