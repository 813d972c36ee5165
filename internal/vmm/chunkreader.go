package vmm

import "io"

// ChunkReader is an Instance that can receive a channel's chunks straight into guest memory.
type ChunkReader interface {
	// ReadChunk is Instance.LoadChunk for a chunk of sizeBytes in source. Since source may
	// block for long, no other method waits for it, and it may overlap or follow Close.
	ReadChunk(source io.Reader, sizeBytes int) error
}
