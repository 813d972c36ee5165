package lifecycle

import "drainless/internal/agent/volume"

// GetDisks returns nil volumes before they are open, and once they are being closed.
func (i *Instance) GetDisks() (Directory, *volume.Set) { return i.directory, i.volumes }
