package revocation

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
)

func TestExchangeMergesBothListsAndClosesTheRevokedConnection(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	controller, host := authority.Issue(pki.RoleController, "controller"), authority.Issue(pki.RoleHost, "host")
	sign, err := controller.GrantSigner()
	require.NoError(t, err)
	revokeHost := func(holder *pki.Credentials, name string) {
		entry := pki.RevocationEntry{Identity: pki.Identity{Role: pki.RoleHost, Name: name}, Revocation: pki.Revocation{MinNotBeforeUnix: 1 << 40}}
		require.NoError(t, holder.GetRevocations().AddTokens(pki.SignRevocation(sign, entry)))
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.New(controller, nil).NewServer(pki.RoleHost)
	nodepb.RegisterRevocationServiceServer(server, Service{List: controller.GetRevocations()})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := transport.New(host, nil).NewClient([]string{listener.Addr().String()}, pki.RoleController)
	require.NoError(t, err)
	defer connection.Close()

	client := Client{List: host.GetRevocations()}
	for round := range 3 {
		revokeHost(controller, fmt.Sprint("known-to-controller-", round))
		revokeHost(host, fmt.Sprint("known-to-host-", round))
		require.NoError(t, client.Exchange(t.Context(), connection))
		require.Equal(t, 2*(round+1), controller.GetRevocations().GetTail(0).TokenCount)
		require.Equal(t, controller.GetRevocations().GetDigest(), client.List.GetDigest())
	}
	revokeHost(controller, "host")
	require.Error(t, client.Exchange(t.Context(), connection))
}

// Release 0.4.0 repeated all earlier serial numbers of a name in each token.
func TestListAboveTheLimitOfARequestIsExchangedInBothDirections(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	controller, first, second := authority.Issue(pki.RoleController, "controller"), authority.Issue(pki.RoleHost, "first"), authority.Issue(pki.RoleHost, "second")
	sign, err := controller.GrantSigner()
	require.NoError(t, err)
	entry := pki.RevocationEntry{Identity: pki.Identity{Role: pki.RoleOperator, Name: "job"}}
	for index := range 600 {
		entry.Revocation.SerialNumbers = append(entry.Revocation.SerialNumbers, fmt.Sprintf("1%039x", index))
		require.NoError(t, first.GetRevocations().AddTokens(pki.SignRevocation(sign, entry)))
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(append(transport.New(controller, nil).GetServerOptions(pki.RoleHost), grpc.MaxRecvMsgSize(4<<20), grpc.MaxSendMsgSize(4<<20))...)
	nodepb.RegisterRevocationServiceServer(server, Service{List: controller.GetRevocations()})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	for _, host := range []*pki.Credentials{first, second} {
		connection, err := transport.New(host, nil).NewClient([]string{listener.Addr().String()}, pki.RoleController)
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, (&Client{List: host.GetRevocations()}).Exchange(t.Context(), connection))
	}
	require.Equal(t, 600, second.GetRevocations().GetTail(0).TokenCount)
}
