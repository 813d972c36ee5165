package replica

import (
	"slices"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

const (
	// A replica that changes measures its snapshots again after measurementInterval,
	// plus measurementDelayPerChunk for each chunk record of the previous measurement.
	measurementInterval      = time.Second
	measurementDelayPerChunk = time.Millisecond
	// maxMeasuredChunkCount ends the measurements of one heartbeat, after about 10 ms.
	maxMeasuredChunkCount = 1 << 15

	// A report in which only sizes have changed costs sizeReportOverhead plus one for each snapshot. A node spends at most
	// sizeReportRate per second on them, which is about 2 KB, and a replica waits sizeDelayPerSnapshot for each snapshot.
	sizeReportOverhead   = 8
	sizeReportRate       = 128
	sizeReportBurst      = 4096
	sizeDelayPerSnapshot = time.Second
)

// snapshotReporter tells the controller which cuts the replicas list, so that it repeats a deletion that one has missed.
type snapshotReporter struct {
	// replicas has those that have cuts, or whose last report had.
	replicas []*reportedReplica
	byKey    map[engine.SegmentKey]*reportedReplica
	// nextPassTime is when the replicas are next visited.
	nextPassTime time.Duration
	// resizedReplicas wait for sizeLimiter, in FIFO order.
	resizedReplicas []*reportedReplica
	sizeLimiter     *rate.Limiter
}

type reportedReplica struct {
	segment            *segment
	report, sentReport *nodepb.SnapshotReport
	// isResized is set while it is in resizedReplicas, which it may next join at nextSizeTime.
	isResized    bool
	nextSizeTime time.Duration
	space        engine.RetainedSpace
	// cuts, watermark and liveBytes are those at the measurement of space.
	cuts                []vdisk.Cut
	watermark           vdisk.Version
	liveBytes           uint64
	nextMeasurementTime time.Duration
	// manifests are those that were durable at the statePosition manifestPosition.
	manifests        []*nodepb.SnapshotManifest
	manifestPosition engine.Position
	hasLoaded        bool
	// requestedCutIDs selects the manifests of the next report.
	requestedCutIDs []uint64
}

// resetReports follows an admission, since a new leader has no report yet.
func (r *snapshotReporter) resetReports(n *Node) {
	*r = snapshotReporter{}
	for _, s := range n.listSegments() {
		r.watchReplica(s)
	}
}

func (r *snapshotReporter) watchReplica(s *segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r.byKey[s.key] == nil && len(s.cuts.all) > 0 {
		if r.byKey == nil {
			r.byKey, r.sizeLimiter = map[engine.SegmentKey]*reportedReplica{}, rate.NewLimiter(sizeReportRate, sizeReportBurst)
		}
		r.byKey[s.key] = &reportedReplica{segment: s}
		r.replicas = append(r.replicas, r.byKey[s.key])
	}
	if r.byKey[s.key] != nil {
		r.nextPassTime = 0
	}
}

// takeReports returns each report whose list has changed, and some whose sizes have. A change of a replica's cuts causes one of segmentReports.
func (r *snapshotReporter) takeReports(n *Node, segmentReports []*nodepb.SegmentReport) (reports []*nodepb.SnapshotReport) {
	for _, report := range segmentReports {
		if s := n.findSegment(engine.SegmentKey{Disk: vdisk.ID(report.DiskId), Index: report.Index}); s != nil {
			r.watchReplica(s)
		}
	}
	now, chunkCount := n.config.Now(), 0
	if now < r.nextPassTime {
		return nil
	}
	r.nextPassTime = now + measurementInterval
	r.replicas = slices.DeleteFunc(r.replicas, func(replica *reportedReplica) bool {
		if replica.updateReport(now, &chunkCount); !replica.hasListChanged() {
			if !replica.isResized && now >= replica.nextSizeTime && !proto.Equal(replica.report, replica.sentReport) {
				replica.isResized, r.resizedReplicas = true, append(r.resizedReplicas, replica)
			}
			return false
		}
		reports, replica.sentReport = append(reports, replica.report), replica.report
		if len(replica.report.Snapshots) > 0 {
			return false
		}
		delete(r.byKey, replica.segment.key)
		return true
	})
	var snapshotBytes uint64
	for _, replica := range r.replicas {
		snapshotBytes += replica.space.TotalBytes
	}
	n.snapshotBytes.Store(snapshotBytes)
	return append(reports, r.takeSizeReports(now)...)
}

func (r *snapshotReporter) takeSizeReports(now time.Duration) (reports []*nodepb.SnapshotReport) {
	for ; len(r.resizedReplicas) > 0; r.resizedReplicas = r.resizedReplicas[1:] {
		replica := r.resizedReplicas[0]
		if snapshotCount := len(replica.report.Snapshots); !proto.Equal(replica.report, replica.sentReport) {
			if !r.sizeLimiter.AllowN(time.Unix(0, int64(now)), sizeReportOverhead+snapshotCount) {
				break
			}
			reports, replica.sentReport = append(reports, replica.report), replica.report
			replica.nextSizeTime = now + time.Duration(snapshotCount)*sizeDelayPerSnapshot
		}
		replica.isResized = false
	}
	return reports
}

// hasListChanged reports whether report has news on which the controller acts.
func (r *reportedReplica) hasListChanged() bool {
	return r.sentReport == nil || len(r.report.Manifests) > 0 || !slices.EqualFunc(r.report.Snapshots, r.sentReport.Snapshots, func(a, b *nodepb.SnapshotSpace) bool {
		return a.Id == b.Id && a.HasManifest == b.HasManifest
	})
}

// GetSnapshotBytes returns what the deletion of all snapshots would free, as last measured for a controller.
func (n *Node) GetSnapshotBytes() uint64 { return n.snapshotBytes.Load() }

// updateReport adds the work of a measurement to chunkCount.
func (r *reportedReplica) updateReport(now time.Duration, chunkCount *int) {
	s := r.segment
	s.mutex.Lock()
	cuts, watermark := s.cuts.all, s.watermark
	if s.isDeleted {
		cuts = nil
	}
	r.updateManifests()
	s.mutex.Unlock()
	liveBytes := s.node.engine.GetLiveBytes(s.key)
	// A discard above a cut changes only the watermark.
	if (liveBytes != r.liveBytes || watermark != r.watermark || !slices.Equal(cuts, r.cuts)) && now >= r.nextMeasurementTime && *chunkCount < maxMeasuredChunkCount {
		r.space, r.cuts, r.watermark, r.liveBytes = s.node.engine.MeasureRetainedSpace(s.key), cuts, watermark, liveBytes
		r.nextMeasurementTime = now + measurementInterval + time.Duration(r.space.ChunkCount)*measurementDelayPerChunk
		*chunkCount += r.space.ChunkCount
	}
	r.report = &nodepb.SnapshotReport{DiskId: uint64(s.key.Disk), Index: s.key.Index, RetainedBytes: r.space.TotalBytes, CurrentBytes: r.liveBytes - min(r.liveBytes, r.space.TotalBytes)}
	for _, cut := range cuts {
		id := uint64(cut.Snapshot)
		manifest := findManifest(r.manifests, id)
		r.report.Snapshots = append(r.report.Snapshots, &nodepb.SnapshotSpace{Id: id, ExclusiveBytes: r.space.ExclusiveBytes[cut.Snapshot], HasManifest: manifest != nil})
		if manifest != nil && slices.Contains(r.requestedCutIDs, id) {
			r.report.Manifests = append(r.report.Manifests, manifest)
		}
	}
	r.requestedCutIDs = nil
}

func (n *Node) applySnapshotDeletion(deletion *nodepb.DeleteSnapshots) error {
	var snapshots []vdisk.SnapshotID
	for _, id := range deletion.GetSnapshotIds() {
		snapshots = append(snapshots, vdisk.SnapshotID(id))
	}
	return n.DeleteSnapshots(vdisk.ID(deletion.GetDiskId()), snapshots...)
}
