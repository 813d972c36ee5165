package nodelink

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/revocation"
	"drainless/internal/rpc/transport"
)

func TestStoreNodeBacksOffAfterItsExchangeOfRevocationsTimesOut(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	controller, store := authority.Issue(pki.RoleController, "controller"), authority.Issue(pki.RoleStore, "store")
	sign, err := controller.GrantSigner()
	require.NoError(t, err)
	entry := pki.RevocationEntry{Identity: pki.Identity{Role: pki.RoleHost, Name: "removed"}, Revocation: pki.Revocation{MinNotBeforeUnix: 1}}
	require.NoError(t, store.GetRevocations().AddEntries(sign, entry))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.New(controller, nil).NewServer(pki.RoleStore)
	go server.Serve(listener) //nolint:errcheck // It ends with Stop.
	defer server.Stop()

	config := Config{Transport: transport.New(store, nil), PositionPath: "unused", DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(
		func(context.Context, string, any, any, *grpc.ClientConn, grpc.UnaryInvoker, ...grpc.CallOption) error {
			return status.Error(codes.DeadlineExceeded, "the controller is overloaded")
		})}}
	state := &linkState{revocations: revocation.Client{List: store.GetRevocations()}}
	_, err = runConnection(t.Context(), config, listener.Addr().String(), MaxConnectTimeout, state, OpenStore, nil)
	require.ErrorContains(t, err, "exchange the revoked certificates")
	pacer := newRedialPacer(3)
	require.Positive(t, pacer.chooseDelay(false, 0, err), "a refused connection would have no delay")
}
