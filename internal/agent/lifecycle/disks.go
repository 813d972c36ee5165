package lifecycle

import "drainless/internal/agent/volume"

// GetDisks returns nil volumes before they are open, while they change, and once they are being closed.
func (i *Instance) GetDisks() (Directory, *volume.Set) {
	if i.isUpdatingSegments {
		return i.directory, nil
	}
	return i.directory, i.volumes
}
