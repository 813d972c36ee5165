package replica

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// The replica of a disk's first segment keeps the manifests of its cuts, as the metadata of a key of their own.
// Peers do not copy them: the controller sends each again to a replica that reports its cut without it.
const manifestIndex = 1 << 27

func getManifestKey(disk vdisk.ID) engine.SegmentKey {
	return engine.SegmentKey{Disk: disk, Index: manifestIndex}
}

func findManifest(manifests []*nodepb.SnapshotManifest, cutID uint64) *nodepb.SnapshotManifest {
	if index := slices.IndexFunc(manifests, func(manifest *nodepb.SnapshotManifest) bool { return manifest.CutId == cutID }); index >= 0 {
		return manifests[index]
	}
	return nil
}

// codeManifests serializes a nodepb.ExchangeManifests that has only its manifests.
func codeManifests(c *wire.Coder, encoded *[]byte) {
	codeFormatVersion(c)
	wire.CodeBytes(c, encoded, engine.MaxMetadataBytes)
}

// loadManifests returns none if they are unreadable, so that the controller sends them again.
func (s *segment) loadManifests() []*nodepb.SnapshotManifest {
	blob := s.node.engine.GetMetadata(getManifestKey(s.key.Disk))
	if len(blob) == 0 {
		return nil
	}
	var encoded []byte
	stored := &nodepb.ExchangeManifests{}
	err := wire.Unmarshal(blob, func(c *wire.Coder) { codeManifests(c, &encoded) })
	if err == nil {
		err = proto.Unmarshal(encoded, stored)
	}
	if err != nil {
		s.node.config.Logger.Warn("cannot decode the manifests of snapshots", "disk", s.key.Disk, "error", err)
		return nil
	}
	return stored.Manifests
}

// saveManifests adds to or replaces the stored manifests, and drops each one whose cut the replica lacks. It returns the result.
func (s *segment) saveManifests(added []*nodepb.SnapshotManifest) (kept []*nodepb.SnapshotManifest, err error) {
	stored := s.loadManifests()
	candidates := slices.Concat(added, stored)
	for _, cut := range s.cuts.all {
		if manifest := findManifest(candidates, uint64(cut.Snapshot)); manifest != nil && !s.isDeleted {
			kept = append(kept, manifest)
		}
	}
	switch key := getManifestKey(s.key.Disk); {
	case slices.EqualFunc(kept, stored, func(a, b *nodepb.SnapshotManifest) bool { return proto.Equal(a, b) }):
	case len(kept) == 0:
		s.node.deleteObsoleteKey(key)
	default:
		encoded, err := proto.Marshal(&nodepb.ExchangeManifests{Manifests: kept})
		if err == nil {
			err = s.recordMutation(s.node.engine.SetMetadata(key, wire.Marshal(func(c *wire.Coder) { codeManifests(c, &encoded) })))
		}
		if err != nil {
			return stored, fmt.Errorf("save the manifests of the snapshots of disk %s: %w", s.key.Disk, err)
		}
		s.statePosition = s.position
		s.queueReport()
		s.node.commitSegments()
	}
	return kept, nil
}

// checkManifestKey deletes the manifests of a replica without cuts, which no report would visit.
func (n *Node) checkManifestKey(key engine.SegmentKey) {
	if len(n.engine.ListCuts(engine.SegmentKey{Disk: key.Disk})) == 0 {
		n.deleteObsoleteKey(key)
	}
}

func (r *snapshotReporter) exchangeManifests(n *Node, exchange *nodepb.ExchangeManifests) error {
	s := n.findSegment(engine.SegmentKey{Disk: vdisk.ID(exchange.DiskId)})
	if s == nil {
		return nil
	}
	if r.watchReplica(s); r.byKey[s.key] != nil {
		r.byKey[s.key].requestedCutIDs = append(r.byKey[s.key].requestedCutIDs, exchange.RequestedCutIds...)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.saveManifests(exchange.Manifests)
	return err
}

// updateManifests requires the segment's mutex. It takes only manifests that are durable.
func (r *reportedReplica) updateManifests() {
	s := r.segment
	if s.key.Index != 0 || r.hasLoaded && r.manifestPosition == s.statePosition && !s.isDeleted && len(s.cuts.all) > 0 {
		return
	}
	position := s.statePosition
	manifests, _ := s.saveManifests(nil) // The next change drops the obsolete ones if this has failed.
	if s.node.isDurable(position) {
		r.manifests, r.manifestPosition, r.hasLoaded = manifests, position, true
	}
}
