package machine

import "cmp"

// State is that of one reboot permit. The zero value is no permit.
//
// A host that reboots during its patch may have crashed, and then has the patch's reboot ahead.
// So a boot counts as that reboot only if it has begun after the patch has ended.
type State struct {
	// BootID is the holder's last reported boot.
	BootID      uint64
	IssueUnixNs int64
	// IsBootReleased is set if BootID was reported safe.
	IsBootReleased bool
	// IsHeldByWave is set until the holder leaves the wave that has issued the permit.
	IsHeldByWave bool
	// SkipsReboot is set if the last patch orders no reboot.
	SkipsReboot bool
	// AwaitsAcknowledgement is set while an operator's tool may patch the machine without a claim.
	AwaitsAcknowledgement bool
	// HookClaimID and HookRunner identify a hook that is not known to have ended.
	HookClaimID uint64
	HookRunner  string
	// IsRebootPending is set if BootID must end before the holder takes a VM. The remaining fields depend on it.
	IsRebootPending bool
	// IsSecondReboot is set if BootID has begun during the patch.
	IsSecondReboot bool
	// MayHaveOrderedReboot is set once the patch has ended. No other patch may start in BootID.
	MayHaveOrderedReboot bool
	// HookEndUnixNs is not zero if only a boot that begins later counts.
	HookEndUnixNs int64
	// IsPendingBootConfirmed is set if the holder was connected in BootID at or after HookEndUnixNs.
	IsPendingBootConfirmed bool
}

// IsOpen reports whether the machine may stop at any time.
func (s State) IsOpen() bool {
	return s.IsBootReleased || s.IsHeldByWave || s.IsRebootPending || s.MayBePatching()
}

// HasOpenHook reports whether a hook has claimed the permit and is not known to have ended.
func (s State) HasOpenHook() bool { return s.HookClaimID != 0 }

// MayBePatching reports whether a patch may be running, which no reboot or power-off ends.
func (s State) MayBePatching() bool { return s.HasOpenHook() || s.AwaitsAcknowledgement }

// IsRebootExpected reports whether a patch may still reboot the machine, so that it may get no VM.
func (s State) IsRebootExpected() bool { return s.MayBePatching() || s.IsRebootPending }

// BlocksPatch reports whether an earlier patch has not ended, so that no other may start.
func (s State) BlocksPatch() bool {
	return s.HasOpenHook() || s.MayHaveOrderedReboot || s.AwaitsAcknowledgement && !s.IsHeldByWave
}

// Event is a change of a permit.
type Event interface{ applyTo(*State) }

// Apply returns state after event. A permit that has ended is the zero State.
func Apply(state State, event Event) State {
	if event.applyTo(&state); !state.IsRebootPending {
		state.clearPatchEnd()
	}
	if !state.IsOpen() {
		return State{}
	}
	return state
}

func (s *State) clearPatchEnd() {
	s.IsSecondReboot, s.MayHaveOrderedReboot, s.HookEndUnixNs, s.IsPendingBootConfirmed = false, false, 0, false
}

func (s *State) markSecondReboot() {
	s.IsBootReleased, s.IsRebootPending, s.IsSecondReboot = true, true, true
}

// Issued reports a boot safe, for a drain or a wave.
type Issued struct {
	BootID                                       uint64
	UnixNs                                       int64
	IsForWave, SkipsReboot, NeedsAcknowledgement bool
}

func (e Issued) applyTo(s *State) {
	s.BootID, s.IssueUnixNs, s.IsBootReleased = e.BootID, e.UnixNs, true
	if e.IsForWave {
		s.clearPatchEnd()
		s.IsHeldByWave, s.SkipsReboot, s.AwaitsAcknowledgement = true, e.SkipsReboot, e.NeedsAcknowledgement
		s.IsRebootPending = s.IsRebootPending || !e.SkipsReboot && e.BootID != 0
	}
}

// Claimed starts a hook. A reboot before it does not count.
type Claimed struct {
	ClaimID uint64
	Runner  string
	UnixNs  int64
}

func (e Claimed) applyTo(s *State) {
	Issued{BootID: s.BootID, UnixNs: e.UnixNs, IsForWave: true, SkipsReboot: s.SkipsReboot}.applyTo(s)
	s.HookClaimID, s.HookRunner = e.ClaimID, e.Runner
}

// PatchEnded is the end of a hook, or an acknowledgement.
type PatchEnded struct {
	BootID                                       uint64
	UnixNs                                       int64
	IsConnected, HasFailed, MayHaveOrderedReboot bool
	// IsRebootCancelled is an operator's statement that no reboot follows.
	IsRebootCancelled bool
}

func (e PatchEnded) applyTo(s *State) {
	// A failure that ends a health check says nothing about the reboot that the patch has ordered.
	isHealthCheck := s.IsHeldByWave && s.MayHaveOrderedReboot
	s.HookClaimID, s.HookRunner, s.AwaitsAcknowledgement = 0, "", false
	switch {
	case e.IsRebootCancelled:
		s.IsRebootPending = false
	case s.SkipsReboot:
	case e.MayHaveOrderedReboot:
		if !s.IsRebootPending {
			s.BootID = e.BootID
			s.markSecondReboot()
		}
		if s.IssueUnixNs == 0 {
			s.IssueUnixNs = e.UnixNs
		}
		s.MayHaveOrderedReboot, s.HookEndUnixNs, s.IsPendingBootConfirmed = true, e.UnixNs, e.IsConnected
	case !e.HasFailed:
		s.IsRebootPending = s.IsRebootPending && !s.IsSecondReboot
		s.clearPatchEnd()
		s.MayHaveOrderedReboot = true
	case !isHealthCheck:
		s.MayHaveOrderedReboot, s.HookEndUnixNs, s.IsPendingBootConfirmed = false, 0, false
	}
}

// Adopted adds the permit that the holder has kept from other records. Either one may be the later, so neither ends a wait of the other.
type Adopted struct{ Marked State }

func (e Adopted) applyTo(s *State) {
	marked, recorded := Apply(e.Marked, LeftWave{}), *s
	if !marked.IsOpen() {
		return
	}
	*s = marked
	s.IsHeldByWave, s.IsBootReleased = recorded.IsHeldByWave, s.IsBootReleased || recorded.IsBootReleased
	// A claim replaces the wait for an acknowledgement.
	s.AwaitsAcknowledgement = !s.HasOpenHook() && (s.AwaitsAcknowledgement || recorded.AwaitsAcknowledgement)
	if !s.HasOpenHook() {
		s.HookClaimID, s.HookRunner = recorded.HookClaimID, recorded.HookRunner
	}
	s.IsRebootPending, s.MayHaveOrderedReboot = s.IsRebootPending || recorded.IsRebootPending, s.MayHaveOrderedReboot || recorded.MayHaveOrderedReboot
	s.SkipsReboot, s.HookEndUnixNs = s.SkipsReboot && (recorded.SkipsReboot || !recorded.IsOpen()), max(s.HookEndUnixNs, recorded.HookEndUnixNs)
}

// Booted is a connection of the holder.
type Booted struct {
	BootID uint64
	// KernelStartUnixNs is zero if it is unknown.
	KernelStartUnixNs int64
}

func (e Booted) applyTo(s *State) {
	if e.BootID != s.BootID {
		beganAfterHook := s.HookEndUnixNs == 0 || s.IsPendingBootConfirmed
		// A kernel that is older than the permit does not date the boot: only the runtime directory is new.
		if e.KernelStartUnixNs != 0 && e.KernelStartUnixNs >= s.IssueUnixNs {
			beganAfterHook = e.KernelStartUnixNs >= s.HookEndUnixNs
		}
		// A host that awaits its patch stays safe in its next boot.
		s.BootID, s.IsBootReleased, s.IsRebootPending = e.BootID, s.IsHeldByWave && s.AwaitsAcknowledgement, false
		if !beganAfterHook {
			s.markSecondReboot()
		}
	}
	s.IsPendingBootConfirmed = s.HookEndUnixNs != 0
}

// Replaced says that the machine of the disconnected holder runs a kernel with this start, under another name.
type Replaced struct {
	KernelStartUnixNs     int64
	IsHolderConfirmedDown bool
}

func (e Replaced) applyTo(s *State) {
	hasRebooted := e.KernelStartUnixNs >= max(s.IssueUnixNs, s.HookEndUnixNs, 1) || e.IsHolderConfirmedDown && !s.IsRebootPending
	if hasRebooted && !s.MayBePatching() {
		*s = State{}
	}
}

// Rejoined says that a late acknowledgement has returned the holder to its wave, for its health check.
type Rejoined struct {
	BootID uint64
	UnixNs int64
}

func (e Rejoined) applyTo(s *State) {
	s.BootID, s.IssueUnixNs, s.IsHeldByWave = e.BootID, cmp.Or(s.IssueUnixNs, e.UnixNs), true
}

// LeftWave says that the holder has failed or was skipped.
type LeftWave struct{}

func (LeftWave) applyTo(s *State) {
	s.IsHeldByWave, s.AwaitsAcknowledgement = false, s.AwaitsAcknowledgement && !s.SkipsReboot
}

// Returned says that the holder has passed its health check.
type Returned struct{ StaysCordoned bool }

func (e Returned) applyTo(s *State) {
	// An operator's drain may have reported this boot safe.
	*s = State{BootID: s.BootID, IssueUnixNs: s.IssueUnixNs, IsBootReleased: s.IsBootReleased && e.StaysCordoned}
}

// Uncordoned is an operator's statement that the machine does not reboot, or the removal of its holder.
type Uncordoned struct{}

func (Uncordoned) applyTo(s *State) { *s = State{} }
