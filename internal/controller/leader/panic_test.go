package leader

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/core"
	"drainless/internal/controller/etcd"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
)

func TestPanicInACallEndsTheTermAndDiscardsItsWrites(t *testing.T) {
	t.Parallel()
	logger, credentials := slog.New(slog.DiscardHandler), pkitest.NewAuthority(t).Issue(pki.RoleController, "controller")
	member, err := etcd.StartMember(t.Context(), etcd.MemberConfig{
		Credentials: credentials, Transport: transport.New(credentials, nil), Logger: logger,
		ControllerAddress: "127.0.0.1:1", DataDirectory: t.TempDir(), PeerListen: "127.0.0.1:0",
	})
	require.NoError(t, err)
	t.Cleanup(member.Close)
	election := etcd.NewElection(member.Client, "controller", "127.0.0.1:1", nil, logger)
	term, _, err := election.WaitForTerm(t.Context())
	require.NoError(t, err)
	l, termErrors := New("controller", term, nil, nil), make(chan error, 1)
	go func() {
		termErrors <- l.Run(t.Context(), core.Config{Random: rand.New(rand.NewPCG(1, 1)), Logger: logger}, nil, func() {})
	}()
	<-l.loaded

	callCount := 0
	writeAndPanic := func(c *core.Core) (core.Query[bool], error) {
		callCount++
		defer c.Settle()
		c.ConnectStore("store", 1, &nodepb.StoreHello{Position: &nodepb.StorePosition{Incarnation: 1}})
		panic("the defect")
	}
	_, err = runQuery(t.Context(), l, callOptions{}, writeAndPanic)
	require.Equal(t, codes.Internal, status.Code(err), err)
	_, err = runQuery(t.Context(), l, callOptions{}, writeAndPanic)
	require.Equal(t, codes.Unavailable, status.Code(err), err)
	require.Equal(t, 1, callCount)
	require.ErrorIs(t, <-termErrors, ErrPanic)

	term.End(true)
	_, records, err := election.WaitForTerm(t.Context())
	require.NoError(t, err)
	require.Empty(t, records)
}

func TestPanicWhileLoadingIsAnError(t *testing.T) {
	l := &Leader{}
	require.ErrorIs(t, l.runWhileRenewing(t.Context(), time.Minute, func() { panic("the defect") }), ErrPanic)
}
