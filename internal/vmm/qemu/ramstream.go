package qemu

import (
	"encoding/binary"
	"errors"
	"fmt"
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
	// recordMultifdSync has no effect on a destination without multifd.
	recordMultifdSync = 0x200

	pageBytes = 4096
)

var (
	zeroPage [pageBytes]byte
	// errIncompleteElement means that an element continues after the bytes that have arrived.
	errIncompleteElement = errors.New("an element of QEMU's migration stream is incomplete")
)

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

func (r *fieldReader) readName() string { return string(r.readBytes(r.readNumber(1))) }

type streamPosition int

const (
	beforeHeader streamPosition = iota
	betweenSections
	inRAMSection
	inLastRAMSection
	// afterLastPage lasts from the record that ends the last RAM section to the end of the stream.
	afterLastPage
)

// ramParser finds the pages in QEMU's migration stream. It does not interpret the state of devices.
type ramParser struct {
	// onPage gets each page of a RAM block, such as the guest's memory or its firmware. It does not retain data.
	onPage   func(blockName string, offset uint64, data []byte) error
	position streamPosition
	// blockName is that of the previous page. A record has a name only if it differs.
	blockName string
	// staysInSection makes the end of a RAM section incomplete until the next has begun, so
	// that a record may follow the parsed bytes at any time after the first section's start.
	staysInSection bool
}

// parseElements returns the length of the complete elements at the start of input. It stops
// before the record that ends the last RAM section, and sets position to afterLastPage.
func (p *ramParser) parseElements(input []byte) (parsedBytes int, err error) {
	sectionPosition, sectionBytes := p.position, 0
	for p.position != afterLastPage {
		reader := fieldReader{rest: input[parsedBytes:]}
		if p.position < inRAMSection {
			err = p.parseFraming(&reader)
		} else {
			err = p.parseRecord(&reader)
		}
		if errors.Is(err, errIncompleteElement) {
			break
		} else if err != nil {
			return 0, err
		}
		if p.position != afterLastPage {
			parsedBytes = len(input) - len(reader.rest)
		}
		if p.position >= inRAMSection {
			sectionPosition, sectionBytes = p.position, parsedBytes
		}
	}
	if p.staysInSection {
		p.position, parsedBytes = sectionPosition, sectionBytes
	}
	return parsedBytes, nil
}

// parseFraming reads one element outside a section's records.
func (p *ramParser) parseFraming(reader *fieldReader) (err error) {
	next := betweenSections
	if p.position != beforeHeader {
		next, err = parseSectionHeader(reader)
	} else if magic := reader.readBytes(uint64(len(streamMagic))); string(magic) == streamMagic {
		reader.readBytes(reader.readNumber(4)) // The machine type.
	} else {
		err = fmt.Errorf("QEMU's migration stream starts with %q, expected %q", magic, streamMagic)
	}
	if reader.isShort {
		return errIncompleteElement
	}
	p.position = next
	return err
}

func parseSectionHeader(reader *fieldReader) (streamPosition, error) {
	// A command has its code and its length instead of a section's id.
	switch kind, id := reader.readNumber(1), reader.readNumber(4); kind {
	case sectionStart:
		name := reader.readName()
		if reader.readBytes(8); name != ramSectionName { // The instance and the version.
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

// parseRecord reads one record of a RAM section.
func (p *ramParser) parseRecord(reader *fieldReader) error {
	header := reader.readNumber(8)
	if reader.isShort {
		return errIncompleteElement
	}
	offset, flags := header/pageBytes*pageBytes, header%pageBytes
	switch flags &^ recordSameBlock {
	case recordZero, recordPage:
		return p.parsePage(reader, offset, flags)
	case recordBlockList:
		for totalBytes := uint64(0); totalBytes < offset; {
			reader.readName()
			if totalBytes += reader.readNumber(8); reader.isShort {
				return errIncompleteElement
			}
		}
	case recordMultifdSync:
	case recordEndOfSection:
		if p.position == inLastRAMSection {
			p.position = afterLastPage
		} else {
			p.position = betweenSections
		}
	default:
		return fmt.Errorf("QEMU's migration stream has a RAM record with the unknown flags %#x", flags)
	}
	return nil
}

func (p *ramParser) parsePage(reader *fieldReader, offset, flags uint64) error {
	blockName, data := p.blockName, zeroPage[:]
	if flags&recordSameBlock == 0 {
		blockName = reader.readName()
	}
	if flags&recordPage != 0 {
		data = reader.readBytes(pageBytes)
	} else if fill := reader.readNumber(1); fill != 0 {
		return fmt.Errorf("QEMU has sent a page that is filled with %#x, expected zero", fill)
	}
	if reader.isShort {
		return errIncompleteElement
	}
	p.blockName = blockName
	return p.onPage(blockName, offset, data)
}

func appendRecordHeader(stream []byte, blockName string, header uint64) []byte {
	return append(append(binary.BigEndian.AppendUint64(stream, header), byte(len(blockName))), blockName...)
}

func appendPageRecord(stream []byte, blockName string, offset uint64, data []byte) []byte {
	return append(appendRecordHeader(stream, blockName, offset|recordPage), data...)
}

func appendZeroRecord(stream []byte, blockName string, offset uint64) []byte {
	return append(appendRecordHeader(stream, blockName, offset|recordZero), 0)
}
