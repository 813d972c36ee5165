package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

const (
	// witnessInterval is the least time between two reports of this node's
	// position, and between two saves of the positions of its peers.
	witnessInterval = 200 * time.Millisecond
	// confirmationGrace is how long after a restart a replica waits for all of its peers.
	confirmationGrace = time.Second

	maxIncarnationsPerPeer = 4
	maxRememberedCount     = 4096
	maxNodeNameBytes       = 255
)

// witness detects that this node's disk was rolled back, from the positions that
// others remember of it, and remembers the positions of its peers in turn.
//
// Every position that leaves the node is durable. A later boot of the same disk
// therefore finds that boot in its history, with an end at or above that
// position. A copy taken before that position cannot.
//
// Controllers are believed. A host or a peer must prove its position with the
// node's tag, or one of them could make the replicas of every other disk rebuild.
type witness struct {
	node *Node
	// boot is the wire.Position.Boot of this process.
	boot        uint64
	bootTime    time.Duration
	incarnation atomic.Uint64
	tagger      tagger
	// hasHostRequest shows that this process has the address in its configurations.
	hasHostRequest atomic.Bool

	mutex sync.Mutex
	nodeMetadata
	// isNewIncarnation is true if no earlier process had this incarnation.
	isNewIncarnation     bool
	isIncarnationUnsaved bool
	isAdmitted           bool
	// requiredVersions has the AdmitStore.OutdatedSegments of the first admission, and is nil before it.
	requiredVersions map[engine.SegmentKey]uint32
	// isAdmissionIncomplete is AdmitStore.MayLackConfigurations of that admission, until a nodepb.ConfirmConfigurations sets unreportedStores.
	isAdmissionIncomplete bool
	unreportedStores      []string
	// supersededGrants has the nodepb.SupersededGrants of that admission, which cover every write before this boot.
	supersededGrants  map[vdisk.ID]*nodepb.SupersededGrants
	confirmedPeers    map[string]bool
	isMetadataUnsaved bool
	nextSaveTime      time.Duration
}

type nodeMetadata struct {
	// boots does not change after load.
	boots wire.BootHistory
	// remembered is ordered by first report.
	remembered []peerPosition
	tagKey     tagKey
	// term is the highest of any command of a controller.
	term uint64
}

type peerPosition struct {
	node     string
	position wire.Position
	// tag is zero if the position is from metadata before peerTagFormatVersion.
	tag uint64
}

func (m *nodeMetadata) serializeFields(c *wire.Coder) {
	version := codeFormatVersion(c)
	wire.CodeList(c, (*[]wire.BootRecord)(&m.boots), wire.MaxBootCount, func(record *wire.BootRecord, c *wire.Coder) {
		wire.CodeUint64(c, &record.Boot)
		wire.CodeUint64(c, &record.End)
	})
	wire.CodeList(c, &m.remembered, maxRememberedCount, func(peer *peerPosition, c *wire.Coder) {
		wire.CodeString(c, &peer.node, maxNodeNameBytes)
		peer.position.SerializeFields(c)
		if version >= peerTagFormatVersion {
			wire.CodeUint64(c, &peer.tag)
		}
	})
	wire.CodeUint64(c, &m.tagKey[0])
	wire.CodeUint64(c, &m.tagKey[1])
	if version == minMetadataFormatVersion {
		wire.CodeBool(c, new(bool)) // Unused.
	} else {
		wire.CodeUint64(c, &m.term)
	}
}

func (w *witness) load(n *Node) error {
	if blob := n.engine.GetNodeMetadata(); len(blob) > 0 {
		if err := wire.Unmarshal(blob, w.serializeFields); err != nil {
			return err
		}
	}
	state := n.engine.GetNodeState()
	w.node, w.bootTime, w.confirmedPeers = n, n.config.Now(), map[string]bool{}
	w.boot = state.BootCount<<32 | n.config.Random()>>32
	w.incarnation.Store(state.Incarnation)
	w.isNewIncarnation = state.BootCount == 1 || n.engine.GetDamage().LostCommitCount > 0
	w.boots = appendBoot(w.boots, n.engine.GetRecoveredState(), w.boot)
	w.rememberIncarnation()
	if w.tagKey == (tagKey{}) {
		w.tagKey = tagKey{n.config.Random(), n.config.Random()}
	}
	var err error
	if w.tagger, err = newTagger(w.tagKey); err != nil {
		return err
	}
	_, err = n.engine.SetBootMetadata(wire.Marshal(w.serializeFields))
	return err
}

// isForeignBoot reports whether position names a boot other than this process.
func (w *witness) isForeignBoot(position wire.Position) bool {
	return position.Boot != w.boot && position.Boot != 0
}

// lacksPosition reports whether this disk cannot have had the position that a
// host or peer remembers. It requires the mutex.
func (w *witness) lacksPosition(remembered wire.Position) bool {
	if !w.isForeignBoot(remembered) || remembered.Incarnation != w.incarnation.Load() {
		return false
	}
	return w.boots.CheckPosition(remembered.Boot, remembered.Log) == wire.PositionMissing
}

// checkHostEvidence takes a new incarnation if the host proves a position that
// this disk lacks. It reports whether the host claims one without proof.
func (w *witness) checkHostEvidence(remembered wire.Position, tag uint64, host string) (isUnproven bool) {
	if !w.hasHostRequest.Load() {
		w.hasHostRequest.Store(true)
	}
	if !w.isForeignBoot(remembered) {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.checkEvidence(remembered, tag, host)
}

// checkEvidence is checkHostEvidence for any witness. It requires the mutex.
func (w *witness) checkEvidence(remembered wire.Position, tag uint64, source string) (isUnproven bool) {
	if !w.lacksPosition(remembered) {
		return false
	}
	if tag != w.tagger.computeTag(remembered, new(tagBuffer)) {
		return true
	}
	w.replaceIncarnation(source)
	return false
}

// replaceIncarnation ends every membership of the node at once. The data stays.
func (w *witness) replaceIncarnation(source string) {
	testhook.MarkBranch("replica.rollback-detected")
	w.node.config.Logger.Error("the disk of this store node was rolled back; its replicas rebuild before they vote", "witness", source)
	w.incarnation.Store(w.node.config.Random() | 1)
	w.isNewIncarnation, w.isIncarnationUnsaved = true, true
	w.rememberIncarnation()
	w.saveIncarnation()
}

func (w *witness) saveIncarnation() {
	position, err := w.node.engine.SetIncarnation(w.incarnation.Load())
	if err != nil {
		return // The next tick repeats it.
	}
	w.isIncarnationUnsaved = false
	if callback := w.node.config.OnIncarnation; callback != nil {
		w.node.runWhenDurable(durabilityWaiter{position: position, action: callback})
	}
	w.node.config.RequestCommit()
}

// applyAdmission applies the controller's answer to a Hello that reported incarnation. If
// it was rolled back, the node takes a new incarnation, unless it already has.
func (w *witness) applyAdmission(incarnation uint64, admission *nodepb.AdmitStore) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case incarnation != w.incarnation.Load():
	case admission.GetIsRolledBack():
		w.replaceIncarnation("controller")
	default:
		if w.requiredVersions == nil {
			w.requiredVersions, w.supersededGrants = map[engine.SegmentKey]uint32{}, map[vdisk.ID]*nodepb.SupersededGrants{}
			for _, superseded := range admission.GetSupersededGrants() {
				w.supersededGrants[vdisk.ID(superseded.GetDiskId())] = superseded
			}
			w.requireVersions(admission.GetOutdatedSegments())
			w.isAdmissionIncomplete = admission.GetMayLackConfigurations()
		} else if !admission.GetMayLackConfigurations() {
			w.confirmConfigurationsLocked(&nodepb.ConfirmConfigurations{OutdatedSegments: admission.GetOutdatedSegments()})
		}
		w.isAdmitted = true
		w.node.succession.recordAdmission(admission.GetPreviousBootId())
	}
}

// requireVersions requires the mutex.
func (w *witness) requireVersions(outdatedSegments []*nodepb.SegmentVersion) {
	for _, outdated := range outdatedSegments {
		key := engine.SegmentKey{Disk: vdisk.ID(outdated.GetDiskId()), Index: outdated.GetIndex()}
		w.requiredVersions[key] = max(w.requiredVersions[key], outdated.GetConfigurationVersion())
	}
}

// confirmConfigurations does nothing once the admission replaces every absent voter.
func (w *witness) confirmConfigurations(confirmation *nodepb.ConfirmConfigurations) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.confirmConfigurationsLocked(confirmation)
}

func (w *witness) confirmConfigurationsLocked(confirmation *nodepb.ConfirmConfigurations) {
	if w.isAdmissionIncomplete || len(w.unreportedStores) > 0 {
		w.requireVersions(confirmation.GetOutdatedSegments())
		w.isAdmissionIncomplete, w.unreportedStores = false, confirmation.GetUnreportedStores()
	}
}

// getRequiredVersion returns the version of the controller's configuration of key, or zero unless that was newer than the node's.
func (w *witness) getRequiredVersion(key engine.SegmentKey) uint32 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.requiredVersions[key]
}

// checkPosition takes a new incarnation if the disk lacks a position that the controller relays.
func (w *witness) checkPosition(remembered wire.Position) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.lacksPosition(remembered) {
		w.replaceIncarnation("controller")
	}
}

// confirmBoot takes what a peer remembers of this node. Only its first answer is
// evidence: a foreign position after it comes from a copy of the disk that runs elsewhere.
// A position without proof may be true, so that peer confirms nothing.
func (w *witness) confirmBoot(peer string, remembered wire.Position, tag uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isConfirmed, hasAnswered := w.confirmedPeers[peer]
	w.confirmedPeers[peer] = isConfirmed || !w.checkEvidence(remembered, tag, peer)
	if !hasAnswered && !w.confirmedPeers[peer] {
		w.node.config.Logger.Warn("ignoring a peer that remembers a position which this disk lacks, without a valid tag", "peer", peer, "position", remembered)
	}
}

// setReport puts a position of this node into a message to a peer.
func (w *witness) setReport(message *wire.Message, position wire.Position) {
	message.SetPosition(position, w.tagger.computeTag(position, new(tagBuffer)))
}

// isBootConfirmed reports whether a replica of the configuration may answer hosts.
// Every peer must have confirmed the boot, and be among answeredPeers, since a newer
// configuration may name another witness. After the grace period, both other voters or the controller
// suffice. One voter does not: it may have missed a move whose copy this node served before a rollback.
// Restored records may have missed it too, so they replace only a voter that has reported to them.
func (w *witness) isBootConfirmed(config *vdisk.SegmentConfig, answeredPeers []string) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isAwaited := func(member vdisk.Member) bool {
		return member.Node != w.node.config.Name && (!w.confirmedPeers[member.Node] || !slices.Contains(answeredPeers, member.Node))
	}
	if w.isNewIncarnation || !slices.ContainsFunc(config.ListMembers(), isAwaited) {
		return true
	}
	mayKnowMove := func(member vdisk.Member) bool {
		return isAwaited(member) && (w.isAdmissionIncomplete || slices.Contains(w.unreportedStores, member.Node))
	}
	isVersionConfirmed := w.requiredVersions != nil && config.Version >= w.requiredVersions[getConfigKey(config)] && !slices.ContainsFunc(config.Members[:], mayKnowMove)
	hasWitness := isVersionConfirmed || !slices.ContainsFunc(config.Members[:], isAwaited)
	return hasWitness && w.node.config.Now() >= w.bootTime+confirmationGrace
}

// findUnreportedVoter returns a voter of config that restored records do not replace, or "".
func (w *witness) findUnreportedVoter(config *vdisk.SegmentConfig) string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, member := range config.Members {
		if slices.Contains(w.unreportedStores, member.Node) && !w.confirmedPeers[member.Node] {
			return member.Node
		}
	}
	return ""
}

// isCheckedForCopy reports whether the controller and the requester of a copy have checked this boot.
func (w *witness) isCheckedForCopy(requester string) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isAdmitted && w.confirmedPeers[requester]
}

// getReport returns the position to report to a peer. Until that peer has
// confirmed this boot it is only the incarnation, because a report would replace
// the peer's evidence. The same holds until a controller or a host has accepted this
// process, because the boot of a refused copy would make the original look rolled back.
func (w *witness) getReport(peer string) wire.Position {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	position := wire.Position{Incarnation: w.incarnation.Load()}
	if w.isNewIncarnation || w.confirmedPeers[peer] && (w.isAdmitted || w.hasHostRequest.Load()) {
		position.Boot, position.Log = w.boot, w.node.durability.position.Load()
	}
	return position
}

// exchangePosition remembers a peer's report, and returns what it remembered of
// that incarnation before.
func (w *witness) exchangePosition(peer string, report *wire.Message) (position wire.Position, tag uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.rememberPosition(peer, report.Position, report.GetPositionTag())
}

// rememberPosition is exchangePosition under the mutex.
func (w *witness) rememberPosition(peer string, reported wire.Position, reportedTag uint64) (position wire.Position, tag uint64) {
	oldestIndex, incarnationCount := 0, 0
	for index := range w.remembered {
		known := &w.remembered[index]
		if known.node != peer {
			continue
		}
		if previous := *known; previous.position.Incarnation == reported.Incarnation {
			if reported.IsAfter(previous.position) {
				known.position, known.tag, w.isMetadataUnsaved = reported, reportedTag, true
			}
			return previous.position, previous.tag
		}
		if incarnationCount++; incarnationCount == 1 {
			oldestIndex = index
		}
	}
	if reported.Boot != 0 && len(peer) <= maxNodeNameBytes {
		if incarnationCount == maxIncarnationsPerPeer || len(w.remembered) == maxRememberedCount {
			w.remembered = slices.Delete(w.remembered, oldestIndex, oldestIndex+1)
		}
		w.remembered, w.isMetadataUnsaved = append(w.remembered, peerPosition{node: peer, position: reported, tag: reportedTag}), true
	}
	return wire.Position{}, 0
}

func (w *witness) saveMetadata() error {
	_, err := w.node.engine.SetNodeMetadata(wire.Marshal(w.serializeFields))
	w.isMetadataUnsaved = err != nil
	return err
}

// savePositions logs the positions of the peers ahead of the caller's next mutation.
func (w *witness) savePositions() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isMetadataUnsaved {
		return nil
	}
	return w.saveMetadata()
}

// tick reports whether something is still unsaved.
func (w *witness) tick(now time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isIncarnationUnsaved {
		w.saveIncarnation()
	}
	if w.isMetadataUnsaved && now >= w.nextSaveTime {
		_ = w.saveMetadata() // A later tick repeats it.
		w.nextSaveTime = now + witnessInterval
		w.node.config.RequestCommit()
	}
	return w.isIncarnationUnsaved || w.isMetadataUnsaved
}
