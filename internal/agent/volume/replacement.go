package volume

import (
	"context"
	"fmt"

	"drainless/internal/virtio/vhostuser"
)

// PauseBackends pauses the back end of each slot. After an error it returns the pauses that have begun.
func (d *Directory) PauseBackends(ctx context.Context) (map[int]*vhostuser.Pause, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	pauses := map[int]*vhostuser.Pause{}
	for _, r := range d.resources {
		if r.backend == nil {
			continue
		}
		pause, err := r.backend.Pause(ctx)
		if err != nil {
			return pauses, fmt.Errorf("disk %d: %w", r.slot, err)
		}
		pauses[r.slot] = pause
	}
	return pauses, nil
}

// Abandon is for a process that is about to exit, and whose back ends are paused. Afterwards it
// accesses neither guest memory nor the disks' files, as after a crash. Only the exit may follow.
func (s *Set) Abandon() {
	if s.Suspend(); s.flash != nil {
		s.flash.Abandon()
	}
	for _, v := range s.listVolumes() {
		v.attachment.Close()
	}
}
