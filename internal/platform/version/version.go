// Package version identifies the running program and kernel.
package version

import (
	"fmt"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"
)

// Release is the number of this release, and the first heading of CHANGELOG.md.
const Release = "0.5.0"

// GetProgram returns the release and, for a build from git, the commit's time and id,
// as in "v0.4.0+20270110055458.1f105c2ddc41". Later commits sort higher.
func GetProgram() string {
	settings := map[string]string{}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			settings[setting.Key] = setting.Value
		}
	}
	commitTime, err := time.Parse(time.RFC3339, settings["vcs.time"])
	if err != nil {
		return "v" + Release
	}
	version := fmt.Sprintf("v%s+%s.%.12s", Release, commitTime.Format("20060102150405"), settings["vcs.revision"])
	if settings["vcs.modified"] == "true" {
		version += ".dirty"
	}
	return version
}

// GetKernel returns what `uname -r` prints.
func GetKernel() string {
	var name unix.Utsname
	_ = unix.Uname(&name) // uname(2) fails only for an invalid pointer.
	return unix.ByteSliceToString(name.Release[:])
}
