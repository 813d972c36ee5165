package nodelink

import (
	"errors"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// stableStreamDuration is how long a stream must have lasted to show that its controller was not overloaded.
const stableStreamDuration = 30 * time.Second

// redialPacer spaces a node's connection attempts. One that is refused or lost costs a controller little, so it is soon
// repeated. One that times out has cost a handshake, and repeating those at a fixed rate keeps a fleet overloaded for good.
type redialPacer struct {
	addressCount, failureCount int
	connectTimeout             time.Duration
	// afterRound follows each round over the addresses, and afterSilence each timeout of a connection.
	afterRound, afterSilence backoff.ExponentialBackOff
}

func newRedialPacer(addressCount int) *redialPacer {
	return &redialPacer{
		addressCount: addressCount, connectTimeout: SilenceTimeout,
		afterRound:   backoff.ExponentialBackOff{InitialInterval: 15 * time.Millisecond, Multiplier: 1.5, RandomizationFactor: 0.33, MaxInterval: 1500 * time.Millisecond},
		afterSilence: backoff.ExponentialBackOff{InitialInterval: 250 * time.Millisecond, Multiplier: 4, RandomizationFactor: 0.6, MaxInterval: 45 * time.Second},
	}
}

// chooseDelay returns the wait after a connection that has ended with err after duration.
func (p *redialPacer) chooseDelay(wasAdmitted bool, duration time.Duration, err error) time.Duration {
	isSilent := errors.Is(err, errSilent)
	if wasAdmitted {
		p.afterRound.Reset()
		p.connectTimeout, p.failureCount = SilenceTimeout, 0
	} else if isSilent {
		p.connectTimeout = min(2*p.connectTimeout, MaxConnectTimeout)
	}
	if wasAdmitted && duration >= stableStreamDuration {
		p.afterSilence.Reset()
	}
	switch p.failureCount++; {
	case isSilent:
		return p.afterSilence.NextBackOff()
	case p.failureCount%p.addressCount == 0:
		return p.afterRound.NextBackOff()
	}
	return 0
}
