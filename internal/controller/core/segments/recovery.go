package segments

import (
	"crypto/sha256"
	"fmt"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
)

// Recovery is a plan that gives each segment without a quorum a new generation, made of its survivors' data.
type Recovery struct {
	// View is the plan as the operator must confirm it.
	View   *apiv1.RecoveryPlan
	groups []groupRecovery
}

type groupRecovery struct {
	segmentID
	// members begins with the survivors.
	members       []*Store
	survivorCount int
	generation    uint32
}

// PlanRecovery changes nothing. choices is apiv1.RecoverDiskRequest.Survivors.
func (m *Manager) PlanRecovery(d *Disk, survey *Survey, choices []string) (*Recovery, error) {
	plan := &Recovery{View: &apiv1.RecoveryPlan{}}
	digest := sha256.New()
	isUsed, config := map[string]bool{}, newConfig(d.Disk)
	config.GrownBytes = max(d.SizeBytes, d.RequestedBytes) // Restored records may know a completed growth only as a request.
	layout, stripeBytes := config.GetGrownLayout(), d.StripeBytes
	if layout.DiskBytes > layout.UnitBytes*uint64(layout.SegmentCount) {
		stripeBytes = layout.UnitBytes // A contiguous disk wraps around once it has grown.
	}
	for index, g := range d.groups {
		id := segmentID{d, uint32(index)}
		if g.hasUsableQuorum() {
			continue
		}
		found := slices.DeleteFunc(slices.Clone(survey.replicas[id.index]), func(r surveyedReplica) bool { return r.isEmpty })
		survivors, rivals := selectSurvivors(found, listChosenNames(choices, id.index))
		if len(rivals) > 0 {
			return nil, newChoiceError(id, rivals)
		}
		// The survey has given the record the highest version that any store has.
		recovered := groupRecovery{segmentID: id, survivorCount: len(survivors), generation: id.getNextGeneration()}
		for _, r := range found {
			isUsed[r.store.Name], isUsed[formatChoice(id.index, r.store.Name)] = true, true
		}
		view := &apiv1.SegmentRecovery{
			Index: id.index, OffsetBytes: uint64(id.index) * layout.UnitBytes, SizeBytes: layout.GetSegmentBlocks(int(id.index)) * vdisk.BlockBytes,
			StripeBytes: stripeBytes, StrideBytes: stripeBytes * uint64(layout.SegmentCount),
			Problem: g.describeProblem(), PossibleLoss: describeLoss(survivors, found),
		}
		for _, r := range survivors {
			recovered.members, view.Survivors = append(recovered.members, r.store), append(view.Survivors, r.store.Name)
		}
		if err := m.completeRecoveredMembers(&recovered); err != nil {
			return nil, err
		}
		// The later segments must see this one's load.
		for _, s := range recovered.members[len(survivors):] {
			m.updateStoreOrder(s, getLoad(d.getSegmentBytes()))
			defer m.updateStoreOrder(s, -getLoad(d.getSegmentBytes()))
		}
		plan.groups, plan.View.Segments = append(plan.groups, recovered), append(plan.View.Segments, view)
		fmt.Fprintln(digest, d.Id, id.index, g.Version, listConfirmedProperties(survivors, found))
	}
	if len(plan.groups) == 0 {
		return plan, nil
	}
	for _, name := range choices {
		if !isUsed[name] {
			return nil, fmt.Errorf("store node %.100q is not connected, or has no data of the segments of disk %q that lack a quorum", name, d.Name)
		}
	}
	plan.View.ConfirmationCode = fmt.Sprintf("%x", digest.Sum(nil)[:4])
	return plan, nil
}

// listConfirmedProperties returns what the confirmation code covers of a segment's replicas. It omits the sequence of
// each watermark, and the order of survivors that follows from it: that rises when a stopped owner's last message
// arrives and can fall when the node restarts, while the data stays the same.
func listConfirmedProperties(survivors, found []surveyedReplica) (properties []string) {
	for _, r := range found {
		isSurvivor := slices.Contains(survivors, r)
		properties = append(properties, fmt.Sprintln(r.store.Name, r.store.Position.GetIncarnation(), r.WatermarkEpoch, r.WasComplete, r.HasLostCommits, r.hasUnreadableChunks, isSurvivor))
	}
	slices.Sort(properties)
	return properties
}

func (m *Manager) completeRecoveredMembers(recovered *groupRecovery) error {
	g, id := recovered.getGroup(), recovered.segmentID
	if recovered.generation > vdisk.MaxGeneration {
		return fmt.Errorf("segment %d of disk %q cannot be recovered again: its generation would exceed %d", id.index, id.disk.Name, vdisk.MaxGeneration)
	}
	// A node that had the segment before it was wiped has had the space for it.
	hasSpace := func(s *Store) bool {
		return !s.hasDeletedDisk(id.disk) && (g.hasMember(s) || s.hasSpace(id.getLiveBytes(), moveShare))
	}
	orders := m.listOrders(g.replicas[0].store.cellKey)
	recovered.members = m.extendMembers(recovered.members, orders, func(s *Store) bool { return hasSpace(s) && !m.mayStop(s) })
	stableCount := len(recovered.members)
	recovered.members = m.extendMembers(recovered.members, orders, hasSpace)
	if len(recovered.members) < vdisk.ReplicaCount {
		return fmt.Errorf("segment %d of disk %q needs connected store nodes with free space in %d failure domains, and there are %d: %s",
			id.index, id.disk.Name, vdisk.ReplicaCount, len(recovered.members), g.describeProblem())
	}
	if stopping := slices.DeleteFunc(slices.Clone(recovered.members), func(s *Store) bool { return !m.mayStop(s) }); len(stopping) > 1 && stableCount < vdisk.ReplicaCount {
		return newStoppingMembersError(stopping[0], stopping[1])
	}
	return nil
}

// ApplyRecovery carries out a plan that was just made. Its members reject every grant below grantNumber.
func (m *Manager) ApplyRecovery(plan *Recovery, grantNumber uint32) {
	for _, recovered := range plan.groups {
		next := &record.Segment{
			Version: vdisk.GetFirstVersion(recovered.generation), SeedSlots: 1<<recovered.survivorCount - 1, RecoveryGrantNumber: grantNumber,
			GrownBytes: recovered.disk.RequestedBytes, RecoveryUnixMs: m.getNextRecoveryTime(recovered.segmentID),
		}
		for _, s := range recovered.members {
			next.Members = append(next.Members, s.newMember(next.Version))
		}
		if next.RecoveryUnixMs != 0 {
			recovered.disk.edit().RecoveredSegmentMask |= 1 << recovered.index
		}
		m.setConfiguration(m.splitSegment(recovered.segmentID), next)
	}
}
