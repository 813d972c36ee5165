package qemu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// The elements of QEMU's migration stream. Its versions migrate to each other, so the format is
// fixed for a machine type. Numbers are big-endian.
const (
	// streamMagic is the file's magic number and version, and the type of the configuration section.
	streamMagic = "QEVM\x00\x00\x00\x03\x07"

	sectionStart   = 0x01
	sectionPart    = 0x02
	sectionEnd     = 0x03
	sectionCommand = 0x08
	sectionFooter  = 0x7e

	ramSectionName = "ram"

	// A record of a RAM section starts with an offset that has these flags in its low bits.
	recordZero         = 0x002
	recordBlockList    = 0x004
	recordPage         = 0x008
	recordEndOfSection = 0x010
	recordSameBlock    = 0x020
	recordMultifdSync  = 0x200
)

// errIncomplete means that an element continues after the bytes that have arrived.
var errIncomplete = errors.New("an element of QEMU's migration stream is incomplete")

// fieldReader returns zero values, and sets isShort, once it has passed the end of its input.
type fieldReader struct {
	rest    []byte
	isShort bool
}

func (r *fieldReader) readBytes(count uint64) (field []byte) {
	if r.isShort = r.isShort || count > uint64(len(r.rest)); !r.isShort {
		field, r.rest = r.rest[:count], r.rest[count:]
	}
	return field
}

func (r *fieldReader) readNumber(sizeBytes uint64) (number uint64) {
	for _, digit := range r.readBytes(sizeBytes) {
		number = number<<8 | uint64(digit)
	}
	return number
}

func (r *fieldReader) readName() []byte { return r.readBytes(r.readNumber(1)) }

// blockPage is a page of one of QEMU's RAM blocks: the guest's memory, its firmware or a table.
type blockPage struct {
	block  string
	offset uint64
	// data is nil for a zero page.
	data []byte
}

type streamPosition int

const (
	beforeHeader streamPosition = iota
	betweenSections
	inRAMSection
	inLastRAMSection
	// inDevices lasts from the end of the RAM to that of the stream.
	inDevices
)

// multifdMerger joins the pages of QEMU's multifd channels to its main stream.
type multifdMerger interface {
	// waitForSync returns once every channel has reached its next sync point, with the pages
	// since the previous one that are not guest memory.
	waitForSync() ([]blockPage, error)
	addZeroPage(index uint32) error
	// finishPages makes the destination apply all pages before any further chunk.
	finishPages() error
}

// streamRewriter turns QEMU's main migration stream into the one that the destination's QEMU loads,
// which has no multifd. It omits the zero pages that the destination has already, and adds the pages
// that QEMU has missed. It does not interpret the state of devices.
type streamRewriter struct {
	pages *pageTracker
	// multifd is nil if the main stream has all pages.
	multifd multifdMerger
	// send takes at most twice streamBufferBytes of output, and does not retain them.
	send   func([]byte) error
	output []byte

	position streamPosition
	// A record names its RAM block only if that differs from the previous record's.
	inputBlock, outputBlock string
	// hasSyncRecords is false for machine types up to 8.0, where each section's end is a sync point.
	hasSyncRecords bool
}

// rewrite sends what corresponds to input, and returns the incomplete element at the end of input.
func (w *streamRewriter) rewrite(input []byte) (rest []byte, err error) {
	for len(input) > 0 && w.position != inDevices {
		reader := fieldReader{rest: input}
		var isCopied bool
		if w.position < inRAMSection {
			isCopied, err = true, w.readFraming(&reader)
		} else {
			isCopied, err = w.readRecord(&reader)
		}
		if errors.Is(err, errIncomplete) {
			return input, w.flushOutput(1)
		} else if err != nil {
			return nil, err
		}
		if isCopied {
			w.output = append(w.output, input[:len(input)-len(reader.rest)]...)
		}
		input = reader.rest
	}
	w.output = append(w.output, input...)
	return nil, w.flushOutput(1)
}

// flushOutput sends the output if it has at least minBytes.
func (w *streamRewriter) flushOutput(minBytes int) error {
	if len(w.output) < minBytes {
		return nil
	}
	for chunk := range slices.Chunk(w.output, 2*streamBufferBytes) {
		if err := w.send(chunk); err != nil {
			return err
		}
	}
	w.output = w.output[:0]
	return nil
}

// readFraming reads one element outside a section's records.
func (w *streamRewriter) readFraming(reader *fieldReader) (err error) {
	next := betweenSections
	if w.position == beforeHeader {
		if magic := reader.readBytes(uint64(len(streamMagic))); string(magic) == streamMagic {
			reader.readBytes(reader.readNumber(4)) // The machine type.
		} else {
			err = fmt.Errorf("QEMU's migration stream starts with %q, expected %q", magic, streamMagic)
		}
	} else {
		next, err = readSectionHeader(reader)
	}
	if reader.isShort {
		return errIncomplete
	}
	w.position = next
	return err
}

func readSectionHeader(reader *fieldReader) (streamPosition, error) {
	// A command has its code and its length in the place of a section's id.
	switch kind, id := reader.readNumber(1), reader.readNumber(4); kind {
	case sectionStart:
		name := reader.readName()
		if reader.readBytes(8); string(name) != ramSectionName { // The instance and the version.
			return 0, fmt.Errorf("QEMU's migration stream starts the section %q, expected %q", name, ramSectionName)
		}
		return inRAMSection, nil
	case sectionPart:
		return inRAMSection, nil
	case sectionEnd:
		return inLastRAMSection, nil
	case sectionCommand:
		reader.readBytes(uint64(uint16(id)))
		return betweenSections, nil
	case sectionFooter:
		return betweenSections, nil
	default:
		return 0, fmt.Errorf("QEMU's migration stream has a section of the unknown type %#x before the end of its RAM", kind)
	}
}

// readRecord reads one record of a RAM section, and reports whether it belongs in the output as it is.
func (w *streamRewriter) readRecord(reader *fieldReader) (isCopied bool, err error) {
	header := reader.readNumber(8)
	if reader.isShort {
		return false, errIncomplete
	}
	offset, flags := header/pageBytes*pageBytes, header%pageBytes
	switch flags &^ recordSameBlock {
	case recordZero, recordPage:
		return false, w.readPage(reader, offset, flags)
	case recordBlockList:
		for totalBytes := uint64(0); totalBytes < offset; {
			reader.readName()
			if totalBytes += reader.readNumber(8); reader.isShort {
				return false, errIncomplete
			}
		}
		return true, nil
	case recordMultifdSync:
		w.hasSyncRecords = true
		return false, w.mergeChannels()
	case recordEndOfSection:
		return true, w.endSection()
	}
	return false, fmt.Errorf("QEMU's migration stream has a RAM record with the unknown flags %#x", flags)
}

func (w *streamRewriter) readPage(reader *fieldReader, offset, flags uint64) error {
	page := blockPage{block: w.inputBlock, offset: offset}
	if flags&recordSameBlock == 0 {
		page.block = string(reader.readName())
	}
	if flags&recordPage != 0 {
		page.data = reader.readBytes(pageBytes)
	} else if fill := reader.readBytes(1); !reader.isShort && fill[0] != 0 {
		return fmt.Errorf("QEMU has sent a page that is filled with %#x, expected zero", fill[0])
	}
	if reader.isShort {
		return errIncomplete
	}
	if w.inputBlock = page.block; page.block == memoryID {
		switch isNeeded, err := w.pages.recordPage(offset, page.data); {
		case !isNeeded:
			return err
		case w.multifd != nil && page.data != nil:
			return fmt.Errorf("QEMU has sent the page at %#x on its main stream, expected it on a multifd channel", offset)
		case w.multifd != nil:
			return w.multifd.addZeroPage(uint32(offset / pageBytes))
		}
	}
	w.appendPage(page)
	return nil
}

func (w *streamRewriter) appendPage(page blockPage) {
	header, data := page.offset|recordPage, page.data
	if data == nil {
		header, data = page.offset|recordZero, zeroPage[:1]
	}
	if page.block == w.outputBlock {
		w.output = binary.BigEndian.AppendUint64(w.output, header|recordSameBlock)
	} else {
		w.output = append(append(binary.BigEndian.AppendUint64(w.output, header), byte(len(page.block))), page.block...)
	}
	w.output, w.outputBlock = append(w.output, data...), page.block
}

func (w *streamRewriter) mergeChannels() error {
	if w.multifd == nil {
		return nil
	}
	pages, err := w.multifd.waitForSync()
	for _, page := range pages {
		w.appendPage(page)
	}
	return err
}

func (w *streamRewriter) endSection() error {
	if !w.hasSyncRecords {
		if err := w.mergeChannels(); err != nil {
			return err
		}
	}
	if w.position == inRAMSection {
		w.position = betweenSections
		return nil
	}
	w.position = inDevices
	if w.multifd != nil {
		if err := w.multifd.finishPages(); err != nil {
			return err
		}
	}
	if verifier := w.pages.verifier; verifier != nil {
		for _, index := range verifier.verifyAllPages() {
			w.appendPage(blockPage{memoryID, uint64(index) * pageBytes, verifier.getPage(index)})
			// A rollback waits for this loop, and ends it through send.
			if err := w.flushOutput(streamBufferBytes); err != nil {
				return err
			}
		}
	}
	return nil
}
