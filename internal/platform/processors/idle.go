package processors

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ReadIdleTime returns the mean time for which the CPUs that the process may use have been idle since the boot.
func ReadIdleTime() (time.Duration, error) {
	var allowed unix.CPUSet
	statistics, err := os.ReadFile("/proc/stat")
	if err := cmp.Or(err, unix.SchedGetaffinity(0, &allowed)); err != nil {
		return 0, err
	}
	return parseIdleTime(string(statistics), &allowed)
}

// parseIdleTime takes the text of proc_stat(5). The parser of package procfs needs 0.4 ms for 32 CPUs.
func parseIdleTime(statistics string, allowed *unix.CPUSet) (time.Duration, error) {
	const tickDuration, idleIndex, ioWaitIndex = 10 * time.Millisecond, 4, 5
	var tickCount, cpuCount uint64
	for line := range strings.Lines(statistics) {
		name, _, _ := strings.Cut(line, " ")
		digits, isCPU := strings.CutPrefix(name, "cpu")
		if number, err := strconv.Atoi(digits); !isCPU || err != nil || !allowed.IsSet(number) {
			continue
		}
		fields := strings.Fields(line)
		if len(fields) <= ioWaitIndex {
			return 0, fmt.Errorf("/proc/stat has the line %q, expected over %d fields", line, ioWaitIndex)
		}
		idleTickCount, idleErr := strconv.ParseUint(fields[idleIndex], 10, 64)
		ioWaitTickCount, err := strconv.ParseUint(fields[ioWaitIndex], 10, 64)
		if err := cmp.Or(idleErr, err); err != nil {
			return 0, fmt.Errorf("parse the times of %s in /proc/stat: %w", name, err)
		}
		tickCount, cpuCount = tickCount+idleTickCount+ioWaitTickCount, cpuCount+1
	}
	if cpuCount == 0 {
		return 0, fmt.Errorf("/proc/stat has none of the process's %d CPUs", allowed.Count())
	}
	return time.Duration(float64(tickCount) / float64(cpuCount) * float64(tickDuration)), nil
}
