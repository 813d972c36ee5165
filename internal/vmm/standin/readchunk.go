package standin

import (
	"errors"
	"fmt"
	"io"
)

// ReadChunk implements vmm.ChunkReader.
func (i *instance) ReadChunk(source io.Reader, sizeBytes int) error {
	var version [1]byte
	if _, err := io.ReadFull(source, version[:]); err != nil {
		return err
	}
	if version[0] != pagesChunkVersion {
		return fmt.Errorf("a channel's chunk has version %d, expected %d", version[0], pagesChunkVersion)
	}
	return i.useIncoming(func(incoming *chunkLoader) error { return incoming.readPages(source, sizeBytes-len(version)) })
}

// useIncoming keeps the memory mapped during use.
func (i *instance) useIncoming(use func(*chunkLoader) error) error {
	i.mutex.Lock()
	incoming := i.incoming
	i.mutex.Unlock()
	if incoming == nil {
		return errors.New("the guest has no open incoming migration")
	}
	if err := i.memory.retain(); err != nil {
		return err
	}
	defer i.memory.release()
	return use(incoming)
}
