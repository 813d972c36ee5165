package wire

import (
	"encoding/binary"
	"fmt"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
)

// The payload of a frame is, in this order:
//
//	fixed header    see codeHeader
//	sections        one byte that tells which of the following are present
//	context slot    an index into the connection's table of contexts
//	context         the definition of that slot, then its cuts
//	block table     a count, then a checksum (write) or an entry per block
//	body            then its cuts
//	data            all remaining bytes
//
// The table of contexts makes the codec stateful: the frames of a connection
// must be decoded in order. The decoded messages are independent of each other.
type sections uint8

const (
	sectionContextSlot sections = 1 << iota
	sectionContext
	sectionBlocks
	sectionBody
	sectionContextCuts
	sectionBodyCuts

	sectionsEnd
)

const contextSlotCount = 2048

func (m *Message) codeHeader(c *Coder) {
	CodeEnum(c, &m.Status, statusEnd)
	CodeEnum(c, &m.Flags, flagsEnd)
	CodeEnum(c, &m.MaxBatchDelay, batchDelayEnd)
	CodeUint32(c, &m.Attachment)
	CodeUint64(c, &m.ID)
	CodeUint64(c, &m.Disk)
	CodeUint32(c, &m.Segment)
	CodeUint32(c, &m.ConfigVersion)
	CodeUint64(c, &m.Epoch)
	CodeUint64(c, &m.Sequence)
	CodeVersion(c, &m.Watermark)
	CodeUint64(c, &m.FirstBlock)
	CodeUint32(c, &m.BlockCount)
	m.Position.SerializeFields(c)
}

func (x *Context) serializeFields(c *Coder) {
	CodeBytes(c, &x.Grant, vdisk.MaxTokenBytes)
	CodeBytes(c, &x.Config, vdisk.MaxTokenBytes)
	x.Seal.SerializeFields(c)
}

// Encoder encodes the messages of one direction of one connection. The zero
// value is ready. It is not safe for concurrent use.
type Encoder struct {
	coder    Coder
	slots    map[*Context]uint32
	contexts []*Context
	// nextSlot is the first candidate for reuse.
	nextSlot int
}

// Encode returns a frame's kind byte and the two parts of its payload. header is
// valid until the next call, and data until the message is released.
func (e *Encoder) Encode(m *Message) (kind byte, header, data []byte) {
	c := &e.coder
	c.bytes = c.bytes[:0]
	m.codeHeader(c)
	sectionsOffset := len(c.bytes)
	c.bytes = append(c.bytes, 0)
	var present sections
	if m.Context != nil {
		present |= e.encodeContext(m.Context)
	}
	if m.Blocks.Len() > 0 {
		present |= sectionBlocks
		e.encodeBlocks(m)
	}
	if m.Body != nil {
		present |= sectionBody
		if m.Body.serializeFields(c); m.Body.hasCutFields() {
			present |= sectionBodyCuts
			m.Body.serializeCutFields(c)
		}
	}
	c.bytes[sectionsOffset] = byte(present)
	if m.Data != nil {
		data = m.Data.Bytes
	}
	return byte(m.Kind), c.bytes, data
}

func (e *Encoder) encodeContext(context *Context) sections {
	if slot, isKnown := e.slots[context]; isKnown {
		CodeUint32(&e.coder, &slot)
		return sectionContextSlot
	}
	if e.slots == nil {
		e.slots = map[*Context]uint32{}
	}
	slot := uint32(e.allocateSlot())
	delete(e.slots, e.contexts[slot])
	e.slots[context], e.contexts[slot] = slot, context
	CodeUint32(&e.coder, &slot)
	context.serializeFields(&e.coder)
	if len(context.Cuts) == 0 {
		return sectionContextSlot | sectionContext
	}
	codeCuts(&e.coder, &context.Cuts)
	return sectionContextSlot | sectionContext | sectionContextCuts
}

// allocateSlot grows the table only if none of its contexts is retired, so its size follows
// the attached segments and not the past handoffs. A full table reuses its slots in turn.
func (e *Encoder) allocateSlot() int {
	for range e.contexts {
		slot := e.nextSlot
		e.nextSlot = (slot + 1) % len(e.contexts)
		if len(e.contexts) == contextSlotCount || e.contexts[slot].isRetired.Load() {
			return slot
		}
	}
	e.contexts = append(e.contexts, nil)
	return len(e.contexts) - 1
}

func (e *Encoder) encodeBlocks(m *Message) {
	c := &e.coder
	for index := range codeLength(c, m.Blocks.Len(), vdisk.MaxDataBlocks) {
		if block := m.Blocks.Get(index); m.Kind == KindWrite {
			c.bytes = binary.LittleEndian.AppendUint32(c.bytes, block.Checksum)
		} else {
			c.bytes = appendBlock(c.bytes, block)
		}
	}
}

// Decoder decodes the frames of one direction of one connection, in order. The
// zero value is ready. It is not safe for concurrent use.
type Decoder struct {
	// BorrowsData makes Message.Data a buffer.Borrow of the payload, which saves a copy.
	BorrowsData bool

	coder    Coder
	contexts []*Context
}

// Decode overwrites m with the message of one frame. m aliases payload only with
// BorrowsData, and the caller must release it. After an error the connection is unusable.
func (d *Decoder) Decode(kind byte, payload []byte, m *Message) error {
	*m = Message{Kind: Kind(kind)}
	if m.Kind == 0 || m.Kind >= kindEnd {
		return fmt.Errorf("store message has the unknown kind %d", kind)
	}
	d.coder = Coder{bytes: payload, isDecoding: true}
	c := &d.coder
	m.codeHeader(c)
	var present sections
	CodeEnum(c, &present, sectionsEnd)
	if present&sectionContextSlot != 0 {
		m.Context = d.decodeContext(present&sectionContext != 0, present&sectionContextCuts != 0)
	}
	if present&sectionBlocks != 0 {
		d.decodeBlocks(m)
	}
	if present&sectionBody != 0 {
		m.Body = &Body{}
		if m.Body.serializeFields(c); present&sectionBodyCuts != 0 {
			m.Body.serializeCutFields(c)
		}
	}
	if length := len(c.bytes); length > 0 && length != m.Blocks.Len()*vdisk.BlockBytes {
		c.Fail(fmt.Errorf("%d bytes of data do not match %d blocks", length, m.Blocks.Len()))
	}
	if c.err != nil {
		m.Release()
		return fmt.Errorf("decode store message %s: %w", m.Kind, c.err)
	}
	switch {
	case len(c.bytes) == 0:
	case d.BorrowsData:
		m.Data = buffer.Borrow(c.bytes)
	default:
		m.Data = buffer.Copy(c.bytes)
	}
	return nil
}

func (d *Decoder) decodeContext(isDefinition, hasCuts bool) *Context {
	c := &d.coder
	var slot uint32
	CodeUint32(c, &slot)
	if isDefinition && int(slot) == len(d.contexts) && slot < contextSlotCount {
		d.contexts = append(d.contexts, nil)
	}
	if int(slot) >= len(d.contexts) {
		c.Fail(fmt.Errorf("context slot %d is not defined", slot))
		return nil
	}
	if isDefinition {
		d.contexts[slot] = &Context{}
		if d.contexts[slot].serializeFields(c); hasCuts {
			codeCuts(c, &d.contexts[slot].Cuts)
		}
	}
	return d.contexts[slot]
}

func (d *Decoder) decodeBlocks(m *Message) {
	c := &d.coder
	m.Blocks = NewBlockTable(codeLength(c, 0, vdisk.MaxDataBlocks))
	for index := range m.Blocks.Len() {
		var block Block
		if m.Kind == KindWrite {
			CodeUint32(c, &block.Checksum)
		} else if entry := c.take(blockEntryBytes); entry != nil {
			block = decodeBlock(entry)
		}
		if block.State >= blockStateEnd {
			c.Fail(fmt.Errorf("block %d has the unknown state %d", index, block.State))
		}
		m.Blocks.Set(index, block)
	}
}
