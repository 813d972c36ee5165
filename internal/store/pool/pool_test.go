package pool_test

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/pool"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestRegisterFailsWhenAnotherNodeAnswersAtTheMembersAddress(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	listener, err := transport.New(authority.Issue(pki.RoleStore, "other"), nil).Listen("127.0.0.1:0", pki.RoleHost)
	require.NoError(t, err)
	defer listener.Close()
	signer, err := authority.Issue(pki.RoleController, "controller-0").GrantSigner()
	require.NoError(t, err)
	segment := vdisk.SegmentConfig{Disk: 1, DiskBytes: 1 << 20, SegmentBytes: 1 << 20, Version: 1}
	for index := range segment.Members {
		segment.Members[index] = vdisk.Member{Node: fmt.Sprintf("store-%d", index), Address: listener.Addr().String(), Incarnation: 1, JoinedVersion: 1}
	}

	credentials := authority.Issue(pki.RoleHost, "host-0")
	hostPool := pool.New(pool.Config{Transport: transport.New(credentials, nil), Verifier: credentials.GrantVerifier(), Logger: slog.New(slog.DiscardHandler)})
	defer hostPool.Close()
	attachment, err := hostPool.Attach(client.Config{
		Grant:    vdisk.SignToken(signer, vdisk.Grant{Disk: 1, Number: 1, Host: "host-0"}),
		Segments: [][]byte{vdisk.SignToken(signer, segment)},
		State:    make([]byte, client.StateBytes),
	})
	require.NoError(t, err)
	result := make(chan error, 1)
	attachment.Register(func(_ client.Registration, err error) { result <- err })
	require.ErrorIs(t, <-result, client.ErrUnreachable)
	require.False(t, attachment.HasQuorum())
}
