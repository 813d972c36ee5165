package main

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster/clustertest"
)

func TestMain(m *testing.M) {
	if os.Getenv(proxyVariable) != "" {
		main()
		return
	}
	clustertest.Main(m)
}

// The test runs the steps whose targets do not depend on speed.
func TestWaveEndsOnTheSeededRecords(t *testing.T) {
	b, ctx := &benchmark{startTime: time.Now()}, t.Context()
	b.settings = settings{hostCount: 80, controllerCount: 3, realHostCount: 2, binary: clustertest.Build(t), directory: t.TempDir(), timeScale: 100, storeDeadAfter: 5 * time.Minute}
	t.Cleanup(func() { require.NoError(t, b.stop()) })
	require.NoError(t, b.startFleet(ctx))

	setup := b.newThroughputSetup(0, 0, nil)
	setup.flags = append(setup.flags, "--max-pause=1m", "--pause-limit=1m")
	_, err := b.runCompleteWave(ctx, setup, 0)
	require.NoError(t, err)
	require.NoError(t, b.waitForAllNodes(ctx))
	require.NoError(t, b.verifyRecords(ctx))
	require.NoError(t, b.countLinks(ctx))
	require.NoError(t, b.verifyGuests(ctx))
	require.Zero(t, b.missCount.Load())
}
