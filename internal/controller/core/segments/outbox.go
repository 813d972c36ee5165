package segments

import (
	"slices"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

const maxItemsPerCommand = 1024

// outbox batches a store's commands until no segment is queued.
type outbox struct {
	installations []installation
	proposals     []*nodepb.SuccessorProposal
	releases      []*nodepb.OwnerRelease
	diskIDs       []uint64
}

type installation struct {
	segment *segment
	version uint32
	// isDrop is set if the configuration is to make the store drop its replica.
	isDrop bool
}

// getOutbox returns one that is discarded if s is not connected. Its next Hello shows what is missing.
func (m *Manager) getOutbox(s *Store) *outbox {
	if !s.IsConnected() {
		return &outbox{}
	}
	if s.outbox == nil {
		s.outbox = &outbox{}
		m.queuedStores = append(m.queuedStores, s)
	}
	return s.outbox
}

func (m *Manager) queueInstallation(s *Store, seg *segment, isDrop bool) {
	box := m.getOutbox(s)
	box.installations = append(box.installations, installation{segment: seg, version: seg.Version, isDrop: isDrop})
}

func (m *Manager) queueDiskDeletion(s *Store, diskID uint64) {
	box := m.getOutbox(s)
	box.diskIDs = append(box.diskIDs, diskID)
}

func (m *Manager) queueOwnerRelease(r *replica) {
	d := r.segment.disk
	release := &nodepb.OwnerRelease{DiskId: d.Id, Index: r.segment.index, GrantNumber: r.awaitedGrantNumber}
	for _, position := range client.DecodePositions(vdisk.ID(d.Id), d.GetSegmentCount(), d.StoreState)[r.segment.index] {
		if position.Incarnation == 0 {
			continue
		}
		release.Positions = append(release.Positions, &nodepb.WitnessedPosition{Incarnation: position.Incarnation, BootId: position.Boot, LogPosition: position.Log})
	}
	box := m.getOutbox(r.store)
	box.releases = append(box.releases, release)
}

func (m *Manager) flushOutbox(s *Store) {
	box := s.outbox
	if box == nil {
		return
	}
	s.outbox = nil
	m.sendListingRequest(s)
	var tokens [][]byte
	for _, next := range box.installations {
		switch seg := next.segment; {
		case !seg.isTracked:
		case seg.Version == next.version && (!next.isDrop || seg.isComplete()):
			tokens = append(tokens, m.signConfiguration(seg))
		case next.isDrop && !seg.hasMember(s):
			seg.formerReplicas = append(seg.formerReplicas, formerReplica{store: s})
		}
	}
	for chunk := range slices.Chunk(tokens, maxItemsPerCommand) {
		m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Install{Install: &nodepb.InstallSegments{Segments: chunk}}})
	}
	for chunk := range slices.Chunk(box.releases, maxItemsPerCommand) {
		m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_ReleaseOwners{ReleaseOwners: &nodepb.ReleaseOwners{Releases: chunk}}})
	}
	for chunk := range slices.Chunk(box.proposals, maxItemsPerCommand) {
		m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Propose{Propose: &nodepb.ProposeSuccessors{Proposals: chunk}}})
	}
	if len(box.diskIDs) > 0 {
		slices.Sort(box.diskIDs)
		m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Delete{Delete: &nodepb.DeleteDisks{DiskIds: slices.Compact(box.diskIDs)}}})
	}
}
