package frame

import (
	"encoding/binary"
	"io"
)

// This file is for payloads that pass through no buffer of this package.

// AppendHeader appends the header of a frame with payloadBytes, which must be under 4 GiB.
func AppendHeader(destination []byte, kind byte, payloadBytes int) []byte {
	return append(binary.LittleEndian.AppendUint32(destination, uint32(payloadBytes)), kind)
}

// NextHeader consumes only the header of the next frame, and does not read ahead. The caller takes the payload with Read.
func (r *Reader) NextHeader() (kind byte, payloadBytes int, err error) {
	var header [HeaderBytes]byte
	_, err = io.ReadFull(r, header[:])
	return header[HeaderBytes-1], int(binary.LittleEndian.Uint32(header[:])), err
}

// Read returns what is buffered, and then reads from the source directly.
func (r *Reader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 {
		return r.source.Read(destination)
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
