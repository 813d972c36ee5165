package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/handoff"
)

func saveRecords(t testing.TB, log *recordLog, firstFloor, lastFloor uint32) []byte {
	for floor := firstFloor; floor <= lastFloor; floor++ {
		require.NoError(t, log.save(&handoff.Record{FormatVersion: 1, VmId: 7, GrantFloor: floor}))
	}
	contents, err := os.ReadFile(log.path)
	require.NoError(t, err)
	return contents
}

func newTestRecordLog(t testing.TB) *recordLog {
	log := &recordLog{path: filepath.Join(t.TempDir(), "record")}
	t.Cleanup(func() { require.NoError(t, log.close()) })
	return log
}

func requireGrantFloor(t *testing.T, expected uint32, contents []byte) {
	t.Helper()
	record, err := parseRecordLog(contents)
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

func TestDamagedRecordIsAnError(t *testing.T) {
	contents := saveRecords(t, newTestRecordLog(t), 1, 2)
	contents[len(contents)-1]++
	_, err := parseRecordLog(contents)
	require.ErrorContains(t, err, "checksum")
}

func TestRecordLogStaysBounded(t *testing.T) {
	contents := saveRecords(t, newTestRecordLog(t), 1, 10000)
	require.Less(t, len(contents), maxRecordLogBytes+100)
	requireGrantFloor(t, 10000, contents)
}

func FuzzParseRecordLog(f *testing.F) {
	f.Add(saveRecords(f, newTestRecordLog(f), 1, 3))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if record, err := parseRecordLog(contents); err == nil {
			require.EqualValues(t, 1, record.FormatVersion)
		}
	})
}
