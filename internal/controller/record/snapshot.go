package record

// GetKey implements Record.
func (r *Snapshot) GetKey() string { return "snapshot/" + r.Name }

// GetKey implements Record.
func (r *CutTombstone) GetKey() string { return formatKey("cuttombstone", r.Id) }

// GetKey implements Record.
func (r *DiskClone) GetKey() string { return formatKey("diskclone", r.DiskId) }
