package engine

import (
	"errors"
	"fmt"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// A cut divides the settled versions of a segment into layers. The segment itself has the unsettled versions and
// the lowest layer. Each other layer is a segment under a derived key, so every page still has one owner, and no write
// reads the version that it displaces. See journal/decisions/snapshots.md.

// The index of a layer's key is layerIndexBit, a slot, and the index of its segment.
const (
	layerIndexBit  = 1 << 29
	layerSlotShift = 8
	// maxLayerCount bounds the cuts of a segment together with its layers that are being folded.
	maxLayerCount = 1 << 10

	layerTableRecordBytes = recordPrefixBytes + versionBytes + 4
	layerEntryBytes       = 4 + 8 + versionBytes
)

// layer has the settled versions above cut.Version, up to the next cut.
type layer struct {
	*segment
	// cut.Snapshot is zero once the cut is deleted. The layer then takes no version, and foldLayer empties it.
	cut vdisk.Cut
}

func (l layer) isFolding() bool { return l.cut.Snapshot == 0 }

func (k SegmentKey) isLayer() bool { return k.Index/layerIndexBit == 1 }

// getRoot returns the key of the segment of a layer, and any other key unchanged.
func (k SegmentKey) getRoot() SegmentKey {
	if k.isLayer() {
		k.Index &= RetiredIndexBit | (1<<layerSlotShift - 1)
	}
	return k
}

// getLayer returns s.layers[position], or s itself for -1.
func (s *segment) getLayer(position int) *segment {
	if position < 0 {
		return s
	}
	return s.layers[position].segment
}

// findLayerRange returns the position of the layer that takes version, and that of the last one that is folded into it.
func (s *segment) findLayerRange(version vdisk.Version) (first, last int) {
	last = len(s.layers) - 1
	for first = last; first >= 0; first-- {
		if l := &s.layers[first]; !l.isFolding() {
			if l.cut.Version.Less(version) {
				break
			}
			last = first - 1
		}
	}
	return first, last
}

// findLayer returns the layer that takes version.
func (s *segment) findLayer(version vdisk.Version) *segment {
	if len(s.layers) == 0 || testhook.IsMutated(testhook.DropRetainedVersions) {
		return s
	}
	first, _ := s.findLayerRange(version)
	return s.getLayer(first)
}

// settleEntry stores an entry whose page s owns in its layer.
func (x *index) settleEntry(s *segment, block uint64, stored entry, isReplacement bool) {
	target := x.selectLayer(s, Extent{Version: stored.version, FirstBlock: block, BlockCount: 1})
	if target != s {
		x.transferPage(s, target, block, stored.location)
	}
	x.putSettled(target, block, stored, isReplacement)
}

// transferPage changes the owner of a page that is not shared. A running scan may have passed target, so this also marks the page.
func (x *index) transferPage(source, target *segment, block uint64, l location) {
	if target.hasLostVersions = target.hasLostVersions || l == lostLocation; x.files == nil || !l.hasPage() {
		return
	}
	x.addLivePages(source, -1)
	x.addLivePages(target, 1)
	if file, page := x.files.resolveLocation(l); file.isTracked() {
		x.files.markFilePage(file, page, target.getOwner(block))
		file.owners[page] = target.getOwner(block)
	}
}

// appendLayerTable encodes a recordLayerTable. It has the watermark, so that replay puts every write in its layer before the segment's image.
func appendLayerTable(record []byte, s *segment, key SegmentKey, layers []layer) []byte {
	record = appendUint32s(appendVersion(appendPrefix(record, recordLayerTable, key), s.watermark), uint32(len(layers)*layerEntryBytes))
	for _, l := range layers {
		record = appendVersion(appendUint64s(appendUint32s(record, l.key.Index), uint64(l.cut.Snapshot)), l.cut.Version)
	}
	return record
}

func getLayerTableBytes(layers []layer) int {
	return min(len(layers), 1)*layerTableRecordBytes + len(layers)*layerEntryBytes
}

// appendLayerTables encodes the part of a checkpoint that precedes all images.
func (x *index) appendLayerTables(record []byte) []byte {
	for s := range x.iterateSegments() {
		if len(s.layers) > 0 {
			record = appendLayerTable(record, s, s.key, s.layers)
		}
	}
	return record
}

// skipToCheckpoint omits the records that precede the start of a checkpoint in the first commit of a replay.
// The images replace their effects, except those of a write that lacked the table of its layers.
func skipToCheckpoint(records []byte, formatVersion uint32) []byte {
	var discarded index
	for d := (&decoder{remaining: records, formatVersion: formatVersion}); len(d.remaining) > 0; {
		switch kind := recordKind(d.remaining[0]); {
		case kind == recordCheckpointStart:
			return d.remaining
		case kind.changesSegment():
			d.readBytes(recordPrefixBytes)
			d.skipFields(kind)
		default:
			_ = discarded.applyRecord(d) // Only a record of a segment can be invalid.
		}
	}
	return records
}

func (x *index) applyLayerTable(d *decoder, s *segment) error {
	watermark, table := d.readVersion(), &decoder{remaining: d.readBlob()}
	var layers []layer
	for len(table.remaining) > 0 {
		key := SegmentKey{Disk: s.key.Disk, Index: table.readUint32()}
		cut := vdisk.Cut{Snapshot: vdisk.SnapshotID(table.readUint64()), Version: table.readVersion()}
		if table.isTruncated || !key.isLayer() || key.getRoot() != s.key || hasLayer(layers, key) {
			return fmt.Errorf("the layer table of segment %s has the invalid key %s", s.key, key)
		}
		layers = append(layers, layer{x.ensureSegment(key), cut})
	}
	x.setLayers(s, layers)
	x.dropPossiblyVoid(s, watermark)
	x.settle(s, watermark)
	return nil
}

func hasLayer(layers []layer, key SegmentKey) bool {
	return slices.ContainsFunc(layers, func(l layer) bool { return l.key == key })
}

// setLayers deletes the layers of s that are not in layers.
func (x *index) setLayers(s *segment, layers []layer) {
	for _, previous := range s.layers {
		if !hasLayer(layers, previous.key) && !previous.isDeleted {
			x.deleteSegment(previous.segment)
		}
	}
	x.imageBytes += getLayerTableBytes(layers) - getLayerTableBytes(s.layers)
	s.layers, s.hintID = layers, 0
	x.queueFolding(s)
}

// moveLayersLast orders the segments of a checkpoint. Replay knows what settles into a layer only from its segment's image on.
func moveLayersLast(segments []*segment) {
	slices.SortStableFunc(segments, func(a, b *segment) int {
		return int(encodeBool(a.key.isLayer())) - int(encodeBool(b.key.isLayer()))
	})
}

// ListCuts returns the cuts of a segment in ascending order.
func (e *Engine) ListCuts(key SegmentKey) (cuts []vdisk.Cut) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, l := range e.getSegment(key).layers {
		if !l.isFolding() {
			cuts = append(cuts, l.cut)
		}
	}
	return cuts
}

// SetCuts replaces the cuts of a segment. For each, the engine retains the highest settled version of every
// block below it. A new cut must be above every settled version. Maintain frees what only a removed cut has retained.
func (e *Engine) SetCuts(key SegmentKey, cuts []vdisk.Cut) (Position, error) {
	if key.Index >= 1<<layerSlotShift {
		return 0, fmt.Errorf("segment %s cannot have cuts: its index is not below %d", key, 1<<layerSlotShift)
	}
	if len(cuts) > 0 {
		if err := e.unsharePages(key, slices.MinFunc(cuts, vdisk.Cut.Compare).Version); err != nil {
			return 0, err
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s := e.getSegment(key)
	previous := s.layers
	layers, err := planLayers(s, key, cuts)
	if err != nil {
		return 0, err
	}
	// A removal is how an operator frees space, so it may use every reserve.
	keptFileCount := 0
	if len(layers) > len(previous) {
		if keptFileCount = e.getMetadataReserve(); len(e.index.segments)+len(layers) >= maxSegmentCount {
			return 0, fmt.Errorf("%w: the node has its maximum of %d segments and layers", ErrFull, maxSegmentCount)
		}
	}
	position, err := e.mutateSegment(key, appendLayerTable(e.record[:0], s, key, layers), keptFileCount, true)
	for _, l := range e.getSegment(key).layers {
		if len(e.checkpoint.remaining) > 0 && !hasLayer(previous, l.key) {
			e.checkpoint.remaining = append(e.checkpoint.remaining, l.segment)
		}
	}
	return position, err
}

// planLayers returns the table for cuts. The segment of an added layer has only its key.
func planLayers(s *segment, key SegmentKey, cuts []vdisk.Cut) ([]layer, error) {
	layers := slices.Clone(s.layers)
	for position, l := range layers {
		if !slices.Contains(cuts, l.cut) {
			layers[position].cut.Snapshot = 0
		}
	}
	added := SegmentKey{Disk: key.Disk, Index: layerIndexBit | key.Index}
	for _, cut := range cuts {
		switch {
		case slices.ContainsFunc(layers, func(l layer) bool { return l.cut == cut }):
			continue
		case cut.Snapshot == 0 || !s.watermark.Less(cut.Version):
			return nil, fmt.Errorf("cut %s of snapshot %s is not above the watermark %s of segment %s", cut.Version, cut.Snapshot, s.watermark, key)
		case len(layers) == maxLayerCount:
			return nil, fmt.Errorf("%w: segment %s has its maximum of %d layers", ErrFull, key, maxLayerCount)
		}
		for hasLayer(layers, added) {
			added.Index += 1 << layerSlotShift
		}
		layers = append(layers, layer{&segment{key: added}, cut})
	}
	slices.SortStableFunc(layers, func(a, b layer) int { return a.cut.Compare(b.cut) })
	return layers, nil
}

// unsharePages gives each unsettled version above floor a page of its own, since no two layers can share one.
func (e *Engine) unsharePages(key SegmentKey, floor vdisk.Version) error {
	for _, node := range e.listSharingNodes(key, floor) {
		var blocks [1]Block
		write := Write{Version: node.version, FirstBlock: node.block, BlockCount: 1, Purpose: PurposeRecovery, isUnshared: true}
		write.Data, write.Checksums = make([]byte, pageBytes), []uint32{node.checksum}
		e.BeginRead(key, NewVersionView(node.version), node.block, blocks[:], write.Data).Finish()
		var err error
		switch block := blocks[0]; {
		case block.State == BlockData:
			_, err = e.Write(key, write)
		case block.State == BlockCorrupt && !block.IsUnreadable:
			err = e.loseUnsettled(key, node)
		default:
			err = errors.New("its page is unreadable")
		}
		if err != nil {
			return fmt.Errorf("copy version %s of block %d of segment %s: %w", node.version, node.block, key, err)
		}
	}
	return nil
}

func (e *Engine) listSharingNodes(key SegmentKey, floor vdisk.Version) (nodes []unsettledNode) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.index.extraReferenceCounts) == 0 {
		return nil
	}
	for _, reference := range e.getSegment(key).unsettled.order {
		if node := e.index.nodes.get(reference); floor.Less(node.version) && e.index.extraReferenceCounts[node.location] > 0 {
			nodes = append(nodes, *node)
		}
	}
	return nodes
}

// loseUnsettled stores a version whose page is corrupt as lost, with every version that shares the page.
func (e *Engine) loseUnsettled(key SegmentKey, corrupt unsettledNode) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := e.reserveSpace(0, moveRecordBytes, e.getMetadataReserve()); err != nil {
		return err
	}
	for node := range e.index.iterateVersions(e.getSegment(key), corrupt.block) {
		if node.version == corrupt.version && node.location.hasPage() {
			e.moveToLost(missingVersion{blockAddress: blockAddress{key, node.block}, entry: node.entry})
		}
	}
	return nil
}

// dropCutsAfterLoss follows a lost commit, which may have changed a table and so left versions in the wrong layer.
// It deletes every cut, and every layer that no table names.
func (e *Engine) dropCutsAfterLoss() error {
	for _, key := range e.index.listKeys() {
		s, record := e.getSegment(key), e.record[:0]
		if layers, _ := planLayers(s, key, nil); !slices.Equal(layers, s.layers) {
			record = appendLayerTable(record, s, key, layers)
		} else if key.isLayer() && !hasLayer(e.getSegment(key.getRoot()).layers, key) {
			record = appendPrefix(record, recordDelete, key)
		} else {
			continue
		}
		if err := e.applyMaintenanceRecords(record, 0); err != nil {
			return err
		}
	}
	return nil
}

// applyMaintenanceRecords is mutate for records that take no position.
func (e *Engine) applyMaintenanceRecords(records []byte, keptFileCount int) error {
	if err := e.reserveSpace(0, len(records), keptFileCount); err != nil {
		return err
	}
	e.appendMaintenanceRecords(records)
	return e.index.applyRecords(records, FormatVersion)
}
