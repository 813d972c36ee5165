package segments

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
	"drainless/internal/store/wire"
)

// maxFormerIncarnations bounds those that no configuration names.
const maxFormerIncarnations = 16

// admissionResult compares a Hello with what the controller remembers of its incarnation.
type admissionResult uint8

const (
	admissionCurrent admissionResult = iota
	// admissionLate is for a Hello that later messages of the same process have overtaken.
	admissionLate
	// admissionUndecided is for a node that reports no boot ids, whose Hello is either late
	// or from a copy of the directory as the previous process found it. Its peers decide.
	admissionUndecided
	// admissionRolledBack is for a process that started without a position that another has reported.
	admissionRolledBack
)

// getBootID returns zero for a node of a release without boot ids.
func getBootID(hello *nodepb.StoreHello) uint64 {
	if len(hello.Boots) == 0 {
		return 0
	}
	return hello.Boots[len(hello.Boots)-1].Id
}

// findIncarnation returns nil if s is nil or has never had incarnation.
func (s *Store) findIncarnation(incarnation uint64) *record.FormerIncarnation {
	if s == nil || s.Position == nil {
		return nil
	}
	if s.Position.Incarnation == incarnation {
		return &record.FormerIncarnation{Position: s.Position, RecoveredPosition: s.RecoveredPosition}
	}
	for _, former := range s.FormerIncarnations {
		if former.Position.GetIncarnation() == incarnation {
			return former
		}
	}
	return nil
}

func classifyHello(s *Store, remembered *record.FormerIncarnation, hello *nodepb.StoreHello) admissionResult {
	if remembered == nil {
		if s != nil && slices.Contains(s.RetiredIncarnations, hello.Position.GetIncarnation()) {
			return admissionRolledBack
		}
		return admissionCurrent
	}
	witnessed := remembered.Position
	hasBootIDs := witnessed.BootId != 0 && len(hello.Boots) > 0
	isSameProcess := witnessed.BootCount == hello.Position.GetBootCount() && proto.Equal(remembered.RecoveredPosition, hello.RecoveredPosition) &&
		(!hasBootIDs || witnessed.BootId == getBootID(hello))
	switch {
	case !isSameProcess && lacksPosition(hello, witnessed),
		witnessed != s.Position && testhook.IsMutated(testhook.RetireFormerIncarnations):
		return admissionRolledBack
	case !isSameProcess || hello.Position.GetLogPosition() >= witnessed.LogPosition:
		return admissionCurrent
	case testhook.IsMutated(testhook.BelieveLateHello):
		return admissionRolledBack
	case hasBootIDs:
		return admissionLate
	}
	return admissionUndecided
}

// lacksPosition reports whether the sender of hello cannot descend from the process that reported witnessed.
func lacksPosition(hello *nodepb.StoreHello, witnessed *nodepb.StorePosition) bool {
	if hello.Position.GetBootCount() <= witnessed.BootCount || hello.RecoveredPosition.GetLogPosition() < witnessed.LogPosition {
		return true
	}
	// Later boots without a controller may have advanced the log past witnessed.
	var history wire.BootHistory
	for _, boot := range hello.Boots {
		history = append(history, wire.BootRecord{Boot: boot.Id, End: boot.EndPosition})
	}
	return witnessed.BootId != 0 && len(history) > 0 && history.CheckPosition(witnessed.BootId, witnessed.LogPosition) == wire.PositionMissing
}

// isIncarnationObsolete reports whether hello has an earlier incarnation of s that no segment needs any more. Its replicas must
// be copied in any case. Under that incarnation, a position that only a host has seen could later end the votes of those copies.
func (m *Manager) isIncarnationObsolete(s *Store, hello *nodepb.StoreHello) bool {
	incarnation := hello.Position.GetIncarnation()
	if incarnation == s.Position.Incarnation || s.AwaitedIncarnation != 0 || hello.CountReports() == 0 {
		return false
	}
	isNamed := func(member *record.Member) bool { return member.GetIncarnation() == incarnation }
	for report := range hello.IterateReports() {
		id, exists := m.findSegment(getReportedName(report))
		if !exists || report.ConfigurationVersion >= id.getGroup().Version {
			return false // The records may lack a configuration that names it.
		}
	}
	return !slices.ContainsFunc(s.replicas, func(r *replica) bool { return isNamed(r.getMember()) }) &&
		len(m.listMatchingGroups(func(g *group) bool { return slices.ContainsFunc(g.ReplacedVoters, isNamed) })) == 0
}

// findRefusalCause returns why the sender of hello may not act as store name, or "".
func (m *Manager) findRefusalCause(name string, hello *nodepb.StoreHello, result admissionResult) string {
	if owner := m.incarnations[hello.Position.GetIncarnation()]; owner != nil && owner.Name != name {
		return fmt.Sprintf("the data directory of store node %s belongs to %s, or is a copy of that node's; use the credentials of %[2]s, or an empty directory", name, owner.Name)
	}
	s, _ := m.stores.Get(name)
	if s == nil || s.isDead || s.IsRemoved || s.IsConfirmedDown {
		return ""
	}
	switch difference := origin.Compare(s.Origin, hello.Origin); {
	case difference == "":
	case result == admissionRolledBack:
		return fmt.Sprintf("store node %s runs %s, on an outdated copy of its data directory; start the original, or use an empty directory", name, difference)
	default:
		return fmt.Sprintf("store node %s runs %s, where another process with its certificate may still run; issue its own certificate or, once that process has certainly ended, run `store confirm-down %[1]s`",
			name, difference)
	}
	return ""
}

// setIncarnation makes position the current one, and keeps that of the previous incarnation.
func (m *Manager) setIncarnation(s *Store, position, recoveredPosition *nodepb.StorePosition) {
	if s.Position != nil && s.Position.Incarnation != position.Incarnation {
		m.config.Logger.Warn("a store node has another incarnation", "store", s.Name,
			"has_returned", s.findIncarnation(position.Incarnation) != nil, "segments", s.segmentCount)
		s.edit().FormerIncarnations = slices.DeleteFunc(append(s.FormerIncarnations, s.findIncarnation(s.Position.Incarnation)),
			func(former *record.FormerIncarnation) bool {
				return former.Position.GetIncarnation() == position.Incarnation
			})
		m.pruneFormerIncarnations(s)
		s.heartbeat = nil
	}
	s.edit().Position, s.edit().RecoveredPosition = position, recoveredPosition
	s.edit().AbandonedIncarnations = slices.DeleteFunc(s.AbandonedIncarnations, func(abandoned uint64) bool { return abandoned == position.Incarnation })
	m.incarnations[position.Incarnation] = s
}

func (m *Manager) pruneFormerIncarnations(s *Store) {
	if len(s.FormerIncarnations) <= maxFormerIncarnations {
		return
	}
	isNamed := map[uint64]bool{}
	for _, r := range s.replicas {
		isNamed[r.getMember().Incarnation] = true
	}
	for index, former := range s.FormerIncarnations {
		if incarnation := former.Position.GetIncarnation(); !isNamed[incarnation] {
			delete(m.incarnations, incarnation)
			s.edit().FormerIncarnations = slices.Delete(s.FormerIncarnations, index, index+1)
			return
		}
	}
}

// checkMountPoint suspects a missing mount if another incarnation appears on a file system
// above the recorded one. Replicas that were rebuilt there would be hidden when the mount returns.
// An incarnation that votes in a current configuration was accepted, under records that are lost.
func (m *Manager) checkMountPoint(s *Store, hello *nodepb.StoreHello) {
	reported := s.reportedMountPoint
	s.isMountMissing = s.Position.Incarnation != s.MountedIncarnation && reported != "" && reported != s.MountPoint &&
		strings.HasPrefix(s.MountPoint, strings.TrimSuffix(reported, "/")+"/") && !m.hasCurrentVoter(hello) && !testhook.IsMutated(testhook.IgnoreMissingMount)
	if s.isMountMissing {
		m.config.Logger.Warn("a store node takes no replicas", "store", s.Name, "problem", s.describeProblem())
		return
	}
	s.acceptMountPoint()
}

func (s *Store) acceptMountPoint() {
	s.edit().MountPoint, s.edit().MountedIncarnation = s.reportedMountPoint, s.Position.Incarnation
	s.isMountMissing, s.isDead = false, false
}

func (m *Manager) hasCurrentVoter(hello *nodepb.StoreHello) bool {
	for report := range hello.IterateReports() {
		if id, exists := m.findSegment(getReportedName(report)); exists && report.IsVoting && report.ConfigurationVersion >= id.getGroup().Version {
			return true
		}
	}
	return false
}
