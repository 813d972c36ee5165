package storetest_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

func newCarriedRead(counter uint64, blockCount int) *vdisk.Request {
	request := newRead(0, blockCount)
	request.Counter, request.IsForwardable, request.AcceptsOutcome = counter, true, true
	return request
}

// carryReads stops the source with readCount reads on the wire, and returns the outcomes that it has once all are answered.
func (f *fixture) carryReads(source, destination *owner, readCount uint64, blockCount int) (outcomes []client.Outcome) {
	f.hold(f.selectRequests(source.host.Name, allNodes, wire.KindRead))
	for counter := range readCount {
		f.submit(source, newCarriedRead(counter, blockCount))
	}
	f.RunFor(quietPeriod)
	source.session.Stop()
	listener := source.attachment.Listen(func() {})
	f.transferState(source, destination)
	f.releaseAll()
	f.RunFor(quietPeriod)
	for {
		batch, isFinal := listener.TakeOutcomes()
		if outcomes = append(outcomes, batch...); len(batch) == 0 {
			require.True(f.t, isFinal)
			return outcomes
		}
	}
}

func TestMalformedOutcomeFinishesNothing(t *testing.T) {
	f := newFixture(t)
	source := f.coldStart("source")
	f.write(source, 0, 7)
	destination := f.prepare("destination")
	outcomes := f.carryReads(source, destination, 1, 1)
	f.hold(f.selectRequests("destination", allNodes))
	replay := newCarriedRead(0, 1)
	f.start(destination, replay)
	for name, damage := range map[string]func(*client.Outcome){
		"data length":   func(o *client.Outcome) { o.Data = o.Data[1:] },
		"operation":     func(o *client.Outcome) { o.Operation, o.Data = vdisk.OperationZero, nil },
		"segment":       func(o *client.Outcome) { o.Votes[1].SegmentIndex = vdisk.MaxSegmentCount },
		"configuration": func(o *client.Outcome) { o.Votes[1].ConfigVersion++ },
		"incarnation":   func(o *client.Outcome) { o.Votes[1].Position.Incarnation++ },
		"boot":          func(o *client.Outcome) { o.Votes[1].Position.Boot++ },
	} {
		damaged := outcomes[0]
		damaged.Votes = slices.Clone(damaged.Votes)
		damage(&damaged)
		destination.attachment.AcceptOutcomes([]client.Outcome{damaged})
		require.False(t, f.finished[replay], name)
	}
	destination.attachment.AcceptOutcomes(slices.Concat(outcomes, outcomes))
	require.True(t, f.finished[replay])
	require.Equal(t, []value{7}, parseBlocks(replay))
	f.releaseAll()
	f.waitUntil(destination.isHolding)
	require.EqualValues(t, 1, destination.attachment.GetForwardedCount())
}

func TestOutcomesThatWaitAreBoundedOnBothHosts(t *testing.T) {
	// With their overhead, 15 reads of 1 MiB fit into 16 MiB.
	const readCount, blockCount, expectedCount = 24, 256, 15
	f := newCustomFixture(t, storetest.Config{}, blockCount, blockCount)
	source, destination := f.coldStart("source"), f.prepare("destination")
	outcomes := f.carryReads(source, destination, readCount, blockCount)
	require.Len(t, outcomes, expectedCount)

	var replays []*vdisk.Request
	for counter := range uint64(readCount) {
		outcomes[0].Counter = counter
		destination.attachment.AcceptOutcomes(outcomes[:1])
		replays = append(replays, newCarriedRead(counter, blockCount))
	}
	f.start(destination, replays...)
	f.waitFor(replays...)
	require.EqualValues(t, expectedCount, destination.attachment.GetForwardedCount())
}
