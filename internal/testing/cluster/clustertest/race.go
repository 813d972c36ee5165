package clustertest

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
)

// IsRaceBuild reports whether this test has the race detector. The programs that it builds then have it too.
func IsRaceBuild() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// collectRaceReports makes child processes write their reports to directory. The
// function that it returns prints them, and reports whether there are any.
func collectRaceReports(directory string) (printReports func() bool) {
	prefix := filepath.Join(directory, "race")
	_ = os.Setenv("GORACE", "atexit_sleep_ms=0 log_path="+prefix) // It fails only for an invalid name.
	return func() bool {
		paths, _ := filepath.Glob(prefix + ".*")
		for _, path := range paths {
			report, _ := os.ReadFile(path)
			fmt.Printf("%.20000s\n", report)
		}
		return len(paths) > 0
	}
}
