package host

import "time"

const (
	// negligibleBytes of dirty memory cost less than the rest of the pause.
	negligibleBytes = 128 << 10
	// maxIdleBytes may become dirty while a pause waits for its barrier or its turn.
	maxIdleBytes = 1 << 20
	// A round makes progress if it leaves at most this share of the least dirty
	// memory seen so far.
	progressRatio = 0.8
	// Rounds without progress after which more of them are useless.
	maxStalledRounds = 2
	// The last pages may take this share of the pause deadline.
	pauseBudgetDivisor = 8
	// The budget grows by this factor at a barrier, where further rounds would
	// delay the pause and compete with the host's other pauses.
	urgentBudgetFactor = 4
	// Each throttling step multiplies the guest's running time by throttleFactor.
	throttleFactor = 0.6
	maxThrottle    = 0.99
)

// convergence decides, after each pre-copy round, between another round, more
// throttling and the pause. It continues while rounds shrink the dirty set,
// because that shortens the pause at no cost to the guest, and throttles only if
// the dirty set has stopped shrinking above the budget.
type convergence struct {
	budget time.Duration
	// bytesPerSecond is the best rate of any round. Short rounds are dominated by
	// the round trip, and slow ones by other work.
	bytesPerSecond    float64
	leastDirtyBytes   uint64
	stalledRoundCount int
	throttle          float64
	// dirtyBytesPerSecond is measured between the starts of the last two rounds.
	dirtyBytesPerSecond float64
	lastRoundTime       time.Time
}

func newConvergence(maxPause time.Duration) *convergence {
	return &convergence{budget: maxPause / pauseBudgetDivisor}
}

func (c *convergence) recordRound(sentBytes uint64, startTime time.Time, duration time.Duration) {
	c.bytesPerSecond = max(c.bytesPerSecond, float64(sentBytes)/duration.Seconds())
	c.dirtyBytesPerSecond = float64(sentBytes) / startTime.Sub(c.lastRoundTime).Seconds()
	c.lastRoundTime = startTime
}

// getMaxIdleTime returns how long the transfer may wait between its last round
// and the pause.
func (c *convergence) getMaxIdleTime() time.Duration {
	return time.Duration(min(1, maxIdleBytes/c.dirtyBytesPerSecond) * float64(time.Second))
}

// shouldPause reports whether to pause with dirtyBytes left. If not, it may
// have raised c.throttle. isUrgent does not wait for the dirty set to stop shrinking.
func (c *convergence) shouldPause(dirtyBytes uint64, isUrgent bool) bool {
	budgetBytes := uint64(c.bytesPerSecond * c.budget.Seconds())
	if dirtyBytes <= negligibleBytes || isUrgent && dirtyBytes <= max(2*maxIdleBytes, urgentBudgetFactor*budgetBytes) {
		return true
	}
	if c.leastDirtyBytes == 0 || float64(dirtyBytes) <= progressRatio*float64(c.leastDirtyBytes) {
		c.leastDirtyBytes, c.stalledRoundCount = dirtyBytes, 0
		return false
	}
	if c.stalledRoundCount++; c.stalledRoundCount < maxStalledRounds {
		return false
	}
	// At the highest throttle, the pause deadline decides whether the rest fits.
	if dirtyBytes <= budgetBytes || c.throttle == maxThrottle {
		return true
	}
	c.throttle = min(maxThrottle, 1-(1-c.throttle)*throttleFactor)
	c.leastDirtyBytes, c.stalledRoundCount = dirtyBytes, 0
	return false
}
