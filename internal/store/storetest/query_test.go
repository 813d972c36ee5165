package storetest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

func TestQueryReportsALaterFenceWhileOneReplicaWithholdsItsReply(t *testing.T) {
	f := newFixture(t)
	source := f.coldStart("a")
	f.hold(f.selectRequests("a", []int{2}, wire.KindQuery))
	var fence vdisk.Epoch
	source.attachment.QueryFence(func(highest vdisk.Epoch) { fence = highest })
	f.RunFor(quietPeriod)
	require.Zero(t, fence, "the third replica may have a later fence")

	destination := f.coldStart("b")
	f.RunFor(quietPeriod)
	require.Equal(t, destination.heldEpoch, fence)
}
