//go:build testhooks

package engine

import (
	"testing"

	"drainless/internal/platform/testhook"
)

func TestDropVersionsLetsLastArrivalWin(t *testing.T) {
	testhook.SetMutation(testhook.DropVersions)
	defer testhook.SetMutation("")
	e := openEngine(t, NewMemoryFileSystem(), MinFileBytes)
	writeBlock(t, e, 0, 2)
	settleSequence(t, e, 2)
	writeBlock(t, e, 0, 3)
	writeBlock(t, e, 0, 1)
	requireData(t, e, 0, 1)
	requireAccounting(t, e)
}

func TestDropPreviousDataFreesSettledVersion(t *testing.T) {
	testhook.SetMutation(testhook.DropPreviousData)
	defer testhook.SetMutation("")
	e := openEngine(t, NewMemoryFileSystem(), MinFileBytes)
	writeBlock(t, e, 0, 1)
	settleSequence(t, e, 1)
	writeBlock(t, e, 0, 2)
	requireBlock(t, e, testKey, ViewSettled, blockVersion{isZero: true})
	requireAccounting(t, e)
}
