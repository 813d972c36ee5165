package storetest_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/testing/knownissue"
)

func TestFullNodesFreeOverwritesOnceTheReplayEnds(t *testing.T) {
	const capacityBytes = 32 * engine.MinFileBytes
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	for _, node := range f.Nodes {
		node.FileSystem.SetCapacity(capacityBytes)
	}
	f.startWithoutEndingReplay(o, vdisk.StartReplay)
	var write *vdisk.Request
	isFinished := func() bool { return f.finished[write] }
	for range capacityBytes / vdisk.BlockBytes {
		if write = f.submit(o, newWrite(0, 1, 2)); !f.RunUntil(scriptTimeout, isFinished) {
			break
		}
	}
	require.False(t, isFinished())
	o.session.EndReplay()
	var violation error
	if !f.RunUntil(scriptTimeout, isFinished) {
		violation = errors.New("an overwrite of the disk's only block still waits for space")
	}
	knownissue.ExpectFailure(t, "waiting-replay-fills-nearly-full-store", violation)
}
