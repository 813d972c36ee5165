//go:build testhooks

package agent

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/handoff"
	"drainless/internal/platform/testhook"
)

// saveRecords returns the entries of the log's file.
func saveRecords(t testing.TB, log *recordLog, firstFloor, lastFloor uint32) []byte {
	for floor := firstFloor; floor <= lastFloor; floor++ {
		require.NoError(t, log.save(&handoff.Record{FormatVersion: 1, VmId: 7, GrantFloor: floor}))
	}
	contents, err := os.ReadFile(log.path)
	require.NoError(t, err)
	requireGrantFloor(t, lastFloor, contents)
	return contents[:log.usedBytes]
}

func newTestRecordLog(t testing.TB) *recordLog {
	log := &recordLog{path: filepath.Join(t.TempDir(), "record")}
	t.Cleanup(func() { require.NoError(t, log.close()) })
	return log
}

func requireGrantFloor(t testing.TB, expected uint32, contents []byte) {
	t.Helper()
	record, err := parseRecordLog(contents, false)
	require.NoError(t, err)
	require.Equal(t, expected, record.GrantFloor)
}

func TestInterruptedSaveLeavesThePreviousRecord(t *testing.T) {
	log := newTestRecordLog(t)
	previous, contents := saveRecords(t, log, 1, 2), saveRecords(t, log, 3, 3)
	requireGrantFloor(t, 3, contents)
	for length := len(previous); length < len(contents); length++ {
		requireGrantFloor(t, 2, contents[:length])
		require.NoError(t, log.close())
		require.NoError(t, os.WriteFile(log.path, contents[:length], 0o600))
		requireGrantFloor(t, 5, saveRecords(t, log, 4, 5))
	}
}

func requireSavedFloor(t *testing.T, expected uint32, log *recordLog) {
	t.Helper()
	contents, err := os.ReadFile(log.path)
	require.NoError(t, err)
	requireGrantFloor(t, expected, contents)
}

// The log wraps several times, so the entries overwrite older ones of other sizes.
func TestSaveTakesEffectOnlyWithItsLastByte(t *testing.T) {
	log, record := newTestRecordLog(t), &handoff.Record{FormatVersion: 1}
	require.NoError(t, log.reserve(record, 0))
	testhook.SetCrashHandler(func(string) { requireSavedFloor(t, record.GrantFloor-1, log) })
	defer testhook.SetCrashHandler(nil)
	for index := range 200 {
		record.GrantFloor, record.EndReason = record.GrantFloor+1, strings.Repeat("x", index*7%300)
		require.NoError(t, log.save(record))
		requireSavedFloor(t, record.GrantFloor, log)
	}
}

func TestIdleRecordKeepsNoMappingAndTwoPages(t *testing.T) {
	log := newTestRecordLog(t)
	require.NoError(t, log.reserve(&handoff.Record{FormatVersion: 1}, handoff.RecordSpareBytes))
	require.Greater(t, len(saveRecords(t, log, 1, 400)), idleLogBytes)
	require.NoError(t, log.releaseIfIdle())
	require.Nil(t, log.current)
	requireSavedFloor(t, 400, log)
	for _, path := range []string{log.path, log.getSparePath()} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, idleLogBytes, info.Size())
	}
}

func TestDamagedRecordIsAnError(t *testing.T) {
	contents := saveRecords(t, newTestRecordLog(t), 1, 2)
	contents[len(contents)-1]++
	_, err := parseRecordLog(contents, false)
	require.ErrorContains(t, err, "checksum")
}

func TestRecordLogStaysBounded(t *testing.T) {
	contents := saveRecords(t, newTestRecordLog(t), 1, 10000)
	require.Less(t, len(contents), idleLogBytes)
	requireGrantFloor(t, 10000, contents)
}

func FuzzParseRecordLog(f *testing.F) {
	f.Add(saveRecords(f, newTestRecordLog(f), 1, 3))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if record, err := parseRecordLog(contents, false); err == nil {
			require.EqualValues(t, 1, record.FormatVersion)
		}
	})
}
