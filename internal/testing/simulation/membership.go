//go:build testhooks

package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// membershipOracle checks the store's invariants where a guest would see a breach only
// after further faults. Unlike oracle, it reads the nodes' disks.
type membershipOracle struct {
	world    *world
	segments []*segmentHistory
	blocks   [hotBlockCount]blockHistory
	// recoveryTime is that of the latest collect of a recovery.
	recoveryTime time.Duration
	// completionSamples belongs to sampleHealth.
	completionSamples []completionSample
}

// segmentHistory is what the nodes have been sent about one segment, and have answered.
type segmentHistory struct {
	tokens map[uint32][]byte
	latest vdisk.SegmentConfig
	// fences has the latest durable fence of each incarnation.
	fences map[uint64]vdisk.Epoch
	// configs is indexed by configuration version.
	configs map[uint32]issuedConfig
}

// issuedConfig is a configuration and the epoch that held the disk when it left the controller.
type issuedConfig struct {
	vdisk.SegmentConfig
	heldEpoch vdisk.Epoch
}

// blockHistory bounds the version of a block's latest completed write from below: after
// n completions at one epoch, it is at least the n-th lowest that any node has accepted.
type blockHistory struct {
	epoch          vdisk.Epoch
	sequences      []uint64
	completedCount int
	completed      vdisk.Version
}

func (w *world) getSegmentCount() int {
	if w.profile.isStriped {
		return 4
	} else if w.profile.hasTwoSegments {
		return 2
	}
	return 1
}

func (m *membershipOracle) getSegment(index uint32) *segmentHistory {
	for int(index) >= len(m.segments) {
		m.segments = append(m.segments, &segmentHistory{tokens: map[uint32][]byte{}, fences: map[uint64]vdisk.Epoch{}, configs: map[uint32]issuedConfig{}})
	}
	return m.segments[index]
}

// drawLatestConfig returns nil until the disk exists.
func (m *membershipOracle) drawLatestConfig() *vdisk.SegmentConfig {
	if len(m.segments) == 0 {
		return nil
	}
	return &drawChoice(m.world.Scheduler, m.segments...).latest
}

// recordRequest takes the configuration of a request to a node.
func (m *membershipOracle) recordRequest(request *wire.Message) {
	if request.Kind == wire.KindCollect {
		m.recoveryTime = m.world.Now()
	}
	if request.Context != nil && !bytes.Equal(request.Context.Config, m.getSegment(request.Segment).tokens[request.ConfigVersion]) {
		m.recordToken(request.Context.Config)
	}
}

// recordToken takes a configuration that has left the controller.
func (m *membershipOracle) recordToken(token []byte) vdisk.SegmentConfig {
	w := m.world
	config, err := wire.VerifyConfig(storetest.Verify, token)
	if !w.checkError("verify a configuration", err) {
		return config
	}
	seg := m.getSegment(config.Index)
	if known, exists := seg.tokens[config.Version]; exists {
		if !bytes.Equal(known, token) {
			w.reportViolation(Membership, "%s differs from an earlier configuration of that version", describeConfig(&config))
		}
		return config
	}
	w.recordEvent("the controller has issued %s", describeConfig(&config))
	w.incrementCount("configuration")
	seg.configs[config.Version] = issuedConfig{SegmentConfig: config, heldEpoch: w.oracle.heldEpoch}
	if seg.tokens[config.Version] = token; config.Version > seg.latest.Version {
		seg.latest = config
		w.Schedule(0, m.checkQuorums)
		w.reachMembershipStep()
	}
	return config
}

// isVoterAtHold reports whether node's replica was a voter at the hold that deposed
// writeEpoch. That is state.IsVoting, unless the replica has missed a promotion that
// preceded the hold: then the learner counts, and the removed voter does not. Every
// quorum of the joint configuration includes two of the replicas that count.
func (m *membershipOracle) isVoterAtHold(node string, state vdisk.RecordedReplica, writeEpoch vdisk.Epoch) bool {
	configs := m.getSegment(state.Segment).configs
	installed, successor := configs[state.ConfigVersion], configs[state.ConfigVersion+1]
	isPromoted := installed.IsJoint() && successor.Members[installed.LearnerSlot] == installed.Learner
	switch {
	case !isPromoted || writeEpoch < successor.heldEpoch:
		return state.IsVoting
	case node == installed.Learner.Node:
		return true
	}
	return state.IsVoting && node != installed.Members[installed.LearnerSlot].Node
}

func describeConfig(config *vdisk.SegmentConfig) string {
	parts := []string{fmt.Sprintf("version %d of segment %d:", config.Version, config.Index)}
	for index, member := range config.ListMembers() {
		if index == vdisk.LearnerIndex {
			parts = append(parts, fmt.Sprintf("and in slot %d the learner", config.LearnerSlot))
		}
		parts = append(parts, fmt.Sprintf("%s/%04x", member.Node, uint16(member.Incarnation)))
	}
	return strings.Join(parts, " ")
}

// visitHotBlocks takes block numbers of the disk.
func (m *membershipOracle) visitHotBlocks(firstBlock uint64, blockCount uint32, visit func(*blockHistory)) {
	for index := range m.blocks {
		if block := m.getDiskBlock(index); firstBlock <= block && block < firstBlock+uint64(blockCount) {
			visit(&m.blocks[index])
		}
	}
}

func (m *membershipOracle) getDiskBlock(hotIndex int) uint64 {
	return m.world.getFirstHotSector()/sectorsPerBlock + uint64(hotIndex)
}

// getLayout returns the layout that the controller is expected to choose, without the size of the disk.
func (w *world) getLayout() vdisk.Layout {
	if w.profile.isStriped {
		return vdisk.Layout{UnitBytes: vdisk.StripeBytes, SegmentCount: w.getSegmentCount()}
	}
	return vdisk.Layout{UnitBytes: segmentBytes, SegmentCount: w.getSegmentCount()}
}

func (m *membershipOracle) recordAcceptance(segmentIndex uint32, write vdisk.RecordedWrite) {
	m.visitHotBlocks(m.world.getLayout().GetDiskBlock(int(segmentIndex), write.FirstBlock), write.BlockCount, func(b *blockHistory) {
		if epoch := vdisk.Epoch(write.Epoch); epoch > b.epoch {
			b.epoch, b.sequences, b.completedCount = epoch, b.sequences[:0], 0
		}
		if index, exists := slices.BinarySearch(b.sequences, write.Sequence); !exists && vdisk.Epoch(write.Epoch) == b.epoch {
			b.sequences = slices.Insert(b.sequences, index, write.Sequence)
		}
	})
}

// recordCompletions takes the requests that the store client has finished at epoch.
func (m *membershipOracle) recordCompletions(epoch vdisk.Epoch, finished []*vdisk.Request) {
	for _, request := range finished {
		if request.Operation == vdisk.OperationRead {
			continue
		}
		m.visitHotBlocks(request.FirstBlock, request.BlockCount, func(b *blockHistory) {
			if b.epoch == epoch && b.completedCount < len(b.sequences) {
				b.completed = vdisk.Version{Epoch: epoch, Sequence: b.sequences[b.completedCount]}
				b.completedCount++
			}
		})
	}
}

// findReport returns the zero Report unless the member's incarnation runs and has the segment.
func (w *world) findReport(member vdisk.Member, config *vdisk.SegmentConfig) replica.Report {
	if node := w.findIncarnation(member); node != nil {
		for _, report := range node.Replica.ListReports() {
			if report.Key.Index == config.Index {
				return report
			}
		}
	}
	return replica.Report{}
}

// findIncarnation returns nil unless the member's node runs with its incarnation.
func (w *world) findIncarnation(member vdisk.Member) *storetest.Node {
	if node := w.GetNode(member.Node); node != nil && node.IsRunning() && node.Engine.GetNodeState().Incarnation == member.Incarnation {
		return node
	}
	return nil
}

// checkQuorums requires that no two intact voters of the latest configuration both
// lack a completed write, or the fence of an epoch that has held the disk.
func (m *membershipOracle) checkQuorums() {
	if m.world.profile.skipsQuorumChecks || len(m.segments) < m.world.getSegmentCount() {
		return
	}
	for index, b := range m.blocks {
		block := m.getDiskBlock(index)
		location := m.world.getLayout().LocateRange(block, 1)
		config := &m.getSegment(uint32(location.SegmentIndex)).latest
		m.checkVoters(config, fmt.Sprintf("the completed write %s of block %d", b.completed, block), func(node *storetest.Node) bool {
			var stored [1]engine.Block
			node.Engine.BeginRead(engine.SegmentKey{Disk: config.Disk, Index: config.Index}, engine.ViewHighest, location.FirstBlock, stored[:], nil)
			return stored[0].Version.Less(b.completed)
		})
	}
	for _, seg := range m.segments {
		held := m.world.oracle.heldEpoch
		m.checkVoters(&seg.latest, "the fence "+held.String(), func(node *storetest.Node) bool { return seg.fences[node.Engine.GetNodeState().Incarnation] < held })
	}
}

func (m *membershipOracle) checkVoters(config *vdisk.SegmentConfig, subject string, isLacking func(*storetest.Node) bool) {
	var lacking []string
	for _, member := range config.Members {
		node := m.world.findIncarnation(member)
		if node == nil || node == m.world.faults.rolledBackNode || !isLacking(node) {
			continue
		}
		// These two cases copy before they vote, without a learner.
		mayRebuild := m.world.profile.maxSealCount != 0 || member.JoinedVersion == vdisk.GetFirstVersion(max(1, vdisk.GetGeneration(config.Version)))
		if !mayRebuild {
			lacking = append(lacking, node.Name)
		}
	}
	if len(lacking) >= vdisk.Quorum {
		m.world.reportViolation(Membership, "%v lack %s in %s", lacking, subject, describeConfig(config))
	}
}

func (w *world) describeStores() string {
	var description strings.Builder
	for _, seg := range w.members.segments {
		fmt.Fprintf(&description, "\n%s", describeConfig(&seg.latest))
	}
	for _, node := range w.Nodes {
		if node.IsRunning() {
			fmt.Fprintf(&description, "\n%s", describeNode(node))
		}
	}
	return description.String()
}

func describeNode(node *storetest.Node) string {
	parts := []string{fmt.Sprintf("%s/%04x", node.Name, uint16(node.Engine.GetNodeState().Incarnation))}
	for _, r := range node.Replica.ListReports() {
		parts = append(parts, fmt.Sprintf("{segment %d version %d voting %t copied %t behind %t awaited grant %d}",
			r.Key.Index, r.ConfigVersion, r.IsVoting, r.IsCopied, r.IsBehind, r.AwaitedGrant))
	}
	return strings.Join(parts, " ")
}
