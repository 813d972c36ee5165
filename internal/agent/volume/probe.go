package volume

import (
	"context"
	"errors"
	"fmt"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/pool"
	"drainless/internal/virtio/blk"
)

const (
	// redialTimeout is how long an operation waits for links that are down. A link
	// is down until its next dial, up to 250 ms after the store node has returned.
	redialTimeout = time.Second
	// linkCheckInterval is the time between two tries within redialTimeout.
	linkCheckInterval = 50 * time.Millisecond
	// maxProbeAge is how long a probe stays valid for ConfirmQuorum, whose echoes are thus at most 1 s old.
	maxProbeAge = time.Second - client.MaxSharedEchoAge
	// probeRefreshAge is the age of the echo from which ConfirmQuorum starts the next probe.
	probeRefreshAge = maxProbeAge / 3
)

// shouldAwaitRedial reports whether to repeat an operation that has failed with err after elapsed.
func shouldAwaitRedial(err error, elapsed time.Duration) bool {
	return errors.Is(err, client.ErrUnreachable) && elapsed < redialTimeout
}

// runWithRedial repeats start while its links may be about to return, and runs done as a callback.
func (s *Set) runWithRedial(start func(finish func(error)), done func(error)) {
	scheduler := s.config.Scheduler
	startTime := scheduler.Now()
	var finish func(error)
	finish = func(err error) {
		if shouldAwaitRedial(err, scheduler.Now().Sub(startTime)) {
			scheduler.Schedule(linkCheckInterval, func() { start(finish) })
		} else {
			s.postCallback(func() { done(err) })
		}
	}
	start(finish)
}

// ProbeQuorum exchanges full-size messages with a quorum of every segment. It
// raises no fence and waits for no storage.
func (s *Set) ProbeQuorum(done func(error)) { s.probeAll(Attachment.Probe, done) }

func (s *Set) probeAll(startProbe func(Attachment, func(error)), done func(error)) {
	runOnAll(s.listVolumes(), func(v *volume, finish func(error)) {
		s.runWithRedial(func(finishTry func(error)) { startProbe(v.attachment, finishTry) }, finish)
	}, func(err error) {
		if err == nil {
			s.lastProbeTime = s.config.Scheduler.Now()
		}
		done(err)
	})
}

// ConfirmQuorum is ProbeQuorum, unless one has succeeded within maxProbeAge. Unlike
// CheckQuorum it is not satisfied by a silent link, which counts as up for several seconds.
// It renews the echo before that expires, so frequent calls wait only for a very slow link.
func (s *Set) ConfirmQuorum(done func(error)) {
	age := s.config.Scheduler.Now().Sub(s.lastProbeTime)
	if age < maxProbeAge {
		done(nil)
	} else {
		s.probeWaiters = append(s.probeWaiters, done)
	}
	if age < probeRefreshAge || s.isProbing {
		return
	}
	s.isProbing = true
	s.probeAll(Attachment.RenewProbe, func(err error) {
		waiters := s.probeWaiters
		s.isProbing, s.probeWaiters = false, nil
		for _, waiter := range waiters {
			waiter(err)
		}
	})
}

// ProbeSegments is Set.ProbeQuorum for the segments of one disk that is not attached.
func ProbeSegments(ctx context.Context, storePool *pool.Pool, tokens [][]byte) error {
	for startTime := time.Now(); ; time.Sleep(linkCheckInterval) {
		result := make(chan error, 1)
		if err := storePool.ProbeSegments(tokens, func(err error) { result <- err }); err != nil {
			return err
		}
		select {
		case err := <-result:
			if !shouldAwaitRedial(err, time.Since(startTime)) {
				return err
			}
		case <-ctx.Done():
			return fmt.Errorf("probe the store: %w", ctx.Err())
		}
	}
}

// ServeDetachedDisk offers a device that a front end can configure, but never start.
func (d *Directory) ServeDetachedDisk(spec *apiv1.DiskSpec) (socketPath string, err error) {
	device, err := blk.New(blk.Config{
		SizeBytes:  spec.SizeBytes,
		QueueCount: int(spec.QueueCount),
		QueueSize:  getQueueSize(spec),
		Log:        make([]byte, blk.GetLogBytes(int(spec.QueueCount), blk.MaxQueueSize)),
		Storage:    detachedStorage{},
	})
	if err != nil {
		return "", err
	}
	return d.ServeDevice(0, device)
}

type detachedStorage struct{}

func (detachedStorage) Start(vdisk.StartMode, vdisk.Completer) (vdisk.Session, error) {
	return nil, ErrStartForbidden
}
