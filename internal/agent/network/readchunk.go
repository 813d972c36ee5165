package network

import (
	"errors"
	"io"

	"drainless/internal/vmm"
)

// ReadChunk implements vmm.ChunkReader.
func (i *instance) ReadChunk(source io.Reader, sizeBytes int) error {
	reader, isReader := i.Instance.(vmm.ChunkReader)
	if !isReader {
		return errors.New("the guest's VMM takes no memory from channels")
	}
	return reader.ReadChunk(source, sizeBytes)
}
