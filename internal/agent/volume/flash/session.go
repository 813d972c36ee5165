package flash

import (
	"bytes"
	"fmt"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
)

// session is the use of the disk at one epoch. It has at most one request pending.
type session struct {
	vdisk.Session
	// disk is the header and the image as they are stored. It is nil until they have been read.
	disk []byte
	// isFlushing is true from the start, and from each flushImage, until the disk has the image.
	isFlushing, isRequestPending bool
	// err ends the session's requests.
	err error
}

// Start raises the fence and compares the image with the disk, which finds the block
// that an earlier host or agent has buffered. It does nothing while the device runs.
func (d *Device) Start() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.startSession()
}

func (d *Device) startSession() (err error) {
	if d.isClosed {
		return errClosed
	} else if d.session != nil {
		return nil
	}
	mode := vdisk.StartReplay
	if d.log.hasWriteInFlight() {
		// The comparison could read that write from the only replica that has it.
		mode = vdisk.StartRecovery
	}
	started := &session{isFlushing: true}
	started.Session, err = d.config.Storage.Start(mode, func(finished []*vdisk.Request) { d.finishRequest(started, finished[0]) })
	if err != nil {
		return err
	}
	d.log.endWrite() // The store client now has any pending recovery.
	started.EndReplay()
	d.session = started
	d.advanceFlush()
	return nil
}

// Suspend stops the device without waiting for the store.
func (d *Device) Suspend() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stopSession()
}

func (d *Device) stopSession() {
	if d.session != nil {
		d.session.Stop()
		d.session = nil
	}
}

// advanceFlush submits the next request of a flush, or ends it.
func (d *Device) advanceFlush() {
	s := d.session
	if s == nil || !s.isFlushing || s.isRequestPending || s.err != nil || d.image == nil || d.log.getStage() == stageIncoming {
		return
	}
	if s.disk == nil {
		s.submitRequest(&vdisk.Request{Operation: vdisk.OperationRead, BlockCount: uint32((headerBytes + len(d.image)) / vdisk.BlockBytes)})
	} else if start, end := findChangedRange(s.disk[headerBytes:], d.image); start < end {
		d.submitWrite(d.image[start:end], headerBytes+start)
	} else if header := encodeHeader(len(d.image)); !bytes.HasPrefix(s.disk, header) {
		d.submitWrite(header, 0)
	} else {
		s.isFlushing, d.bufferedBlock = false, noBlock
		d.config.OnStored()
	}
}

// findChangedRange returns the offsets that enclose the blocks in which image differs from stored.
func findChangedRange(stored, image []byte) (start, end int) {
	isBlockEqual := func(offset int) bool {
		return bytes.Equal(stored[offset:][:vdisk.BlockBytes], image[offset:][:vdisk.BlockBytes])
	}
	for end = len(image); start < end && isBlockEqual(start); {
		start += vdisk.BlockBytes
	}
	for start < end && isBlockEqual(end-vdisk.BlockBytes) {
		end -= vdisk.BlockBytes
	}
	return start, end
}

func (d *Device) submitWrite(data []byte, diskOffset int) {
	d.log.beginWrite()
	d.session.submitRequest(&vdisk.Request{
		Operation: vdisk.OperationWrite, FirstBlock: uint64(diskOffset / vdisk.BlockBytes), BlockCount: uint32(len(data) / vdisk.BlockBytes), Data: buffer.Copy(data),
	})
}

func (s *session) submitRequest(request *vdisk.Request) {
	s.isRequestPending = true
	s.Submit([]*vdisk.Request{request})
}

func (d *Device) finishRequest(s *session, request *vdisk.Request) {
	if request.Data != nil {
		defer request.Data.Release()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.session != s {
		return
	}
	switch s.isRequestPending = false; {
	case request.Operation == vdisk.OperationRead:
		s.err = d.finishRead(request)
	case request.Err != nil:
		s.err = fmt.Errorf("write the UEFI variables: %w", request.Err)
		d.config.Logger.Error("the flash memory has stopped", "error", s.err)
	default:
		copy(s.disk[request.FirstBlock*vdisk.BlockBytes:], request.Data.Bytes)
		d.log.endWrite()
	}
	d.advanceFlush()
	d.changed.Broadcast()
}

func (d *Device) finishRead(request *vdisk.Request) error {
	s, isLive := d.session, d.log.getStage() == stageLive
	if request.Err != nil && !isLive {
		return fmt.Errorf("read the UEFI variables: %w", request.Err)
	}
	s.disk = make([]byte, headerBytes+len(d.image))
	if request.Err != nil {
		d.config.Logger.Warn("could not read the UEFI variables; storing the running guest's again", "error", request.Err)
		d.submitWrite(d.image, headerBytes)
		return nil
	}
	copy(s.disk, request.Data.Bytes)
	// A live image is zero only if its file was removed while no agent ran.
	if header := s.disk[:headerBytes]; !isZero(header) && (!isLive || isZero(d.image)) {
		if err := checkHeader(header, len(d.image)); err != nil {
			return err
		}
		copy(d.image, s.disk[headerBytes:])
	}
	return nil
}
