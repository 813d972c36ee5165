package replica

import (
	"math"
	"slices"
	"sync"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// An orderly stop records the node's last position, which is exact unless a later process has voted. A process
// votes only after the controller has admitted it, or both other voters have answered it. So the position is exact
// for a replica if the controller and one other voter both state that this process is the first since that stop.
// model/storestop.pml checks this with rollbacks and copied directories.

const stopRecordFormatVersion = 1

type stopRecord struct {
	position wire.Position
	// informedPeers had acknowledged a report of position.Boot.
	informedPeers []string
	// segments were verified.
	segments []stoppedSegment
}

type stoppedSegment struct {
	key           engine.SegmentKey
	configVersion uint32
}

func (r *stopRecord) serializeFields(c *wire.Coder) {
	version := uint32(stopRecordFormatVersion)
	if wire.CodeUint32(c, &version); version != stopRecordFormatVersion {
		return // Unmarshal refuses the remaining bytes.
	}
	r.position.SerializeFields(c)
	wire.CodeList(c, &r.informedPeers, math.MaxInt32, func(name *string, c *wire.Coder) { wire.CodeString(c, name, maxNodeNameBytes) })
	wire.CodeList(c, &r.segments, math.MaxInt32, func(stopped *stoppedSegment, c *wire.Coder) {
		wire.CodeUint64(c, &stopped.key.Disk)
		wire.CodeUint32(c, &stopped.key.Index)
		wire.CodeUint32(c, &stopped.configVersion)
	})
}

// succession is what a node knows about the order of its own processes and of its peers'. Its mutex nests no other.
type succession struct {
	mutex sync.Mutex
	// previous is the record of an orderly stop whose position the disk has, or the zero value.
	previous stopRecord
	// isFirstForController and firstForPeers say who has seen no other process since previous.
	isFirstForController bool
	firstForPeers        []string
	hasNewEvidence       bool
	informedPeers        []string
	// peerBoots is never saved, so a node that restarts states nothing about a peer that has stopped before.
	peerBoots map[string]peerBoot
}

// peerBoot is the last boot that a peer has reported.
type peerBoot struct {
	boot         uint64
	hasSuccessor bool
}

func (s *succession) load(w *witness, encodedRecord []byte) {
	s.peerBoots = map[string]peerBoot{}
	var record stopRecord
	if wire.Unmarshal(encodedRecord, record.serializeFields) == nil && record.position.Boot != 0 &&
		record.position.Incarnation == w.incarnation.Load() && w.hasPosition(record.position) {
		s.previous = record
	}
}

// recordPeerReport returns wire.FlagFirstSuccessor if report is the first of a new process since that of rememberedBoot.
func (s *succession) recordPeerReport(peer string, report wire.Position, rememberedBoot uint64) wire.Flags {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.peerBoots[peer]
	switch {
	case report.Boot != 0 && report.Boot != known.boot:
		s.peerBoots[peer] = peerBoot{boot: report.Boot}
	case report.Boot == 0 && known.boot != 0 && !known.hasSuccessor:
		s.peerBoots[peer] = peerBoot{boot: known.boot, hasSuccessor: !testhook.IsMutated(testhook.KeepStopRecord)}
		if known.boot == rememberedBoot {
			return wire.FlagFirstSuccessor
		}
	}
	return 0
}

// recordPeerReply takes the answer to this process's report of the position reported.
func (s *succession) recordPeerReply(peer string, reported wire.Position, reply *wire.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if reported.Boot != 0 && !slices.Contains(s.informedPeers, peer) {
		s.informedPeers = append(s.informedPeers, peer)
	}
	isFirst := reply.Flags&wire.FlagFirstSuccessor != 0 && reply.Position.Boot == s.previous.position.Boot || testhook.IsMutated(testhook.KeepStopRecord)
	if isFirst && slices.Contains(s.previous.informedPeers, peer) && !slices.Contains(s.firstForPeers, peer) {
		s.firstForPeers, s.hasNewEvidence = append(s.firstForPeers, peer), true
	}
}

// recordAdmission takes AdmitStore.previous_boot_id.
func (s *succession) recordAdmission(previousBoot uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previousBoot == s.previous.position.Boot || testhook.IsMutated(testhook.KeepStopRecord) {
		s.isFirstForController, s.hasNewEvidence = true, true
	}
}

// takeEvidence returns no peers unless there are new ones, and the controller agrees.
func (s *succession) takeEvidence() (peers []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasNewEvidence || !s.isFirstForController {
		return nil
	}
	s.hasNewEvidence = false
	return slices.Clone(s.firstForPeers)
}

// applyStopRecord verifies the replicas for which the position of the previous stop has become exact.
func (n *Node) applyStopRecord() {
	peers := n.succession.takeEvidence()
	if len(peers) == 0 {
		return
	}
	isVouching := func(voter vdisk.Member) bool { return slices.Contains(peers, voter.Node) }
	for _, stopped := range n.succession.previous.segments {
		s := n.findSegment(stopped.key)
		// The voters of a later configuration could have confirmed another process.
		if s == nil || n.witness.getRequiredVersion(stopped.key) > stopped.configVersion {
			continue
		}
		s.mutex.Lock()
		if !s.isVerified() && s.isMember() && s.config.Version == stopped.configVersion && slices.ContainsFunc(s.config.Members[:], isVouching) {
			testhook.MarkBranch("replica.verified-by-stop-record")
			s.verifyPosition(n.succession.previous.position)
		}
		s.mutex.Unlock()
	}
}

// BuildStopRecord returns the Config.StopRecord of the next process. It must follow the last reply and the last commit.
func (n *Node) BuildStopRecord() []byte {
	record := stopRecord{position: wire.Position{Incarnation: n.witness.incarnation.Load(), Boot: n.witness.boot, Log: n.engine.GetNodeState().Position}}
	n.succession.mutex.Lock()
	record.informedPeers = slices.Clone(n.succession.informedPeers)
	n.succession.mutex.Unlock()
	for _, s := range n.listSegments() {
		s.mutex.Lock()
		if s.isMember() && s.eligibility.IsVerified {
			record.segments = append(record.segments, stoppedSegment{s.key, s.config.Version})
		}
		s.mutex.Unlock()
	}
	return wire.Marshal(record.serializeFields)
}
