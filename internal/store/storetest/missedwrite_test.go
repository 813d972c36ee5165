package storetest_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/replica"
	"drainless/internal/testing/knownissue"
)

func TestVoterWithoutAnUnreadableWriteIsStillReportedInTheNextConfiguration(t *testing.T) {
	f := newMoveFixture(t)
	o := f.coldStart("a")
	f.RunFor(2 * replica.CompareDelay)
	f.writeWithout(o, 1, 0, 1)
	f.Nodes[0].FileSystem.SetReadError(syscall.EIO)
	f.Nodes[2].FileSystem.SetReadError(syscall.EIO)
	f.waitUntil(func() bool { return f.getReport(1).DamagedBlockCount > 0 && !f.getReport(1).IsBehind })
	f.startMove(2)
	f.waitUntil(func() bool { return f.getReport(1).ConfigVersion == f.disk.Configs[0].Version })
	require.False(t, f.RunUntil(2*replica.CompareDelay, func() bool {
		report := f.getReport(1)
		return !report.IsBehind && report.DamagedBlockCount == 0
	}), "the voter reports itself as complete")

	f.Nodes[0].FileSystem.SetReadError(nil)
	f.Nodes[2].FileSystem.SetReadError(nil)
	f.waitForIntactCopy(1, 0, 1)
	f.waitForNoDamage()
	require.False(t, f.getReport(1).IsBehind)
}

func TestEvidencePrecedesAMissedWriteThatOnlyALaterHandoffReveals(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.RunFor(2 * replica.CompareDelay)
	f.hold(f.selectRequests("a", []int{2}))
	f.write(o, 0, 1)
	requestTime := f.Now()
	f.RunFor(100 * time.Millisecond)
	f.handOff(o, "b")
	f.RunFor(time.Second)
	var violation error
	evidenceTime := f.Now() - f.Nodes[2].Replica.GetEvidenceAge()
	if f.getStored(2, 0) != 1 && !f.getReport(2).IsBehind && evidenceTime > requestTime {
		violation = fmt.Errorf("the voter has evidence from %s, and lacks a write that completed by %s", evidenceTime, requestTime)
	}
	f.waitForIntactCopy(2, 0, 1)
	knownissue.ExpectFailure(t, "permit-precedes-catch-up", violation)
}
