package agent

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/settings"
)

// The kernel, the agent's buffers and the VMMs themselves need a fixed part of the
// memory, and a share that grows with the guests.
const (
	baseReserveBytes = 1 << 30
	reserveDivisor   = 16
)

func (c *Config) getMemoryBytes() (uint64, error) {
	if c.Memory == "" {
		var info unix.Sysinfo_t
		err := unix.Sysinfo(&info)
		return subtractReserve(min(info.Totalram*uint64(info.Unit), readCgroupLimit(os.DirFS("/")))), err
	}
	var memoryBytes settings.ByteCount
	if memoryBytes.Set(c.Memory) != nil {
		return 0, fmt.Errorf("--memory is %q, expected a size such as 256GiB", c.Memory)
	}
	return uint64(memoryBytes), nil
}

// subtractReserve returns whole MiB, and about half of totalBytes at least.
func subtractReserve(totalBytes uint64) uint64 {
	return (totalBytes - min(totalBytes/2, baseReserveBytes+totalBytes/reserveDivisor)) >> 20 << 20
}

// readCgroupLimit returns the lowest memory.max of the agent's cgroup and its
// ancestors, which the guests share. A file that is absent or says "max" sets no limit.
func readCgroupLimit(root fs.FS) uint64 {
	limitBytes := uint64(math.MaxUint64)
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	_, group, _ := strings.Cut(string(memberships), "0::")
	directory := "sys/fs/cgroup"
	for name := range strings.SplitSeq(strings.TrimSpace(group), "/") {
		directory = path.Join(directory, name)
		contents, _ := fs.ReadFile(root, path.Join(directory, "memory.max"))
		if maxBytes, err := strconv.ParseUint(strings.TrimSpace(string(contents)), 10, 64); err == nil {
			limitBytes = min(limitBytes, maxBytes)
		}
	}
	return limitBytes
}
