package storetest_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/storetest"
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

// The overwrites exceed the free space together, but each frees its blocks once it settles.
func TestReplayLargerThanTheFreeSpaceFinishes(t *testing.T) {
	const capacityBytes, blockCount = 96 * fullNodeFileBytes, 16
	runOverwrites := func(isReplayed bool) error {
		f := newCustomFixture(t, storetest.Config{FileBytes: fullNodeFileBytes}, blockCount, blockCount)
		o := f.coldStart("a")
		f.waitFor(f.submit(o, newWrite(0, blockCount, 1)))
		for _, node := range f.Nodes {
			node.FileSystem.SetCapacity(capacityBytes)
		}
		if isReplayed {
			f.startWithoutEndingReplay(o, vdisk.StartReplay)
		}
		var writes []*vdisk.Request
		for range capacityBytes / (blockCount * vdisk.BlockBytes) {
			writes = append(writes, f.submit(o, newWrite(0, blockCount, 2)))
		}
		o.session.EndReplay()
		isPending := func(write *vdisk.Request) bool { return !f.finished[write] }
		if !f.RunUntil(scriptTimeout, func() bool { return !slices.ContainsFunc(writes, isPending) }) {
			return errors.New("an overwrite still waits for space")
		}
		return nil
	}
	require.NoError(t, runOverwrites(false))
	knownissue.ExpectFailure(t, "migration-replay-fills-store", runOverwrites(true))
}
