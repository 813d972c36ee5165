package wire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"drainless/internal/rpc/vdisk"
)

var errTruncated = errors.New("input ends inside a field")

// Coder either encodes or decodes little-endian fields, so that one function
// defines a layout for both directions. Encoding never modifies a field. After
// an error, decoding leaves the remaining fields unchanged.
type Coder struct {
	bytes      []byte
	isDecoding bool
	err        error
}

// Marshal returns the encoding of the fields that code visits.
func Marshal(code func(*Coder)) []byte {
	var c Coder
	code(&c)
	return c.bytes
}

// Unmarshal decodes all of input into the fields that code visits. They do not
// alias input.
func Unmarshal(input []byte, code func(*Coder)) error {
	c := Coder{bytes: input, isDecoding: true}
	code(&c)
	if c.err == nil && len(c.bytes) > 0 {
		return fmt.Errorf("input has %d bytes after its last field", len(c.bytes))
	}
	return c.err
}

// Fail records err, unless an earlier error is recorded.
func (c *Coder) Fail(err error) {
	if c.err == nil {
		c.err = err
	}
	c.bytes = nil
}

// take consumes length bytes of input, or fails and returns nil.
func (c *Coder) take(length int) []byte {
	if length > len(c.bytes) {
		c.Fail(errTruncated)
		return nil
	}
	field := c.bytes[:length]
	c.bytes = c.bytes[length:]
	return field
}

// CodeUint64 codes eight bytes.
func CodeUint64[T ~uint64](c *Coder, value *T) {
	if !c.isDecoding {
		c.bytes = binary.LittleEndian.AppendUint64(c.bytes, uint64(*value))
	} else if field := c.take(8); field != nil {
		*value = T(binary.LittleEndian.Uint64(field))
	}
}

// CodeUint32 codes four bytes.
func CodeUint32(c *Coder, value *uint32) {
	if !c.isDecoding {
		c.bytes = binary.LittleEndian.AppendUint32(c.bytes, *value)
	} else if field := c.take(4); field != nil {
		*value = binary.LittleEndian.Uint32(field)
	}
}

// CodeEnum codes one byte, which must be below end.
func CodeEnum[T ~uint8](c *Coder, value *T, end T) {
	if !c.isDecoding {
		c.bytes = append(c.bytes, uint8(*value))
		return
	}
	switch field := c.take(1); {
	case field == nil:
	case T(field[0]) >= end:
		c.Fail(fmt.Errorf("%T has the value %d, expected less than %d", end, field[0], uint8(end)))
	default:
		*value = T(field[0])
	}
}

// CodeBool codes one byte, which must be 0 or 1.
func CodeBool(c *Coder, value *bool) {
	var encoded uint8
	if *value {
		encoded = 1
	}
	if CodeEnum(c, &encoded, 2); c.isDecoding {
		*value = encoded == 1
	}
}

// CodeVersion codes a version.
func CodeVersion(c *Coder, version *vdisk.Version) {
	CodeUint64(c, &version.Epoch)
	CodeUint64(c, &version.Sequence)
}

// codeLength codes the length of a list whose elements take at least one byte.
func codeLength(c *Coder, length, maxLength int) int {
	value := uint32(length)
	CodeUint32(c, &value)
	switch {
	case !c.isDecoding:
		return length
	case c.err != nil:
		return 0
	case int64(value) > int64(maxLength):
		c.Fail(fmt.Errorf("list has %d elements, expected at most %d", value, maxLength))
		return 0
	case int(value) > len(c.bytes):
		c.Fail(errTruncated)
		return 0
	}
	return int(value)
}

// CodeBytes codes at most maxLength bytes.
func CodeBytes(c *Coder, value *[]byte, maxLength int) {
	length := codeLength(c, len(*value), maxLength)
	if c.isDecoding {
		*value = append([]byte(nil), c.take(length)...)
	} else {
		c.bytes = append(c.bytes, *value...)
	}
}

// CodeString codes a string of at most maxLength bytes.
func CodeString(c *Coder, value *string, maxLength int) {
	length := codeLength(c, len(*value), maxLength)
	if c.isDecoding {
		*value = string(c.take(length))
	} else {
		c.bytes = append(c.bytes, *value...)
	}
}

// CodeList codes at most maxLength elements.
func CodeList[T any](c *Coder, list *[]T, maxLength int, codeElement func(*T, *Coder)) {
	length := codeLength(c, len(*list), maxLength)
	if c.isDecoding && length > 0 {
		*list = make([]T, length)
	}
	for index := range length {
		codeElement(&(*list)[index], c)
	}
}
