package blk

import "time"

// SetStopsDrained asks the back end to drain the device before it obeys a front end's stop.
func (d *Device) SetStopsDrained(isDrained bool) { d.areStopsDrained.Store(isDrained) }

// AreStopsDrained returns the last value of SetStopsDrained.
func (d *Device) AreStopsDrained() bool { return d.areStopsDrained.Load() }

// RecordStopTime records when a front end has asked to stop the running device.
func (d *Device) RecordStopTime(stopTime time.Time) { d.stopTime.Store(&stopTime) }

// GetStopTime returns the last value of RecordStopTime while the device is stopped, and otherwise the zero time.
func (d *Device) GetStopTime() time.Time {
	if stopTime := d.stopTime.Load(); stopTime != nil && d.current.Load() == nil {
		return *stopTime
	}
	return time.Time{}
}
