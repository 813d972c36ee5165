package history

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"os"
	"time"

	"drainless/internal/platform/clock"
)

// getLocalClock describes this machine's monotonic clock.
func getLocalClock() (Clock, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return Clock{}, fmt.Errorf("identify the clock domain: %w", err)
	}
	// Machines that were restored from one snapshot share their boot id.
	hostname, err := os.Hostname()
	if err != nil {
		return Clock{}, fmt.Errorf("identify the clock domain: %w", err)
	}
	hash := fnv.New64a()
	hash.Write(append(bootID, hostname...))
	// Preemption between the two readings lowers the offset, so the highest
	// sample is the most accurate.
	var wallOffset time.Duration
	for range 3 {
		wallOffset = max(wallOffset, time.Duration(time.Now().UnixNano())-clock.Now())
	}
	return Clock{Domain: hash.Sum64(), WallOffset: wallOffset}, nil
}

func appendClock(record []byte, fileClock Clock) []byte {
	record = binary.LittleEndian.AppendUint64(record, fileClock.Domain)
	return binary.AppendVarint(record, int64(fileClock.WallOffset))
}
