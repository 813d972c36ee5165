package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/wire"
)

func TestOnlyTheTokensOfAnEarlierAttachmentSkipVerification(t *testing.T) {
	h, config := newHarness(t), newTestConfig(1, 1, 2)
	h.client.environment.Verifier = func(_, _ []byte) bool { return false }
	_, err := h.client.Attach(config)
	require.ErrorContains(t, err, "signature")
	config.WasAttached = true
	require.ErrorContains(t, h.attach(config).UpdateSegments(config.Segments), "signature")
}

func TestLinkIsMonitoredWhileAnAttachmentHasNotStarted(t *testing.T) {
	h := newHarness(t)
	first, second := h.attach(newTestConfig(1, 1, 2)), h.attach(newTestConfig(2, 1, 2))
	monitor := h.links[0].endpoint.(wire.LinkMonitor)
	h.start(first)
	first.Close()
	require.True(t, monitor.IsMonitoring())
	h.start(second)
	require.False(t, monitor.IsMonitoring())
	h.attach(newTestConfig(3, 1, 2)).Close()
	require.False(t, monitor.IsMonitoring())
}
