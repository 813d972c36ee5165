package vmm

// SelfPausingOutgoing is an Outgoing whose VMM pauses the guest by itself once
// little memory is dirty, at any time from the first SendRound on. The agent must
// therefore have permission to pause before that round. It still calls
// Instance.Pause; without that call, Close lets the guest run again.
type SelfPausingOutgoing interface {
	Outgoing
	// Paused is closed when the VMM has stopped the vCPUs and the queues.
	Paused() <-chan struct{}
}
