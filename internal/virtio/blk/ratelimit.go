package blk

import (
	"time"

	"drainless/internal/rpc/vdisk"
)

const (
	// maxBurstTime is the credit that an idle disk accumulates. It also absorbs a late timer.
	maxBurstTime = 50 * time.Millisecond
	// minLimitDelay makes one timer serve many requests at a high rate.
	minLimitDelay = time.Millisecond
)

// RateLimit bounds the storage requests that a device takes from its rings. The others wait there,
// so they are in no log, and no replay has to wait or escapes the limit. Zero is no limit.
type RateLimit struct {
	RequestsPerSecond, BytesPerSecond uint64
	// Now and Schedule are called inside the Device. Schedule must not block.
	Now      func() time.Time
	Schedule func(delay time.Duration, callback func())
}

// rateLimiter has a token bucket for requests and one for bytes. Device.mutex guards it.
type rateLimiter struct {
	RateLimit
	// Each is the time until which its bucket is in debt. It is zero before the first request, so that a migration adds no credit.
	requestDueTime, byteDueTime time.Time
	isExhausted                 bool
}

// SetRateLimit replaces the limit. It refills nothing unless the rates change.
func (d *Device) SetRateLimit(limit RateLimit) {
	d.mutex.Lock()
	isChanged := limit.RequestsPerSecond != d.limiter.RequestsPerSecond || limit.BytesPerSecond != d.limiter.BytesPerSecond
	if isChanged {
		d.limiter = rateLimiter{RateLimit: limit, isExhausted: d.limiter.isExhausted}
	}
	if d.unlock(); isChanged {
		d.resumeLimitedIntake()
	}
}

// chargeRateLimit follows the intake of req.
func (d *Device) chargeRateLimit(req *request) {
	l := &d.limiter
	if l.RequestsPerSecond == 0 && l.BytesPerSecond == 0 || req.operation == 0 {
		return
	}
	now, payloadBytes := l.Now(), req.length
	if req.operation == vdisk.OperationZero {
		payloadBytes = 0
	}
	delay := max(chargeBucket(&l.requestDueTime, now, 1, l.RequestsPerSecond), chargeBucket(&l.byteDueTime, now, payloadBytes, l.BytesPerSecond))
	if l.isExhausted = delay > 0; l.isExhausted {
		l.Schedule(max(delay, minLimitDelay), d.resumeLimitedIntake)
	}
}

// chargeBucket returns the bucket's debt.
func chargeBucket(dueTime *time.Time, now time.Time, amount, amountPerSecond uint64) time.Duration {
	if amountPerSecond == 0 {
		return 0
	}
	if dueTime.IsZero() {
		*dueTime = now
	}
	debt := max(dueTime.Sub(now), -maxBurstTime) + time.Duration(float64(amount)/float64(amountPerSecond)*float64(time.Second))
	*dueTime = now.Add(debt)
	return debt
}

func (d *Device) resumeLimitedIntake() {
	d.mutex.Lock()
	wasExhausted := d.limiter.isExhausted
	d.limiter.isExhausted = false
	d.unlock()
	if r := d.current.Load(); r != nil && wasExhausted {
		r.scheduleScan()
	}
}
