package segments

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
)

// A new leader gets a report of every replica of the fleet, and a lookup of each would take most of its
// failover. So it first compares a sum over a Hello's steady reports with the sums of the store's shared groups.

// segmentName identifies a segment that may have no record.
type segmentName struct {
	diskID uint64
	index  uint32
}

func (id segmentID) getName() segmentName { return segmentName{id.disk.Id, id.index} }

func getReportedName(report *nodepb.SegmentReport) segmentName {
	return segmentName{report.DiskId, report.Index}
}

func (name segmentName) computeHash() uint64 {
	return rand.NewPCG(name.diskID, name.diskID^uint64(name.index)).Uint64()
}

// weighHash is linear in hash, so it also applies to the sum of a group. The factor is odd, and loses no bit.
func weighHash(hash uint64, version uint32) uint64 { return hash * (2*uint64(version) + 1) }

// reportedSize is the SegmentReport.LiveBytes of one steady replica.
type reportedSize struct {
	diskID uint64
	// indexAndBytes has the segment's index above sizeBitCount bits.
	indexAndBytes uint64
}

const sizeBitCount, sizeMask = 56, 1<<56 - 1

func compareSegments(a, b reportedSize) int {
	return cmp.Or(cmp.Compare(a.diskID, b.diskID), cmp.Compare(a.indexAndBytes>>sizeBitCount, b.indexAndBytes>>sizeBitCount))
}

func newReportedSize(name segmentName, liveBytes uint64) reportedSize {
	return reportedSize{name.diskID, uint64(name.index)<<sizeBitCount | min(liveBytes, sizeMask)}
}

// findHelloSize returns the size of a segment in the first Hello of one of its voters.
func (id segmentID) findHelloSize() uint64 {
	for _, r := range id.getGroup().getVoters() {
		if index, exists := slices.BinarySearchFunc(r.store.helloSizes, newReportedSize(id.getName(), 0), compareSegments); exists {
			return r.store.helloSizes[index].indexAndBytes & sizeMask
		}
	}
	return 0
}

// helloReports are the reports of a Hello, without those that agree with a shared group.
type helloReports struct {
	remaining []*nodepb.SegmentReport
	// unsteady are the segments of the store's shared groups that have no such report.
	unsteady []segmentID
	// sizes are those of the reports that were left out.
	sizes []reportedSize
	// isSummed is set if those were not looked up.
	isSummed bool
}

func isSteadyReport(report *nodepb.SegmentReport) bool {
	return !report.IsDiskDeleted && report.Description == nil && (replicaState{}).applyReport(report, 0) == getSteadyState(report.ConfigurationVersion)
}

// findSharedReplica returns nil unless g is shared, and names that incarnation of s.
func (g *group) findSharedReplica(s *Store, incarnation uint64) *replica {
	for slot := range g.getVoters() {
		if r := &g.replicas[slot]; g.isShared() && r.store == s && r.getMember().Incarnation == incarnation {
			return r
		}
	}
	return nil
}

// filterReports has no effects. s may be nil.
func (m *Manager) filterReports(s *Store, hello *nodepb.StoreHello) helloReports {
	if s == nil {
		return helloReports{remaining: slices.Collect(hello.IterateReports())}
	}
	if s.connectTime.IsZero() {
		if result := m.filterReportsBySum(s, hello); result.isSummed {
			return result
		}
	}
	var result helloReports
	isSteady := make(map[segmentID]bool, hello.CountReports())
	for report := range hello.IterateReports() {
		if id, exists := m.findSegment(getReportedName(report)); exists && isSteadyReport(report) &&
			id.getGroup().Version == report.ConfigurationVersion && id.getGroup().findSharedReplica(s, hello.Position.GetIncarnation()) != nil {
			isSteady[id], result.sizes = true, append(result.sizes, newReportedSize(id.getName(), report.LiveBytes))
		} else {
			result.remaining = append(result.remaining, report)
		}
	}
	for r, id := range s.iterateReplicas() {
		if r.group.isShared() && !isSteady[id] {
			result.unsteady = append(result.unsteady, id)
		}
	}
	return result
}

func (m *Manager) filterReportsBySum(s *Store, hello *nodepb.StoreHello) (result helloReports) {
	// difference is the sum of the records minus that of the reports.
	var difference uint64
	incarnation, isExcluded := hello.Position.GetIncarnation(), map[segmentName]bool{}
	for _, r := range s.replicas {
		switch g := r.group; {
		case !g.isShared():
			isExcluded[g.getName()] = true
		case r.getMember().Incarnation != incarnation:
			return result
		default:
			difference += weighHash(g.sharing.hashSum, g.Version)
		}
	}
	result.sizes = make([]reportedSize, 0, hello.CountReports())
	subtractReport := func(name segmentName, version uint32, liveBytes uint64) {
		difference -= weighHash(name.computeHash(), version)
		result.sizes = append(result.sizes, newReportedSize(name, liveBytes))
	}
	for _, report := range hello.Segments {
		name := getReportedName(report)
		if isSteadyReport(report) && !isExcluded[name] {
			subtractReport(name, report.ConfigurationVersion, report.LiveBytes)
			continue
		}
		result.remaining = append(result.remaining, report)
		if id, exists := m.findSegment(name); exists && !isExcluded[name] && id.getGroup().findSharedReplica(s, incarnation) != nil {
			difference -= weighHash(name.computeHash(), id.getGroup().Version)
			isExcluded[name], result.unsteady = true, append(result.unsteady, id)
		}
	}
	for report := range hello.IterateSteadyReports() {
		if name := (segmentName{report.DiskID, report.Index}); isExcluded[name] {
			result.remaining = append(result.remaining, report.BuildMessage())
		} else {
			subtractReport(name, report.Version, report.LiveBytes)
		}
	}
	result.isSummed = difference == 0
	return result
}

// applyHelloReports follows the admission of s, whose replicas have the zero state.
func (m *Manager) applyHelloReports(s *Store, reports helloReports) {
	if reports.isSummed {
		testhook.MarkBranch("controller.summed_hello")
		slices.SortFunc(reports.sizes, compareSegments)
		s.helloSizes = reports.sizes
	} else {
		for _, size := range reports.sizes {
			id, _ := m.findSegment(segmentName{size.diskID, uint32(size.indexAndBytes >> sizeBitCount)})
			id.setLiveBytes(size.indexAndBytes & sizeMask)
		}
	}
	for _, id := range reports.unsteady {
		m.splitSegment(id)
	}
	for _, r := range s.replicas {
		if r.group.isShared() {
			r.replicaState = getSteadyState(r.group.Version)
		}
	}
	m.applyReports(s, reports.remaining)
}

// describeMissedChanges sets OutdatedSegments and SupersededGrants. A rollback that no heartbeat reveals may have undone a configuration or a fence.
func (m *Manager) describeMissedChanges(admission *nodepb.AdmitStore, s *Store, reports helloReports) {
	if s == nil {
		return
	}
	isVisited, isDiskVisited := map[segmentID]bool{}, map[*Disk]bool{}
	visitSegment := func(id segmentID, reportedVersion uint32) {
		if version := id.getGroup().Version; !isVisited[id] && version > max(1, reportedVersion) {
			admission.OutdatedSegments = append(admission.OutdatedSegments, &nodepb.SegmentVersion{DiskId: id.disk.Id, Index: id.index, ConfigurationVersion: version})
		}
		if number, isProvisional := m.config.GetSupersededGrant(id.disk.Id); !isDiskVisited[id.disk] && number > 0 {
			admission.SupersededGrants = append(admission.SupersededGrants, &nodepb.SupersededGrants{DiskId: id.disk.Id, GrantNumber: number, IsProvisional: isProvisional})
		}
		isVisited[id], isDiskVisited[id.disk] = true, true
	}
	for _, report := range reports.remaining {
		if id, exists := m.findSegment(getReportedName(report)); exists {
			visitSegment(id, report.ConfigurationVersion)
		}
	}
	for _, id := range reports.unsteady {
		visitSegment(id, 0)
	}
	for _, r := range s.replicas {
		if !r.group.isShared() {
			visitSegment(r.group.segmentID, 0)
		}
	}
}

func (m *Manager) findSegment(name segmentName) (id segmentID, exists bool) {
	d := m.disks[name.diskID]
	return segmentID{d, name.index}, d != nil && int(name.index) < len(d.groups)
}
