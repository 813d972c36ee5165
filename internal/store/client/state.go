package client

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"unsafe"

	"drainless/internal/store/wire"
	"drainless/internal/testhook"
	"drainless/internal/vdisk"
)

// StateBytes is the length of Config.State.
const StateBytes = 8192

const stateFormatVersion = 1

// The state is an array of 64-bit words: a header, then one record per segment.
// The exported form is the used words, in little-endian order.
const (
	wordFormat = iota
	wordDisk
	wordEpoch
	// wordIsRecovered is zero while recovery is pending. The seals are
	// meaningless until it is set.
	wordIsRecovered
	headerWordCount
)

// A segment's record is its seal, then the last position of each member.
const (
	sealWordCount     = 4
	positionWordCount = 3
	segmentWordCount  = sealWordCount + vdisk.ReplicaCount*positionWordCount
	wordBytes         = 8
)

// Every segment's record fits.
const _ = uint(StateBytes/wordBytes - headerWordCount - vdisk.MaxSegmentCount*segmentWordCount)

// durableState is what an attachment must remember across a crash of the
// process. It is consistent after every store of one word.
type durableState struct{ words []atomic.Uint64 }

func openState(memory []byte, disk vdisk.ID, segmentCount int) (durableState, error) {
	address := unsafe.Pointer(unsafe.SliceData(memory))
	if len(memory) != StateBytes || uintptr(address)%wordBytes != 0 {
		return durableState{}, fmt.Errorf("store state has %d bytes at %p, expected %d bytes aligned to %d", len(memory), address, StateBytes, wordBytes)
	}
	s := durableState{unsafe.Slice((*atomic.Uint64)(address), headerWordCount+segmentCount*segmentWordCount)}
	if s.words[wordFormat].Load() == 0 {
		s.store(wordDisk, uint64(disk))
		s.store(wordFormat, stateFormatVersion)
	}
	return s, checkStateHeader(s.words[wordFormat].Load(), vdisk.ID(s.words[wordDisk].Load()), disk)
}

func checkStateHeader(format uint64, disk, expectedDisk vdisk.ID) error {
	if format != stateFormatVersion {
		return fmt.Errorf("store state has format version %d, expected %d", format, stateFormatVersion)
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

// getPosition returns the last position that a member acknowledged.
func (s durableState) getPosition(segmentIndex, slot int, incarnation uint64) wire.Position {
	words := s.words[getPositionIndex(segmentIndex, slot):]
	if words[0].Load() != incarnation {
		return wire.Position{}
	}
	return wire.Position{Incarnation: incarnation, Boot: words[1].Load(), Log: words[2].Load()}
}

// raisePosition stores in an order that never claims more than the node had: a
// crash may pair a boot with a lower log position, never with a higher one.
func (s durableState) raisePosition(segmentIndex, slot int, position wire.Position) {
	index := getPositionIndex(segmentIndex, slot)
	if s.words[index].Load() != position.Incarnation {
		s.store(index+2, 0)
		s.store(index+1, 0)
		s.store(index, position.Incarnation)
	}
	s.store(index+1, max(position.Boot, s.words[index+1].Load()))
	s.store(index+2, max(position.Log, s.words[index+2].Load()))
}

func (s durableState) export() []byte {
	exported := make([]byte, 0, len(s.words)*wordBytes)
	for index := range s.words {
		exported = binary.LittleEndian.AppendUint64(exported, s.words[index].Load())
	}
	return exported
}

// adopt replaces the state with that of the holder of a lower grant. A crash in
// the middle leaves recovery pending.
func (s durableState) adopt(exported []byte, grant vdisk.Grant) error {
	if len(exported) != len(s.words)*wordBytes {
		return fmt.Errorf("exported store state has %d bytes, expected %d", len(exported), len(s.words)*wordBytes)
	}
	getWord := func(index int) uint64 { return binary.LittleEndian.Uint64(exported[index*wordBytes:]) }
	if err := checkStateHeader(getWord(wordFormat), vdisk.ID(getWord(wordDisk)), grant.Disk); err != nil {
		return err
	}
	if epoch := max(vdisk.Epoch(getWord(wordEpoch)), s.getEpoch()); epoch.GrantNumber() >= grant.Number {
		return fmt.Errorf("cannot import store state at epoch %s under grant %d", epoch, grant.Number)
	}
	s.markRecoveryPending()
	// Descending order stores each incarnation after its position.
	for index := len(s.words) - 1; index >= headerWordCount; index-- {
		s.store(index, getWord(index))
	}
	s.store(wordEpoch, getWord(wordEpoch))
	s.store(wordIsRecovered, getWord(wordIsRecovered))
	return nil
}
