package storetest

import (
	"slices"
	"time"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

// reconcileDelay is the time in which the authority reacts to a change.
const reconcileDelay = 10 * time.Millisecond

// Authority stands in for the controller. It signs grants and configurations,
// remembers each node's durable position, lets a node with a new incarnation
// rejoin its segments, promotes learners and drops the replicas that were replaced.
// It is the only proposer, so it runs no Paxos. It is not subject to the network's faults, and it tells hosts nothing.
type Authority struct {
	// IsPromotionPaused keeps joint configurations joint.
	IsPromotionPaused bool
	// IsRestored sets nodepb.AdmitStore.MayLackConfigurations.
	IsRestored bool

	abandonedIncarnations []uint64
	ignoresHeartbeats     bool
	cluster               *Cluster
	disks                 []*Disk
	isDown                bool
	isReconcileScheduled  bool
}

// Disk is the authority's record of a disk.
type Disk struct {
	ID vdisk.ID
	// Configs and Tokens have the current configuration of each segment.
	Configs         []vdisk.SegmentConfig
	Tokens          [][]byte
	LastGrantNumber uint32
	// releasedGrantNumber is the argument of the latest ReleaseOwners.
	releasedGrantNumber uint32
	// formerNodes has, for each segment, the voters that were replaced and not dropped or abandoned since.
	formerNodes map[int][]string
	// FormerIncarnations has nodepb.FormerReplica.Incarnation by node name.
	FormerIncarnations map[string]uint64
}

// GetKey returns the key of a segment in the engines.
func (d *Disk) GetKey(segmentIndex int) engine.SegmentKey {
	return engine.SegmentKey{Disk: d.ID, Index: uint32(segmentIndex)}
}

// SetDown stops or resumes the authority's reactions. Its methods keep working.
func (a *Authority) SetDown(isDown bool) {
	a.isDown = isDown
	a.scheduleReconcile()
}

// CreateDisk places segment i on the nodes i, i+1 and i+2, wrapping around. It
// tells no node: the members create their replicas at the first request.
func (a *Authority) CreateDisk(diskBlocks, segmentBlocks uint64) *Disk {
	return a.CreateDiskWithLayout(vdisk.SegmentConfig{DiskBytes: diskBlocks * vdisk.BlockBytes, SegmentBytes: segmentBlocks * vdisk.BlockBytes})
}

// CreateDiskWithLayout is CreateDisk for the sizes in config.
func (a *Authority) CreateDiskWithLayout(config vdisk.SegmentConfig) *Disk {
	d := &Disk{ID: vdisk.ID(a.cluster.Random.Uint64()), formerNodes: map[int][]string{}}
	for index := range config.GetLayout().SegmentCount {
		config.Disk, config.Index, config.Version = d.ID, uint32(index), 1
		for slot := range config.Members {
			config.Members[slot] = a.cluster.Nodes[(index+slot)%len(a.cluster.Nodes)].newMember(1)
		}
		d.Configs, d.Tokens = append(d.Configs, config), append(d.Tokens, vdisk.SignToken(Sign, config))
	}
	a.disks = append(a.disks, d)
	return d
}

func (n *Node) newMember(joinedVersion uint32) vdisk.Member {
	return vdisk.Member{Node: n.Name, Address: n.Name, Incarnation: n.remembered.Incarnation, JoinedVersion: joinedVersion}
}

// IssueGrant returns the token of the disk's next grant.
func (a *Authority) IssueGrant(d *Disk, host string) []byte {
	d.LastGrantNumber++
	return vdisk.SignToken(Sign, vdisk.Grant{Disk: d.ID, Number: d.LastGrantNumber, Host: host, BootID: 1, Attempt: a.cluster.Random.Uint64()})
}

// signSuccessor signs the next version of a segment, after change.
func (a *Authority) signSuccessor(d *Disk, segmentIndex int, change func(*vdisk.SegmentConfig)) {
	config := &d.Configs[segmentIndex]
	config.Version++
	config.Learner, config.LearnerSlot, config.RecoveryGrant, config.SeedSlots = vdisk.Member{}, 0, 0, 0
	previous := config.Members
	change(config)
	d.updateFormerNodes(segmentIndex, previous[:])
	d.Tokens[segmentIndex] = vdisk.SignToken(Sign, *config)
	a.scheduleReconcile()
}

// ReplaceMember makes node the voter of slot at once, as in a cluster without joint configurations.
func (a *Authority) ReplaceMember(d *Disk, segmentIndex, slot int, node *Node) {
	a.signSuccessor(d, segmentIndex, func(config *vdisk.SegmentConfig) { config.Members[slot] = node.newMember(config.Version) })
}

// AddLearner starts to move slot to node.
func (a *Authority) AddLearner(d *Disk, segmentIndex, slot int, node *Node) {
	a.signSuccessor(d, segmentIndex, func(config *vdisk.SegmentConfig) {
		config.Learner, config.LearnerSlot = node.newMember(config.Version), uint8(slot)
	})
}

// AbandonLearner ends a move without a change of voters.
func (a *Authority) AbandonLearner(d *Disk, segmentIndex int) {
	a.signSuccessor(d, segmentIndex, func(*vdisk.SegmentConfig) {})
}

// RecoverSegment starts a generation on nodes, from the data of those in seedSlots. Only later grants are valid in it.
func (a *Authority) RecoverSegment(d *Disk, segmentIndex int, seedSlots uint8, nodes ...*Node) {
	a.signSuccessor(d, segmentIndex, func(config *vdisk.SegmentConfig) {
		config.Version = vdisk.GetFirstVersion(vdisk.GetGeneration(config.Version) + 1)
		config.RecoveryGrant, config.SeedSlots = d.LastGrantNumber+1, seedSlots
		for slot, node := range nodes {
			config.Members[slot] = node.newMember(config.Version)
		}
	})
}

// ReleaseOwners declares that the holders of all grants up to grantNumber have ended.
func (a *Authority) ReleaseOwners(d *Disk, grantNumber uint32) {
	d.releasedGrantNumber = grantNumber
	a.scheduleReconcile()
}

// AbandonIncarnations gives up the data of some voters, as `store abandon` does.
func (a *Authority) AbandonIncarnations(incarnations ...uint64) {
	a.abandonedIncarnations = append(a.abandonedIncarnations, incarnations...)
	a.scheduleReconcile()
}

// IsFullyReplicated reports whether no segment has a learner, whether every member of every changed segment is
// running and votes under the current configuration, and whether every founding
// member still has its incarnation.
func (a *Authority) IsFullyReplicated() bool {
	for _, d := range a.disks {
		for index := range d.Configs {
			if d.Configs[index].IsJoint() || !a.areMembersVoting(d, index) {
				return false
			}
		}
	}
	return true
}

func (a *Authority) areMembersVoting(d *Disk, segmentIndex int) bool {
	config := &d.Configs[segmentIndex]
	for _, member := range config.Members {
		n := a.cluster.GetNode(member.Node)
		if !n.IsRunning() || n.session == nil || n.Engine.GetNodeState().Incarnation != member.Incarnation {
			return false
		}
		if report := n.GetReport(d.GetKey(segmentIndex)); (config.Version > 1 || report.ConfigVersion > 0) && (report.ConfigVersion != config.Version || !report.IsVoting) {
			return false
		}
	}
	return true
}

func (a *Authority) scheduleReconcile() {
	if a.isReconcileScheduled || a.isDown {
		return
	}
	a.isReconcileScheduled = true
	a.cluster.Schedule(reconcileDelay, func() {
		if a.isReconcileScheduled = false; a.isDown {
			return
		}
		for _, n := range a.cluster.Nodes {
			if n.IsRunning() {
				a.admitNode(n)
			}
		}
		for _, d := range a.disks {
			for index := range d.Configs {
				a.reconcileSegment(d, index)
			}
		}
	})
}

func (a *Authority) updateMembers(d *Disk, segmentIndex int) {
	config := &d.Configs[segmentIndex]
	if learner, slot := config.Learner, config.LearnerSlot; config.IsJoint() {
		n := a.cluster.GetNode(learner.Node)
		switch report := n.GetReport(d.GetKey(segmentIndex)); {
		case n.remembered.Incarnation != learner.Incarnation:
			a.AbandonLearner(d, segmentIndex)
		case report.IsCopied && report.ConfigVersion == config.Version && !a.IsPromotionPaused:
			n.reportedPosition = n.Engine.GetDurablePosition()
			a.signSuccessor(d, segmentIndex, func(config *vdisk.SegmentConfig) { config.Members[slot] = learner })
		}
		return
	}
	for slot, member := range config.Members {
		if n := a.cluster.GetNode(member.Node); n.remembered.Incarnation != member.Incarnation && !config.IsJoint() {
			a.AddLearner(d, segmentIndex, slot, n)
		}
	}
}

func (a *Authority) reconcileSegment(d *Disk, segmentIndex int) {
	a.updateMembers(d, segmentIndex)
	config := &d.Configs[segmentIndex]
	isComplete := a.searchFormerNodes(d, segmentIndex) && a.areMembersVoting(d, segmentIndex)
	if isComplete {
		delete(d.formerNodes, segmentIndex)
	}
	for _, n := range a.cluster.Nodes {
		if !n.IsRunning() {
			continue
		}
		report := n.GetReport(d.GetKey(segmentIndex))
		if report.AwaitedGrant != 0 && report.AwaitedGrant <= d.releasedGrantNumber {
			n.ReleaseOwner(&nodepb.OwnerRelease{DiskId: uint64(d.ID), Index: uint32(segmentIndex), GrantNumber: d.releasedGrantNumber})
		}
		if (report.IsUnverified || report.AwaitedVoters != 0 || report.DamagedBlockCount > 0) && len(a.abandonedIncarnations) > 0 {
			n.ReleaseOwner(&nodepb.OwnerRelease{DiskId: uint64(d.ID), Index: uint32(segmentIndex), AbandonedIncarnations: a.abandonedIncarnations})
		}
		isMember := slices.ContainsFunc(config.ListMembers(), func(member vdisk.Member) bool { return member.Node == n.Name })
		isObsolete := !isMember && report.ConfigVersion != 0 && isComplete
		if config.Version > 1 && (isMember && report.ConfigVersion < config.Version || isObsolete) {
			n.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Install{Install: &nodepb.InstallSegments{Segments: [][]byte{d.Tokens[segmentIndex]}}}})
		}
	}
}
