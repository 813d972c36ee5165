package blk

// GrowTo raises the size of the disk to sizeBytes, unless it is larger, and tells the driver.
// It also marks a disk that has that size already, but may have grown since the driver has read it.
func (d *Device) GrowTo(sizeBytes uint64) {
	d.mutex.Lock()
	defer d.unlock()
	if sizeBytes > d.config.SizeBytes && d.onGrowth != nil {
		d.callbacks = append(d.callbacks, d.onGrowth)
	}
	d.config.SizeBytes, d.hasGrown = max(d.config.SizeBytes, sizeBytes), true
}

// HasGrown reports whether GrowTo was called.
func (d *Device) HasGrown() bool {
	d.mutex.Lock()
	defer d.unlock()
	return d.hasGrown
}

// SetGrowthHandler sets the function that follows each increase of the size.
func (d *Device) SetGrowthHandler(onGrowth func()) {
	d.mutex.Lock()
	defer d.unlock()
	d.onGrowth = onGrowth
}

func (d *Device) getSizeBytes() uint64 {
	d.mutex.Lock()
	defer d.unlock()
	return d.config.SizeBytes
}
