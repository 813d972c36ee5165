package vhostuser

import "time"

// stopDevice obeys a front end.
func (c *connection) stopDevice() {
	if c.isRunning {
		c.device.RecordStopTime(time.Now())
		c.device.SuspendForFrontEnd()
		c.suspendDevice()
		c.device.FinishStop(c.memory)
	}
}
