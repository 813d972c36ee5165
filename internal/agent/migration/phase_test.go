package migration

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/handoff"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
)

// newDestinationStream returns the stream of attempt 4, which reports its commit phase on the source.
func newDestinationStream(t *testing.T, onPhase func(PhaseEvent)) (*stream, *handoff.Message) {
	endpoint := NewEndpoint(Config{
		Transport: transport.New(pkitest.NewAuthority(t).Issue(pki.RoleHost, "destination"), nil),
		Logger:    slog.New(slog.DiscardHandler),
		OnPhase:   onPhase,
	})
	s := endpoint.newStream(&recordingConn{})
	s.phaseEvent = &PhaseEvent{AttemptID: 4}
	return s, &handoff.Message{Kind: handoff.Kind_KIND_RUNNING, AttemptId: 4}
}

func TestAttemptThatIsHeldAtReplayOpensNoConnection(t *testing.T) {
	source, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer source.Close()
	held, released := make(chan struct{}), make(chan struct{})
	s, running := newDestinationStream(t, func(PhaseEvent) { close(held); <-released })
	go s.sendMessage(running) //nolint:errcheck // recordingConn does not fail.
	<-held

	s.endpoint.Send(&handoff.Peer{Name: "source", Address: source.Addr().String()}, running)
	require.NoError(t, source.SetDeadline(time.Now().Add(300*time.Millisecond)))
	_, err = source.Accept()
	require.Error(t, err, "Running was repeated during the hold")

	close(released)
	require.NoError(t, source.SetDeadline(time.Time{}))
	repetition, err := source.Accept()
	require.NoError(t, err)
	require.NoError(t, repetition.Close())
}

func TestReplayIsReportedOnce(t *testing.T) {
	var phases []Phase
	s, running := newDestinationStream(t, func(event PhaseEvent) { phases = append(phases, event.Phase) })
	require.NoError(t, s.sendMessage(running))
	require.NoError(t, s.sendMessage(running))
	require.Equal(t, []Phase{PhaseReplay}, phases)
}
