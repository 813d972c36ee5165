package nodelink

import (
	"math/rand/v2"
	"time"
)

// HeartbeatTimer fires every HeartbeatInterval, with a random phase. Otherwise the hosts
// that reconnected together would send one burst each interval: see journal/measurements/fleet-scale.md.
type HeartbeatTimer struct {
	*time.Timer
	originTime time.Time
}

// NewHeartbeatTimer returns a timer that first fires within HeartbeatInterval.
func NewHeartbeatTimer() HeartbeatTimer {
	offset := rand.N(HeartbeatInterval)
	return HeartbeatTimer{originTime: time.Now().Add(-offset), Timer: time.NewTimer(HeartbeatInterval - offset)}
}

// ScheduleNext must follow each receive from C. A late call keeps the phase.
func (t HeartbeatTimer) ScheduleNext() {
	t.Reset(HeartbeatInterval - time.Since(t.originTime)%HeartbeatInterval)
}
