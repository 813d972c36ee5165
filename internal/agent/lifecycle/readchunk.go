package lifecycle

import (
	"io"

	"drainless/internal/handoff"
	"drainless/internal/platform/buffer"
	"drainless/internal/vmm"
)

// ReadChunk implements migration.Incoming. Its reads are no running call, so a silent source cannot delay the copy's destruction.
func (i *Instance) ReadChunk(source io.Reader, sizeBytes int) error {
	var reader vmm.ChunkReader
	i.host.Scheduler.RunCallback(func() {
		if i.state == stateOpen {
			reader, _ = i.guest.(vmm.ChunkReader)
		}
	})
	if reader != nil {
		return markIncompatible(handoff.SideDestination, reader.ReadChunk(source, sizeBytes))
	}
	chunk := buffer.Get(sizeBytes)
	defer chunk.Release()
	if _, err := io.ReadFull(source, chunk.Bytes); err != nil {
		return err
	}
	return i.LoadChunk(chunk.Bytes)
}
