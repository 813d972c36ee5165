package migration

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/virtualtime"
)

func TestOnlySynchronizedAttemptsStartInTurns(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		endpoint := NewEndpoint(Config{Transport: transport.New(nil, nil)})
		synchronized := &nodepb.StartAttempt{Options: &apiv1.HandoffOptions{WaitForBarrier: true}}
		measureDelay := func(command *nodepb.StartAttempt) time.Duration {
			startTime := time.Now()
			require.NoError(t, endpoint.waitForPreparationTurn(t.Context(), command))
			return time.Since(startTime)
		}
		require.Zero(t, measureDelay(synchronized))
		require.Zero(t, measureDelay(&nodepb.StartAttempt{}))
		require.Equal(t, preparationInterval, measureDelay(synchronized))

		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(preparationInterval/2, cancel)
		_, err := endpoint.Dial(ctx, synchronized)
		require.ErrorIs(t, err, context.Canceled)
	})
}
