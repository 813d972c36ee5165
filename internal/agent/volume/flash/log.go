package flash

import (
	"encoding/binary"
	"fmt"
)

// The layout of a log. Each change that a later agent depends on is that of one byte.
const (
	stageOffset      = 0
	inFlightOffset   = 1
	imageBytesOffset = 4
	// LogBytes is the size of Config.Log.
	LogBytes = 8
)

// stage says what the image has.
type stage byte

const (
	// stageEmpty has no image.
	stageEmpty stage = iota
	// stageInitial is a cold start whose guest has not run. The disk's contents, if any, replace the image.
	stageInitial
	// stageIncoming is a migration whose VMM has not written the image yet.
	stageIncoming
	// stageLive has what the guest sees.
	stageLive
)

// log is the state of a Device that survives the agent.
type log []byte

func (l log) getStage() stage      { return stage(l[stageOffset]) }
func (l log) setStage(value stage) { l[stageOffset] = byte(value) }

func (l log) getImageBytes() int { return int(binary.LittleEndian.Uint32(l[imageBytesOffset:])) }
func (l log) setImageBytes(sizeBytes int) {
	binary.LittleEndian.PutUint32(l[imageBytesOffset:], uint32(sizeBytes))
}

// hasWriteInFlight is true while a write may be on fewer replicas than a quorum.
func (l log) hasWriteInFlight() bool { return l[inFlightOffset] != 0 }
func (l log) beginWrite()            { l[inFlightOffset] = 1 }
func (l log) endWrite()              { l[inFlightOffset] = 0 }

// ExportLog returns the part of a stopped device's log that moves with the VM.
func (d *Device) ExportLog() []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return []byte{d.log[inFlightOffset]}
}

// ImportLog loads the result of the source's ExportLog.
func (d *Device) ImportLog(exported []byte) error {
	if len(exported) != 1 {
		return fmt.Errorf("the log of the flash memory has %d bytes, expected 1", len(exported))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.log[inFlightOffset] = exported[0]
	return nil
}
