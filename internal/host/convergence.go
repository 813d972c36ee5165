package host

import (
	"os"
	"time"
)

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
	budget                                              time.Duration
	memoryBytes, acceptedBytes, leftBytes, stalledBytes uint64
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

func newConvergence(maxPause time.Duration, memoryBytes uint64) *convergence {
	return &convergence{budget: maxPause / pauseBudgetDivisor, memoryBytes: memoryBytes, acceptedBytes: negligibleBytes}
}

func (c *convergence) recordRound(sentBytes, leftBytes uint64, startTime time.Time, duration time.Duration) {
	c.leftBytes = leftBytes
	c.bytesPerSecond = max(c.bytesPerSecond, float64(sentBytes)/duration.Seconds())
	c.dirtyBytesPerSecond = float64(sentBytes) / startTime.Sub(c.lastRoundTime).Seconds()
	c.lastRoundTime = startTime
}

// getMaxIdleTime returns how long the transfer may wait between its last round
// and the pause.
func (c *convergence) getMaxIdleTime() time.Duration {
	return time.Duration(min(1, maxIdleBytes/c.dirtyBytesPerSecond) * float64(time.Second))
}

// The candidates of journal/convergence.md, selected by environment variables.
var pauseRule, throttlePolicy = os.Getenv("PAUSE_RULE"), os.Getenv("THROTTLE_POLICY")

var growthFactors = map[string]float64{"doubling": 2, "doubling-recheck": 2, "slow-recheck": 1.25, "slow-wide-recheck": 1.25}

// shouldPause reports whether to pause with dirtyBytes left. If not, it may
// have raised c.throttle. isUrgent does not wait for the dirty set to stop shrinking.
func (c *convergence) shouldPause(dirtyBytes uint64, isUrgent bool) bool {
	budgetBytes := uint64(c.bytesPerSecond * c.budget.Seconds())
	if dirtyBytes <= c.acceptedBytes || isUrgent && dirtyBytes <= max(2*maxIdleBytes, urgentBudgetFactor*budgetBytes) {
		return true
	}
	if pauseRule == "slow-wide-recheck" {
		budgetBytes *= 2
	}
	if pauseRule == "first-fit" && dirtyBytes <= budgetBytes {
		return true
	}
	if share := float64(c.leftBytes) / float64(c.memoryBytes); throttlePolicy == "proportional" && share > 0.5 && dirtyBytes > budgetBytes && c.throttle < maxThrottle {
		c.raiseThrottle(max(0.2, 1-share), dirtyBytes)
		return false
	}
	if c.leastDirtyBytes == 0 || float64(dirtyBytes) <= progressRatio*float64(c.leastDirtyBytes) {
		c.leastDirtyBytes, c.stalledRoundCount, c.stalledBytes = dirtyBytes, 0, 0
		return false
	}
	if growth, isGrowing := growthFactors[pauseRule]; isGrowing && dirtyBytes <= budgetBytes {
		c.acceptedBytes = min(uint64(growth*float64(c.acceptedBytes)), budgetBytes)
		return dirtyBytes <= c.acceptedBytes
	}
	c.stalledBytes += dirtyBytes
	if c.stalledRoundCount++; c.stalledRoundCount < maxStalledRounds {
		return false
	}
	// At the highest throttle, the pause deadline decides whether the rest fits.
	if dirtyBytes <= budgetBytes || c.throttle == maxThrottle {
		return true
	}
	switch {
	case throttlePolicy == "linear":
		c.raiseThrottle((1-max(0.2, c.throttle+0.1))/(1-c.throttle), dirtyBytes)
	case throttlePolicy != "proportional" || c.throttle > 0 || c.stalledBytes >= min(c.memoryBytes/2, uint64(c.bytesPerSecond)):
		c.raiseThrottle(throttleFactor, dirtyBytes)
	}
	return false
}

func (c *convergence) raiseThrottle(runningTimeFactor float64, dirtyBytes uint64) {
	c.throttle = min(maxThrottle, 1-(1-c.throttle)*runningTimeFactor)
	c.leastDirtyBytes, c.stalledRoundCount, c.stalledBytes = dirtyBytes, 0, 0
}
