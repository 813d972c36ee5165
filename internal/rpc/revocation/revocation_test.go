package revocation

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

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
