package segments

import (
	"slices"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

const maxItemsPerCommand = 1024

// outbox batches a store's commands until no group is queued.
type outbox struct {
	installations []installation
	proposals     []*nodepb.SuccessorProposal
	releases      []*nodepb.OwnerRelease
	formerSets    []*nodepb.FormerReplicaSet
	diskIDs       []uint64
}

type installation struct {
	segmentID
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

func (m *Manager) queueInstallation(s *Store, g *group, isDrop bool) {
	box := m.getOutbox(s)
	box.installations = append(box.installations, installation{segmentID: g.segmentID, version: g.Version, isDrop: isDrop})
}

func (m *Manager) queueDiskDeletion(s *Store, diskID uint64) {
	box := m.getOutbox(s)
	box.diskIDs = append(box.diskIDs, diskID)
}

// queueOwnerRelease adds the segment and the known positions to release.
func (m *Manager) queueOwnerRelease(r *replica, release *nodepb.OwnerRelease) {
	d := r.group.disk
	release.DiskId, release.Index = d.Id, r.group.index
	for _, position := range client.ListPositions(vdisk.ID(d.Id), len(d.groups), d.StoreState, int(r.group.index)) {
		release.Positions = append(release.Positions, encodePosition(position))
	}
	box := m.getOutbox(r.store)
	box.releases = append(box.releases, release)
}

func (m *Manager) sendInstallation(s *Store, install *nodepb.InstallSegments) {
	m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Install{Install: install}})
}

func (m *Manager) flushOutbox(s *Store) {
	box := s.outbox
	if box == nil {
		return
	}
	s.outbox = nil
	var tokens [][]byte
	for _, next := range box.installations {
		if next.disk.isDeleted {
			continue
		}
		switch g := next.getGroup(); {
		case g.Version == 0:
			// No token has this version. A description also has the node's configuration.
			m.requestDescription(s, &nodepb.DescribeSegments{DiskId: g.disk.Id})
		case g.Version == next.version && (!next.isDrop || g.isComplete()):
			if token := m.signConfiguration(next.segmentID); len(g.abandonedTimes) == 0 {
				tokens = append(tokens, token)
			} else {
				m.sendInstallation(s, &nodepb.InstallSegments{Segments: [][]byte{token}, AbandonedRecoveryTimes: slices.Clone(g.abandonedTimes)})
			}
		case next.isDrop && !g.hasMember(s):
			g = m.splitSegment(next.segmentID)
			g.formerReplicas = append(g.formerReplicas, formerReplica{store: s})
		}
	}
	for chunk := range slices.Chunk(tokens, maxItemsPerCommand) {
		m.sendInstallation(s, &nodepb.InstallSegments{Segments: chunk})
	}
	for chunk := range slices.Chunk(box.releases, maxItemsPerCommand) {
		m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_ReleaseOwners{ReleaseOwners: &nodepb.ReleaseOwners{Releases: chunk}}})
	}
	for chunk := range slices.Chunk(box.proposals, maxItemsPerCommand) {
		m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Propose{Propose: &nodepb.ProposeSuccessors{Proposals: chunk}}})
	}
	for chunk := range slices.Chunk(box.formerSets, maxItemsPerCommand) {
		m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_SearchFormerReplicas{SearchFormerReplicas: &nodepb.SearchFormerReplicas{Sets: chunk}}})
	}
	if len(box.diskIDs) > 0 {
		slices.Sort(box.diskIDs)
		m.config.Send(s.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Delete{Delete: &nodepb.DeleteDisks{DiskIds: slices.Compact(box.diskIDs)}}})
	}
}
