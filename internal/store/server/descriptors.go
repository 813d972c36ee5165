package server

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// connectionLimits bound the incoming connections, so that they leave descriptors to the log and to
// outgoing connections. The log gives up those of idle files when the process has none left.
type connectionLimits struct {
	// maxOpenCount bounds the authenticated connections, and maxPendingCount the handshakes.
	maxOpenCount, maxPendingCount int
}

func getConnectionLimits() (connectionLimits, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return connectionLimits{}, os.NewSyscallError("getrlimit", err)
	}
	descriptorCount := int(min(limit.Cur, math.MaxInt32))
	return connectionLimits{maxOpenCount: descriptorCount / 2, maxPendingCount: descriptorCount / 8}, nil
}
