package server

import "drainless/internal/platform/fdtable"

// connectionLimits bound the incoming connections, so that they leave descriptors to the log and to
// outgoing connections. The log gives up those of idle files when the process has none left.
type connectionLimits struct {
	// maxOpenCount bounds the authenticated connections, and maxPendingCount the handshakes.
	maxOpenCount, maxPendingCount int
}

func getConnectionLimits() (connectionLimits, error) {
	descriptorCount, err := fdtable.GetLimit()
	return connectionLimits{maxOpenCount: descriptorCount / 2, maxPendingCount: descriptorCount / 8}, err
}
