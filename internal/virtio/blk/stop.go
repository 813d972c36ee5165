package blk

import "time"

// SetConnectionCheck has the back end start the device on no connection for which isInert has returned
// true. isInert runs while the front end waits for its first reply, and may block.
func (d *Device) SetConnectionCheck(isInert func() bool) { d.connectionCheck.Store(&isInert) }

// IsConnectionInert calls the argument of SetConnectionCheck, if any.
func (d *Device) IsConnectionInert() bool {
	isInert := d.connectionCheck.Load()
	return isInert != nil && (*isInert)()
}

// RecordStopTime records when a front end has asked to stop the running device.
func (d *Device) RecordStopTime(stopTime time.Time) { d.stopTime.Store(&stopTime) }

// GetStopTime returns the last value of RecordStopTime while the device is stopped, and otherwise the zero time.
func (d *Device) GetStopTime() time.Time {
	if stopTime := d.stopTime.Load(); stopTime != nil && d.current.Load() == nil {
		return *stopTime
	}
	return time.Time{}
}
