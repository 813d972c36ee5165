package vhostuser

import "time"

// stopDevice obeys a front end. One that may save its guest loses the in-flight log, so its device drains first.
func (c *connection) stopDevice() {
	if !c.isRunning {
		return
	}
	c.device.RecordStopTime(time.Now())
	if c.device.AreStopsDrained() {
		drained := make(chan struct{})
		c.device.Drain(func() { close(drained) })
		select {
		case <-drained:
		case <-c.closing.Done():
		}
	}
	c.suspendDevice()
}
