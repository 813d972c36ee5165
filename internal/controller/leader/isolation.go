package leader

import (
	"errors"
	"time"
)

// isolationTimeout exceeds the time in which nodes leave a failed controller and reach the leader.
const isolationTimeout = 15 * time.Second

// ErrIsolated ends a term that only etcd can reach. Its renewals would keep any other controller from taking over.
var ErrIsolated = errors.New("no other controller and at most half of the nodes reach this leader at its --advertise address")

// checkIsolation requires the mutex.
func (l *Leader) checkIsolation(isIsolated func() bool) error {
	for link := range l.trackedLinks {
		if link.controller != l.name {
			l.MayResign, l.isolationTime = true, time.Time{}
			return nil
		}
	}
	switch {
	case !l.MayResign || !isIsolated():
		l.isolationTime = time.Time{}
	case l.isolationTime.IsZero():
		l.isolationTime = time.Now()
	case time.Since(l.isolationTime) > isolationTimeout:
		return ErrIsolated
	}
	return nil
}
