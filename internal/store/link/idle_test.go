package link

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
)

// BenchmarkIdleLinks measures both ends of 5,000 idle links together.
func BenchmarkIdleLinks(b *testing.B) {
	const linkCount, duration = 5000, 21 * time.Second
	authority, f := pkitest.NewAuthority(b), &fixture{}
	listener, err := transport.New(authority.Issue(pki.RoleStore, "store-0"), nil).WithProtocols(Protocol.ListNames()).Listen("127.0.0.1:0", pki.RoleHost)
	require.NoError(b, err)
	var servers sync.WaitGroup
	servers.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			servers.Go(func() { f.serveStore(Accept(socket)) })
		}
	})
	dialer := NewDialer(transport.New(authority.Issue(pki.RoleHost, "host-0"), nil), slog.New(slog.DiscardHandler))
	defer func() { dialer.Close(); listener.Close(); servers.Wait() }()
	for index := range int32(linkCount) {
		dialer.Dial("store-0", listener.Addr().String(), f)
		require.Eventually(b, func() bool { return f.connectCount.Load() >= index-64 }, testTimeout, 10*time.Microsecond)
	}
	require.Eventually(b, func() bool { return f.connectCount.Load() >= linkCount }, testTimeout, time.Millisecond)
	var before, after unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
	for b.Loop() {
		time.Sleep(duration)
	}
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.Elapsed()), "cores")
}
