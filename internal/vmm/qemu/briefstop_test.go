package qemu

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/vmm"
)

// guardedDisks has the methods that a dirty log calls.
type guardedDisks struct {
	vmm.Disks
	expectsLog bool
	checkErr   error
}

func (d *guardedDisks) SetExpectsDirtyLog(expectsLog bool) { d.expectsLog = expectsLog }
func (d *guardedDisks) CheckRingsLoggable() error          { return d.checkErr }

func TestRingsAreGuardedFromBeforeTheDirtyLogUntilItsEnd(t *testing.T) {
	i, _ := newScriptedInstance(t)
	disks := &guardedDisks{checkErr: errors.New("a ring is in ROM")}
	i.disks, i.version = disks, version{11, 1}
	var wasGuarded bool
	start := func() error {
		wasGuarded = disks.expectsLog
		return nil
	}
	require.ErrorIs(t, i.startDirtyLog(t.Context(), start), disks.checkErr)
	require.False(t, wasGuarded)
	disks.checkErr = nil
	require.NoError(t, i.startDirtyLog(t.Context(), start))
	require.True(t, wasGuarded)
	discarded := make(chan struct{})
	close(discarded)
	require.NoError(t, i.endMigration(t.Context(), discarded))
	require.False(t, disks.expectsLog)
}

func TestOnlyTheAgentsOwnStopsAreReportedAsBrief(t *testing.T) {
	i, _ := newScriptedInstance(t)
	var durations []time.Duration
	i.onBriefStop = func(duration time.Duration) { durations = append(durations, duration) }
	require.NoError(t, i.beginBriefStop(t.Context()))
	time.Sleep(time.Millisecond)
	require.NoError(t, i.endBriefStop(t.Context()))
	require.Len(t, durations, 1)
	require.GreaterOrEqual(t, durations[0], time.Millisecond)
	require.NoError(t, i.continueGuest(t.Context()))
	require.Len(t, durations, 1, "the end of a migration's pause was reported")
	require.NoError(t, i.restartDisks(t.Context()))
	require.Len(t, durations, 2)
}
