package vmm

import "context"

// SelfPausingOutgoing is an Outgoing whose VMM pauses the guest by itself once
// little memory is dirty, at any time from the first SendRound on. The agent must
// therefore have permission to pause before that round. It still calls
// Instance.Pause; without that call, Close lets the guest run again.
//
// From the pause on, the VMM sends its last state without waiting for SendFinal,
// so the sink is called from another goroutine. It must return once the context
// of StartOutgoing has ended.
type SelfPausingOutgoing interface {
	Outgoing
	// Paused is closed when the VMM has stopped the vCPUs and the queues.
	Paused() <-chan struct{}
	// RaisePauseThreshold lets the VMM pause with more dirty memory. Called before
	// each round, it leads to the pause.
	RaisePauseThreshold(ctx context.Context) error
}
