package agent

import (
	"cmp"
	"context"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"drainless/internal/platform/clock"
	"drainless/internal/platform/mappedfile"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// minSuspension is the shortest gap between two heartbeats that counts as a suspension of the process.
	minSuspension = 3 * heartbeatInterval
)

// heartbeat implements blk.Clock. It records when an agent ran, which bounds how long a request has waited in its ring.
type heartbeat struct {
	// latestTime is in the runtime directory.
	latestTime         *atomic.Int64
	previousProcessEnd time.Duration
	// suspensionStart is 0, except for one interval after a suspension, in which the devices take the waiting requests.
	suspensionStart atomic.Int64
}

func openHeartbeat(runtimePath string) (*heartbeat, error) {
	mapping, err := mappedfile.Map(filepath.Join(runtimePath, "heartbeat"), int(unsafe.Sizeof(atomic.Int64{})))
	if err != nil {
		return nil, err
	}
	return &heartbeat{latestTime: (*atomic.Int64)(unsafe.Pointer(&mapping[0]))}, nil
}

// start follows the commit point of any replacement.
func (h *heartbeat) start(ctx context.Context) {
	now := clock.Now()
	// The file is new after a boot, and after an agent of release e5a5bb6.
	h.previousProcessEnd = cmp.Or(time.Duration(h.latestTime.Swap(int64(now))), now)
	go h.run(ctx)
}

func (h *heartbeat) run(ctx context.Context) {
	for clock.Sleep(ctx, heartbeatInterval) == nil {
		h.recordTime(clock.Now())
	}
}

func (h *heartbeat) recordTime(now time.Duration) {
	if previous := h.latestTime.Load(); now-time.Duration(previous) >= minSuspension {
		h.suspensionStart.Store(previous)
	} else {
		h.suspensionStart.Store(0)
	}
	h.latestTime.Store(int64(now))
}

func (*heartbeat) Now() time.Duration { return clock.Now() }

func (h *heartbeat) GetPreviousProcessEnd() time.Duration { return h.previousProcessEnd }

func (h *heartbeat) GetSuspensionStart(now time.Duration) time.Duration {
	if latest := time.Duration(h.latestTime.Load()); now-latest >= minSuspension {
		return latest
	}
	return cmp.Or(time.Duration(h.suspensionStart.Load()), now)
}
