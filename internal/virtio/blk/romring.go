package blk

// SetRingInROM records whether the front end has started a ring that its dirty log does not cover.
func (d *Device) SetRingInROM(isInROM bool) { d.hasRingInROM.Store(isInROM) }

// HasRingInROM returns the last value of SetRingInROM.
func (d *Device) HasRingInROM() bool { return d.hasRingInROM.Load() }
