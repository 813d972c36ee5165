package client

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// StateBytes is the length of Config.State.
const StateBytes = 16384

// StateFormatVersion is the version of an attachment's saved state. Version 2 has
// three positions per segment. Extended with zeros, it is a state of version 3.
const (
	StateFormatVersion    = 3
	minStateFormatVersion = 2
)

// The state is an array of 64-bit words: a header, then one record per segment in
// each of three tables.
//
//	first   the seal; incarnation, first boot and log position of entries 0 to 2
//	second  first tag, second boot and second tag of entries 0 to 2
//	third   those six words of entry 3; the configuration version; the high bits
const (
	wordFormat = iota
	wordDisk
	wordEpoch
	// wordIsRecovered is zero while recovery is pending. The seals are
	// meaningless until it is set.
	wordIsRecovered
	headerWordCount
)

// An entry has the last position that one incarnation acknowledged. A tag is valid
// only with its boot and log position, so the three must change in one store. The
// boot and the tag therefore have two banks, and bankBit of the log position's word
// selects the current one. The segment's word of high bits has the displaced bit of
// each bank.
const (
	sealWordCount      = 4
	halfEntryWordCount = 3
	firstWordCount     = sealWordCount + vdisk.ReplicaCount*halfEntryWordCount
	secondWordCount    = vdisk.ReplicaCount * halfEntryWordCount
	wordConfigVersion  = 2 * halfEntryWordCount
	wordHighBits       = wordConfigVersion + 1
	thirdWordCount     = wordHighBits + 1
	wordBytes          = 8
	bankShift          = 63
	bankBit            = 1 << bankShift
)

// Every segment fits.
const _ = uint(StateBytes/wordBytes - headerWordCount - vdisk.MaxSegmentCount*(firstWordCount+secondWordCount+thirdWordCount))

// taggedPosition is a position with the node's proof of it.
type taggedPosition struct {
	wire.Position
	tag uint64
}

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
	if format < minStateFormatVersion || format > StateFormatVersion {
		return fmt.Errorf("store state has format version %d, expected %d to %d", format, minStateFormatVersion, StateFormatVersion)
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

func getSealIndex(segmentIndex int) int { return headerWordCount + segmentIndex*firstWordCount }

func (s durableState) getThirdRecordIndex(segmentIndex int) int {
	return headerWordCount + s.segmentCount*(firstWordCount+secondWordCount) + segmentIndex*thirdWordCount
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

// getConfigVersion returns the version under which an entry was last assigned.
func (s durableState) getConfigVersion(segmentIndex int) uint64 {
	return s.words[s.getThirdRecordIndex(segmentIndex)+wordConfigVersion].Load()
}

func (s durableState) setConfigVersion(segmentIndex int, version uint64) {
	s.store(s.getThirdRecordIndex(segmentIndex)+wordConfigVersion, version)
}

// entryWords has the indexes of an entry's words. Those of boots and tags are per bank.
type entryWords struct {
	incarnation, log, highBits int
	boots, tags                [2]int
}

func (s durableState) locateEntry(segmentIndex, entry int) entryWords {
	third := s.getThirdRecordIndex(segmentIndex)
	first, second := third, third+halfEntryWordCount
	if entry < vdisk.ReplicaCount {
		first = getSealIndex(segmentIndex) + sealWordCount + entry*halfEntryWordCount
		second = getSealIndex(s.segmentCount) + segmentIndex*secondWordCount + entry*halfEntryWordCount
	}
	return entryWords{
		incarnation: first, log: first + 2, highBits: third + wordHighBits,
		boots: [2]int{first + 1, second + 1}, tags: [2]int{second, second + 2},
	}
}

func (s durableState) getIncarnation(segmentIndex, entry int) uint64 {
	return s.words[s.locateEntry(segmentIndex, entry).incarnation].Load()
}

// findEntry returns the entry of an incarnation, or -1. It tries firstEntry first.
func (s durableState) findEntry(segmentIndex, firstEntry int, incarnation uint64) int {
	for offset := range maxMemberCount {
		if entry := (firstEntry + offset) % maxMemberCount; s.getIncarnation(segmentIndex, entry) == incarnation {
			return entry
		}
	}
	return -1
}

func (s durableState) getPosition(segmentIndex, entry int) taggedPosition {
	words := s.locateEntry(segmentIndex, entry)
	logWord := s.words[words.log].Load()
	bank := int(logWord >> bankShift)
	highBit := s.words[words.highBits].Load() >> (2*entry + bank) << bankShift
	return taggedPosition{
		Position: wire.Position{Incarnation: s.words[words.incarnation].Load(), Boot: s.words[words.boots[bank]].Load(), Log: logWord&^bankBit | highBit},
		tag:      s.words[words.tags[bank]].Load(),
	}
}

// setPosition replaces an entry. A crash leaves the previous position, the new
// one, or one of no incarnation.
func (s durableState) setPosition(segmentIndex, entry int, position taggedPosition) {
	words := s.locateEntry(segmentIndex, entry)
	if s.words[words.incarnation].Load() != position.Incarnation {
		s.store(words.incarnation, 0)
	}
	logWord := position.Log&^bankBit | ^s.words[words.log].Load()&bankBit
	bank := int(logWord >> bankShift)
	shift := 2*entry + bank
	s.store(words.highBits, s.words[words.highBits].Load()&^(1<<shift)|position.Log>>bankShift<<shift)
	s.store(words.boots[bank], position.Boot)
	s.store(words.tags[bank], position.tag)
	s.store(words.log, logWord)
	s.store(words.incarnation, position.Incarnation)
}
