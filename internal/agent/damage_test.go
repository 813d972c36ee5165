//go:build testhooks

package agent

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

func TestTruncatedRecordIsNeverAnOlderOne(t *testing.T) {
	log := newTestRecordLog(t)
	usedBytes := len(saveRecords(t, log, 1, 3))
	contents, err := os.ReadFile(log.path)
	require.NoError(t, err)
	for length := range usedBytes + 2*entryHeaderBytes {
		if record, err := parseRecordLog(contents[:length], true); err == nil {
			require.EqualValues(t, 3, record.GrantFloor, "%d of %d bytes", length, usedBytes)
		}
	}

	path := t.TempDir()
	recordPath := startTestAgent(t, path).runtime.getRecordPath(7)
	require.NoError(t, os.WriteFile(recordPath, contents[:usedBytes-1], 0o600))
	require.NoError(t, os.WriteFile(recordPath+temporarySuffix, contents, 0o600))
	require.ErrorContains(t, startTestAgent(t, path).checkRecordIntact(7), "damaged")
}

func TestCopiesOfAnotherPIDNamespaceAreRefused(t *testing.T) {
	r := &runtimeDirectory{path: t.TempDir()}
	writeOtherNamespace := func() { require.NoError(t, os.WriteFile(filepath.Join(r.path, pidNamespacePrefix+"1"), nil, 0o600)) }
	writeOtherNamespace()
	require.NoError(t, r.claimPIDNamespace())
	require.NoError(t, os.MkdirAll(r.getCopyPath(7, 1), 0o700))
	require.NoError(t, r.claimPIDNamespace())
	writeOtherNamespace()
	require.ErrorContains(t, r.claimPIDNamespace(), "another PID namespace")
}

func TestPIDNamespaceIsClaimedOnAFullFileSystem(t *testing.T) {
	for _, options := range []string{"size=4096", "size=4096,nr_inodes=2"} {
		r := &runtimeDirectory{path: t.TempDir()}
		if syscall.Mount("tmpfs", r.path, "tmpfs", 0, options) != nil {
			t.Skip("mounting needs CAP_SYS_ADMIN")
		}
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(r.path, syscall.MNT_DETACH)) })
		require.NoError(t, os.WriteFile(filepath.Join(r.path, "filler"), make([]byte, 4096), 0o600))
		require.NoError(t, r.claimPIDNamespace(), options)
	}
}

func TestEndStateOutlivesTheAgentUntilItIsAcknowledged(t *testing.T) {
	path := t.TempDir()
	v := startTestAgent(t, path).findOrCreateVM(7)
	v.RunCallback(func() {
		v.SaveRecord(&handoff.Record{FormatVersion: handoff.RecordFormatVersion, VmId: 7, GrantNumber: 2, AttemptId: 9, HasEndedHere: true})
		v.recordUEFIVariables(2, []byte("variables"))
		v.saveEndState([][]byte{[]byte("positions")}, nil)
	})
	restartAgent := func() (*agent, *nodepb.CopyReport) {
		a := startTestAgent(t, path)
		return a, a.attachSession(nil).Copies[0]
	}
	a, report := restartAgent()
	require.Equal(t, "variables", string(report.UefiVariables))
	require.Equal(t, [][]byte{[]byte("positions")}, report.StoreStates)

	a.handleCommand(nil, &nodepb.HostCommand{Body: &nodepb.HostCommand_Acknowledge{Acknowledge: &nodepb.AcknowledgeResult{VmId: 7, AttemptId: 9}}})
	_, report = restartAgent()
	require.Empty(t, report.UefiVariables)
}

func TestHealthProbeOfAnEarlierAgentIsAnOrphan(t *testing.T) {
	a := startTestAgent(t, t.TempDir())
	a.driver = newDriver(a.config)
	path := a.runtime.getCopyPath(probeVMID, 5)
	require.NoError(t, os.Mkdir(path, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(path, assignmentFileName), nil, 0o600))
	require.NoError(t, a.restoreVMs())
	require.NoError(t, a.checkRecordIntact(probeVMID))
	require.Eventually(t, func() bool { return len(a.listOrphanVMs()) == 0 }, time.Minute, time.Millisecond)
	require.NoDirExists(t, path)
	require.Empty(t, a.attachSession(nil).Copies)
}
