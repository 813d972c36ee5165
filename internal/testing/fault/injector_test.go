package fault

import (
	"context"
	"math"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
)

var slowTail = StorageLatency{Latency: time.Millisecond, TailProbability: 0.1, TailMin: time.Second, TailMax: 3 * time.Second}

func TestNilInjectorInjectsNothing(t *testing.T) {
	var injector *Injector
	require.Zero(t, injector.DrawStorageDelay())
	require.Zero(t, injector.GetStorageLatency())
	require.NoError(t, injector.WaitForLink(t.Context(), senderName))
	require.Equal(t, pipeConn{}, injector.WrapConn(pipeConn{}))
	injector.NotifyStorageChange(func() {})()
	injector.ReachPhase(PhaseEvent{Phase: PhasePaused})
}

func drawDelays(t *testing.T, nodeName string, seed uint64) []time.Duration {
	injector := NewInjector(nodeName)
	require.NoError(t, injector.Apply(Settings{Seed: seed, Storage: slowTail}))
	delays := make([]time.Duration, 50_000)
	for index := range delays {
		delays[index] = injector.DrawStorageDelay()
	}
	return delays
}

func TestStorageDelaysAreSeededAndIndependent(t *testing.T) {
	delays, otherDelays := drawDelays(t, "store-0", 1), drawDelays(t, "store-1", 1)
	require.Equal(t, delays, drawDelays(t, "store-0", 1))
	require.NotEqual(t, delays, drawDelays(t, "store-0", 2))
	var tailCount, sharedTailCount, tailSeconds float64
	for index, delay := range delays {
		if delay == slowTail.Latency {
			continue
		}
		require.InDelta(t, 2*time.Second, delay-slowTail.Latency, float64(time.Second))
		tailCount, tailSeconds = tailCount+1, tailSeconds+delay.Seconds()
		if otherDelays[index] != slowTail.Latency {
			sharedTailCount++
		}
	}
	require.InDelta(t, 0.1, tailCount/float64(len(delays)), 0.01)
	require.InDelta(t, 0.1, sharedTailCount/tailCount, 0.02)
	require.InDelta(t, 2, tailSeconds/tailCount, 0.05)
}

func TestStorageChangeIsNotified(t *testing.T) {
	injector := NewInjector("store-0")
	var seen []StorageLatency
	cancel := injector.NotifyStorageChange(func() { seen = append(seen, injector.GetStorageLatency()) })
	for _, settings := range []Settings{{Storage: slowTail}, {Storage: slowTail, Links: []LinkFault{{Peer: senderName}}}, {}} {
		require.NoError(t, injector.Apply(settings))
	}
	cancel()
	require.NoError(t, injector.Apply(Settings{Storage: slowTail}))
	require.Equal(t, []StorageLatency{slowTail, {}}, seen)
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	for expected, settings := range map[string]Settings{
		"storage latency is -1ns":     {Storage: StorageLatency{Latency: -1}},
		"tail probability is NaN":     {Storage: StorageLatency{TailProbability: math.NaN()}},
		"storage tail is 2ns to 1ns":  {Storage: StorageLatency{TailMin: 2, TailMax: 1}},
		`delay from peer "a" is -1ns`: {Links: []LinkFault{{Peer: "a", Delay: -1}}},
	} {
		require.ErrorContains(t, NewInjector("node").Apply(settings), expected)
	}
}

func FuzzParseSettings(f *testing.F) {
	f.Add(Settings{Seed: 3, Storage: slowTail, Links: []LinkFault{{Peer: "a", Delay: 1, IsPartitioned: true}}}.String())
	f.Add("{}")
	f.Fuzz(func(t *testing.T, text string) {
		settings, err := ParseSettings(text)
		if err != nil {
			return
		}
		reparsed, err := ParseSettings(settings.String())
		require.NoError(t, err)
		require.Equal(t, settings, reparsed)
		injector := NewInjector("node")
		require.NoError(t, injector.Apply(settings))
		require.GreaterOrEqual(t, injector.DrawStorageDelay(), settings.Storage.Latency)
	})
}

// serveInjector serves a new Injector at address until stop.
func serveInjector(t *testing.T, credentials *pki.Credentials, address string) (injector *Injector, boundAddress string, stop func()) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	injector = NewInjector(senderName)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- injector.Serve(ctx, listener, credentials) }()
	stop = sync.OnceFunc(func() { cancel(); require.NoError(t, <-result) })
	t.Cleanup(stop)
	return injector, listener.Addr().String(), stop
}

func newTestClient(t *testing.T, authority *pkitest.Authority, role pki.Role, address string) *Client {
	client, err := NewClient(transport.New(authority.Issue(role, "caller"), nil), address, pki.RoleHost)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func TestOnlyOperatorsApplySettings(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	injector, address, _ := serveInjector(t, authority.Issue(pki.RoleHost, senderName), "127.0.0.1:0")
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.Error(t, newTestClient(t, authority, pki.RoleController, address).Apply(ctx, Settings{Storage: slowTail}))
	require.Zero(t, injector.GetStorageLatency())

	operator := newTestClient(t, authority, pki.RoleOperator, address)
	require.NoError(t, operator.Apply(t.Context(), Settings{Storage: slowTail}))
	require.Equal(t, slowTail, injector.GetStorageLatency())
	require.Equal(t, codes.InvalidArgument, status.Code(operator.Apply(t.Context(), Settings{Storage: StorageLatency{Latency: -1}})))
	require.ErrorContains(t, operator.SubscribePhases(t.Context(), []Phase{"boot"}, nil), `phase "boot" is invalid`)
}

func TestPhaseBlocksUntilAnsweredAndSurvivesRestart(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	credentials := authority.Issue(pki.RoleHost, senderName)
	injector, address, stop := serveInjector(t, credentials, "127.0.0.1:0")
	client := newTestClient(t, authority, pki.RoleOperator, address)
	events, answers := make(chan PhaseEvent), make(chan struct{})
	defer close(answers)
	require.NoError(t, client.SubscribePhases(t.Context(), []Phase{PhaseCommit}, func(event PhaseEvent) { events <- event; <-answers }))
	injector.ReachPhase(PhaseEvent{Phase: PhasePaused})

	expected := PhaseEvent{Phase: PhaseCommit, VMName: "vm", AttemptID: 9, Source: "a", Destination: "b"}
	reachCommit := func() <-chan struct{} {
		returned := make(chan struct{})
		go func() { injector.ReachPhase(expected); close(returned) }()
		require.Equal(t, expected, <-events)
		select {
		case <-returned:
			t.Fatal("ReachPhase returned before the answer")
		case <-time.After(20 * time.Millisecond):
		}
		return returned
	}
	returned := reachCommit()
	answers <- struct{}{}
	<-returned

	stop()
	injector, _, _ = serveInjector(t, credentials, address)
	require.Eventually(t, func() bool { return injector.subscriber.Load() != nil }, time.Minute, time.Millisecond)
	returned = reachCommit()
	client.Close()
	<-returned
}

func TestOnlyAHeldAttemptWaitsAtANotifiedPhase(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	injector, address, _ := serveInjector(t, authority.Issue(pki.RoleHost, senderName), "127.0.0.1:0")
	client := newTestClient(t, authority, pki.RoleOperator, address)
	events := make(chan PhaseEvent)
	require.NoError(t, client.SubscribePhases(t.Context(), nil, func(event PhaseEvent) { events <- event }, PhaseCommit))
	require.NoError(t, client.HoldAttempt(t.Context(), 2, []Phase{PhaseCommit}))
	injector.ReachPhase(PhaseEvent{Phase: PhaseCommit, AttemptID: 1})
	require.Equal(t, PhaseEvent{Phase: PhaseCommit, AttemptID: 1, IsNotification: true}, <-events)

	held, returned := PhaseEvent{Phase: PhaseCommit, AttemptID: 2}, make(chan struct{})
	go func() { injector.ReachPhase(held); close(returned) }()
	select {
	case <-returned:
		t.Fatal("ReachPhase returned before the answer")
	case <-time.After(20 * time.Millisecond):
	}
	require.Equal(t, held, <-events)
	<-returned
}

func TestPartitionAppliesToOpenGRPCConnection(t *testing.T) {
	f := newTLSFixture(t)
	server := f.store.NewServer(pki.RoleHost)
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := f.host.NewClient([]string{listener.Addr().String()}, pki.RoleStore)
	require.NoError(t, err)
	defer connection.Close()
	callServer := func(timeout time.Duration) codes.Code {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		return status.Code(err)
	}
	require.Equal(t, codes.OK, callServer(time.Minute))
	setLink(t, f.injector, LinkFault{IsPartitioned: true})
	require.Equal(t, codes.DeadlineExceeded, callServer(200*time.Millisecond))
	setLink(t, f.injector, LinkFault{})
	require.Equal(t, codes.OK, callServer(time.Minute))
}

func BenchmarkDrawStorageDelay(b *testing.B) {
	injector := NewInjector("store-0")
	require.NoError(b, injector.Apply(Settings{Storage: slowTail}))
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			injector.DrawStorageDelay()
		}
	})
}
