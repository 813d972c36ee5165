package network

import (
	"context"
	"errors"
	"log/slog"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/processors"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

const (
	sampleInterval = 10 * time.Millisecond
	// Forwarding ends after quietTime without a frame for the guest, and at the latest
	// maxForwardingTime after the source has heard that the guest runs.
	quietTime         = 200 * time.Millisecond
	maxForwardingTime = 5 * time.Second
	// maxPinnedTime is how long senders on the source's own bridge take the detour.
	maxPinnedTime = time.Second
)

// Forwarder is the source's side of one attempt, from before pre-copy until the
// network has followed the guest. It is safe for concurrent use.
type Forwarder struct {
	AttemptID          uint64
	capture            *capture
	peer               *connection
	logger             *slog.Logger
	countRefusedFrames func() uint64

	// Each context ends when its event has happened.
	guestStopped, guestMoved, cancelled      context.Context
	markGuestStopped, markGuestMoved, cancel context.CancelFunc
	// ended is closed once counts is set and the mirrors are gone.
	ended  chan struct{}
	counts Counts
	// isVerified is true if every NIC's network was proven to work on the destination. isMisrouted is set with counts.
	isVerified, isMisrouted bool
}

func (i *instance) startForwarder(ctx context.Context, command *nodepb.StartAttempt) (f *Forwarder, err error) {
	f = &Forwarder{AttemptID: command.Assignment.AttemptId, logger: i.logger, countRefusedFrames: newRefusedFrameCounter(i.nics), ended: make(chan struct{})}
	if f.peer, err = dialReceiver(ctx, i.driver.config.Transport, command); err != nil {
		return nil, err
	}
	if f.capture, err = startCapture(i.nics, i.logger); err != nil {
		return nil, errors.Join(err, f.peer.Close())
	}
	f.guestStopped, f.markGuestStopped = context.WithCancel(context.Background())
	f.guestMoved, f.markGuestMoved = context.WithCancel(context.Background())
	f.cancelled, f.cancel = context.WithCancel(i.ctx)
	context.AfterFunc(f.cancelled, func() { f.peer.Close() })
	go f.run()
	return f, nil
}

func dialReceiver(ctx context.Context, dialer *transport.Transport, command *nodepb.StartAttempt) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	conn, err := dialer.WithProtocols(Protocol.ListNames()).Dial(ctx, command.DestinationAddress, pki.RoleHost, command.Destination)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	peer, err := exchangePreambles(conn, Protocol, peerTimeout)
	if err == nil {
		err = peer.sendMessage(messageOpen, openRequest{VMID: command.Assignment.Spec.Id, AttemptID: command.Assignment.AttemptId})
	}
	if err == nil {
		err = errors.Join(peer.receiveMessage(messageOpen, &struct{}{}), conn.SetDeadline(time.Time{}))
	}
	if err != nil {
		conn.Close()
	}
	return peer, err
}

func (f *Forwarder) run() {
	defer close(f.ended)
	defer f.capture.close()
	defer f.cancel()
	defer processors.Reserve()() // Frames must not wait behind disk requests.
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for f.guestStopped.Err() == nil {
		select {
		case <-ticker.C:
			f.capture.sampleTaps(false)
		case <-f.guestStopped.Done():
		case <-f.cancelled.Done():
			return
		}
	}
	f.capture.sampleTaps(true)
	sentCount, err := f.sendUntilFollowed(ticker.C)
	if err == nil {
		err = errors.Join(f.peer.sendMessage(messageEnd, struct{}{}), f.peer.receiveMessage(messageEnd, &f.counts))
	}
	if err == nil {
		err = f.peer.receiveMessage(messageMisrouting, &f.isMisrouted)
	}
	if err != nil {
		// A rollback still needs the mirrors.
		select {
		case <-f.guestMoved.Done():
		case <-f.cancelled.Done():
		}
		unsentCount, _ := f.capture.sendFrames(f.peer)
		if f.counts = (Counts{DroppedCount: sentCount + unsentCount}); f.guestMoved.Err() != nil {
			f.logger.Warn("the destination has not confirmed the forwarded frames", "frame_count", f.counts.DroppedCount, "error", err)
		}
	}
	f.counts.DroppedCount += f.capture.countDroppedFrames()
}

func (f *Forwarder) sendUntilFollowed(ticks <-chan time.Time) (totalCount uint64, err error) {
	for moveTime := time.Now(); ; {
		hasMoved := f.guestMoved.Err() != nil
		if !hasMoved {
			moveTime = time.Now()
		}
		isLast := hasMoved && (f.capture.hasNetworkFollowed(quietTime) || time.Since(moveTime) >= maxForwardingTime)
		if isLast {
			f.capture.unpinAddresses()
		}
		sentCount, err := f.capture.sendFrames(f.peer)
		if totalCount += sentCount; err != nil || isLast {
			return totalCount, err
		}
		select {
		case <-f.capture.hasFrames:
		case <-ticks:
		case <-f.cancelled.Done():
			return totalCount, f.cancelled.Err()
		}
	}
}

// Finish follows a completed attempt, and returns once forwarding has ended.
func (f *Forwarder) Finish() Counts {
	f.markGuestMoved()
	defer time.AfterFunc(maxForwardingTime+peerTimeout, f.cancel).Stop()
	f.Wait()
	return f.counts
}

// GetNetworkState follows Finish, and returns what is known about the guest's networks on the destination.
func (f *Forwarder) GetNetworkState() apiv1.NetworkState {
	switch {
	case f.isMisrouted:
		return stateBroken
	case f.isVerified:
		return stateVerified
	}
	return stateUnverified
}

// Cancel follows any other attempt, and does not wait.
func (f *Forwarder) Cancel() Counts {
	f.cancel()
	return Counts{DroppedCount: f.countRefusedFrames()}
}

// Wait returns once the Forwarder no longer needs the guest's taps.
func (f *Forwarder) Wait() { <-f.ended }
