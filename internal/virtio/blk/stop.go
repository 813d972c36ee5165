package blk

import "time"

// HasNothingToReplay reports whether the next start would neither replay a request nor run recovery.
func (d *Device) HasNothingToReplay() bool {
	d.mutex.Lock()
	defer d.unlock()
	return d.log.CheckComplete() == nil && !d.log.IsAbandoned() && d.log.CountMarked() == 0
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

// SetResetProbe takes a function that is false only while the front end is known not to have reset the device since its last start.
func (d *Device) SetResetProbe(mayBeReset func() bool) { d.resetProbe.Store(&mayBeReset) }

// MayBeReset calls the function of SetResetProbe, and is true without one.
func (d *Device) MayBeReset() bool {
	probe := d.resetProbe.Load()
	return probe == nil || (*probe)()
}
