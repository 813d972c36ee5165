//go:build testhooks

package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// listCrashStates returns the state as a crash before each store of action would leave it.
func listCrashStates(t *testing.T, memory []byte, action func()) []durableState {
	var states []durableState
	var images [][]byte
	testhook.SetCrashHandler(func(string) { images = append(images, slices.Clone(memory)) })
	action()
	testhook.SetCrashHandler(nil)
	for _, image := range images {
		state, err := openState(image, 1, 1)
		require.NoError(t, err)
		states = append(states, state)
	}
	require.NotEmpty(t, states)
	return states
}

func TestCrashDuringImportLeavesRecoveryPending(t *testing.T) {
	h := newHarness(t)
	source := h.attach(newTestConfig(1, 1, 1))
	source.state.setSeal(0, wire.Seal{Epoch: 5, Watermark: vdisk.Version{Epoch: 4, Sequence: 3}, Previous: 2})
	h.start(source)
	config := newTestConfig(1, 2, 1)
	destination := h.attach(config)
	states := listCrashStates(t, config.State, func() { require.NoError(t, destination.ImportState(source.ExportState())) })
	for _, state := range states[1:] {
		require.True(t, state.isRecoveryPending())
	}
}

func TestCrashNeverLeavesAPositionThatTheNodeDidNotHave(t *testing.T) {
	config := newTestConfig(1, 1, 1)
	state := newHarness(t).attach(config).state
	// The tag of each is its index.
	reached := []wire.Position{
		{}, {Incarnation: 1, Boot: 1, Log: 50}, {Incarnation: 1, Boot: 1, Log: 60}, {Incarnation: 1, Boot: 2, Log: 1<<63 + 90},
		{Incarnation: 1, Boot: 3, Log: 20}, {Incarnation: 2, Boot: 1, Log: 7},
	}
	for index := 1; index < len(reached); index++ {
		for _, crashed := range listCrashStates(t, config.State, func() { state.setPosition(0, 0, taggedPosition{reached[index], uint64(index)}) }) {
			claimed := crashed.getPosition(0, 0)
			if claimed.Incarnation == 0 {
				require.NotEqual(t, reached[index-1].Incarnation, reached[index].Incarnation, "the evidence was lost")
				continue
			}
			require.Contains(t, reached[index-1:index+1], claimed.Position)
			require.Equal(t, reached[claimed.tag], claimed.Position)
		}
	}
}
