package qemu

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	apiv1 "drainless/api/v1"
)

const (
	// variablesBlockName is the RAM block of the flash memory that has the UEFI variables.
	variablesBlockName = "system.flash1"
	// firstRoundTailBytes bounds what the first round sends after the second sync of the dirty
	// bitmap. QEMU syncs once the rest takes initialDowntimeLimit at the rate of the FIFO.
	firstRoundTailBytes = 16 << 20
)

// streamRepairer passes on QEMU's migration stream, and appends to its last RAM section the
// pages whose changes QEMU's dirty tracking has missed. There are two kinds:
//
//   - The flash device does not mark the pages that it writes.
//   - With TCG, a sync of the dirty bitmap can leave a vCPU with a TLB entry through which it
//     writes without marking. Only a page that was dirty at that sync has such an entry, so QEMU
//     sends it once more. All TLBs are flushed after the first sync.
type streamRepairer struct {
	blocks []*ramBlock
	parser ramParser
	send   func([]byte) error
	// unsent is the incomplete element at the end of the input so far.
	unsent []byte
	// sendLastPages, unless nil, sends the pages that bypass the stream. It precedes the repair.
	sendLastPages func(context.Context) error
}

func newStreamRepairer(send func([]byte) error) *streamRepairer {
	r := &streamRepairer{send: send}
	r.parser.onPage = r.recordPage
	return r
}

// openBlocks selects the RAM blocks of the QEMU in directory that need a repair.
func (r *streamRepairer) openBlocks(directory string, spec *apiv1.QemuSpec, variablesPath string) error {
	if spec.GetAccelerator() == apiv1.Accelerator_ACCELERATOR_TCG {
		if err := r.addBlock(memoryID, directory, openGuestMemory, firstRoundTailBytes); err != nil {
			return err
		}
	}
	if spec.HasUEFI() {
		return r.addBlock(variablesBlockName, variablesPath, openVariablesFile, math.MaxUint64)
	}
	return nil
}

func (r *streamRepairer) addBlock(name, path string, open func(path string) (*os.File, error), tailBytes uint64) error {
	var block *ramBlock
	file, err := open(path)
	if err == nil {
		block, err = newRAMBlock(name, file, tailBytes)
	}
	if err != nil {
		return fmt.Errorf("open the RAM block %s to verify its migration: %w", name, err)
	}
	r.blocks = append(r.blocks, block)
	return nil
}

func (r *streamRepairer) recordPage(blockName string, offset uint64, data []byte) error {
	for _, block := range r.blocks {
		if block.name == blockName {
			return block.recordPage(offset, data)
		}
	}
	return nil
}

// setLastPagesHook precedes the stream. Records may then be sent between two calls of relayBytes, until isDone.
func (r *streamRepairer) setLastPagesHook(sendLastPages func(context.Context) error) {
	r.sendLastPages, r.parser.staysInSection = sendLastPages, true
}

// observeMemory returns nil unless the guest's memory needs a repair. The result then gets
// the pages that bypass the stream and need a comparison, in any order.
func (r *streamRepairer) observeMemory() func(index uint64, sent []byte) {
	for _, block := range r.blocks {
		if block.name == memoryID {
			block.sentBytes = block.sizeBytes // The destination checks that it has every page.
			// The offset is inside the block.
			return func(index uint64, sent []byte) { _ = block.recordPage(index*pageBytes, sent) }
		}
	}
	return nil
}

func (r *streamRepairer) isDone() bool {
	return len(r.blocks) == 0 && r.sendLastPages == nil || r.parser.position == afterLastPage
}

// relayBytes takes the next part of the stream.
func (r *streamRepairer) relayBytes(ctx context.Context, input []byte) error {
	if r.isDone() {
		return r.sendBytes(input)
	}
	r.unsent = append(r.unsent, input...)
	parsedBytes, err := r.parser.parseElements(r.unsent)
	if err == nil {
		err = r.sendBytes(r.unsent[:parsedBytes])
	}
	if r.unsent = slices.Delete(r.unsent, 0, parsedBytes); err != nil || !r.isDone() {
		return err
	}
	if r.sendLastPages != nil {
		if err := r.sendLastPages(ctx); err != nil {
			return err
		}
	}
	for _, block := range r.blocks {
		if err := r.sendChangedPages(ctx, block); err != nil {
			return err
		}
	}
	return r.sendBytes(r.unsent)
}

func (r *streamRepairer) sendBytes(output []byte) error {
	if len(output) == 0 {
		return nil
	}
	return r.send(output)
}

func (r *streamRepairer) sendChangedPages(ctx context.Context, block *ramBlock) error {
	if err := block.checkComplete(); err != nil {
		return err
	}
	offsets, err := block.listChangedPages(ctx)
	if err != nil {
		return err
	}
	var page [pageBytes]byte
	for batch := range slices.Chunk(offsets, streamBufferBytes/pageBytes) {
		var records []byte
		for _, offset := range batch {
			if err := block.readPages(page[:], offset); err != nil {
				return err
			}
			records = appendPageRecord(records, block.name, offset, page[:])
		}
		if err := r.send(records); err != nil {
			return err
		}
	}
	return nil
}

// compareSentPages does the part of the repair that grows with the memory that the guest has
// written during pre-copy. The guest must be stopped for good. It may run during relayBytes.
func (r *streamRepairer) compareSentPages(ctx context.Context) error {
	for _, block := range r.blocks {
		if _, err := block.listChangedPages(ctx); err != nil {
			return err
		}
	}
	return nil
}

// checkComplete follows the end of the stream.
func (r *streamRepairer) checkComplete() error {
	if !r.isDone() {
		return errors.New("QEMU's migration stream has ended before its last RAM section")
	}
	return nil
}

// closeBlocks may be called repeatedly.
func (r *streamRepairer) closeBlocks() {
	for _, block := range r.blocks {
		_ = block.file.Close() // It is read-only.
	}
}
