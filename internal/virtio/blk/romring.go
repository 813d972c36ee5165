package blk

// SetRingInROM records whether the front end has started a ring that its dirty log does not cover.
func (d *Device) SetRingInROM(isInROM bool) { d.hasRingInROM.Store(isInROM) }

// HasRingInROM returns the last value of SetRingInROM.
func (d *Device) HasRingInROM() bool { return d.hasRingInROM.Load() }

// SetExpectsDirtyLog records whether the front end may start its dirty log at any time.
func (d *Device) SetExpectsDirtyLog(expectsLog bool) { d.expectsDirtyLog.Store(expectsLog) }

// ExpectsDirtyLog returns the last value of SetExpectsDirtyLog.
func (d *Device) ExpectsDirtyLog() bool { return d.expectsDirtyLog.Load() }
