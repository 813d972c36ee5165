package guest

import (
	"golang.org/x/sync/errgroup"

	"drainless/internal/platform/hugepage"
	"drainless/internal/testing/guest/workload"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

const (
	// Large memory is allocated in parallel. More threads would exceed a guest's budget of five.
	maxAllocatingThreads = 3
	minBytesPerThread    = 128 << 20
)

// allocateMemory allocates the tables of an incoming guest. For a boot it allocates all
// used memory and fills it, and the dirty log shows the agent its progress.
func allocateMemory(config *spec.Config, mapping *control.Memory) error {
	layout, err := spec.NewLayout(&config.Machine)
	if err != nil {
		return err
	}
	if config.IsIncoming {
		return mapping.Allocate(mapping.GetLaunchPart(layout.Buffers.Address))
	}
	dirtyLog, err := guestmem.WrapDirtyLog(mapping.DirtyLog)
	if err != nil {
		return err
	}
	usedBytes, seed := layout.Data.Address+layout.Data.SizeBytes, config.Machine.Workload.Seed
	var group errgroup.Group
	group.SetLimit(min(1+int((usedBytes-1)/minBytesPerThread), maxAllocatingThreads))
	for address := uint64(0); address < usedBytes; address += hugepage.BatchBytes {
		batch := spec.Area{Address: address, SizeBytes: min(hugepage.BatchBytes, usedBytes-address)}
		group.Go(func() error {
			if err := mapping.Allocate(getArray[byte](mapping.Guest, batch)); err != nil {
				return err
			}
			fillOverlap(mapping.Guest, layout.Buffers, batch, ^seed)
			fillOverlap(mapping.Guest, layout.Data, batch, seed)
			dirtyLog.Mark(batch.Address, batch.SizeBytes)
			return nil
		})
	}
	return group.Wait()
}

// fillOverlap fills the pages of area that are in batch.
func fillOverlap(memory []byte, area, batch spec.Area, seed uint64) {
	pages := workload.PageSet{Pages: getArray[workload.Page](memory, area), Seed: seed}
	endAddress := min(area.Address+area.SizeBytes, batch.Address+batch.SizeBytes)
	for address := max(area.Address, batch.Address); address < endAddress; address += spec.PageBytes {
		pages.FillPage((address - area.Address) / spec.PageBytes)
	}
}
