package storetest

import (
	"slices"
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

// reconcileDelay is the time in which the authority reacts to a change.
const reconcileDelay = 10 * time.Millisecond

// Authority stands in for the controller. It signs grants and configurations,
// remembers each node's durable position, lets a node with a new incarnation
// rejoin its segments, and drops the replicas that were replaced. It is not
// subject to the network's faults, and it tells hosts nothing.
type Authority struct {
	cluster              *Cluster
	disks                []*Disk
	isDown               bool
	isReconcileScheduled bool
}

// Disk is the authority's record of a disk.
type Disk struct {
	ID vdisk.ID
	// Configs and Tokens have the current configuration of each segment.
	Configs         []vdisk.SegmentConfig
	Tokens          [][]byte
	LastGrantNumber uint32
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
	d := &Disk{ID: vdisk.ID(a.cluster.Random.Uint64())}
	for index := range int((diskBlocks + segmentBlocks - 1) / segmentBlocks) {
		config := vdisk.SegmentConfig{
			Disk: d.ID, DiskBytes: diskBlocks * vdisk.BlockBytes, SegmentBytes: segmentBlocks * vdisk.BlockBytes,
			Index: uint32(index), Version: 1,
		}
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

// ReplaceMember makes node a new member of a segment, in place of the one in slot.
func (a *Authority) ReplaceMember(d *Disk, segmentIndex, slot int, node *Node) {
	config := &d.Configs[segmentIndex]
	config.Version++
	config.Members[slot] = node.newMember(config.Version)
	if config.RetiredVersion != 0 && config.Retired.Node == node.Name {
		config.Retired, config.RetiredVersion = vdisk.Member{}, 0
	}
	d.Tokens[segmentIndex] = vdisk.SignToken(Sign, *config)
	a.scheduleReconcile()
}

// NameRetiredSource lets the member that joined in retiredVersion rebuild from
// retired, the member that it replaced.
func (a *Authority) NameRetiredSource(d *Disk, segmentIndex int, retired vdisk.Member, retiredVersion uint32) {
	config := &d.Configs[segmentIndex]
	config.Version++
	config.Retired, config.RetiredVersion = retired, retiredVersion
	d.Tokens[segmentIndex] = vdisk.SignToken(Sign, *config)
	a.scheduleReconcile()
}

// IsFullyReplicated reports whether every member of every changed segment is
// running and votes under the current configuration, and whether every founding
// member still has its incarnation.
func (a *Authority) IsFullyReplicated() bool {
	for _, d := range a.disks {
		for index := range d.Configs {
			if !a.areMembersVoting(d, index) {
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
		if !n.IsRunning() || !n.isAdmitted || n.Engine.GetNodeState().Incarnation != member.Incarnation {
			return false
		}
		if version, isVoting := n.getReport(d.GetKey(segmentIndex)); config.Version > 1 && (version != config.Version || !isVoting) {
			return false
		}
	}
	return true
}

// getReport returns version zero if the node has no replica of the segment.
func (n *Node) getReport(key engine.SegmentKey) (version uint32, isVoting bool) {
	for _, report := range n.Replica.ListReports() {
		if report.Key == key {
			return report.ConfigVersion, report.IsVoting
		}
	}
	return 0, false
}

// admitNode compares a new process of a node with what the authority remembers.
func (a *Authority) admitNode(n *Node) {
	if n.isAdmitted || (a.isDown && n.remembered.Incarnation != 0) {
		return
	}
	n.isAdmitted = true
	recovered, known := n.Engine.GetRecoveredState(), n.remembered
	isBehind := recovered.Incarnation == known.Incarnation && recovered.Position < known.Position
	n.Replica.Admit(recovered.Incarnation, isBehind || slices.Contains(n.retiredIncarnations, recovered.Incarnation))
	n.rememberState()
	n.ScheduleTick()
}

func (n *Node) rememberState() {
	state := n.Engine.GetNodeState()
	if state.Incarnation != n.remembered.Incarnation {
		n.retiredIncarnations = append(n.retiredIncarnations, n.remembered.Incarnation)
	}
	n.remembered = state
}

func (a *Authority) noteCommit(n *Node) {
	if n.isAdmitted {
		n.rememberState()
	}
	if !a.isDown && len(n.Replica.TakeChangedReports()) > 0 {
		a.scheduleReconcile()
	}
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

func (a *Authority) reconcileSegment(d *Disk, segmentIndex int) {
	config := &d.Configs[segmentIndex]
	for slot, member := range config.Members {
		if n := a.cluster.GetNode(member.Node); n.remembered.Incarnation != member.Incarnation {
			a.ReplaceMember(d, segmentIndex, slot, n)
		}
	}
	if config.Version == 1 {
		return
	}
	for _, n := range a.cluster.Nodes {
		if !n.IsRunning() {
			continue
		}
		version, _ := n.getReport(d.GetKey(segmentIndex))
		isMember := slices.ContainsFunc(config.Members[:], func(member vdisk.Member) bool { return member.Node == n.Name })
		if (isMember && version < config.Version) || (!isMember && version != 0 && a.areMembersVoting(d, segmentIndex)) {
			if n.Replica.InstallSegment(d.Tokens[segmentIndex]) != nil {
				a.scheduleReconcile()
			}
			n.ScheduleTick()
		}
	}
}
