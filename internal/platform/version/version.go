// Package version identifies the running program and kernel.
package version

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// GetProgram returns the version that Go has derived from git.
func GetProgram() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}

// GetKernel returns what `uname -r` prints.
func GetKernel() string {
	var name unix.Utsname
	_ = unix.Uname(&name) // uname(2) fails only for an invalid pointer.
	return unix.ByteSliceToString(name.Release[:])
}
