package segments

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/wire"
)

// A restarted replica is unverified until an exact position has checked it, or it has caught up
// from both other voters. The controller has exact positions if the disk's last user has left them.

// verificationState is what a member's current session has reported and was sent.
type verificationState struct {
	isUnverified, isOutOfSpace bool
	// sentExactGrant is one more than the ExactGrantNumber that was last considered for it, or zero.
	sentExactGrant uint32
	// sentSupersededGrant is one more than the last superseded grant that it was sent, or zero.
	sentSupersededGrant uint32
	sentIncarnations    [vdisk.ReplicaCount]uint64
}

// MergeStoreState adds the positions of a user's final state. grantNumber is zero, or the
// highest grant such that no holder after that user and up to it has used the disk.
func (m *Manager) MergeStoreState(d *Disk, state []byte, grantNumber uint32) error {
	state, stateVersions, err := client.ExtractConfigVersions(vdisk.ID(d.Id), len(d.Segments), state)
	if err != nil {
		return err
	}
	var incarnations []uint64
	for _, g := range d.groups {
		for index := range g.getMembers() {
			incarnations = append(incarnations, g.replicas[index].getMember().Incarnation)
		}
	}
	merged, err := client.MergeStates(vdisk.ID(d.Id), len(d.Segments), d.StoreState, state, incarnations...)
	if err != nil {
		return err
	}
	edited, exact := d.edit(), d.getExactState()
	if grantNumber > d.ExactGrantNumber {
		exact, edited.ExactGrantNumber, edited.ExactVersions = state, grantNumber, nil
		for index, config := range d.Segments {
			edited.ExactVersions = append(edited.ExactVersions, cmp.Or(stateVersions[index], config.Version))
		}
	}
	// The two states are most of a stopped disk's record, and usually equal.
	if edited.IsStoreStateExact = bytes.Equal(merged, exact); edited.IsStoreStateExact {
		exact = nil
	}
	edited.StoreState, edited.ExactStoreState = merged, exact
	return nil
}

func (d *Disk) getExactState() []byte {
	if d.IsStoreStateExact {
		return d.StoreState
	}
	return d.ExactStoreState
}

// SkipUnusedGrants records that no holder of a grant above usedNumber and up to lastNumber has used the disk.
func (d *Disk) SkipUnusedGrants(usedNumber, lastNumber uint32) {
	// A restored record may lack a grant with one of those numbers.
	if !d.IsRestored && d.ExactGrantNumber >= usedNumber && d.ExactGrantNumber < lastNumber {
		d.edit().ExactGrantNumber = lastNumber
	}
}

// LowerExactGrantNumber records that the holder of a grant above maxNumber may have used the disk.
func (d *Disk) LowerExactGrantNumber(maxNumber uint32) {
	if d.ExactGrantNumber > maxNumber {
		d.edit().ExactGrantNumber = maxNumber
	}
}

// LimitExactState takes the grant of the replicas' fence. Another generation may have used a number that this record has skipped.
func (d *Disk) LimitExactState(fenceGrantNumber uint32) {
	if d.IsRestored && fenceGrantNumber > client.GetStateGrant(vdisk.ID(d.Id), len(d.Segments), d.getExactState()) {
		d.LowerExactGrantNumber(fenceGrantNumber - 1)
	}
}

// isUnusedMember reports whether the member of segment index of d, unless it has a position in ExactStoreState, has answered no user.
func (r *replica) isUnusedMember(d *Disk, index int) bool {
	return len(d.getExactState()) == 0 || index < len(d.ExactVersions) && r.getMember().JoinedVersion > d.ExactVersions[index]
}

// BuildExactState returns the exact positions for the holder of grantNumber. The result is never empty.
func (d *Disk) BuildExactState(grantNumber uint32) []byte {
	members := make([][]client.StateMember, len(d.groups))
	if d.ExactGrantNumber+1 >= grantNumber {
		for segmentIndex, g := range d.groups {
			for index := range g.getMembers() {
				r := &g.replicas[index]
				members[segmentIndex] = append(members[segmentIndex], client.StateMember{Incarnation: r.getMember().Incarnation, IsUnused: r.isUnusedMember(d, segmentIndex)})
			}
		}
	}
	var versions []uint32
	for _, g := range d.groups {
		versions = append(versions, g.Version)
	}
	return client.SelectPositions(vdisk.ID(d.Id), d.getExactState(), members, versions...)
}

func encodePosition(position wire.Position) *nodepb.WitnessedPosition {
	return &nodepb.WitnessedPosition{Incarnation: position.Incarnation, BootId: position.Boot, LogPosition: position.Log}
}

// findExactPosition returns the position of r in ExactStoreState, or nil.
func (r *replica) findExactPosition() *nodepb.WitnessedPosition {
	d, incarnation := r.group.disk, r.getMember().Incarnation
	for _, position := range client.ListPositions(vdisk.ID(d.Id), len(d.groups), d.getExactState(), int(r.group.index)) {
		if position.Incarnation == incarnation {
			return encodePosition(position)
		}
	}
	if r.isUnusedMember(d, int(r.group.index)) {
		return &nodepb.WitnessedPosition{Incarnation: incarnation}
	}
	return nil
}

// reconcileVerification sends the unverified members of g what can verify them.
func (m *Manager) reconcileVerification(g *group) {
	var abandoned [vdisk.ReplicaCount]uint64
	for slot, voter := range g.Members {
		if slices.Contains(g.replicas[slot].store.AbandonedIncarnations, voter.Incarnation) {
			abandoned[slot] = voter.Incarnation
		}
	}
	for index := range g.getMembers() {
		r, d := &g.replicas[index], g.disk
		if !r.isUnverified || !r.isCurrent() {
			continue
		}
		m.retryGroupLater(g) // The end of the disk's user queues no group.
		release := &nodepb.OwnerRelease{}
		grantNumber, findPosition := d.ExactGrantNumber, r.findExactPosition // That decodes the state of the whole disk.
		if final := d.finalPositions.positions[replicaKey{r.store.Name, g.index}]; final != nil && d.finalPositions.grantNumber > grantNumber {
			grantNumber, findPosition = d.finalPositions.grantNumber, func() *nodepb.WitnessedPosition { return final }
		}
		m.config.EndOverdueGrant(d.Id)
		if r.sentExactGrant != grantNumber+1 && m.config.IsDiskUnusedSince(d.Id, grantNumber) {
			r.sentExactGrant, release.GrantNumber, release.ExactPosition = grantNumber+1, grantNumber, findPosition()
		}
		// Only restored records have given a provisional number. With a usable quorum, the replica can do without its owner's position.
		if number, isProvisional := m.config.GetSupersededGrant(d.Id); d.MayLackRecoveries && !isProvisional && r.sentSupersededGrant != number+1 && !g.hasUsableQuorum() {
			r.sentSupersededGrant, release.SupersededGrants = number+1, &nodepb.SupersededGrants{DiskId: d.Id, GrantNumber: number}
		}
		if release.ExactPosition != nil || release.SupersededGrants != nil || r.sentIncarnations != abandoned {
			r.sentIncarnations, release.AbandonedIncarnations = abandoned, slices.DeleteFunc(slices.Clone(abandoned[:]), func(value uint64) bool { return value == 0 })
			m.queueOwnerRelease(r, release)
		}
	}
}

// hasUsableQuorum reports whether two voters serve hosts, or will without an absent one.
func (g *group) hasUsableQuorum() bool {
	return !g.mayHaveBlockedChunk() && (g.countVoters((*replica).hasData) == vdisk.ReplicaCount ||
		g.countVoters(func(r *replica) bool { return r.hasData() && !r.isUnverified }) >= vdisk.Quorum)
}

// describeVerification says what the unverified member r waits for.
func (r *replica) describeVerification() string {
	for slot := range r.group.getVoters() {
		if voter := &r.group.replicas[slot]; !voter.isCurrent() || voter.isDeleted() {
			return fmt.Sprintf("%s has restarted and waits for %s, which may have the only copy of a write; start that node or, if its data is gone, run `store abandon %[2]s`",
				r.store.Name, voter.store.Name)
		}
	}
	if r.isOutOfSpace {
		return r.store.Name + " has restarted and lacks the space to catch up; grow its file system, or run `disk delete` for another of its disks"
	}
	return r.store.Name + " has restarted and has not caught up from both peers"
}

// abandonAbsentVoters stops the replicas that have restarted from waiting for the
// incarnations of s that are voters and are not connected. It reports whether there is any.
func (m *Manager) abandonAbsentVoters(s *Store) bool {
	var incarnations []uint64
	for _, r := range s.replicas {
		if incarnation := r.getMember().Incarnation; r.index != learnerIndex && (!r.isCurrent() || r.isDeleted()) && !slices.Contains(incarnations, incarnation) {
			incarnations = append(incarnations, incarnation)
		}
	}
	if len(incarnations) == 0 {
		return false
	}
	slices.Sort(incarnations)
	s.edit().AbandonedIncarnations = incarnations
	m.applyStoreChange(s)
	return true
}
