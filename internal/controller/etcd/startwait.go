package etcd

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// startWait tells the log, the nodes and the operator's commands why a member has not started.
type startWait struct {
	config    MemberConfig
	startTime time.Time
	cause     atomic.Pointer[error]
	warning   rate.Sometimes
	// stopListening is nil until startListening.
	stopListening func()
}

func newStartWait(config MemberConfig) *startWait {
	w := &startWait{config: config, startTime: time.Now(), warning: rate.Sometimes{Interval: commitTimeout}}
	w.cause.Store(new(errors.New("this controller is starting")))
	return w
}

func (w *startWait) startListening() (err error) {
	if w.stopListening == nil && w.config.ServeCause != nil {
		w.stopListening, err = w.config.ServeCause(func() error { return *w.cause.Load() })
	}
	return err
}

// isOrdinaryStart is true while callers are left in the kernel's backlog, which spares them a backoff.
func (w *startWait) isOrdinaryStart() bool {
	return w.stopListening == nil && time.Since(w.startTime) < peerTimeout
}

// reportCause is serveCause with a warning in the log.
func (w *startWait) reportCause(cause error) error {
	if !w.isOrdinaryStart() {
		w.warning.Do(func() { w.config.Logger.Warn("this controller does not vote yet", "cause", cause) })
	}
	return w.serveCause(cause)
}

// serveCause answers callers with cause.
func (w *startWait) serveCause(cause error) error {
	if w.isOrdinaryStart() {
		return nil
	}
	w.cause.Store(&cause)
	return w.startListening()
}

func (w *startWait) close() {
	if w.stopListening != nil {
		w.stopListening()
	}
}
