package blk

// SetHandshake records whether a front end is connected, and has negotiated on that connection.
func (d *Device) SetHandshake(hasHandshake bool) { d.hasHandshake.Store(hasHandshake) }

// HasHandshake returns the last value of SetHandshake.
func (d *Device) HasHandshake() bool { return d.hasHandshake.Load() }
