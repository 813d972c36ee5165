package etcd_test

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"drainless/internal/controller/etcd"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
)

func TestMemberThatHistoryHasFilledAcceptsWritesAgain(t *testing.T) {
	credentials, logger := pkitest.NewAuthority(t).Issue(pki.RoleController, "first"), slog.New(slog.DiscardHandler)
	member, err := etcd.StartMember(t.Context(), etcd.MemberConfig{
		Credentials: credentials, Transport: transport.New(credentials, nil), Logger: logger,
		ControllerAddress: "127.0.0.1:1", DataDirectory: t.TempDir(), PeerListen: "127.0.0.1:0", QuotaBytes: 4 << 20,
	})
	require.NoError(t, err)
	defer member.Close()
	_, err = member.Client.Put(t.Context(), "kept", "value")
	require.NoError(t, err)
	overwriteKey := func() error {
		_, err := member.Client.Put(t.Context(), "overwritten", strings.Repeat("x", 100_000))
		return err
	}
	for err == nil {
		err = overwriteKey()
	}
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)

	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	workers.Go(func() { member.RunMaintenance(ctx) })
	require.Eventually(t, func() bool { return overwriteKey() == nil }, time.Minute, 50*time.Millisecond)
	response, err := member.Client.Get(t.Context(), "kept")
	require.NoError(t, err)
	require.Equal(t, "value", string(response.Kvs[0].Value))
}
