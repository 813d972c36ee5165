package frame

import "encoding/binary"

// Append appends one frame whose payload is the concatenation of parts, which must be under 4 GiB.
// It is for a frame that is written in one call, however large it is.
func Append(destination []byte, kind byte, parts ...[]byte) []byte {
	start := len(destination)
	destination = append(destination, 0, 0, 0, 0, kind)
	for _, part := range parts {
		destination = append(destination, part...)
	}
	binary.LittleEndian.PutUint32(destination[start:], uint32(len(destination)-start-HeaderBytes))
	return destination
}
