package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"drainless/internal/platform/buffer"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// A former replica may have the only intact copy of a version. The controller keeps it, and
// names it to the members with damaged blocks, until each has asked it for exactly those
// versions. Its other data and its state are outdated, so nothing else is taken from it.

// formerSet is the latest nodepb.FormerReplicaSet of a segment.
type formerSet struct {
	id            uint64
	configVersion uint32
	replicas      []vdisk.Member
	// searchedRounds has the result of transfer.getSearchedRound for each node.
	searchedRounds map[string]uint64
}

func (n *Node) setFormerReplicas(set *nodepb.FormerReplicaSet) {
	s := n.findSegment(engine.SegmentKey{Disk: vdisk.ID(set.GetDiskId()), Index: set.GetIndex()})
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if set.GetConfigurationVersion() != s.config.Version || set.GetId() == s.search.formers.id {
		return
	}
	s.search.formers = formerSet{id: set.GetId(), configVersion: s.config.Version, searchedRounds: map[string]uint64{}}
	for _, former := range set.GetReplicas() {
		s.search.formers.replicas = append(s.search.formers.replicas, vdisk.Member{Node: former.GetStore(), Address: former.GetAddress(), Incarnation: former.GetIncarnation()})
	}
	s.markChanged(false)
}

func (s *segment) hasFormerSet() bool {
	return s.search.formers.id != 0 && s.search.formers.configVersion == s.config.Version
}

// listUnsearchedFormers returns the former replicas that may have a version in s.corrupt.
func (s *segment) listUnsearchedFormers() []vdisk.Member {
	if len(s.corrupt) == 0 || !s.hasFormerSet() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.search.formers.replicas), func(former vdisk.Member) bool {
		return s.search.formers.searchedRounds[former.Node] == s.search.round+1
	})
}

// explainPendingSearch returns why a read of a version in s.corrupt must not fail yet, or "".
func (s *segment) explainPendingSearch() string {
	if unsearched := s.listUnsearchedFormers(); len(unsearched) > 0 {
		return fmt.Sprintf("a block is damaged, and the former replica on %s may have it; start or upgrade that node, or stop it and run `store abandon %[1]s`", unsearched[0].Node)
	}
	if !s.hasFormerSet() && s.config.Version > 1 {
		return "a block is damaged, and the controller has not listed the former replicas yet"
	}
	return ""
}

// scheduleFormerSearch gives the segment a pair with each former replica that it has yet to ask.
func (r *repairer) scheduleFormerSearch(s *segment, now time.Duration) {
	unsearched := slices.DeleteFunc(s.listUnsearchedFormers(), func(former vdisk.Member) bool { return former.Address == "" || !s.isMember() })
	r.updateFormerPairs(s, unsearched, false, now)
	r.updateFormerPairs(s, s.listAwaitedVoters(), true, now)
}

// updateFormerPairs makes unsearched the peers of the pairs that have the given isForMissingBlocks.
func (r *repairer) updateFormerPairs(s *segment, unsearched []vdisk.Member, isForMissingBlocks bool, now time.Duration) {
	s.formerPairs = slices.DeleteFunc(s.formerPairs, func(p *pair) bool {
		isObsolete := !p.isCurrent() || p.isForMissingBlocks == isForMissingBlocks && !slices.ContainsFunc(unsearched, p.peer.isLinkTo)
		if isObsolete {
			p.peer.removePair(p)
		}
		return isObsolete
	})
	for _, former := range unsearched {
		if !slices.ContainsFunc(s.formerPairs, func(p *pair) bool { return p.isForMissingBlocks == isForMissingBlocks && p.peer.isLinkTo(former) }) {
			p := &pair{segment: s, peer: r.ensurePeer(former), context: &wire.Context{Config: s.token}, round: s.repairRound, isFormer: true, isForMissingBlocks: isForMissingBlocks}
			p.peer.pairCount++
			p.peer.schedulePair(p, now)
			s.formerPairs = append(s.formerPairs, p)
		}
	}
}

// planFormerSearch gives the transfer a step for each maxPullBlocks of the damaged versions, and at least one.
func (t *transfer) planFormerSearch() {
	versions := maps.Keys(t.pair.segment.corrupt)
	if t.pair.isForMissingBlocks {
		t.missingVersions = t.pair.segment.listMissingVersions()
		versions = maps.Keys(t.missingVersions)
	}
	t.neededVersions = slices.SortedFunc(versions, func(a, b blockVersion) int {
		return cmp.Or(cmp.Compare(a.block, b.block), a.version.Compare(b.version))
	})
	t.steps = slices.Repeat([]step{{kind: wire.KindPullSettled}}, max(1, (len(t.neededVersions)+maxPullBlocks-1)/maxPullBlocks))
}

// fillFormerRequest asks for the next of t.neededVersions.
func (t *transfer) fillFormerRequest(request *wire.Message) {
	request.Flags = wire.FlagLost
	count := min(len(t.neededVersions), maxPullBlocks)
	for _, needed := range t.neededVersions[:count] {
		request.Body.Extents = append(request.Body.Extents, wire.Extent{Version: needed.version, FirstBlock: needed.block, BlockCount: 1})
	}
	t.neededVersions = t.neededVersions[count:]
}

func (t *transfer) handleFormerReply(reply *wire.Message) error {
	s := t.pair.segment
	if !t.pair.isCurrent() {
		return errConfigChanged
	}
	if reply.Status != wire.StatusOK || reply.Flags&wire.FlagLost == 0 || reply.Body == nil ||
		reply.Blocks.Len() != len(reply.Body.Extents) || reply.GetPayloadBytes() != reply.Blocks.Len()*vdisk.BlockBytes {
		return fmt.Errorf("the former replica answered with status %d and flags %#x", reply.Status, reply.Flags)
	}
	if t.pair.isForMissingBlocks {
		return t.storeFoundBlocks(reply)
	}
	// Another directory may have some versions, but the absence of one proves nothing, as after a read error.
	isOtherDirectory := slices.ContainsFunc(s.search.formers.replicas, func(former vdisk.Member) bool {
		return former.Node == t.pair.peer.name && former.Incarnation != 0 && former.Incarnation != reply.Position.Incarnation
	})
	t.hasReadError = t.hasReadError || reply.Body.Reason != "" || isOtherDirectory
	for index, extent := range reply.Body.Extents {
		block := reply.Blocks.Get(index)
		if found := (blockVersion{block: extent.FirstBlock, version: block.Version}); block.State == wire.BlockData && s.corrupt[found] && s.hasVersion(found) {
			testhook.MarkBranch("replica.repaired-from-former")
			if err := s.repairBlock(found, wire.GetBlockBytes(reply.Data.Bytes, index), block.Checksum); err != nil {
				return err
			}
		}
	}
	if t.isDone() {
		s.search.formers.searchedRounds[t.pair.peer.name] = t.getSearchedRound()
		// The next tick removes the pair, unless it has to ask again.
		t.pair.peer.schedulePair(t.pair, s.node.config.Now()+time.Second)
		s.markChanged(false)
	}
	return nil
}

// repairBlock replaces the data of a version in s.corrupt that the engine stores.
func (s *segment) repairBlock(damaged blockVersion, data []byte, checksum uint32) error {
	if err := s.storeCopy(newBlockWrite(damaged, data, checksum), s.hasSettled(damaged)); err != nil {
		return err
	}
	s.node.repairedBlockCount.Add(1)
	delete(s.corrupt, damaged)
	return nil
}

// serveFormerSearch returns exactly the requested versions, whether or not the node still has a replica.
func (h *handler) serveFormerSearch(request *wire.Message) {
	key, extents := getRequestKey(request), request.Body.Extents
	isAbandoned, err := h.authorizeFormerSearch(request)
	if err != nil {
		h.denyRequest(request, err)
		return
	}
	if isAbandoned {
		extents = nil // Its versions may have other data.
	}
	reply := h.addReply(request, wire.StatusOK, &wire.Body{Extents: extents}, 0)
	reply.Position = wire.Position{Incarnation: h.node.witness.incarnation.Load()}
	if reply.Flags |= wire.FlagLost; len(extents) == 0 {
		return
	}
	blocks := make([]engine.Block, len(extents))
	reply.Data = buffer.Get(len(extents) * vdisk.BlockBytes)
	for index, extent := range extents {
		for _, storedKey := range append([]engine.SegmentKey{key}, listSalvageKeys(key)...) {
			blocks[index] = h.node.readExactVersion(storedKey, blockVersion{extent.FirstBlock, extent.Version}, wire.GetBlockBytes(reply.Data.Bytes, index))
			if blocks[index].State == engine.BlockData {
				break
			}
			if hasReadError(blocks[index]) {
				reply.Body.Reason = readErrorReason
			}
		}
	}
	reply.Blocks = convertBlocks(blocks)
}

// authorizeFormerSearch admits a member of a configuration that is not older than the node's own. isAbandoned is true if that has abandoned the node's.
func (h *handler) authorizeFormerSearch(request *wire.Message) (isAbandoned bool, err error) {
	config, err := h.node.verifyRequestConfig(request)
	switch {
	case err != nil:
		return false, err
	case !hasNode(config, h.name):
		return false, fmt.Errorf("node %q is not a member of segment %s", h.name, getConfigKey(config))
	case len(request.Body.Extents) > maxPullBlocks:
		return false, fmt.Errorf("the request has %d extents, expected at most %d", len(request.Body.Extents), maxPullBlocks)
	}
	s := h.node.findSegment(getConfigKey(config))
	if s == nil {
		return false, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.config.Supersedes(config) {
		return false, fmt.Errorf("the request has version %d of segment %s, which version %d supersedes", config.Version, s.key, s.config.Version)
	}
	return s.config.IsAbandonedBy(config), nil
}
