package machine

// Blocker is why a machine may not reboot.
type Blocker uint8

// The blockers, in the order in which FindBlocker reports them.
const (
	None Blocker = iota
	NotCordoned
	HasVMs
	HasUnfencedVM
	Disconnected
	ConfirmedInEarlierTerm
	HasInstance
	HasExitingVMM
	HasDomain
	OutcomeUnacknowledged
	WithheldByWave
	EarlierPatchOpen
	AwaitsOtherPermit
	HasOtherHost
	HoldsSegmentQuorum
	HoldsControllerQuorum
	StoreRequired
	ControllerRequired
	// The remaining ones say only that the current boot has no permit, or that its agent has not stored it.
	ReturningToService
	RebootedDuringHook
	NotIssuedYet
	NeedsPermit
	LacksReleaseMark
)

// ConcernsGuests reports whether a VM may still depend on the host.
func (b Blocker) ConcernsGuests() bool { return b != None && b <= OutcomeUnacknowledged }

// AllowsPermit reports whether a permit may be issued.
func (b Blocker) AllowsPermit() bool { return b == None || b >= ReturningToService }

// Facts are all that decides whether the machine of a host may reboot.
type Facts struct {
	IsCordoned, IsConnected            bool
	IsConfirmedDown, IsConfirmedInTerm bool

	// HasVMs counts both sides of an open attempt, and the target of a start.
	HasVMs bool
	// HasUnfencedVM is set if a VM has left, and no other host holds its disks.
	HasUnfencedVM bool
	// These three are from the host's own reports.
	HasInstance, HasExitingVMM, HasUnacknowledgedOutcome bool
	// HasDomain is set if its libvirt may run a domain, with or without a VM.
	HasDomain bool

	// IsInWave includes drains.
	IsInWave bool
	Wave     WaveFacts
	Permit   State
	// AwaitsOtherPermit is set if the host has appeared during the patch of another, which may be the same machine.
	AwaitsOtherPermit bool
	// HasOtherHost is set if the host's machine may run another agent, or its guests.
	HasOtherHost bool
	// LacksReleaseMark is set until the host's agent knows that it may reboot.
	LacksReleaseMark bool

	// HasNodes is set if the machine has a store node or a controller.
	HasNodes bool
	// AreNodesDisconnected is set if all of them have had the time to connect, and none has.
	AreNodesDisconnected bool
	// HoldsSegmentQuorum is set if a segment has no quorum without the machine, however healthy the others are.
	HoldsSegmentQuorum bool
	// IsStoreRequired is set if a segment has no quorum without the machine and the nodes that count as down.
	IsStoreRequired bool
	Controllers     ControllerCounts
}

// WaveFacts describe a host's position in a wave with a policy.
type WaveFacts struct {
	// AwaitsPatch is set from the start of its drain until the start of its patch.
	AwaitsPatch bool
	// IsWithheld is set while its wave starts no patch.
	IsWithheld bool
	// IsChecking is set during its health check.
	IsChecking bool
}

// ControllerCounts describe the controllers' quorum.
type ControllerCounts struct {
	Total, Required, OnMachine int
	// AvailableElsewhere excludes those that are unhealthy or count as down.
	AvailableElsewhere int
}

// FindBlocker returns None if the machine may reboot. Every answer about a host's safety comes from it.
//
// All machines for which it has returned None can stop together. A machine that shares a quorum needs
// a permit, under which its nodes count as down in the facts of every other machine.
func FindBlocker(facts Facts) Blocker {
	permit, controllers := facts.Permit, facts.Controllers
	mayRun := !facts.IsConfirmedDown || !facts.AreNodesDisconnected
	stopsController := mayRun && controllers.OnMachine > 0
	isPatched := facts.Wave.IsChecking || permit.IsHeldByWave && !permit.MayBePatching()
	for blocker, applies := range [...]bool{
		NotCordoned:            !facts.IsCordoned,
		HasVMs:                 facts.HasVMs,
		HasUnfencedVM:          facts.HasUnfencedVM,
		Disconnected:           !facts.IsConnected && !facts.IsConfirmedDown,
		ConfirmedInEarlierTerm: !facts.IsConnected && !facts.IsConfirmedInTerm,
		HasInstance:            facts.HasInstance,
		HasExitingVMM:          facts.HasExitingVMM,
		HasDomain:              facts.HasDomain,
		OutcomeUnacknowledged:  facts.HasUnacknowledgedOutcome,
		WithheldByWave:         facts.Wave.AwaitsPatch && facts.Wave.IsWithheld,
		EarlierPatchOpen:       facts.Wave.AwaitsPatch && permit.BlocksPatch(),
		AwaitsOtherPermit:      facts.AwaitsOtherPermit,
		HasOtherHost:           facts.HasOtherHost,
		HoldsSegmentQuorum:     mayRun && facts.HoldsSegmentQuorum,
		HoldsControllerQuorum:  stopsController && controllers.Total-controllers.OnMachine < controllers.Required,
		StoreRequired:          mayRun && facts.IsStoreRequired,
		ControllerRequired:     stopsController && controllers.AvailableElsewhere < controllers.Required,
		ReturningToService:     isPatched && !permit.IsRebootPending,
		RebootedDuringHook:     !permit.IsBootReleased && permit.HasOpenHook(),
		NotIssuedYet:           !permit.IsBootReleased && facts.IsInWave,
		NeedsPermit:            !permit.IsBootReleased && facts.HasNodes,
		LacksReleaseMark:       facts.LacksReleaseMark,
	} {
		if applies {
			return Blocker(blocker)
		}
	}
	return None
}
