package precopy

import (
	"time"

	apiv1 "drainless/api/v1"
)

// journal/decisions/convergence.md compares these rules with others.
const (
	// negligibleBytes of dirty memory cost less than the rest of the pause.
	negligibleBytes = 128 << 10
	// maxIdleBytes may become dirty while a pause waits for its barrier.
	maxIdleBytes = 1 << 20
	// A round makes progress if it leaves at most this share of the least dirty
	// memory seen so far.
	progressRatio = 0.8
	// acceptanceGrowth raises the dirty set that starts the pause, after each round
	// that fits the budget and makes no progress.
	acceptanceGrowth = 1.25
	// Rounds over the budget and without progress after which more of them are useless.
	maxStalledRounds = 2
	// The budget grows by this factor at a barrier, where further rounds would
	// delay the pause and compete with the host's other pauses.
	urgentBudgetFactor = 4
	// Stalled rounds multiply the guest's running time by throttleFactor. A round
	// that leaves most memory dirty uses the clean share, or at least minThrottleFactor.
	throttleFactor    = 0.6
	minThrottleFactor = 0.2
	maxThrottle       = apiv1.DefaultMaxThrottle
	// maxPauseBytesPerSecond is what one connection sends of scattered pages. Channels reach more only in long rounds.
	maxPauseBytesPerSecond = 1 << 30
	// A guest is throttled as far as its rounds need to send at most maxSentFactor times its memory.
	// Only rounds of a forecastDivisor-th of the memory are long enough to forecast that.
	maxSentFactor   = 2
	forecastDivisor = 8
	// Beyond that, and beyond minOverspentBytes, a round must shrink the dirty set to overspentProgressRatio.
	// The first one that does not starts the pause or throttles.
	minOverspentBytes      = 512 << 20
	overspentProgressRatio = 0.6
	// A throttled guest's disk reads may use at least this share of the link.
	minReadShare = 0.05
)

// convergence decides, after each pre-copy round, between another round, more
// throttling and the pause. It continues while rounds shrink the dirty set,
// because that shortens the pause at no cost to the guest, and throttles only if
// the dirty set stays above the budget.
type convergence struct {
	// budget is the time that the last pages may take.
	budget      time.Duration
	memoryBytes uint64
	// isCollectedLate is true if a round also sends what is dirtied ahead of its position.
	isCollectedLate bool
	// throttleLimit is the operator's bound on throttle. cannotConverge is set once it is too low.
	throttleLimit  float64
	cannotConverge bool
	// bytesPerSecond is the best rate of any round. Short rounds are dominated by
	// the round trip, and slow ones by other work.
	bytesPerSecond float64
	// coveredBytesPerSecond is the best rate of any round with its zero pages, which take time but not the link.
	coveredBytesPerSecond float64
	// roundZeroBytes were zero in the last round. zeroShares has their share of the last two rounds, and zero for the
	// first one, which says nothing about what the guest writes.
	roundZeroBytes float64
	zeroShares     [2]float64
	// dirtyBytesPerSecond is measured between the starts of the last two rounds.
	dirtyBytesPerSecond float64
	lastRoundTime       time.Time
	// cleanShare is the share of memory that was clean when the last round ended.
	cleanShare float64
	// roundBytes were sent in the last round and leftBytes were dirty after it. totalBytes omits
	// the rounds that only waited for the permission to pause, which precede isConverging.
	roundBytes, leftBytes, totalBytes float64
	isConverging                      bool

	// acceptedBytes is the largest dirty set that starts the pause.
	acceptedBytes   uint64
	leastDirtyBytes uint64
	// previousDirtyBytes is the argument of the last shouldPause.
	previousDirtyBytes uint64
	// These count the rounds over the budget since the last progress or throttling step.
	stalledRoundCount int
	stalledBytes      uint64
	throttle          float64
}

func newConvergence(budget time.Duration, memoryBytes uint64) *convergence {
	return &convergence{budget: budget, memoryBytes: memoryBytes, acceptedBytes: negligibleBytes, throttleLimit: maxThrottle}
}

// recordRound takes the dirty set at the end of the round.
func (c *convergence) recordRound(sentBytes, dirtyBytes uint64, startTime time.Time, duration time.Duration) {
	c.bytesPerSecond = max(c.bytesPerSecond, float64(sentBytes)/duration.Seconds())
	c.dirtyBytesPerSecond = float64(sentBytes) / startTime.Sub(c.lastRoundTime).Seconds()
	c.lastRoundTime = startTime
	if c.roundBytes, c.leftBytes = float64(sentBytes), float64(dirtyBytes); c.totalBytes == 0 || c.isConverging {
		c.totalBytes += c.roundBytes
	}
	c.cleanShare = 1 - float64(dirtyBytes)/float64(c.memoryBytes)
}

// recordZeroPages follows recordRound, and takes what that round has covered without sending it.
func (c *convergence) recordZeroPages(zeroBytes uint64, duration time.Duration) {
	c.roundZeroBytes = float64(zeroBytes)
	coveredBytes := c.roundBytes + c.roundZeroBytes
	if c.coveredBytesPerSecond > 0 && coveredBytes > 0 {
		c.zeroShares = [2]float64{c.zeroShares[1], c.roundZeroBytes / coveredBytes}
	}
	c.coveredBytesPerSecond = max(c.coveredBytesPerSecond, coveredBytes/max(duration, time.Microsecond).Seconds())
}

// getMaxIdleTime returns how long the transfer may wait between its last round
// and the pause.
func (c *convergence) getMaxIdleTime() time.Duration {
	return time.Duration(min(1, maxIdleBytes/c.dirtyBytesPerSecond) * float64(time.Second))
}

// getWaitingRoundInterval returns the time between two rounds of a transfer that has waited for its permission
// for waitedTime. It grows, because the rounds of many waiting guests delay those that they wait for.
func (c *convergence) getWaitingRoundInterval(waitedTime time.Duration) time.Duration {
	// maxInterval is below the idle timeout of the stream.
	const minInterval, maxInterval = 2 * time.Second, 10 * time.Second
	limit := min(max(waitedTime, minInterval), maxInterval)
	return time.Duration(min(limit.Seconds(), 2*maxIdleBytes/c.dirtyBytesPerSecond) * float64(time.Second))
}

// getLinkBudgetBytes returns what the link sends within the budget.
func (c *convergence) getLinkBudgetBytes() uint64 { return c.getBudgetAtRate(c.bytesPerSecond) }

// getBudgetBytes returns the dirty set that fits the budget, if it has as many zero pages as the last rounds.
func (c *convergence) getBudgetBytes() uint64 {
	bytesPerSecond := c.coveredBytesPerSecond
	if dataShare := 1 - min(c.zeroShares[0], c.zeroShares[1]); dataShare > 0 {
		bytesPerSecond = min(bytesPerSecond, c.bytesPerSecond/dataShare)
	}
	return c.getBudgetAtRate(max(bytesPerSecond, c.bytesPerSecond))
}

func (c *convergence) getBudgetAtRate(bytesPerSecond float64) uint64 {
	return uint64(min(bytesPerSecond, maxPauseBytesPerSecond) * c.budget.Seconds())
}

// shouldPause reports whether to pause with dirtyBytes left. If not, it may have
// raised c.throttle or set c.cannotConverge, and a round must precede the next call. isUrgent does not
// wait for the dirty set to stop shrinking.
func (c *convergence) shouldPause(dirtyBytes uint64, isUrgent bool) bool {
	budgetBytes := c.getBudgetBytes()
	isShrinking := float64(dirtyBytes) <= progressRatio*float64(c.previousDirtyBytes)
	c.isConverging, c.previousDirtyBytes = true, dirtyBytes
	isOverspent := c.totalBytes >= max(maxSentFactor*float64(c.memoryBytes), minOverspentBytes) &&
		c.leastDirtyBytes > 0 && float64(dirtyBytes) > overspentProgressRatio*float64(c.leastDirtyBytes)
	switch fitsBudget := dirtyBytes <= budgetBytes; {
	case dirtyBytes <= c.acceptedBytes, isUrgent && dirtyBytes <= max(2*maxIdleBytes, urgentBudgetFactor*budgetBytes):
		return true
	case !fitsBudget && c.cleanShare < 0.5 && c.throttle < c.throttleLimit:
		// Each round spent on confirming this would send most of the memory again.
		c.raiseThrottle(max(minThrottleFactor, c.cleanShare), dirtyBytes)
	case !fitsBudget && c.throttle < c.throttleLimit && (c.throttle == 0 || c.isCollectedLate) && c.getForecastFactor() < 1:
		c.raiseThrottle(max(minThrottleFactor, c.getForecastFactor()), dirtyBytes)
	case isOverspent && fitsBudget:
		return true
	case isOverspent && c.throttle < c.throttleLimit:
		c.raiseThrottle(throttleFactor, dirtyBytes)
	case c.leastDirtyBytes == 0 || float64(dirtyBytes) <= progressRatio*float64(c.leastDirtyBytes):
		c.restartStallCount(dirtyBytes)
	case fitsBudget:
		// I/O dirties memory in bursts, so a later round may leave far less. A
		// throttled guest would lose more time by waiting for it than it could gain.
		c.acceptedBytes = min(uint64(acceptanceGrowth*float64(c.acceptedBytes)), budgetBytes)
		return dirtyBytes <= c.acceptedBytes || c.throttle > 0
	case !c.countStalledRound(dirtyBytes):
	case c.throttle == maxThrottle:
		return true // The pause deadline decides whether the rest fits.
	case c.throttle == c.throttleLimit && dirtyBytes <= urgentBudgetFactor*budgetBytes:
		return true
	case c.throttle == c.throttleLimit:
		// A refusal wastes all rounds, so it follows neither a brief stall nor a round that recovers from a slow one.
		c.cannotConverge = c.hasLongStall() && !isShrinking
	default:
		c.raiseThrottle(throttleFactor, dirtyBytes)
	}
	return false
}

// getForecastFactor returns the factor of the guest's running time with which the remaining
// rounds, a geometric series, stay within maxSentFactor. It is at least 1 if they do already.
func (c *convergence) getForecastFactor() float64 {
	if c.roundBytes < float64(c.memoryBytes/forecastDivisor) || c.leftBytes == 0 {
		return 1
	}
	allowedBytes := max(maxSentFactor*float64(c.memoryBytes)-c.totalBytes, c.roundBytes/forecastDivisor)
	divisor := c.roundBytes + allowedBytes
	if c.isCollectedLate { // Each round then sends what it finds dirty, and as much again as it leaves.
		divisor += allowedBytes
	}
	return allowedBytes / divisor * c.roundBytes / c.leftBytes
}

// getReadLimit returns the bytes per second that a throttled guest may read from its
// disks. The throttle alone does not slow them: 1% of the time refills every queue.
func (c *convergence) getReadLimit() uint64 {
	return uint64(c.bytesPerSecond * max(minReadShare, 1-c.throttle))
}

// countStalledRound reports whether further rounds at this throttle are useless.
// The first step needs a long stall, so that a burst does not throttle the guest.
func (c *convergence) countStalledRound(dirtyBytes uint64) bool {
	c.stalledRoundCount++
	c.stalledBytes += dirtyBytes
	return c.stalledRoundCount >= maxStalledRounds && (c.throttle > 0 || c.hasLongStall())
}

// hasLongStall reports whether the stalled rounds have resent half of the memory, or what the link sends in a second.
func (c *convergence) hasLongStall() bool {
	return c.stalledBytes >= min(c.memoryBytes/2, uint64(c.bytesPerSecond))
}

func (c *convergence) restartStallCount(dirtyBytes uint64) {
	c.leastDirtyBytes, c.stalledRoundCount, c.stalledBytes = dirtyBytes, 0, 0
}

func (c *convergence) raiseThrottle(runningTimeFactor float64, dirtyBytes uint64) {
	c.throttle = min(c.throttleLimit, 1-(1-c.throttle)*runningTimeFactor)
	c.restartStallCount(dirtyBytes)
}
