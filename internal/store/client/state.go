package client

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"unsafe"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// StateBytes is the length of Config.State.
const StateBytes = 12288

// StateFormatVersion is the version of an attachment's saved state.
// Version 1 ends after the segments' records. Extended with zeros, it is a state
// of version 2 in which no position has a tag.
// The controller calls MergeStates, so it must know a version before any host exports it.
const StateFormatVersion = 2

// The state is an array of 64-bit words: a header, one record per segment, then
// one extension per member. The exported form is the header and the records,
// followed by one tag per member, in little-endian order.
const (
	wordFormat = iota
	wordDisk
	wordEpoch
	// wordIsRecovered is zero while recovery is pending. The seals are
	// meaningless until it is set.
	wordIsRecovered
	headerWordCount
)

// A segment's record is its seal, then the last position of each member:
// incarnation, boot and log position.
//
// A tag is valid only with its boot and log position, so the three must change in
// one store. The boot and the tag therefore have two banks, and bankBit of the
// log position selects the current one. A member's extension has the tag of the
// first bank, then the boot and the tag of the second.
const (
	sealWordCount      = 4
	positionWordCount  = 3
	segmentWordCount   = sealWordCount + vdisk.ReplicaCount*positionWordCount
	extensionWordCount = 3
	wordBytes          = 8
	bankBit            = 1 << 63
)

// Every segment fits.
const _ = uint(StateBytes/wordBytes - headerWordCount - vdisk.MaxSegmentCount*(segmentWordCount+vdisk.ReplicaCount*extensionWordCount))

// durableState is what an attachment must remember across a crash of the
// process. It is consistent after every store of one word.
type durableState struct {
	words        []atomic.Uint64
	segmentCount int
}

func openState(memory []byte, disk vdisk.ID, segmentCount int) (durableState, error) {
	address := unsafe.Pointer(unsafe.SliceData(memory))
	if len(memory) != StateBytes || uintptr(address)%wordBytes != 0 {
		return durableState{}, fmt.Errorf("store state has %d bytes at %p, expected %d bytes aligned to %d", len(memory), address, StateBytes, wordBytes)
	}
	s := durableState{words: unsafe.Slice((*atomic.Uint64)(address), StateBytes/wordBytes), segmentCount: segmentCount}
	if format := s.words[wordFormat].Load(); format == 0 {
		s.store(wordDisk, uint64(disk))
	} else if err := checkStateHeader(format, vdisk.ID(s.words[wordDisk].Load()), disk); err != nil {
		return durableState{}, err
	}
	s.store(wordFormat, StateFormatVersion)
	return s, nil
}

func checkStateHeader(format uint64, disk, expectedDisk vdisk.ID) error {
	if format == 0 || format > StateFormatVersion {
		return fmt.Errorf("store state has format version %d, expected 1 to %d", format, StateFormatVersion)
	}
	if disk != expectedDisk {
		return fmt.Errorf("store state belongs to disk %s, expected %s", disk, expectedDisk)
	}
	return nil
}

func (s durableState) store(index int, value uint64) {
	if s.words[index].Load() != value {
		testhook.ReachCrashPoint("client.state")
		s.words[index].Store(value)
	}
}

func (s durableState) getEpoch() vdisk.Epoch      { return vdisk.Epoch(s.words[wordEpoch].Load()) }
func (s durableState) setEpoch(epoch vdisk.Epoch) { s.store(wordEpoch, uint64(epoch)) }
func (s durableState) isRecoveryPending() bool    { return s.words[wordIsRecovered].Load() == 0 }
func (s durableState) markRecoveryPending()       { s.store(wordIsRecovered, 0) }
func (s durableState) markRecovered()             { s.store(wordIsRecovered, 1) }

func getSealIndex(segmentIndex int) int { return headerWordCount + segmentIndex*segmentWordCount }

func getPositionIndex(segmentIndex, slot int) int {
	return getSealIndex(segmentIndex) + sealWordCount + slot*positionWordCount
}

func (s durableState) getSeal(segmentIndex int) wire.Seal {
	words := s.words[getSealIndex(segmentIndex):]
	return wire.Seal{
		Epoch:     vdisk.Epoch(words[0].Load()),
		Watermark: vdisk.Version{Epoch: vdisk.Epoch(words[1].Load()), Sequence: words[2].Load()},
		Previous:  vdisk.Epoch(words[3].Load()),
	}
}

// setSeal requires that recovery is pending.
func (s durableState) setSeal(segmentIndex int, seal wire.Seal) {
	index := getSealIndex(segmentIndex)
	s.store(index, uint64(seal.Epoch))
	s.store(index+1, uint64(seal.Watermark.Epoch))
	s.store(index+2, seal.Watermark.Sequence)
	s.store(index+3, uint64(seal.Previous))
}

// getBankIndexes returns the words of the bank that logWord selects.
func (s durableState) getBankIndexes(segmentIndex, slot int, logWord uint64) (bootIndex, tagIndex int) {
	extensionIndex := getSealIndex(s.segmentCount) + (segmentIndex*vdisk.ReplicaCount+slot)*extensionWordCount
	if logWord&bankBit == 0 {
		return getPositionIndex(segmentIndex, slot) + 1, extensionIndex
	}
	return extensionIndex + 1, extensionIndex + 2
}

// getPosition returns the last position that a member acknowledged.
func (s durableState) getPosition(segmentIndex, slot int) (position wire.Position, tag uint64) {
	index := getPositionIndex(segmentIndex, slot)
	logWord := s.words[index+2].Load()
	bootIndex, tagIndex := s.getBankIndexes(segmentIndex, slot, logWord)
	position = wire.Position{Incarnation: s.words[index].Load(), Boot: s.words[bootIndex].Load(), Log: logWord &^ bankBit}
	return position, s.words[tagIndex].Load()
}

// raisePosition keeps the later position. One of a later boot covers those of the
// earlier boots, because that boot has checked them before it voted. A crash
// leaves the previous position, the new one, or one of no incarnation.
func (s durableState) raisePosition(segmentIndex, slot int, position wire.Position, tag uint64) {
	previous, _ := s.getPosition(segmentIndex, slot)
	if !position.IsAfter(previous) {
		return
	}
	index := getPositionIndex(segmentIndex, slot)
	if previous.Incarnation != position.Incarnation {
		s.store(index, 0)
	}
	logWord := position.Log&^bankBit | ^s.words[index+2].Load()&bankBit
	bootIndex, tagIndex := s.getBankIndexes(segmentIndex, slot, logWord)
	s.store(bootIndex, position.Boot)
	s.store(tagIndex, tag)
	s.store(index+2, logWord)
	s.store(index, position.Incarnation)
}

// getExportedBytes returns the length of the exported form of a format version.
func (s durableState) getExportedBytes(format uint64) int {
	wordCount := getSealIndex(s.segmentCount)
	if format != 1 {
		wordCount += s.segmentCount * vdisk.ReplicaCount
	}
	return wordCount * wordBytes
}

func (s durableState) getExportedTagIndex(segmentIndex, slot int) int {
	return getSealIndex(s.segmentCount) + segmentIndex*vdisk.ReplicaCount + slot
}

func (s durableState) export() []byte {
	exported := make(exportedState, s.getExportedBytes(StateFormatVersion))
	for index := range getSealIndex(s.segmentCount) {
		exported.setWord(index, s.words[index].Load())
	}
	for segmentIndex := range s.segmentCount {
		for slot := range vdisk.ReplicaCount {
			position, tag := s.getPosition(segmentIndex, slot)
			s.setExportedPosition(exported, segmentIndex, slot, position, tag)
		}
	}
	return exported
}

// exportedState is the result of export.
type exportedState []byte

// getWord returns zero beyond the end, as for the tags of version 1.
func (e exportedState) getWord(index int) uint64 {
	if (index+1)*wordBytes > len(e) {
		return 0
	}
	return binary.LittleEndian.Uint64(e[index*wordBytes:])
}

func (e exportedState) setWord(index int, value uint64) {
	binary.LittleEndian.PutUint64(e[index*wordBytes:], value)
}

func (s durableState) getExportedPosition(exported exportedState, segmentIndex, slot int) (position wire.Position, tag uint64) {
	index := getPositionIndex(segmentIndex, slot)
	position = wire.Position{Incarnation: exported.getWord(index), Boot: exported.getWord(index + 1), Log: exported.getWord(index + 2)}
	return position, exported.getWord(s.getExportedTagIndex(segmentIndex, slot))
}

func (s durableState) setExportedPosition(exported exportedState, segmentIndex, slot int, position wire.Position, tag uint64) {
	index := getPositionIndex(segmentIndex, slot)
	exported.setWord(index, position.Incarnation)
	exported.setWord(index+1, position.Boot)
	exported.setWord(index+2, position.Log)
	exported.setWord(s.getExportedTagIndex(segmentIndex, slot), tag)
}

func (s durableState) checkExported(exported exportedState, disk vdisk.ID) error {
	if err := checkStateHeader(exported.getWord(wordFormat), vdisk.ID(exported.getWord(wordDisk)), disk); err != nil {
		return err
	}
	if expectedBytes := s.getExportedBytes(exported.getWord(wordFormat)); len(exported) != expectedBytes {
		return fmt.Errorf("exported store state has %d bytes, expected %d", len(exported), expectedBytes)
	}
	return nil
}

func (s durableState) adoptPositions(exported exportedState) {
	for segmentIndex := range s.segmentCount {
		for slot := range vdisk.ReplicaCount {
			position, tag := s.getExportedPosition(exported, segmentIndex, slot)
			s.raisePosition(segmentIndex, slot, position, tag)
		}
	}
}

// adopt replaces the state with that of the holder of a lower grant. A crash in
// the middle leaves recovery pending.
func (s durableState) adopt(exported exportedState, grant vdisk.Grant) error {
	if err := s.checkExported(exported, grant.Disk); err != nil {
		return err
	}
	if epoch := max(vdisk.Epoch(exported.getWord(wordEpoch)), s.getEpoch()); epoch.GrantNumber() >= grant.Number {
		return fmt.Errorf("cannot import store state at epoch %s under grant %d", epoch, grant.Number)
	}
	s.markRecoveryPending()
	for segmentIndex := range s.segmentCount {
		for index := getSealIndex(segmentIndex); index < getSealIndex(segmentIndex)+sealWordCount; index++ {
			s.store(index, exported.getWord(index))
		}
	}
	s.adoptPositions(exported)
	s.store(wordEpoch, exported.getWord(wordEpoch))
	s.store(wordIsRecovered, exported.getWord(wordIsRecovered))
	return nil
}

// MergeStates combines two results of ExportState into one for ImportPositions,
// which has the later position of each member. Incarnations have no order, so the
// state with the higher epoch decides between two. MergeStates returns an error if
// received is invalid, and ignores stored if that is empty or invalid.
func MergeStates(disk vdisk.ID, segmentCount int, stored, received []byte) ([]byte, error) {
	layout := durableState{segmentCount: segmentCount}
	if err := layout.checkExported(received, disk); err != nil {
		return nil, err
	}
	if layout.checkExported(stored, disk) != nil {
		return received, nil
	}
	older, newer := exportedState(received), exportedState(stored)
	if older.getWord(wordEpoch) > newer.getWord(wordEpoch) {
		older, newer = newer, older
	}
	merged := make(exportedState, layout.getExportedBytes(StateFormatVersion))
	copy(merged, newer)
	merged.setWord(wordFormat, StateFormatVersion)
	for segmentIndex := range segmentCount {
		for slot := range vdisk.ReplicaCount {
			current, _ := layout.getExportedPosition(merged, segmentIndex, slot)
			position, tag := layout.getExportedPosition(older, segmentIndex, slot)
			if current.Incarnation == 0 || position.Incarnation == current.Incarnation && position.IsAfter(current) {
				layout.setExportedPosition(merged, segmentIndex, slot, position, tag)
			}
		}
	}
	return merged, nil
}
