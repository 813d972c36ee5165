package qemu

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	testPageCount = 600
	testTailCount = 20
	deviceState   = "\x7e\x00\x00\x00\x02\x04the state of devices"
)

// streamSource writes a migration stream as QEMU does, for one RAM block that a file backs.
type streamSource struct {
	t        *testing.T
	random   *rand.Rand
	file     *os.File
	repairer *streamRepairer
	hasName  bool
	output   []byte
}

func newStreamSource(t *testing.T, seed uint64) *streamSource {
	file, err := os.Create(filepath.Join(t.TempDir(), "memory"))
	require.NoError(t, err)
	require.NoError(t, file.Truncate(testPageCount*pageBytes))
	s := &streamSource{t: t, random: rand.New(rand.NewPCG(seed, 0)), file: file}
	s.repairer = newStreamRepairer(func(output []byte) error {
		s.output = append(s.output, output...)
		return nil
	})
	t.Cleanup(s.repairer.closeBlocks)
	require.NoError(t, s.repairer.addBlock(memoryID, "", func(string) (*os.File, error) { return file, nil }, testTailCount*pageBytes))
	s.sendBytes([]byte(streamMagic + "\x00\x00\x00\x03q35" + "\x01\x00\x00\x00\x02\x03ram\x00\x00\x00\x00\x00\x00\x00\x04"))
	s.sendNumber(testPageCount*pageBytes | recordBlockList)
	s.sendBytes([]byte("\x06" + memoryID))
	s.sendNumber(testPageCount * pageBytes)
	s.startSection(sectionPart)
	return s
}

// sendBytes splits data at random offsets.
func (s *streamSource) sendBytes(data []byte) {
	for len(data) > 0 {
		count := 1 + s.random.IntN(len(data))
		require.NoError(s.t, s.repairer.relayBytes(s.t.Context(), data[:count]))
		data = data[count:]
	}
}

func (s *streamSource) sendNumber(number uint64) {
	s.sendBytes(binary.BigEndian.AppendUint64(nil, number))
}

// startSection ends the current section.
func (s *streamSource) startSection(kind byte) {
	s.sendNumber(recordEndOfSection)
	s.sendBytes([]byte{sectionFooter, 0, 0, 0, 2, sectionCommand, 0, 11, 0, 0, kind, 0, 0, 0, 2})
}

func (s *streamSource) sendPage(index int) {
	data := make([]byte, pageBytes)
	_, err := s.file.ReadAt(data, int64(index*pageBytes))
	require.NoError(s.t, err)
	header := uint64(index*pageBytes) | recordPage
	if bytes.Equal(data, zeroPage[:]) {
		header, data = header&^recordPage|recordZero, data[:1]
	}
	if s.hasName {
		header |= recordSameBlock
	} else {
		data, s.hasName = append([]byte("\x06"+memoryID), data...), true
	}
	s.sendNumber(header)
	s.sendBytes(data)
}

// writePage stores a byte that is zero in half of the calls, so pages also return to zero.
func (s *streamSource) writePage(index int) {
	_, err := s.file.WriteAt([]byte{byte(s.random.IntN(2) * s.random.IntN(256))}, int64(index*pageBytes+index))
	require.NoError(s.t, err)
}

func (s *streamSource) loadOutput() []byte {
	memory := make([]byte, testPageCount*pageBytes)
	parser := ramParser{onPage: func(blockName string, offset uint64, data []byte) error {
		require.Equal(s.t, memoryID, blockName)
		copy(memory[offset:], data)
		return nil
	}}
	parsedBytes, err := parser.parseElements(s.output)
	require.NoError(s.t, err)
	require.Equal(s.t, string(binary.BigEndian.AppendUint64(nil, recordEndOfSection))+deviceState, string(s.output[parsedBytes:]))
	return memory
}

func TestRepairedStreamHasTheWritesThatQEMUHasMissed(t *testing.T) {
	for seed := range uint64(8) {
		s := newStreamSource(t, seed)
		for index := range testPageCount {
			s.writePage(index)
			s.sendPage(index)
		}
		// A write can be missed after the tail of the first round, and after any later transfer.
		for index := testPageCount - testTailCount; index < testPageCount; index++ {
			s.writePage(index)
		}
		for range 3 {
			s.startSection(sectionPart)
			for _, index := range slices.Sorted(slices.Values(s.random.Perm(testPageCount)[:testPageCount/3])) {
				s.writePage(index)
				s.sendPage(index)
				s.writePage(index)
			}
		}
		lastIndexes := s.random.Perm(testPageCount)[:30]
		for _, index := range lastIndexes {
			s.writePage(index)
		}
		if seed%2 == 0 {
			require.NoError(t, s.repairer.compareSentPages(t.Context()))
		}
		s.startSection(sectionEnd)
		for _, index := range lastIndexes {
			s.sendPage(index)
		}
		require.Error(t, s.repairer.checkComplete())
		s.sendNumber(recordEndOfSection)
		s.sendBytes([]byte(deviceState))
		require.NoError(t, s.repairer.checkComplete())
		expected, err := os.ReadFile(s.file.Name())
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, s.loadOutput()), "seed %d", seed)
	}
}

func TestStreamThatCannotBeRepairedFails(t *testing.T) {
	for expected, header := range map[string]uint64{
		"unknown flags 0x40":                          0x40,
		"has sent 4096 bytes of the RAM block memory": recordEndOfSection,
		"which has 2457600 bytes":                     testPageCount*pageBytes | recordZero | recordSameBlock,
	} {
		s := newStreamSource(t, 1)
		s.startSection(sectionEnd)
		s.sendPage(0)
		require.ErrorContains(t, s.repairer.relayBytes(t.Context(), append(binary.BigEndian.AppendUint64(nil, header), 0)), expected)
	}
}

func FuzzRAMParser(f *testing.F) {
	f.Add([]byte(streamMagic + "\x00\x00\x00\x00\x03\x00\x00\x00\x02\x00\x00\x00\x00\x00\x00\x10\x02\x01m\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		parser := ramParser{onPage: func(_ string, _ uint64, data []byte) error {
			require.Len(t, data, pageBytes)
			return nil
		}}
		parsedBytes, _ := parser.parseElements(input) // Most inputs are invalid.
		require.LessOrEqual(t, parsedBytes, len(input))
	})
}
