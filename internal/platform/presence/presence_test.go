package presence

import (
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
