package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// answerEchoes serves the links in turn, and returns the number of echoes until the probe had its quorum.
func (h *harness) answerEchoes() (echoCount int) {
	for _, link := range h.links {
		batch := link.endpoint.Collect(h.batch)
		for index := range batch {
			batch[index].Flags |= wire.FlagReply
		}
		link.endpoint.Receive(batch)
		echoCount += len(batch)
	}
	h.client.Tick()
	return echoCount
}

func TestRenewedProbeSharesOnlyRecentEchoesOfTheCurrentConnection(t *testing.T) {
	h, successCount := newHarness(t), 0
	first, second := h.attach(newTestConfig(1, 1, 4)), h.attach(newTestConfig(2, 1, 4))
	countEchoes := func(startProbe func(func(error))) int {
		startProbe(func(err error) {
			require.NoError(t, err)
			successCount++
		})
		return h.answerEchoes()
	}
	require.Equal(t, vdisk.Quorum, countEchoes(first.RenewProbe))
	require.Zero(t, countEchoes(second.RenewProbe))
	require.Equal(t, vdisk.Quorum, countEchoes(second.Probe))
	h.links[0].endpoint.SetConnected(false)
	h.links[0].endpoint.SetConnected(true)
	require.Equal(t, 1, countEchoes(second.RenewProbe))
	h.now += MaxSharedEchoAge
	require.Equal(t, vdisk.Quorum, countEchoes(second.RenewProbe))
	require.Equal(t, 5, successCount)
}
