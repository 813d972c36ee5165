package presence

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostIsPresentWhileAnyOfItsProcessesAnswers(t *testing.T) {
	first, err := Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	address := first.LocalAddr().String()
	second, err := Listen(t.Context(), address)
	require.NoError(t, err)
	go AnswerQueries(first, "host-0")
	go AnswerQueries(second, "host-0")
	require.False(t, Probe(t.Context(), address, "host-1"))
	require.NoError(t, first.Close())
	require.True(t, Probe(t.Context(), address, "host-0"))
	require.NoError(t, second.Close())
	require.False(t, Probe(t.Context(), address, "host-0"))
}

// The route to the prober has the source 127.0.0.1, and the prober accepts only the address that it has queried.
func TestAnswerComesFromTheQueriedAddress(t *testing.T) {
	socket, err := Listen(t.Context(), ":0")
	require.NoError(t, err)
	defer socket.Close()
	go AnswerQueries(socket, "host-0")
	_, port, err := net.SplitHostPort(socket.LocalAddr().String())
	require.NoError(t, err)
	require.True(t, Probe(t.Context(), net.JoinHostPort("127.0.0.2", port), "host-0"))
}
