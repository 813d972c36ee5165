package segments

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// damageState is what a member has reported of the blocks that it has no intact copy of.
type damageState struct {
	damagedBlockCount uint64
	hasSearchedVoters bool
	awaitedVoters     uint32
	// Both are values of nodepb.FormerReplicaSet.Id.
	searchedFormerSetID, sentFormerSetID uint64
}

func (d *damageState) applyDamageReport(report *nodepb.SegmentReport) {
	d.damagedBlockCount, d.hasSearchedVoters, d.searchedFormerSetID = report.DamagedBlockCount, report.HasSearchedVoters, report.SearchedFormerSetId
	if d.awaitedVoters = report.AwaitedVoters; d.damagedBlockCount == 0 {
		d.sentFormerSetID = 0
	}
}

// needsVoters reports whether another voter may have the data of one of the member's damaged blocks.
func (d *damageState) needsVoters() bool { return d.damagedBlockCount > 0 && !d.hasSearchedVoters }

func (g *group) hasDamage() bool {
	return slices.ContainsFunc(g.getMembers(), func(r replica) bool { return r.damagedBlockCount > 0 })
}

// mayHaveBlockedChunk reports whether a voter has an unreadable chunk, and lacks two peers that are sure to have it readable.
func (g *group) mayHaveBlockedChunk() bool {
	return g.countVoters(func(r *replica) bool { return r.hasData() && r.hasUnreadableChunks }) > 0 &&
		g.countVoters(func(r *replica) bool { return r.hasData() && !r.hasUnreadableChunks }) < vdisk.Quorum
}

// hasUnreadableSeed reports whether a seed has found an unreadable chunk since it joined the generation, which keeps the others from copying it.
func (g *group) hasUnreadableSeed() bool {
	return g.countVoters(func(r *replica) bool {
		return g.SeedSlots&(1<<r.index) != 0 && r.isCurrent() && r.reportedVersion == g.Version && r.hasUnreadableChunks
	}) > 0
}

// describeChunkWait returns "" unless mayHaveBlockedChunk.
func (g *group) describeChunkWait() string {
	if !g.mayHaveBlockedChunk() {
		return ""
	}
	var names []string
	for _, r := range g.getVoters() {
		if r.hasUnreadableChunks {
			names = append(names, r.store.Name)
		}
	}
	return fmt.Sprintf("index pages are unreadable on %s, and their repair needs both other voters; if that cannot end, run `disk recover %s`", strings.Join(names, " and "), g.disk.Name)
}

func isSameDirectory(a, b *record.Member) bool {
	return a.GetStore() == b.GetStore() && a.GetIncarnation() == b.GetIncarnation()
}

// recordReplacedVoter adds a voter of the previous version to g.ReplacedVoters, unless it still votes or is abandoned.
func (g *group) recordReplacedVoter(s *Store, voter *record.Member) {
	isVoter := func(member *record.Member) bool { return isSameDirectory(member, voter) }
	if voter.Incarnation != 0 && !slices.ContainsFunc(g.Members, isVoter) && !slices.ContainsFunc(g.ReplacedVoters, isVoter) &&
		!slices.Contains(s.AbandonedIncarnations, voter.Incarnation) {
		edited := g.edit()
		edited.ReplacedVoters = append(edited.ReplacedVoters, voter)
	}
}

func (m *Manager) isDirectoryAbsent(member *record.Member) bool {
	s, _ := m.stores.Get(member.Store)
	return s == nil || !s.isPresent() || s.Position.GetIncarnation() != member.Incarnation
}

// listAbsentDirectories returns the voters that were replaced, or are being rebuilt in place, and whose incarnation is not connected.
// A replaced voter that is the learner counts as absent, because no member searches it until its move ends.
func (m *Manager) listAbsentDirectories(g *group) []*record.Member {
	voters := slices.DeleteFunc(slices.Clone(g.ReplacedVoters), func(voter *record.Member) bool {
		return slices.ContainsFunc(g.getVoters(), func(r replica) bool { return isSameDirectory(r.getMember(), voter) })
	})
	if leaving := &g.replicas[g.LearnerSlot]; g.Learner != nil && leaving.store == g.replicas[learnerIndex].store &&
		!isSameDirectory(leaving.getMember(), g.Learner) && !leaving.isAbandoned() {
		voters = append(voters, leaving.getMember())
	}
	return slices.DeleteFunc(voters, func(voter *record.Member) bool {
		return !m.isDirectoryAbsent(voter) && !isSameDirectory(voter, g.Learner)
	})
}

// buildFormerSet returns the data directories outside the configuration that may have data of the group.
func (m *Manager) buildFormerSet(g *group) *nodepb.FormerReplicaSet {
	names := slices.Clone(g.ReplacedStores)
	for _, former := range g.formerReplicas {
		if former.store.isPresent() {
			names = append(names, former.store.Name)
		}
	}
	absentIncarnations := map[string]uint64{}
	for _, voter := range m.listAbsentDirectories(g) {
		names, absentIncarnations[voter.Store] = append(names, voter.Store), voter.Incarnation
	}
	slices.Sort(names)
	set := &nodepb.FormerReplicaSet{DiskId: g.disk.Id, Index: g.index, ConfigurationVersion: g.Version}
	digest := xxhash.New()
	fmt.Fprintln(digest, g.Version)
	for _, name := range slices.Compact(names) {
		if s := m.GetOrAddStore(name); !g.hasMember(s) || absentIncarnations[name] != 0 {
			former := &nodepb.FormerReplica{Store: name, Incarnation: cmp.Or(absentIncarnations[name], s.Position.GetIncarnation())}
			if s.isPresent() && !g.hasMember(s) {
				former.Address = s.Address
			}
			set.Replicas = append(set.Replicas, former)
			fmt.Fprintln(digest, former.Store, former.Address, former.Incarnation)
		}
	}
	set.Id = digest.Sum64() | 1
	return set
}

// reconcileDamage names the former replicas to the members with damaged blocks, and sets g.awaitedFormerStore.
func (m *Manager) reconcileDamage(g *group) {
	if g.awaitedFormerStore = ""; !g.hasDamage() {
		return
	}
	m.announceAbandonedVoter(g)
	set := m.buildFormerSet(g)
	for index := range g.getMembers() {
		r := &g.replicas[index]
		if r.damagedBlockCount == 0 || r.searchedFormerSetID == set.Id {
			continue
		}
		for _, former := range set.Replicas {
			s := m.GetOrAddStore(former.Store)
			isReplaced := s.isPresent() && s.Position.GetIncarnation() != former.Incarnation
			if g.awaitedFormerStore == "" || former.Address == "" || isReplaced {
				g.awaitedFormerStore, g.isFormerDirectoryReplaced = former.Store, isReplaced
			}
		}
		if r.isCurrent() && r.reportedVersion == g.Version && r.sentFormerSetID != set.Id {
			r.sentFormerSetID = set.Id
			box := m.getOutbox(r.store)
			box.formerSets = append(box.formerSets, set)
		}
	}
	if len(set.Replicas) > 0 {
		m.retryGroupLater(g) // A change of a former replica's store queues no group.
	}
}

func (r *replica) isAbandoned() bool {
	return slices.Contains(r.store.AbandonedIncarnations, r.getMember().Incarnation)
}

// findUnsearchedVoter returns the only absent voter of a group that has damaged blocks and no learner, or nil.
func (g *group) findUnsearchedVoter() *replica {
	if g.Learner != nil || !g.hasDamage() || g.countVoters((*replica).isCurrent) != vdisk.Quorum {
		return nil
	}
	for slot := range g.getVoters() {
		if r := &g.replicas[slot]; !r.store.isPresent() {
			return r
		}
	}
	return nil
}

// announceAbandonedVoter names an abandoned voter to the voters with damaged blocks, which tell the host.
// It repeats that, because they forget it after replica.AbandonmentTimeout.
func (m *Manager) announceAbandonedVoter(g *group) {
	absent := g.findUnsearchedVoter()
	if absent == nil || !absent.isAbandoned() {
		return
	}
	m.retryGroupLater(g)
	for slot := range g.getVoters() {
		if r := &g.replicas[slot]; r.isCurrent() && r.damagedBlockCount > 0 {
			m.queueOwnerRelease(r, &nodepb.OwnerRelease{AbandonedIncarnations: []uint64{absent.getMember().Incarnation}})
		}
	}
}

// findAwaitedVoter returns the absent voter that the learner waits for, or nil.
func (g *group) findAwaitedVoter() *replica {
	for slot := range g.getVoters() {
		if r := &g.replicas[slot]; g.replicas[learnerIndex].awaitedVoters&(1<<slot) != 0 && !r.isCurrent() {
			return r
		}
	}
	return nil
}

// releaseAwaitedVoter tells the learner if an operator has given up the voter that it waits for.
func (m *Manager) releaseAwaitedVoter(g *group) {
	if r := g.findAwaitedVoter(); r != nil && r.isAbandoned() {
		m.queueOwnerRelease(&g.replicas[learnerIndex], &nodepb.OwnerRelease{AbandonedIncarnations: []uint64{r.getMember().Incarnation}})
	}
}

// describeVoterWait returns "" unless the learner or damaged blocks wait for an absent voter.
func (g *group) describeVoterWait() string {
	r := cmp.Or(g.findAwaitedVoter(), g.findUnsearchedVoter())
	if r == nil || r.isAbandoned() {
		return ""
	}
	if r.store.isPresent() {
		return fmt.Sprintf("only %s may have some blocks of disk %q intact, but its data directory was rolled back or replaced, so it serves no copy; "+
			"restart it with its latest directory, or run `store abandon %[1]s`, which gives up the blocks that its current one lacks", r.store.Name, g.disk.Name)
	}
	return fmt.Sprintf("only %s may have some blocks of disk %q intact; start that node, or give them up with `store abandon %[1]s`", r.store.Name, g.disk.Name)
}

// describeFormerWait returns "" unless damaged blocks wait for a former replica.
func (g *group) describeFormerWait() string {
	if g.awaitedFormerStore == "" {
		return ""
	}
	remedy := "start that node, or"
	switch {
	case g.isFormerDirectoryReplaced:
		remedy = "its data directory was rolled back or replaced, so restart that node with the previous one, or"
	case g.Learner.GetStore() == g.awaitedFormerStore && g.replicas[learnerIndex].isCurrent():
		remedy = "it is searched once it votes again, so wait for its copy, or stop it and"
	}
	return fmt.Sprintf("the former replica on %s may have the damaged blocks intact; %s give them up with `store abandon %[1]s`", g.awaitedFormerStore, remedy)
}

// listGroupsLeftBy returns the groups that have s in ReplacedStores.
func (m *Manager) listGroupsLeftBy(s *Store) []*group {
	if s.replacedCount == 0 {
		return nil
	}
	return m.listMatchingGroups(func(g *group) bool { return slices.Contains(g.ReplacedStores, s.Name) })
}

// listMatchingGroups requires that matches is false for a settled configuration, since it skips the shared groups.
func (m *Manager) listMatchingGroups(matches func(*group) bool) (groups []*group) {
	for g := range m.unsharedGroups {
		if matches(g) {
			groups = append(groups, g)
		}
	}
	slices.SortFunc(groups, func(a, b *group) int { return cmp.Or(cmp.Compare(a.disk.Id, b.disk.Id), cmp.Compare(a.index, b.index)) })
	return groups
}

// describeAwaitedRemoval returns "" unless damaged blocks keep a replaced replica of s.
func (m *Manager) describeAwaitedRemoval(s *Store) string {
	if len(s.replicas) > 0 {
		return ""
	}
	for _, g := range m.listGroupsLeftBy(s) {
		if g.awaitedFormerStore != "" {
			return fmt.Sprintf("keeps its replica of segment %d of disk %q, because %s", g.index, g.disk.Name, g.describeFormerWait())
		}
	}
	return ""
}

// AbandonStore gives up the data of s that cannot be read now.
func (m *Manager) AbandonStore(s *Store) error {
	wasAwaited := m.abandonReplacedVoters(s) || s.AwaitedIncarnation != 0
	m.endWaitForReport(s)
	if (m.abandonAbsentVoters(s) || wasAwaited) && (s.isPresent() || s.replacedCount == 0) {
		return nil
	}
	return m.abandonFormerReplicas(s)
}

// abandonReplacedVoters stops waiting for the replaced incarnations of s that are not connected. It reports whether there is any.
func (m *Manager) abandonReplacedVoters(s *Store) bool {
	isAbandoned := func(voter *record.Member) bool { return voter.Store == s.Name && m.isDirectoryAbsent(voter) }
	groups := m.listMatchingGroups(func(g *group) bool { return slices.ContainsFunc(g.ReplacedVoters, isAbandoned) })
	for _, g := range groups {
		g.edit().ReplacedVoters = slices.DeleteFunc(g.ReplacedVoters, isAbandoned)
		m.config.EndWrite()
		m.queueGroup(g)
	}
	return len(groups) > 0
}

// abandonFormerReplicas stops waiting for the replaced replicas of s. They are still searched if s returns.
func (m *Manager) abandonFormerReplicas(s *Store) error {
	if s.isPresent() {
		return fmt.Errorf("store node %q is connected, so its data can be read; stop it first", s.Name)
	}
	for _, g := range m.listGroupsLeftBy(s) {
		m.addReplacedCounts(g, -1)
		g.edit().ReplacedStores = slices.DeleteFunc(g.ReplacedStores, func(name string) bool { return name == s.Name })
		m.addReplacedCounts(g, 1)
		m.config.EndWrite()
		m.queueGroup(g)
	}
	return nil
}
