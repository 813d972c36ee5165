package simhost

import (
	"cmp"
	"slices"
	"time"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// With SeedCuts a world carries millions of snapshots. All replicas of a disk then have the same
// cuts and manifests, they stay on the nodes that were seeded, and no report is compared or kept.

const (
	// sizeReportsPerSecond is the rate limit of a real node whose replicas have seven snapshots.
	sizeReportsPerSecond = 9
	maxHeldBlockCount    = 1 << 20
)

// seededCuts are those of one disk.
type seededCuts struct {
	diskID uint64
	// firstSpaces are those of its first segment, which has the manifests. Queued messages share both slices, so a change replaces them.
	firstSpaces, otherSpaces []*nodepb.SnapshotSpace
	replicas                 []seededReplica
}

type seededReplica struct {
	cuts  *seededCuts
	store *Store
	index uint32
}

// seededReports is a store node's part.
type seededReports struct {
	replicas, changedReplicas []*seededReplica
	sizeReportTime            time.Time
}

// SeedCuts gives cutIDs, with their manifests, to the disk that has configs. Afterwards only seeded disks take cuts.
func (w *World) SeedCuts(configs []vdisk.SegmentConfig, cutIDs []uint64) {
	cuts := &seededCuts{diskID: uint64(configs[0].Disk), replicas: make([]seededReplica, 0, vdisk.ReplicaCount*len(configs))}
	for _, config := range configs {
		for _, member := range config.Members {
			s := w.stores[member.Node]
			cuts.replicas = append(cuts.replicas, seededReplica{cuts, s, config.Index})
			s.snapshots.seeded.replicas = append(s.snapshots.seeded.replicas, &cuts.replicas[len(cuts.replicas)-1])
		}
	}
	for _, cutID := range cutIDs {
		w.appendSpaces(cuts, cutID, true)
	}
	if w.seededCuts == nil {
		w.seededCuts = map[uint64]*seededCuts{}
	}
	w.seededCuts[cuts.diskID] = cuts
}

func (w *World) appendSpaces(cuts *seededCuts, cutID uint64, hasManifest bool) {
	heldBytes := w.Random.Uint64N(maxHeldBlockCount) * vdisk.BlockBytes
	cuts.firstSpaces = append(cuts.firstSpaces, &nodepb.SnapshotSpace{Id: cutID, ExclusiveBytes: heldBytes, HasManifest: hasManifest})
	cuts.otherSpaces = append(cuts.otherSpaces, &nodepb.SnapshotSpace{Id: cutID, ExclusiveBytes: heldBytes})
}

func (w *World) addSeededCut(cutID uint64, diskIDs []uint64) {
	for _, diskID := range diskIDs {
		cuts := w.seededCuts[diskID]
		if cuts == nil || slices.ContainsFunc(cuts.firstSpaces, func(space *nodepb.SnapshotSpace) bool { return space.Id == cutID }) {
			continue
		}
		w.appendSpaces(cuts, cutID, false)
		for index := range cuts.replicas {
			replica := &cuts.replicas[index]
			replica.store.snapshots.seeded.changedReplicas = append(replica.store.snapshots.seeded.changedReplicas, replica)
		}
	}
}

// applySeededCommand queues reports for the next heartbeat.
func (s *Store) applySeededCommand(command *nodepb.StoreCommand) {
	state, deletion, exchange := &s.snapshots.seeded, command.GetDeleteSnapshots(), command.GetExchangeManifests()
	if command.GetAdmit() != nil {
		state.changedReplicas = slices.Clip(state.replicas)
	}
	cuts := s.world.seededCuts[cmp.Or(deletion.GetDiskId(), exchange.GetDiskId())]
	if cuts == nil {
		return
	}
	isDeleted := func(space *nodepb.SnapshotSpace) bool { return slices.Contains(deletion.GetSnapshotIds(), space.Id) }
	cuts.firstSpaces, cuts.otherSpaces = slices.DeleteFunc(slices.Clone(cuts.firstSpaces), isDeleted), slices.DeleteFunc(slices.Clone(cuts.otherSpaces), isDeleted)
	for index, space := range cuts.firstSpaces {
		if slices.ContainsFunc(exchange.GetManifests(), func(manifest *nodepb.SnapshotManifest) bool { return manifest.CutId == space.Id }) {
			cuts.firstSpaces[index] = &nodepb.SnapshotSpace{Id: space.Id, ExclusiveBytes: space.ExclusiveBytes, HasManifest: true}
		}
	}
	for index := range cuts.replicas {
		if replica := &cuts.replicas[index]; replica.store == s && (deletion != nil || replica.index == 0) {
			state.changedReplicas = append(state.changedReplicas, replica)
		}
	}
}

func (s *Store) takeSeededReports() []*nodepb.SnapshotReport {
	state := &s.snapshots.seeded
	if now := s.world.Now(); len(state.replicas) > 0 && !now.Before(state.sizeReportTime) {
		state.sizeReportTime = now.Add(900 * time.Millisecond)
		for range sizeReportsPerSecond {
			state.changedReplicas = append(state.changedReplicas, state.replicas[s.world.Random.IntN(len(state.replicas))])
		}
	}
	reports, messages := make([]*nodepb.SnapshotReport, len(state.changedReplicas)), make([]nodepb.SnapshotReport, len(state.changedReplicas))
	for index, replica := range state.changedReplicas {
		report := &messages[index]
		report.DiskId, report.Index, report.Snapshots = replica.cuts.diskID, replica.index, replica.cuts.otherSpaces
		report.RetainedBytes, report.CurrentBytes = 16<<30, 32<<30
		if reports[index] = report; replica.index == 0 {
			report.Snapshots = replica.cuts.firstSpaces
		}
	}
	state.changedReplicas = nil
	return reports
}
