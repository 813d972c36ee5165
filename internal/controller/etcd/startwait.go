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
	// stopListening is nil until listenToNodes.
	stopListening func()
}

func newStartWait(config MemberConfig) *startWait {
	w := &startWait{config: config, startTime: time.Now(), warning: rate.Sometimes{Interval: commitTimeout}}
	w.cause.Store(new(errors.New("this controller is starting")))
	return w
}

func (w *startWait) listenToNodes() (err error) {
	if w.stopListening == nil && w.config.ListenToNodes != nil {
		w.stopListening, err = w.config.ListenToNodes(func() error { return *w.cause.Load() })
	}
	return err
}

// reportCause leaves callers in the kernel's backlog during an ordinary start, which spares them a backoff.
func (w *startWait) reportCause(cause error) error {
	if w.stopListening == nil && time.Since(w.startTime) < peerTimeout {
		return nil
	}
	w.cause.Store(&cause)
	w.warning.Do(func() { w.config.Logger.Warn("this controller does not vote yet", "cause", cause) })
	return w.listenToNodes()
}

func (w *startWait) close() {
	if w.stopListening != nil {
		w.stopListening()
	}
}
