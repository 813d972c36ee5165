package segments

import (
	"fmt"
	"slices"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// Only the controller witnesses promises, and a backup lacks the later ones. A voter that has
// restarted since may have been rolled back past its acceptance of a successor, which
// then only one other voter knows. Until a group's voters are checked, an election therefore needs all three.

// checkRestoredBoot takes the position of an admitted Hello, before it replaces the recorded one.
func (s *Store) checkRestoredBoot(position *nodepb.StorePosition) {
	s.edit().HasUnwitnessedBoot, s.edit().IsPositionRestored = s.HasUnwitnessedBoot || s.IsPositionRestored && !isSameBoot(position, s.Position), false
}

func isSameBoot(a, b *nodepb.StorePosition) bool {
	return a.GetBootId() == b.GetBootId() && a.GetBootCount() == b.GetBootCount()
}

// checkVoters notes that no earlier leader has had a successor of the group's version chosen.
func (g *group) checkVoters() {
	isIdle := func(r *replica) bool { return r.isVoting() && !r.hasAcceptance && r.store.AwaitedIncarnation == 0 }
	g.hasCheckedVoters = g.hasCheckedVoters || g.countVoters(isIdle) == vdisk.ReplicaCount
}

// findAwaitedAcceptor returns a voter without whose promise the election cannot propose, or nil.
func (g *group) findAwaitedAcceptor() *replica {
	e := g.election
	if e == nil || e.isProposed || g.hasCheckedVoters {
		return nil
	}
	hasPromised := func(r *replica) bool { return e.replySlots&(1<<r.index) != 0 }
	if g.countVoters(func(r *replica) bool { return hasPromised(r) && r.store.HasUnwitnessedBoot }) == 0 {
		return nil
	}
	for slot := range g.getVoters() {
		r := &g.replicas[slot]
		mayAnswer := r.isCurrent() || !r.store.isPresent() && !slices.Contains(r.store.AbandonedIncarnations, r.getMember().Incarnation)
		if !hasPromised(r) && mayAnswer && !r.isDeleted() {
			return r
		}
	}
	return nil
}

// describeAcceptorWait returns "" unless the group's election waits for an absent voter.
func (g *group) describeAcceptorWait() string {
	r := g.findAwaitedAcceptor()
	if r == nil || r.isCurrent() {
		return ""
	}
	return fmt.Sprintf("since the restore of the controllers only %s may know the segment's next configuration; start that node or, if its data is gone, run `store abandon %[1]s`", r.store.Name)
}

// endUnwitnessedBoot trusts the promises of s again once all of its groups are checked.
func (m *Manager) endUnwitnessedBoot(s *Store) {
	if s.HasUnwitnessedBoot && !slices.ContainsFunc(s.replicas, func(r *replica) bool { return !r.group.hasCheckedVoters }) {
		s.edit().HasUnwitnessedBoot = false
	}
}
