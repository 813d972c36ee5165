package engine

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadableParityPageOfLastCommitIsRewritten(t *testing.T) {
	// The parity page covers the data of the first commit, and not that of the second.
	for _, blockCount := range []uint64{1, 3} {
		system := NewMemoryFileSystem()
		e := openEngine(t, system, 4*MinFileBytes)
		runUntilIdle(t, e)
		for block := range blockCount {
			writeBlock(t, e, block, block+1)
		}
		b := e.log.getCurrentBatch()
		parityPage := namedPage{formatFileName(b.file.slot), int(b.firstPage) + b.getPageCount() - 1}
		headerPage := namedPage{parityPage.name, int(b.firstPage)}
		system.FailAfter(2) // The commit is written and synced, but not confirmed.
		_, err := e.Commit()
		require.ErrorIs(t, err, ErrInjected)
		system.Crash(nil)
		system.zeroPages(parityPage, 1)

		reopenWithoutLoss(t, unreadableFileSystem{system, func(page namedPage) bool { return page == parityPage }})
		system.Crash(nil)
		system.zeroPages(headerPage, 1)
		e = reopenWithoutLoss(t, system)
		for block := range blockCount {
			requireData(t, e, block, block+1)
		}
	}
}

func TestPageThatBecomesUnreadableIsNotRewrittenAsZeros(t *testing.T) {
	original := NewMemoryFileSystem()
	e := openEngine(t, original, MinFileBytes)
	require.NoError(t, e.files.ensureFreeFiles(2*e.getFreeFileTarget()))
	b := e.log.getCurrentBatch()
	dataPage := namedPage{formatFileName(b.file.slot), int(b.firstPage) + 1}
	// Recovery reads a commit that spans two files again before it rewrites it.
	for block := uint64(0); len(e.log.open) < 2; block++ {
		writeBlock(t, e, block, block+1)
	}
	original.FailAfter(4) // The commit is written and synced, but not confirmed.
	_, err := e.Commit()
	require.ErrorIs(t, err, ErrInjected)
	failedStartCount := 0
	for readableCount := range 8 {
		system := original.Clone()
		_, err := Open(unreadableFileSystem{system, func(page namedPage) bool {
			if page == dataPage {
				readableCount--
			}
			return page == dataPage && readableCount < 0
		}}, Options{Random: rand.New(rand.NewPCG(1, 0)).Uint64})
		failedStartCount += int(encodeBool(err != nil))
		system.Crash(nil)
		// A page that is unreadable from the start makes the commit a torn one.
		if e := reopenWithoutLoss(t, system); len(e.ListSegments()) > 0 {
			requireData(t, e, 0, 1)
		}
	}
	require.Positive(t, failedStartCount)
}

func TestLackOfDescriptorsIsNoDamage(t *testing.T) {
	system := NewMemoryFileSystem()
	e := openEngine(t, system, MinFileBytes)
	writeBlock(t, e, 0, 1)
	commitLog(t, e)
	e.StartScrub()
	require.NoError(t, e.AdvanceScrub(1).MetadataError)
	system.SetReadError(syscall.EMFILE)
	require.NoError(t, e.ProbeRead())
	require.NoError(t, e.AdvanceScrub(1).MetadataError)
	system.SetReadError(nil)
	require.NoError(t, finishScrub(e).MetadataError)
	require.Zero(t, e.GetStatistics().CorruptMetadataCount)
}
