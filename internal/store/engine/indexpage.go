package engine

import (
	"crypto/subtle"
	"math/bits"
	"slices"

	"drainless/internal/rpc/vdisk"
)

// An index page has the entries of a range of one chunk, in rows of equal width, so that
// a lookup decodes one row. Its checksum is in the chunk's record, which also exposes a lost
// or misdirected write.
const (
	// The header is the mask of offsets, the lowest sequence number and location, the
	// widths of their differences, and the number of epochs, which follow it.
	indexHeaderBytes = maskBytes + 8 + 8 + 3
	// A row is a checksum, an index into the epochs, and the two differences.
	fixedRowBytes = 4 + 1
	maxEpochCount = 255
	// rowPaddingBytes lets the last difference be read and written as 8 bytes.
	rowPaddingBytes = 8
	// parityPageCount pages end a set. The XOR of its even pages is zero, and so is that of its odd
	// ones, so any two neighbors can be restored.
	parityPageCount = 2
	// maxSetPageCount is enough for the widest rows.
	maxSetPageCount = 8 + parityPageCount
)

// indexPageLayout is the header of an index page while entries are added.
type indexPageLayout struct {
	epochs                   []vdisk.Epoch
	minSequence, maxSequence uint64
	minLocation, maxLocation location
	highest                  vdisk.Version
}

func (l *indexPageLayout) getWidths() (sequenceBytes, locationBytes int) {
	return (bits.Len64(l.maxSequence-l.minSequence) + 7) / 8, (bits.Len64(uint64(l.maxLocation-l.minLocation)) + 7) / 8
}

// planIndexPage returns the layout of as many leading entries as fit a page.
func planIndexPage(entries []entry, epochs []vdisk.Epoch) (layout indexPageLayout, entryCount int) {
	first := &entries[0]
	layout = indexPageLayout{epochs, first.version.Sequence, first.version.Sequence, first.location, first.location, first.version}
	for ; entryCount < len(entries); entryCount++ {
		stored, next := &entries[entryCount], layout
		if !slices.Contains(next.epochs, stored.version.Epoch) {
			next.epochs = append(next.epochs, stored.version.Epoch)
		}
		next.minSequence, next.maxSequence = min(next.minSequence, stored.version.Sequence), max(next.maxSequence, stored.version.Sequence)
		next.minLocation, next.maxLocation = min(next.minLocation, stored.location), max(next.maxLocation, stored.location)
		if next.highest.Less(stored.version) {
			next.highest = stored.version
		}
		sequenceBytes, locationBytes := next.getWidths()
		sizeBytes := indexHeaderBytes + 8*len(next.epochs) + (entryCount+1)*(fixedRowBytes+sequenceBytes+locationBytes) + rowPaddingBytes
		if sizeBytes > pageBytes || len(next.epochs) > maxEpochCount {
			break
		}
		layout = next
	}
	return layout, entryCount
}

func (l *indexPageLayout) encodePage(page []byte, entries []entry) {
	sequenceBytes, locationBytes := l.getWidths()
	encoded := appendUint64s(page[:maskBytes], l.minSequence, uint64(l.minLocation))
	encoded = append(encoded, byte(sequenceBytes), byte(locationBytes), byte(len(l.epochs)))
	for _, epoch := range l.epochs {
		encoded = littleEndian.AppendUint64(encoded, uint64(epoch))
	}
	row := page[len(encoded):]
	for i := range entries {
		stored := &entries[i]
		page[stored.offset/8] |= 1 << (stored.offset % 8)
		littleEndian.PutUint32(row, stored.checksum)
		row[4] = byte(slices.Index(l.epochs, stored.version.Epoch))
		littleEndian.PutUint64(row[fixedRowBytes:], stored.version.Sequence-l.minSequence)
		littleEndian.PutUint64(row[fixedRowBytes+sequenceBytes:], uint64(stored.location-l.minLocation))
		row = row[fixedRowBytes+sequenceBytes+locationBytes:]
	}
}

// encodeIndexPages writes the pages of entries and their parity pages to the start of data, which has
// room for maxSetPageCount. It returns pageSet.pages, without locations. entries must not be empty.
func encodeIndexPages(data []byte, entries []entry) []entry {
	var descriptors [maxSetPageCount]entry
	var parities [parityPageCount][pageBytes]byte
	var epochs [16]vdisk.Epoch
	pageCount := 0
	for ; len(entries) > 0; pageCount++ {
		layout, entryCount := planIndexPage(entries, epochs[:0])
		page := getPage(data, pageCount)
		clear(page)
		layout.encodePage(page, entries[:entryCount])
		parity := parities[pageCount%parityPageCount][:]
		subtle.XORBytes(parity, parity, page)
		descriptors[pageCount] = entry{version: layout.highest, checksum: ComputeChecksum(page), offset: entries[0].offset}
		entries = entries[entryCount:]
	}
	for offset := uint16(ChunkBlocks); offset < ChunkBlocks+parityPageCount; offset, pageCount = offset+1, pageCount+1 {
		copy(getPage(data, pageCount), parities[pageCount%parityPageCount][:])
		descriptors[pageCount] = entry{checksum: ComputeChecksum(getPage(data, pageCount)), offset: offset}
	}
	return slices.Clone(descriptors[:pageCount])
}

// indexPage reads a page that has passed its checksum.
type indexPage []byte

// findRow returns the row of an offset that the page has.
func (p indexPage) findRow(offset uint16) (row int) {
	wordStart := int(offset / 64 * 8)
	for start := 0; start < wordStart; start += 8 {
		row += bits.OnesCount64(littleEndian.Uint64(p[start:]))
	}
	return row + bits.OnesCount64(littleEndian.Uint64(p[wordStart:])&(1<<(offset%64)-1))
}

// indexRows is the decoded header of an index page.
type indexRows struct {
	epochs, rows               []byte
	minSequence, minLocation   uint64
	sequenceMask, locationMask uint64
	locationStart, rowBytes    int
}

func (p indexPage) getRows() indexRows {
	d := decoder{remaining: p[maskBytes:]}
	r := indexRows{minSequence: d.readUint64(), minLocation: d.readUint64()}
	sequenceBytes, locationBytes := int(d.readUint8()), int(d.readUint8())
	r.sequenceMask, r.locationMask = 1<<(8*sequenceBytes)-1, 1<<(8*locationBytes)-1
	r.locationStart, r.rowBytes = fixedRowBytes+sequenceBytes, fixedRowBytes+sequenceBytes+locationBytes
	r.epochs = d.readBytes(8 * int(d.readUint8()))
	r.rows = d.remaining
	return r
}

func (r *indexRows) decodeRow(row int, offset uint16) entry {
	encoded := r.rows[row*r.rowBytes:]
	return entry{
		version: vdisk.Version{
			Epoch:    vdisk.Epoch(littleEndian.Uint64(r.epochs[8*int(encoded[4]):])),
			Sequence: r.minSequence + littleEndian.Uint64(encoded[fixedRowBytes:])&r.sequenceMask,
		},
		location: location(r.minLocation + littleEndian.Uint64(encoded[r.locationStart:])&r.locationMask),
		checksum: littleEndian.Uint32(encoded),
		offset:   offset,
	}
}
