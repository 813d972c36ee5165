package vmm

import "context"

// SuspendFirst is an Instance whose queues the agent may suspend by itself. That
// saves the pause the VMM's exchange with each back end.
type SuspendFirst interface {
	// SuspendAndPause is Pause without a drain. It first calls suspend, after which
	// no back end may access guest memory or accept a start until Resume.
	SuspendAndPause(ctx context.Context, suspend func()) error
}
