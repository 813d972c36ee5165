// Package flash keeps the flash memory of a VM's UEFI variables on a disk of the store.
//
// The VMM has the contents in its own memory, and writes every change to the Device's image,
// which survives the agent. The guest is frozen while such a write waits.
//
// Invariants:
//   - The image differs from the disk in at most one block, so the disk always has contents
//     that the flash once had. Firmware recovers from those, as after a power loss.
//   - A write that changes a byte other than erasedByte completes only once it is stored.
//     OVMF commits each change of a variable with such a write.
package flash

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"drainless/internal/rpc/vdisk"
)

const erasedByte = 0xff

var errClosed = errors.New("the flash memory is closed")

// Config has the dependencies of a Device.
type Config struct {
	// DiskBytes is the size of the disk of Storage.
	DiskBytes uint64
	Storage   vdisk.Storage
	// Log has LogBytes. It and the result of MapImage survive the agent, and start as zeros.
	Log      []byte
	MapImage func(sizeBytes int) ([]byte, error)
	// OnStored reports the first time that the disk equals the image. It must not block or call the Device.
	OnStored func()
	Logger   *slog.Logger
}

// Device implements nbd.Device. It is safe for concurrent use. Only WriteAt and Load wait for the store.
type Device struct {
	config Config

	mutex sync.Mutex
	// changed is signalled when a wait for the store may have ended.
	changed  sync.Cond
	log      log
	image    []byte
	isClosed bool
	// bufferedBlock is the index of the image's block with unstored changes, or noBlock.
	bufferedBlock  int
	writeStartTime time.Time
	// lastWaitStartTime and lastWaitEndTime are those of the latest write that has waited for the store.
	lastWaitStartTime, lastWaitEndTime time.Time
	// session is nil while the device is stopped.
	session *session
}

const noBlock = -1

// New returns a stopped Device, with the image of an earlier agent if there is one.
func New(config Config) (*Device, error) {
	config.OnStored = sync.OnceFunc(config.OnStored)
	d := &Device{config: config, log: config.Log, bufferedBlock: noBlock}
	d.changed.L = &d.mutex
	if d.log.getStage() == stageEmpty {
		return d, nil
	}
	return d, d.mapImage(d.log.getImageBytes())
}

func (d *Device) mapImage(sizeBytes int) (err error) {
	maxBytes := int(min(d.config.DiskBytes, vdisk.MaxDataBlocks*vdisk.BlockBytes)) - headerBytes
	if sizeBytes == 0 || sizeBytes%vdisk.BlockBytes != 0 || sizeBytes > maxBytes {
		return fmt.Errorf("the UEFI variables have %d bytes, expected a multiple of %d up to %d", sizeBytes, vdisk.BlockBytes, maxBytes)
	}
	d.image, err = d.config.MapImage(sizeBytes)
	return err
}

// Initialize creates the image, unless it exists. For a cold start, contents are what an empty
// disk gets. With isIncoming they only give the size, and the VMM replaces them in one write.
func (d *Device) Initialize(contents []byte, isIncoming bool) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.log.getStage() != stageEmpty {
		return nil
	}
	if err := d.mapImage(len(contents)); err != nil {
		return err
	}
	d.log.setImageBytes(copy(d.image, contents))
	if isIncoming {
		d.log.setStage(stageIncoming)
	} else {
		d.log.setStage(stageInitial)
	}
	return nil
}

// IsBootPending is true from the Initialize of a cold start until FinishBoot. A VMM
// that has read the image before the end of Load may have other variables than the disk.
func (d *Device) IsBootPending() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !d.isClosed && d.log.getStage() == stageInitial
}

// Load starts the device, and returns once the image equals the disk.
func (d *Device) Load(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.changed.Broadcast()
	})()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for ; ctx.Err() == nil; d.changed.Wait() {
		if err := d.startSession(); err != nil {
			return err
		}
		if d.session.err != nil || !d.session.isFlushing {
			return d.session.err
		}
	}
	return ctx.Err()
}

// FinishBoot declares that the VMM has read the image after Load. It precedes the guest's first step.
func (d *Device) FinishBoot() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.log.setStage(stageLive)
}

// Size implements nbd.Device.
func (d *Device) Size() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return int64(len(d.image))
}

// ReadAt implements nbd.Device.
func (d *Device) ReadAt(data []byte, offset int64) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return 0, errClosed
	}
	return copy(data, d.image[offset:]), nil
}

// WriteAt implements nbd.Device. Its calls must not overlap. It fails only after Close, because QEMU ignores errors.
func (d *Device) WriteAt(data []byte, offset int64) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return 0, errClosed
	}
	// A destination's VMM writes the whole image within the pause, and repeats that if the agent dies before its reply.
	if len(data) == len(d.image) {
		if d.log.getStage() == stageIncoming {
			copy(d.image, data)
			d.log.setStage(stageLive)
			d.advanceFlush()
		}
		if bytes.Equal(data, d.image) {
			return len(data), nil
		}
	}
	d.writeStartTime = time.Now()
	for writtenBytes := 0; writtenBytes < len(data); {
		blockOffset := int(offset) + writtenBytes
		length := min(len(data)-writtenBytes, vdisk.BlockBytes-blockOffset%vdisk.BlockBytes)
		if err := d.writeInBlock(data[writtenBytes:][:length], blockOffset); err != nil {
			return writtenBytes, err
		}
		writtenBytes += length
	}
	return len(data), nil
}

func (d *Device) writeInBlock(data []byte, offset int) error {
	// A write that changes nothing may repeat one that an earlier agent has applied and not stored.
	if err := d.waitForFlush(); err != nil {
		return err
	}
	target, block := d.image[offset:][:len(data)], offset/vdisk.BlockBytes
	if bytes.Equal(target, data) {
		return nil
	}
	if d.bufferedBlock != noBlock && d.bufferedBlock != block {
		if err := d.flushImage(); err != nil {
			return err
		}
	}
	isCommit := changesProgrammedByte(target, data)
	copy(target, data)
	if d.bufferedBlock = block; isCommit {
		return d.flushImage()
	}
	return nil
}

func changesProgrammedByte(previous, data []byte) bool {
	for index, value := range previous {
		if value != erasedByte && value != data[index] {
			return true
		}
	}
	return false
}

// flushImage follows a waitForFlush.
func (d *Device) flushImage() error {
	d.session.isFlushing = true
	d.advanceFlush()
	return d.waitForFlush()
}

// waitForFlush returns with a session that has compared the image with the disk.
func (d *Device) waitForFlush() error {
	for !d.isClosed {
		// A host that may not use the disk waits for Start or Close.
		if d.startSession() == nil && !d.session.isFlushing {
			return nil
		}
		d.changed.Wait()
		d.lastWaitStartTime, d.lastWaitEndTime = d.writeStartTime, time.Now()
	}
	return errClosed
}

// GetLastWait returns for how long after startTime the latest finished wait of a write has lasted.
func (d *Device) GetLastWait(startTime time.Time) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return max(0, min(d.lastWaitEndTime.Sub(startTime), d.lastWaitEndTime.Sub(d.lastWaitStartTime)))
}

// Close stops the device and ends every wait. The memory of Config is unused afterwards.
func (d *Device) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stopSession()
	d.isClosed = true
	d.changed.Broadcast()
}
