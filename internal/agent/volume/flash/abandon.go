package flash

// Abandon blocks every current and later call for good. Unlike Close it fails no write,
// so the VMM repeats that with the next process.
func (d *Device) Abandon() {
	d.mutex.Lock()
	d.stopSession()
}
