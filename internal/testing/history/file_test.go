package history

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var testHeader = GuestHeader{VMID: 1 << 63, VMName: "a \"vm\"", Host: "host-0", GrantNumber: 3,
	Disks: []Disk{{ID: 9, SizeBytes: 1 << 40}}, Clock: Clock{Domain: 5, WallOffset: -time.Hour}}

var testRecords = []GuestRecord{
	{Kind: KindResume, Time: 100, Step: 40, PreviousGrantNumber: 2},
	{Kind: KindPhase, Time: 101, Step: 40, Phase: PhaseDrain},
	{Kind: KindStep, Time: time.Second, Step: 45},
	{Kind: KindSubmission, Time: time.Second, Step: 45, Submission: Submission{ID: NewRequestID(1, 9), Operation: OperationRead,
		Queue: 7, FirstBlock: 1 << 27, BlockCount: 4, ScheduledTime: -5}},
	{Kind: KindCompletion, Time: 2 * time.Second, Step: 45, Completion: Completion{ID: NewRequestID(1, 9), Queue: 7, Head: 300,
		Stamps: []Stamp{{WriteID: 3}, {Kind: StampZero}, {Kind: StampMisplaced, WriteID: 4, DiskID: 8, Offset: 4096}, {Kind: StampCorrupt}}}},
	{Kind: KindCompletion, Time: 2 * time.Second, Step: 45, Completion: Completion{DiskIndex: 1, Head: 1 << 31, Status: StatusUnset}},
	{Kind: KindMemoryMismatch, Time: 2 * time.Second, Step: 45, Address: 0x5000},
	{Kind: KindPause, Time: time.Second, Step: 46},
	{Kind: KindSuspend, Time: 3 * time.Second, Step: 46, CarriedCount: 1024},
}

func writeRecord(writer *GuestWriter, record GuestRecord) {
	switch record.Kind {
	case KindResume:
		writer.RecordResume(record.Time, record.Step, record.PreviousGrantNumber)
	case KindPhase:
		writer.RecordPhase(record.Time, record.Phase)
	case KindStep:
		writer.RecordStep(record.Time, record.Step)
	case KindSubmission:
		writer.RecordSubmission(record.Time, record.Submission)
	case KindCompletion:
		writer.RecordCompletion(record.Time, record.Completion)
	case KindMemoryMismatch:
		writer.RecordMemoryMismatch(record.Time, record.Address)
	case KindPause:
		writer.RecordPause(record.Time, record.Step)
	case KindSuspend:
		writer.RecordSuspend(record.Time, record.CarriedCount)
	}
}

// readGuestRecords returns the records, each with only the fields of its kind.
func readGuestRecords(source io.ReaderAt) (records []GuestRecord, err error) {
	reader, err := NewGuestReader(source)
	for err == nil {
		var record *GuestRecord
		if record, err = reader.ReadRecord(); err == nil {
			records = append(records, *record)
			records[len(records)-1].Completion.Stamps = append([]Stamp(nil), record.Completion.Stamps...)
			*record = GuestRecord{Time: record.Time, Step: record.Step}
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return records, err
}

func readOnlyFile(t testing.TB, directory string) []byte {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.True(t, IsGuestFile(paths[0]) != IsReplicaFile(paths[0]))
	contents, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	return contents
}

func buildGuestFile(t testing.TB) []byte {
	directory := t.TempDir()
	writer, err := NewGuestWriter(directory, testHeader)
	require.NoError(t, err)
	for _, record := range testRecords {
		writeRecord(writer, record)
	}
	require.NoError(t, writer.Close())
	return readOnlyFile(t, directory)
}

func TestGuestRoundTrip(t *testing.T) {
	contents := buildGuestFile(t)
	reader, err := NewGuestReader(bytes.NewReader(contents))
	require.NoError(t, err)
	require.Equal(t, testHeader, reader.Header)
	records, err := readGuestRecords(bytes.NewReader(contents))
	require.NoError(t, err)
	require.Equal(t, testRecords, records)
	_, err = NewReplicaReader(bytes.NewReader(contents))
	require.ErrorContains(t, err, "header has kind")
}

func TestReplicaRoundTripWithConcurrentWriters(t *testing.T) {
	directory := t.TempDir()
	writer, err := NewReplicaWriter(directory, "../store*0")
	require.NoError(t, err)
	replica := Replica{DiskID: 1 << 63, Segment: 63, ConfigVersion: 4, JoinedVersion: 2, IsVoting: true, Fence: 5<<32 | 2}
	write := Write{Epoch: 4<<32 | 1, Sequence: 1 << 40, FirstBlock: 77, BlockCount: 3}
	const goroutineCount, recordCount = 4, 10_000
	var group sync.WaitGroup
	for range goroutineCount {
		group.Go(func() {
			for range recordCount {
				writer.RecordWrite(replica, write)
				writer.RecordFence(replica)
			}
		})
	}
	group.Wait()
	require.NoError(t, writer.Close())
	writer.RecordFence(replica)

	reader, err := NewReplicaReader(bytes.NewReader(readOnlyFile(t, directory)))
	require.NoError(t, err)
	require.Equal(t, "../store*0", reader.Header.Node)
	counts := map[Kind]int{}
	var record *ReplicaRecord
	for record, err = reader.ReadRecord(); err == nil; record, err = reader.ReadRecord() {
		counts[record.Kind]++
		require.True(t, record.Replica == replica && (record.Kind == KindFence || record.Write == write))
	}
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, map[Kind]int{KindWrite: goroutineCount * recordCount, KindFence: goroutineCount * recordCount}, counts)
}

func TestEveryChangedByteAndTruncationIsReported(t *testing.T) {
	contents := buildGuestFile(t)
	endRecordIndex := len(contents) - recordOverheadBytes
	for index := range contents {
		for _, replacement := range []byte{0, contents[index] ^ 1, contents[index] ^ 0x80} {
			// Without its kind, the last record looks torn.
			if replacement == contents[index] || (index == endRecordIndex && replacement == 0) {
				continue
			}
			changed := slices.Clone(contents)
			changed[index] = replacement
			_, err := readGuestRecords(bytes.NewReader(changed))
			require.Error(t, err, "byte %d set to %d", index, replacement)
			require.NotErrorIs(t, err, ErrEmpty)
		}
		_, err := readGuestRecords(bytes.NewReader(contents[:index]))
		require.Error(t, err, "length %d", index)
		require.Equal(t, index == 0 || index == preambleBytes, errors.Is(err, ErrEmpty), "length %d", index)
	}
	contents[len(fileMagic)]++
	_, err := readGuestRecords(bytes.NewReader(contents))
	require.ErrorContains(t, err, "format version is 2, expected 1")
}

func TestTornLastRecordIsTolerated(t *testing.T) {
	contents := buildGuestFile(t)
	start := preambleBytes
	for recordIndex := -1; recordIndex < len(testRecords); recordIndex++ {
		end := start + recordOverheadBytes + int(binary.LittleEndian.Uint16(contents[start+1:]))
		for storedEnd := start; storedEnd <= end; storedEnd++ {
			torn := append(slices.Clone(contents[:storedEnd]), make([]byte, 4096)...)
			torn[start] = 0
			records, err := readGuestRecords(bytes.NewReader(torn))
			if recordIndex < 0 {
				require.ErrorIs(t, err, ErrEmpty)
			} else {
				require.NoError(t, err)
				require.Len(t, records, recordIndex)
			}
		}
		start = end
	}
}

const childDirectoryVariable = "HISTORY_TEST_DIRECTORY"

// The child records without end and prints its count now and then. Its file
// must be readable while it runs, and must have all of those after SIGKILL.
func TestRecordsSurviveSIGKILL(t *testing.T) {
	if directory := os.Getenv(childDirectoryVariable); directory != "" {
		writer, err := NewGuestWriter(directory, testHeader)
		require.NoError(t, err)
		for count := 1; count < 2_000_000; count++ {
			writer.RecordMemoryMismatch(0, uint64(count))
			if count%5_000 == 0 {
				fmt.Println(count)
				time.Sleep(time.Millisecond)
			}
		}
		return
	}
	directory := t.TempDir()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestRecordsSurviveSIGKILL$")
	child.Env = append(os.Environ(), childDirectoryVariable+"="+directory)
	pipe, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	output := bufio.NewReader(pipe)
	requirePrintedRecords := func() {
		var printedCount int
		_, err := fmt.Fscanln(output, &printedCount)
		require.NoError(t, err)
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		file, err := os.Open(paths[0])
		require.NoError(t, err)
		defer file.Close()
		reader, err := NewGuestReader(file)
		require.NoError(t, err)
		var count uint64
		var record *GuestRecord
		for record, err = reader.ReadRecord(); err == nil && record.Address == count+1; record, err = reader.ReadRecord() {
			count++
		}
		require.ErrorIs(t, err, io.EOF)
		require.GreaterOrEqual(t, count, uint64(printedCount))
	}
	requirePrintedRecords()
	_, err = output.Peek(1)
	require.NoError(t, err)
	require.NoError(t, child.Process.Kill())
	requirePrintedRecords()
	_ = child.Wait() // The child was killed, unless it had already finished.
}

func TestWriterFailureIsVisibleToReaders(t *testing.T) {
	directory := t.TempDir()
	writer, err := NewGuestWriter(directory, testHeader)
	require.NoError(t, err)
	// A read-only descriptor makes the next allocation fail.
	readOnly, err := os.Open(writer.output.file.Name())
	require.NoError(t, err)
	require.NoError(t, writer.output.file.Close())
	writer.output.file = readOnly
	for range 100_000 {
		writer.RecordMemoryMismatch(0, 1)
	}
	require.ErrorContains(t, writer.Close(), "allocate")
	_, err = readGuestRecords(bytes.NewReader(readOnlyFile(t, directory)))
	require.ErrorContains(t, err, "the writer failed")
}

func TestWriterRefusesOversizedHeader(t *testing.T) {
	_, err := NewGuestWriter(t.TempDir(), GuestHeader{VMName: strings.Repeat("x", MaxNameBytes+1)})
	require.ErrorContains(t, err, "1025 bytes")
	_, err = NewGuestWriter(t.TempDir(), GuestHeader{Disks: make([]Disk, MaxDiskCount+1)})
	require.ErrorContains(t, err, "257 disks")
}

func TestRecordingDoesNotAllocate(t *testing.T) {
	writer, err := NewGuestWriter(t.TempDir(), testHeader)
	require.NoError(t, err)
	defer writer.Close()
	for _, candidate := range []*GuestWriter{writer, nil} {
		require.Zero(t, testing.AllocsPerRun(1000, func() {
			for _, record := range testRecords {
				writeRecord(candidate, record)
			}
		}))
	}
}

// repairChecksums lets a fuzzer reach the decoders.
func repairChecksums(contents []byte) {
	var checksum uint32
	for start := preambleBytes; start+recordOverheadBytes <= len(contents); {
		end := start + recordHeaderBytes + int(binary.LittleEndian.Uint16(contents[start+1:]))
		if end+4 > len(contents) {
			return
		}
		checksum = crc32.Update(checksum, castagnoliTable, contents[start:end])
		binary.LittleEndian.PutUint32(contents[end:], checksum)
		start = end + 4
	}
}

func FuzzReaders(f *testing.F) {
	directory := f.TempDir()
	writer, err := NewReplicaWriter(directory, "store-0")
	require.NoError(f, err)
	writer.RecordWrite(Replica{DiskID: 1}, Write{Epoch: 2})
	writer.RecordFence(Replica{DiskID: 1, Fence: 2})
	require.NoError(f, writer.Close())
	f.Add(readOnlyFile(f, directory))
	f.Add(buildGuestFile(f))
	f.Fuzz(func(t *testing.T, contents []byte) {
		contents = slices.Clone(contents)
		repairChecksums(contents)
		records, _ := readGuestRecords(bytes.NewReader(contents))
		for _, record := range records {
			require.LessOrEqual(t, int(record.Submission.BlockCount), MaxRequestBlocks)
			require.LessOrEqual(t, len(record.Completion.Stamps), MaxRequestBlocks)
		}
		reader, err := NewReplicaReader(bytes.NewReader(contents))
		for err == nil {
			_, err = reader.ReadRecord()
		}
	})
}

func BenchmarkRecordRequest(b *testing.B) {
	writer, err := NewGuestWriter(b.TempDir(), testHeader)
	require.NoError(b, err)
	stamps := []Stamp{{WriteID: 1}}
	var id RequestID
	for b.Loop() {
		id++
		now := time.Duration(id) * 2000
		writer.RecordSubmission(now, Submission{ID: id, Operation: OperationRead, FirstBlock: 70_000, BlockCount: 1, ScheduledTime: now})
		writer.RecordCompletion(now+1000, Completion{ID: id, Head: 100, Stamps: stamps})
	}
	b.ReportMetric(float64(writer.output.windowOffset+int64(writer.output.position))/float64(b.N), "file-bytes/op")
	require.NoError(b, writer.Close())
}
