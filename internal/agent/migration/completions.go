package migration

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"drainless/internal/handoff"
)

// maxUrgentCompletionBytes is the largest frameCompletions that does not yield to other VMs' pauses.
const maxUrgentCompletionBytes = 128 << 10

// ForwardCompletions is the work that sends the outcomes of the carried requests. It
// follows the end of the attempt, so nothing of it stands ahead of State or Commit.
func (t *Transfer) ForwardCompletions(ctx context.Context) error {
	t.mutex.Lock()
	forwarder := t.forwarder
	t.mutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if forwarder == nil {
		return nil
	}
	t.link.BeginCompletions(cancel)
	return forwarder.Run(ctx, func(completions *handoff.Completions) error {
		completions.AttemptId = t.attemptID
		return t.link.SendCompletions(completions)
	})
}

func (l *outgoingLink) BeginCompletions(onClose func()) {
	context.AfterFunc(l.openCtx, onClose)
}

func (l *outgoingLink) SendCompletions(completions *handoff.Completions) error {
	if proto.Size(completions) > maxUrgentCompletionBytes {
		l.endpoint.config.Pauses.WaitForPauses()
	}
	payload, err := proto.Marshal(completions)
	if err != nil {
		return err
	}
	return l.writeFrame(frameCompletions, true, payload)
}

func (s *stream) acceptCompletions(payload []byte) error {
	completions := &handoff.Completions{}
	if err := proto.Unmarshal(payload, completions); err != nil {
		return fmt.Errorf("decode completions: %w", err)
	}
	if completions.AttemptId != s.key.attemptID {
		return fmt.Errorf("completions of attempt %016x on the stream of attempt %016x", completions.AttemptId, s.key.attemptID)
	}
	if s.incoming != nil {
		s.incoming.AcceptCompletions(completions)
	}
	return nil
}

// finishExchange follows Acknowledge. An attempt's own stream stays open until the disks
// are held, and its end tells the source to stop forwarding.
func (s *stream) finishExchange() error {
	if s.incoming == nil {
		return errExchangeFinished
	}
	s.updateVM(func(*handoff.Machine) { s.incoming.NotifyForwardingEnded(func() { go s.close() }) })
	return nil
}
