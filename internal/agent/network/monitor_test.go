package network

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestHealthCheckFailsOnAHostThatCannotCreateTaps(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and its lost capabilities with it.
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]))
	d := NewDriver(nil, Config{Networks: map[string]Network{"tenant": {Program: "/bin/true"}}})
	require.ErrorContains(t, d.CheckNetworks(t.Context(), nil), "could not give a guest its tap")
}
