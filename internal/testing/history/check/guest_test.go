package check

import (
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/history"
	"drainless/internal/testing/history/historytest"
)

const (
	read  = history.OperationRead
	write = history.OperationWrite
)

type guest = historytest.Guest

// bootFunc starts a boot of the test's VM.
type bootFunc func(grantNumber uint32, now time.Duration) *guest

func newBootFunc(t testing.TB, directory string) bootFunc {
	return func(grantNumber uint32, now time.Duration) *guest {
		return historytest.Boot(t, directory, historytest.NewHeader(grantNumber), now)
	}
}

func requireViolations(t *testing.T, directory string, expected Violations) *Report {
	t.Helper()
	report, err := Run(directory)
	require.NoError(t, err)
	require.Empty(t, report.Damage)
	actual := maps.Clone(report.Violations)
	maps.DeleteFunc(actual, func(_ Kind, count uint64) bool { return count == 0 })
	require.True(t, maps.Equal(expected, actual), "expected %v, got %v: %v", expected, actual, report.Examples)
	require.Equal(t, len(expected) == 0, report.IsClean())
	return report
}

func completeWithStatus(g *guest, id history.RequestID, status uint8) {
	g.Writer.RecordCompletion(g.Now, history.Completion{ID: id, Status: status})
}

func readStamp(g *guest, block uint64, stamp history.Stamp) {
	g.Writer.RecordCompletion(g.Now, history.Completion{ID: g.Submit(read, block, 1), Stamps: []history.Stamp{stamp}})
}

type guestCase struct {
	name     string
	play     func(g *guest, boot bootFunc)
	expected Violations
}

func runGuestCases(t *testing.T, cases []guestCase) {
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			directory := t.TempDir()
			boot := newBootFunc(t, directory)
			testCase.play(boot(1, 0), boot)
			requireViolations(t, directory, testCase.expected)
		})
	}
}

func TestDataViolations(t *testing.T) {
	runGuestCases(t, []guestCase{
		{"reads return the last write or zeros", func(g *guest, _ bootFunc) {
			g.Write(5)
			g.Read(4, 0, g.Write(5), 0)
			g.DiskIndex = 1
			g.Read(5, 0)
		}, nil},
		{"a slow read returns any value of its duration", func(g *guest, _ bootFunc) {
			first := g.Write(0)
			slowReads := []history.RequestID{g.Submit(read, 0, 1), g.Submit(read, 0, 1)}
			second := g.Write(0)
			g.Read(0, g.Write(0))
			g.Complete(slowReads[0], second)
			g.Complete(slowReads[1], first)
		}, nil},
		{"concurrent writes in either order on each block", func(g *guest, _ bootFunc) {
			first, second := g.Submit(write, 0, 2), g.Submit(write, 0, 2)
			g.Complete(first)
			g.Complete(second)
			g.Read(0, first, second)
			g.Read(0, first, second)
		}, nil},
		{"concurrent writes in both orders", func(g *guest, _ bootFunc) {
			first, second := g.Submit(write, 0, 1), g.Submit(write, 0, 1)
			g.Complete(first)
			g.Complete(second)
			g.Read(0, first)
			g.Read(0, second)
		}, Violations{StaleRead: 1}},
		{"an old value once", func(g *guest, _ bootFunc) {
			first, second := g.Write(0), g.Write(0)
			g.Read(0, first)
			g.Read(0, second)
		}, Violations{StaleRead: 1}},
		{"a value appears and disappears", func(g *guest, _ bootFunc) {
			first, second := g.Write(0), g.Submit(write, 0, 1)
			g.Read(0, second)
			g.Read(0, first)
			g.Complete(second)
		}, Violations{StaleRead: 1}},
		{"a write is lost in a migration", func(g *guest, _ bootFunc) {
			first := g.Write(0)
			carried := g.Submit(write, 0, 2)
			g = g.Migrate(2, 0)
			g.Complete(carried)
			g.Read(0, first, 0)
		}, Violations{StaleRead: 2, LostWrite: 2}},
		{"data that was never written to the block", func(g *guest, _ bootFunc) {
			g.Read(0, 999)
			g.Read(0, g.Submit(write, 1, 1))
			g.Read(2, g.Submit(read, 2, 1))
			g.DiskIndex = 1
			otherDisk := g.Submit(write, 0, 1)
			g.DiskIndex = 0
			g.Read(0, otherDisk)
		}, Violations{StaleRead: 4}},
		{"a wrong offset and a bad checksum", func(g *guest, _ bootFunc) {
			readStamp(g, 0, history.Stamp{Kind: history.StampMisplaced, WriteID: g.Write(0), Offset: 4096})
			readStamp(g, 1, history.Stamp{Kind: history.StampCorrupt})
			readStamp(g, 1, history.Stamp{Kind: history.StampValid})
		}, Violations{StaleRead: 3, LostWrite: 1}},
		{"a failed write may land later", func(g *guest, _ bootFunc) {
			failed := g.Submit(write, 0, 1)
			completeWithStatus(g, failed, 1)
			g.Read(0, 0)
			g.Read(0, failed)
			g.Finish()
		}, nil},
		{"memory mismatch", func(g *guest, _ bootFunc) { g.Writer.RecordMemoryMismatch(0, 0x1000) }, Violations{MemoryMismatch: 1}},
	})
}

func TestCompletionViolations(t *testing.T) {
	runGuestCases(t, []guestCase{
		{"an entry without a pending request", func(g *guest, _ bootFunc) { g.Complete(0) }, Violations{DuplicateCompletion: 1}},
		{"on both hosts", func(g *guest, _ bootFunc) {
			id := g.Write(0)
			g.Migrate(2, 0).Complete(id)
		}, Violations{DuplicateCompletion: 1}},
		{"an entry for a reused descriptor", func(g *guest, _ bootFunc) {
			completeWithStatus(g, g.Submit(read, 0, 1), history.StatusUnset)
		}, Violations{DuplicateCompletion: 1}},
		{"pending at the finish", func(g *guest, boot bootFunc) {
			g.Submit(history.OperationFlush, 0, 0)
			g.Finish()
			boot(2, 0)
		}, Violations{MissingCompletion: 1}},
		{"the drain never ends", func(g *guest, _ bootFunc) {
			g.Submit(read, 0, 1)
			g.EnterPhase(history.PhaseDrain)
			g.Migrate(2, 0)
		}, Violations{MissingCompletion: 1}},
		{"a power loss during the drain", func(g *guest, boot bootFunc) {
			g.Submit(read, 0, 1)
			g.EnterPhase(history.PhaseDrain)
			boot(2, 0).Finish()
		}, nil},
	})
}

func TestLineageViolations(t *testing.T) {
	runGuestCases(t, []guestCase{
		{"a rollback and two migrations", func(g *guest, _ bootFunc) {
			carried := g.Submit(write, 0, 1)
			g.Pause(1)
			g.Resume()
			g = g.Migrate(3, 0).Migrate(4, 0)
			g.Complete(carried)
			g.Finish()
		}, nil},
		{"both copies resume", func(g *guest, _ bootFunc) {
			g.Migrate(2, 0).Write(0)
			g.Resume()
			g.Write(0)
		}, Violations{DualRun: 1}},
		{"the source resumes and takes no step", func(g *guest, _ bootFunc) {
			g.Migrate(2, 0)
			g.Writer.RecordResume(0, g.Step, 1)
		}, Violations{DualRun: 1}},
		{"two destinations", func(g *guest, _ bootFunc) {
			g.Migrate(2, 0)
			g.Migrate(3, 0)
		}, Violations{DualRun: 1}},
		{"the source never paused", func(g *guest, _ bootFunc) { g.MigrateTo(historytest.NewHeader(2), 0) }, Violations{DualRun: 1}},
		{"the destination has an old step counter", func(g *guest, _ bootFunc) {
			snapshot := *g
			g.TakeSteps(3)
			g.Pause(0)
			snapshot.MigrateTo(historytest.NewHeader(2), 0)
		}, Violations{DualRun: 1}},
		{"the destination has an old request counter", func(g *guest, _ bootFunc) {
			snapshot := *g
			g.Write(0)
			snapshot.Migrate(2, 0).Write(0)
		}, Violations{DualRun: 1}},
		{"the source resumes from an old state", func(g *guest, _ bootFunc) {
			g.Pause(0)
			g.Step--
			g.Resume()
		}, Violations{DualRun: 1}},
		{"one grant boots twice", func(_ *guest, boot bootFunc) { boot(1, 0) }, Violations{DualRun: 1}},
	})
}

func TestColdStart(t *testing.T) {
	runGuestCases(t, []guestCase{
		{"a pending write may or may not have landed", func(g *guest, boot bootFunc) {
			saved, pending := g.Write(0), g.Submit(write, 0, 2)
			g = boot(2, time.Second)
			g.Read(0, saved, pending)
			boot(3, 2*time.Second).Read(0, saved, pending)
		}, nil},
		{"a pending write outlasts a boot that does no I/O", func(g *guest, boot bootFunc) {
			pending := g.Submit(write, 0, 1)
			boot(2, time.Second)
			boot(3, 2*time.Second).Read(0, pending)
		}, nil},
		{"a pending write changes after it was read", func(g *guest, boot bootFunc) {
			pending := g.Submit(write, 0, 2)
			g = boot(2, time.Second)
			g.Read(0, 0, pending)
			g.Read(0, pending, 0)
		}, Violations{StaleRead: 2}},
		{"a pending write lands after a write of the next boot", func(g *guest, boot bootFunc) {
			pending := g.Submit(write, 0, 1)
			g = boot(2, time.Second)
			g.Write(0)
			g.Read(0, pending)
		}, Violations{StaleRead: 1, LostWrite: 1}},
		{"a saved write is lost", func(g *guest, boot bootFunc) {
			g.Write(0)
			boot(2, time.Second).Read(0, 0)
		}, Violations{StaleRead: 1, LostWrite: 1}},
		{"the old copy sees a late acknowledgement", func(g *guest, boot bootFunc) {
			late := g.Submit(write, 0, 1)
			boot(2, time.Second).Read(0, late)
			g.Now = 2 * time.Second
			g.Complete(late)
		}, nil},
		{"the old copy still completes writes", func(g *guest, boot bootFunc) {
			boot(2, time.Second).Write(1)
			g.Now = 2 * time.Second
			g.Write(0)
		}, Violations{DualRun: 1, StaleWriteAccepted: 1}},
		{"a write of the fenced copy is read", func(g *guest, boot bootFunc) {
			next := boot(2, time.Second)
			next.Write(1)
			g.Now, next.Now = 2*time.Second, 3*time.Second
			next.Read(0, g.Submit(write, 0, 1))
		}, Violations{StaleRead: 1}},
	})
}

func TestClocksOfOtherMachinesAreNotCompared(t *testing.T) {
	directory := t.TempDir()
	saved := newBootFunc(t, directory)(1, time.Hour).Write(0)
	header := historytest.NewHeader(2)
	header.Clock.Domain++
	historytest.Boot(t, filepath.Join(directory, "node1"), header, 0).Read(0, saved)
	report := requireViolations(t, directory, nil)
	require.EqualValues(t, 2, report.IncarnationCount)
	require.Zero(t, report.OverlappingBootCount)
}

func TestDiskMovesToAnotherVM(t *testing.T) {
	directory := t.TempDir()
	first := newBootFunc(t, directory)(1, 0)
	saved := first.Write(0)
	first.Write(1)
	header := historytest.NewHeader(2)
	header.VMID, header.VMName, header.Disks = 1, "another", header.Disks[:1]
	historytest.Boot(t, directory, header, time.Second).Read(0, saved, 0)
	requireViolations(t, directory, Violations{StaleRead: 1, LostWrite: 1})
}

func TestReport(t *testing.T) {
	directory := t.TempDir()
	boot := newBootFunc(t, directory)
	g := boot(1, 0)
	first := g.Write(3)
	g.Write(3)
	g.Write(4)
	completeWithStatus(g, g.Submit(read, 0, 1), 1)
	g.Submit(read, 0, 1)
	g.Now = 2 * time.Second
	g.Pause(1)
	g = boot(2, time.Second)
	for range 10 {
		g.Read(3, first)
	}
	g.Finish()

	report := requireViolations(t, directory, Violations{StaleRead: 10, LostWrite: 1})
	require.Len(t, report.Examples, maxExampleCount+1)
	require.Equal(t, []LostGuest{{VMID: historytest.VMID, VMName: "vm", Host: "host-a", GrantNumber: 1, WasPaused: true, WasRestarted: true,
		Time: time.Unix(0, int64(historytest.WallOffset+2*time.Second)), PendingCount: 1}}, report.LostGuests)
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	for _, expected := range []string{
		`VM "vm" disk 00000000000000d1 block 3: read 2:1 returned write 1:1, expected write 1:2`,
		`guest_io_errors +1\n`, `guests_lost +1\n`, `requests_lost_with_guest +1\n`, `overlapping_boots +1\n`, `blocks_not_read_back +1\n`, `FAILED`,
	} {
		require.Regexp(t, expected, text.String())
	}
	encoded, err := json.Marshal(report.Violations)
	require.NoError(t, err)
	require.JSONEq(t, `{"lost_write":1,"stale_read":10,"duplicate_completion":0,"missing_completion":0,
		"stale_write_accepted":0,"dual_run":0,"memory_mismatch":0}`, string(encoded))
}

func TestDamageFailsWithoutFalseViolations(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"missing or unreadable": os.Remove,
		"truncated":             func(path string) error { return os.Truncate(path, 120) },
	} {
		directory := t.TempDir()
		g := newBootFunc(t, directory)(1, 0)
		var last history.RequestID
		for range 10 {
			last = g.Write(0)
		}
		g.Migrate(2, 0).Read(0, last)
		require.NoError(t, g.Writer.Close())
		paths, err := filepath.Glob(filepath.Join(directory, "guest-*-1-*"))
		require.NoError(t, err)
		require.NoError(t, damage(paths[0]))

		report, err := Run(directory)
		require.NoError(t, err)
		require.False(t, report.IsClean())
		require.Zero(t, report.Violations.GetTotal())
		require.Len(t, report.Damage, 1)
		require.Contains(t, report.Damage[0], name)
	}
}

func TestRunRefusesDirectoryWithoutHistory(t *testing.T) {
	_, err := Run(t.TempDir())
	require.ErrorContains(t, err, "contains no history files")
	_, err = Run(filepath.Join(t.TempDir(), "absent"))
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestCheckerImportsNothingThatItChecks(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	for path := range strings.FieldsSeq(string(output)) {
		if strings.HasPrefix(path, "drainless/") {
			require.Regexp(t, `^drainless/internal/(testing/history|platform/clock$)`, path)
		}
	}
}
