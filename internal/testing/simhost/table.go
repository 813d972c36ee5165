package simhost

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/summary"
	"drainless/internal/rpc/vdisk"
)

// The fleet benchmark has over 20 million replicas. So their entries have no pointer for
// the garbage collector to follow, and a Hello does not visit them.

type segmentKey struct {
	disk  vdisk.ID
	index uint32
}

func (k segmentKey) compare(other segmentKey) int {
	return cmp.Or(cmp.Compare(k.disk, other.disk), cmp.Compare(k.index, other.index))
}

// packedConfig is a vdisk.SegmentConfig without its key. The zero value has version zero.
type packedConfig struct {
	diskBytes, segmentBytes uint64
	templateIndex           uint32
}

// configTemplate has the fields of a configuration that the segments of a group share.
type configTemplate struct {
	vdisk.SegmentConfig
	groupKey uint64
}

type tokenKey struct {
	segmentKey
	packedConfig
}

// configTable has every configuration that a store has installed.
type configTable struct {
	templates       []configTemplate
	templateIndexes map[vdisk.SegmentConfig]uint32
	// tokens lacks those of World.AddSegment.
	tokens map[tokenKey][]byte
}

func newConfigTable() configTable {
	return configTable{templates: []configTemplate{{}}, templateIndexes: map[vdisk.SegmentConfig]uint32{}, tokens: map[tokenKey][]byte{}}
}

func (t *configTable) pack(config vdisk.SegmentConfig) packedConfig {
	packed := packedConfig{diskBytes: config.DiskBytes, segmentBytes: config.SegmentBytes}
	config.Disk, config.Index, config.DiskBytes, config.SegmentBytes = 0, 0, 0, 0
	if packed.templateIndex = t.templateIndexes[config]; packed.templateIndex == 0 {
		packed.templateIndex = uint32(len(t.templates))
		t.templates, t.templateIndexes[config] = append(t.templates, configTemplate{config, config.GetGroupKey()}), packed.templateIndex
	}
	return packed
}

func (t *configTable) unpack(key segmentKey, packed packedConfig) vdisk.SegmentConfig {
	config := t.templates[packed.templateIndex].SegmentConfig
	config.Disk, config.Index, config.DiskBytes, config.SegmentBytes = key.disk, key.index, packed.diskBytes, packed.segmentBytes
	return config
}

func (t *configTable) getToken(key segmentKey, packed packedConfig) []byte {
	if token := t.tokens[tokenKey{key, packed}]; token != nil {
		return token
	}
	return vdisk.SignToken(func([]byte) []byte { return make([]byte, ed25519.SignatureSize) }, t.unpack(key, packed))
}

// replicaSummary is summary.Summarize of a store's reports, kept current.
type replicaSummary struct {
	groups   map[uint64]groupTotals
	unsteady map[segmentKey]bool
}

type groupTotals struct{ digest, dataBytes, replicaCount uint64 }

// countReplica adds a replica to the totals, or with isAdded false removes it.
func (s *Store) countReplica(key segmentKey, isAdded bool) {
	r, exists := s.image.replicas[key]
	if !exists {
		return
	}
	factor := uint64(1)
	if !isAdded {
		factor = -factor
	}
	s.dataBytes += factor * r.dataBytes
	switch report := s.buildReport(key); {
	case summary.IsSteady(report):
		totals := s.summary.groups[report.GroupKey]
		totals.digest += factor * summary.HashSegment(report.DiskId, report.Index, report.ConfigurationVersion)
		totals.dataBytes += factor * r.dataBytes
		totals.replicaCount += factor
		s.summary.groups[report.GroupKey] = totals
	case isAdded:
		s.summary.unsteady[key] = true
	default:
		delete(s.summary.unsteady, key)
	}
}

// changeReplica keeps the totals current across change.
func (s *Store) changeReplica(key segmentKey, change func()) {
	s.countReplica(key, false)
	change()
	s.countReplica(key, true)
}

// recountReplicas follows a change of the image or of its incarnation.
func (s *Store) recountReplicas() {
	s.summary, s.dataBytes = replicaSummary{groups: map[uint64]groupTotals{}, unsteady: map[segmentKey]bool{}}, 0
	for key := range s.image.replicas {
		s.countReplica(key, true)
	}
}

func (s *Store) summarizeReplicas() (groups []*nodepb.GroupSummary, segments []*nodepb.SegmentReport) {
	for _, key := range slices.Sorted(maps.Keys(s.summary.groups)) {
		if totals := s.summary.groups[key]; totals.replicaCount > 0 {
			groups = append(groups, &nodepb.GroupSummary{Key: key, Digest: totals.digest, LiveBytes: totals.dataBytes + totals.replicaCount*s.ReplicaBytes})
		}
	}
	return groups, s.buildReports(slices.Collect(maps.Keys(s.summary.unsteady)))
}

func (s *Store) listGroupReports(groupKeys []uint64) []*nodepb.SegmentReport {
	var keys []segmentKey
	for key, r := range s.image.replicas {
		if slices.Contains(groupKeys, s.world.configs.templates[r.config.templateIndex].groupKey) {
			keys = append(keys, key)
		}
	}
	return s.buildReports(keys)
}

func (s *Store) buildReports(keys []segmentKey) (reports []*nodepb.SegmentReport) {
	slices.SortFunc(keys, segmentKey.compare)
	for _, key := range keys {
		reports = append(reports, s.buildReport(key))
	}
	return reports
}

// AddSegment gives the founding members of config their replicas, without a token or a report.
// IndexSegments must follow the last call.
func (w *World) AddSegment(config vdisk.SegmentConfig) {
	key, r := segmentKey{config.Disk, config.Index}, simulatedReplica{config: w.configs.pack(config), hasData: true, dataBytes: w.getDataBytes(config)}
	w.segments[key] = r.config
	for _, member := range config.Members {
		s := w.stores[member.Node]
		s.unindexed, s.dataBytes = append(s.unindexed, keyedReplica{key, r}), s.dataBytes+r.dataBytes
	}
}

type keyedReplica struct {
	key     segmentKey
	replica simulatedReplica
}

// IndexSegments fills the map of one store at a time, which then fits a CPU's cache.
func (w *World) IndexSegments() {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, s := range w.stores {
		group.Go(func() error {
			for _, added := range s.unindexed {
				s.image.replicas[added.key] = added.replica
			}
			s.unindexed = nil
			s.recountReplicas()
			return nil
		})
	}
	_ = group.Wait()
}

func (w *World) getDataBytes(config vdisk.SegmentConfig) uint64 {
	if w.config.GetDataBytes == nil {
		return 0
	}
	return w.config.GetDataBytes(config.Disk, config.DiskBytes) / uint64(config.GetLayout().GetSegmentCount())
}

// CountLinks returns for each store the hosts that run a VM with one of its replicas, plus two per peer.
func (w *World) CountLinks() map[string]int {
	linkCounts, templateIndexes := map[string]int{}, map[uint32]bool{}
	for _, h := range w.hosts {
		names := map[string]bool{}
		for _, v := range h.vms.Values() {
			if v.copy == nil || !v.copy.isRunning {
				continue
			}
			for _, grant := range v.copy.grants {
				for _, packed := range w.listSegments(grant.Disk) {
					templateIndexes[packed.templateIndex] = true
					for _, member := range &w.configs.templates[packed.templateIndex].Members {
						names[member.Node] = true
					}
				}
			}
		}
		for name := range names {
			linkCounts[name]++
		}
	}
	isCounted := map[[2]string]bool{}
	for index := range templateIndexes {
		members := &w.configs.templates[index].Members
		for _, member := range members {
			for _, peer := range members {
				if names := [2]string{member.Node, peer.Node}; peer != member && !isCounted[names] {
					isCounted[names] = true
					linkCounts[member.Node] += 2
				}
			}
		}
	}
	return linkCounts
}

func (w *World) listSegments(disk vdisk.ID) (configs []packedConfig) {
	for {
		packed, exists := w.segments[segmentKey{disk, uint32(len(configs))}]
		if !exists {
			return configs
		}
		configs = append(configs, packed)
	}
}

// CountIncompleteSegments returns the segments whose latest configuration has a voter on a node that is down.
func (w *World) CountIncompleteSegments() (segmentCount int) {
	isIncomplete := make([]bool, len(w.configs.templates))
	for index := 1; index < len(isIncomplete); index++ {
		isIncomplete[index] = slices.ContainsFunc(w.configs.templates[index].Members[:], func(member vdisk.Member) bool { return !w.stores[member.Node].isUp })
	}
	for _, packed := range w.segments {
		if isIncomplete[packed.templateIndex] {
			segmentCount++
		}
	}
	return segmentCount
}
