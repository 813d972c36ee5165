package segments

import (
	"fmt"
	"slices"

	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// Restored records may lack a `disk recover`, whose nodes are up only on an operator's word. Its generation intersects no quorum of the old one, and the
// discarded voters were absent, so only the new members know it. A disk gets no grant while those may all be absent:
//   - Any member may be the survivor.
//   - If a quorum of voters may have missed a recovery, any two other nodes may be a quorum of its generation.

// restoredGenerationStep puts a recovery above those that restored records lack.
const restoredGenerationStep = 16

// getNextGeneration returns the generation of a recovery of the segment.
func (id segmentID) getNextGeneration() uint32 {
	g := id.getGroup()
	if id.disk.MayLackRecoveries {
		return vdisk.GetGeneration(g.Version) + restoredGenerationStep
	}
	return vdisk.GetGeneration(g.Version) + 1
}

// getNextRecoveryTime returns the RecoveryUnixMs of a recovery of the segment.
func (m *Manager) getNextRecoveryTime(id segmentID) int64 {
	previous := id.getGroup().RecoveryUnixMs
	if id.disk.MayLackRecoveries && m.config.IsFeatureEnabled(feature.RecoveryTimes) {
		return max(m.config.GetTime().UnixMilli(), previous+1)
	}
	return previous
}

// hasAbandoned reports whether config is of a recovery under lost records that one in the record of d has given up.
func (d *Disk) hasAbandoned(config *vdisk.SegmentConfig) bool {
	return d != nil && int(config.Index) < len(d.Segments) && (config.IsAbandonedBy(new(d.BuildConfiguration(int(config.Index)))) || d.hasDisprovedTime(config))
}

// hasDisprovedTime reports whether the time of config is after that of a recovery which these records know to be the latest.
func (d *Disk) hasDisprovedTime(config *vdisk.SegmentConfig) bool {
	return d.RecoveredSegmentMask>>config.Index&1 != 0 && config.RecoveryUnixMs > d.Segments[config.Index].RecoveryUnixMs
}

// addAbandonedTime makes the next token that each store gets replace the recovery of that time.
func (g *group) addAbandonedTime(recoveryUnixMs int64) {
	if slices.Contains(g.abandonedTimes, recoveryUnixMs) {
		return
	}
	g.abandonedTimes = append(g.abandonedTimes, recoveryUnixMs)
	for index := range g.replicas {
		g.replicas[index].sentVersion = 0
	}
}

// applyReportedDirectory follows an admitted Hello. remembered is the earlier position of its incarnation, or nil.
func (m *Manager) applyReportedDirectory(s *Store, remembered *nodepb.StorePosition, hello *nodepb.StoreHello) {
	if s.Position.Incarnation == s.AwaitedIncarnation || remembered == nil && m.hasCurrentVoter(hello) {
		s.edit().AwaitedIncarnation = 0
	}
	if s.isMountMissing {
		return
	}
	s.edit().MayHaveMissedRecovery = hello.CountReports() > 0 && s.MayHaveMissedRecovery
	m.unreportedStores.Delete(s.Name)
}

// endWaitForReport follows evidence, or an operator's statement, that s has no data which the records lack.
func (m *Manager) endWaitForReport(s *Store) {
	s.edit().AwaitedIncarnation = 0
	m.unreportedStores.Delete(s.Name)
	m.queueGroupsOf(s)
}

// checkEmptiedStore stops waiting for the earlier data directory of s if each of its groups has a voter that has run since the backup.
func (m *Manager) checkEmptiedStore(s *Store) {
	lacksWitness := func(own *replica) bool {
		return own.group.countVoters(func(r *replica) bool { return r.store != s && r.hasData() && !r.store.HasUnwitnessedBoot }) == 0
	}
	if s.AwaitedIncarnation != 0 && s.isPresent() && !slices.ContainsFunc(s.replicas, lacksWitness) {
		m.endWaitForReport(s)
	}
}

// findUnreportedQuorum returns two stores that may have a generation which the records lack, or nil.
func (m *Manager) findUnreportedQuorum() (stores []*Store) {
	m.unreportedStores.Scan(func(name string) bool {
		if s, _ := m.stores.Get(name); !s.IsRemoved || len(s.replicas) > 0 {
			stores = append(stores, s)
		}
		return len(stores) < vdisk.Quorum
	})
	if len(stores) < vdisk.Quorum {
		return nil
	}
	return stores
}

// checkMissedRecovery clears s.MayHaveMissedRecovery once the other stores exclude that.
func (m *Manager) checkMissedRecovery(s *Store) {
	if !s.MayHaveMissedRecovery {
		return
	}
	lacksTrustedQuorum := func(own *replica) bool {
		return own.group.countVoters(func(r *replica) bool { return r.hasData() && !r.store.MayHaveMissedRecovery }) < vdisk.Quorum
	}
	if m.findUnreportedQuorum() == nil || len(s.replicas) > 0 && len(s.orphans) == 0 && !slices.ContainsFunc(s.replicas, lacksTrustedQuorum) {
		s.edit().MayHaveMissedRecovery = false
	}
}

// findAwaitedMember returns a member of d that may have survived a recovery which the records lack, or nil.
func (d *Disk) findAwaitedMember() *Store {
	for _, g := range d.groups {
		for _, r := range g.getMembers() {
			if r.store.AwaitedIncarnation != 0 {
				return r.store
			}
		}
	}
	return nil
}

// MayLackRecovery reports whether absent stores may have a generation of d that the records lack.
func (m *Manager) MayLackRecovery(d *Disk) bool {
	mayBeDiscarded := func(g *group) bool {
		return g.countVoters(func(r *replica) bool { return r.store.MayHaveMissedRecovery }) >= vdisk.Quorum
	}
	return d.MayLackRecoveries && (d.findAwaitedMember() != nil || slices.ContainsFunc(d.groups, mayBeDiscarded) && m.findUnreportedQuorum() != nil)
}

// DescribeGenerationWait returns the stores of MayLackRecovery and the remedy, or "".
func (m *Manager) DescribeGenerationWait(d *Disk) string {
	if !m.MayLackRecovery(d) {
		return ""
	}
	if s := d.findAwaitedMember(); s != nil {
		return fmt.Sprintf("the records were restored, and store node %s has not reported its data since and might have a recovery of disk %q; %s", s.Name, d.Name, s.describeReportRemedy())
	}
	stores := m.findUnreportedQuorum()
	return fmt.Sprintf("store nodes %s and %s have not reported to this leader, and might have a recovery of disk %q that the records lack; for %[1]s, %[4]s",
		stores[0].Name, stores[1].Name, d.Name, stores[0].describeReportRemedy())
}

func (s *Store) describeReportRemedy() string {
	switch {
	case !s.IsConnected():
		return fmt.Sprintf("start it, or run `store confirm-down %s`", s.Name)
	case s.isMountMissing:
		return fmt.Sprintf("mount %s and restart it, or run `store confirm-empty %s`", s.MountPoint, s.Name)
	}
	return fmt.Sprintf("restart it with its earlier data directory or, if that is gone, run `store abandon %s`", s.Name)
}
