package migration

import (
	"time"

	"drainless/internal/handoff"
)

const (
	// minCommitRepeatDelay leaves the loss probes time to repair a single loss.
	minCommitRepeatDelay     = 25 * time.Millisecond
	commitRepeatRoundTrips   = 3
	standbyKeepaliveInterval = idleTimeout / 3
)

// scheduleCommitRepetition repeats commit on the standby connection if its answer is late. A loss before Commit costs only a
// rollback, but once TCP has lost a retransmission too, it sends nothing for 200 ms. See journal/decisions/lost-packets.md.
func (s *stream) scheduleCommitRepetition(commit *handoff.Message) {
	s.isCommitUnanswered.Store(true)
	repeatCommit := func() {
		if s.isCommitUnanswered.Load() {
			select {
			case s.commitRepetitions <- commit:
			default: // One is waiting already.
			}
		}
	}
	time.AfterFunc(max(minCommitRepeatDelay, commitRepeatRoundTrips*time.Duration(s.roundTrip.Load())), func() {
		if s.endpoint.config.Pauses.IsStormOpen() {
			// The other pauses are late too, for lack of CPU time, which a repetition also takes.
			time.AfterFunc(stormProbeInterval+minProbeInterval-minCommitRepeatDelay, repeatCommit)
		} else {
			repeatCommit()
		}
	})
}

// keepStandby holds a second connection to destination until s is closed. Without one, the Machine's own repetition remains.
func (s *stream) keepStandby(destination *handoff.Peer) {
	standby, err := s.endpoint.dialStream(s.openCtx, s.endpoint.config.Transport, destination, peerTimeout)
	if err == nil {
		s.serveStandby(standby)
	}
}

func (s *stream) serveStandby(standby *stream) {
	defer standby.close()
	for err := error(nil); err == nil; {
		select {
		case <-s.openCtx.Done():
			return
		case commit := <-s.commitRepetitions:
			s.endpoint.waitForPhase(commit.AttemptId, PhaseReplay)
			_ = standby.exchangeMessage(commit)
			return
		case <-time.After(standbyKeepaliveInterval):
			err = standby.writeFrame(frameSync, true)
		}
	}
}

// exchangeMessage sends message and processes its answers, on a stream without an attempt of its own.
func (s *stream) exchangeMessage(message *handoff.Message) error {
	if err := s.sendMessage(message); err != nil {
		return err
	}
	return s.readFrames(answerTimeout)
}
