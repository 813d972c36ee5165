package lifecycle

import "drainless/internal/controller/record"

// Intent is what operators have requested of a VM.
type Intent struct {
	HasStop, HasStart, HasMove, HasAutoRestart bool
}

// GetIntent returns the requests in vm.
func GetIntent(vm *record.Vm) Intent {
	return Intent{HasStop: vm.Stop != nil, HasStart: vm.Start != nil, HasMove: vm.Move != nil, HasAutoRestart: vm.AutoRestart}
}

// OwnerState is what is known of the instance that has the right to run a VM.
type OwnerState uint8

// The values of OwnerState. From OwnerUnconfirmed on, an instance may exist.
const (
	// OwnerStopped means that no instance has started, or that the last one has ended as intended.
	OwnerStopped OwnerState = iota
	// OwnerLost means that the last instance has ended without a request.
	OwnerLost
	// OwnerUndecided means that the record has no instance, and a host that reports one has yet to show its grant.
	OwnerUndecided
	// OwnerUnconfirmed means that the owner is disconnected, or does not report a running instance.
	OwnerUnconfirmed
	// OwnerSending means that the instance runs, and is the source of a handoff.
	OwnerSending
	// OwnerRunning means that the instance runs, and is not the source of a handoff.
	OwnerRunning
)

// Facts is what the records and the hosts say about a VM.
type Facts struct {
	Owner          OwnerState
	HasOpenAttempt bool
	// MayLackStop is set while the record may be older than an operator's stop.
	MayLackStop bool
}

// Action is the next step for a VM.
type Action uint8

// The values of Action. CompleteStart, DropMove and RequestRestart change the Intent, so Plan follows them again.
const (
	// AwaitReport leaves the VM to its open attempt, to its hosts or to an operator.
	AwaitReport Action = iota
	// CompleteStart ends the start request, since the VM runs.
	CompleteStart
	// DropMove ends a move request that can no longer succeed.
	DropMove
	// RequestRestart adds a start request for a lost VM.
	RequestRestart
	// AdvanceStop, AdvanceStart and AdvanceMove run one step of that request.
	AdvanceStop
	AdvanceStart
	AdvanceMove
	// OfferToWave lets a drain or a wave move the VM.
	OfferToWave
)

// Plan selects the one operation that may proceed.
func Plan(intent Intent, facts Facts) Action {
	isActive := facts.Owner >= OwnerUnconfirmed
	switch {
	case intent.HasStart && facts.Owner >= OwnerSending:
		return CompleteStart
	case intent.HasMove && !facts.HasOpenAttempt && (!isActive || intent.HasStop):
		return DropMove
	case facts.Owner == OwnerUndecided:
		return AwaitReport
	case intent.HasStop:
		return AdvanceStop
	case facts.HasOpenAttempt:
		return AwaitReport
	case intent.HasStart && !isActive:
		return AdvanceStart
	case facts.Owner == OwnerLost && intent.HasAutoRestart && !facts.MayLackStop:
		return RequestRestart
	case facts.Owner != OwnerRunning:
		return AwaitReport
	case intent.HasMove:
		return AdvanceMove
	}
	return OfferToWave
}
