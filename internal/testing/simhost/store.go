package simhost

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

type segmentKey struct {
	disk  vdisk.ID
	index uint32
}

type simulatedReplica struct {
	config   vdisk.SegmentConfig
	token    []byte
	isVoting bool
}

// StoreImage is the contents of a store node's disk.
type StoreImage struct {
	position *nodepb.StorePosition
	replicas map[segmentKey]simulatedReplica
}

// Store is a simulated store node. It has configurations and no data.
type Store struct {
	Name string
	// Address and FailureDomain go into its next Hello.
	Address, FailureDomain string

	world     *World
	isUp      bool
	image     StoreImage
	recovered *nodepb.StorePosition
	link      *Link[nodepb.StoreMessage]
}

// AddStore returns a new store node that runs and is not connected.
func (w *World) AddStore(name, failureDomain string) *Store {
	s := &Store{Name: name, Address: name + ":1", FailureDomain: failureDomain, world: w}
	w.stores[name] = s
	s.Wipe()
	s.Start()
	return s
}

// IsUp reports whether the node runs.
func (s *Store) IsUp() bool { return s.isUp }

// Start starts the node from its disk.
func (s *Store) Start() {
	if s.isUp {
		return
	}
	s.isUp, s.recovered = true, proto.CloneOf(s.image.position)
	s.image.position.BootCount++
	for _, key := range s.listKeys() {
		s.scheduleRebuild(key)
	}
}

// Kill ends the node. Its disk stays.
func (s *Store) Kill() {
	s.isUp = false
	if link := s.link; link != nil {
		s.link = nil
		link.OnClose()
	}
}

// Wipe kills the node and empties its disk.
func (s *Store) Wipe() {
	s.Restore(StoreImage{position: &nodepb.StorePosition{Incarnation: s.world.Random.Uint64()}, replicas: map[segmentKey]simulatedReplica{}})
}

// CopyImage returns a copy of the node's disk.
func (s *Store) CopyImage() StoreImage {
	return StoreImage{position: proto.CloneOf(s.image.position), replicas: maps.Clone(s.image.replicas)}
}

// Restore kills the node and replaces its disk with image.
func (s *Store) Restore(image StoreImage) {
	s.Kill()
	s.image = image
}

// GetReplicaCount returns the number of replicas on the node's disk.
func (s *Store) GetReplicaCount() int { return len(s.image.replicas) }

// GetIncarnation returns the incarnation on the node's disk.
func (s *Store) GetIncarnation() uint64 { return s.image.position.Incarnation }

func (s *Store) listKeys() []segmentKey {
	return slices.SortedFunc(maps.Keys(s.image.replicas), func(a, b segmentKey) int {
		return cmp.Or(cmp.Compare(a.disk, b.disk), cmp.Compare(a.index, b.index))
	})
}

// Connect replaces the node's connection and sends a Hello on it.
func (s *Store) Connect(link *Link[nodepb.StoreMessage]) {
	s.link = link
	hello := &nodepb.StoreHello{Features: feature.ListNames(), Address: s.Address, FailureDomain: s.FailureDomain, Position: proto.CloneOf(s.image.position), RecoveredPosition: s.recovered}
	for _, key := range s.listKeys() {
		hello.Segments = append(hello.Segments, s.buildReport(key))
	}
	link.Send(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_Hello{Hello: hello}})
}

// SendHeartbeat advances the node's log and reports it, with any changed segments.
func (s *Store) SendHeartbeat(reports ...*nodepb.SegmentReport) {
	if s.link != nil {
		s.image.position.LogPosition++
		heartbeat := &nodepb.StoreHeartbeat{Position: proto.CloneOf(s.image.position), CapacityBytes: 1 << 50, Segments: reports}
		s.link.Send(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_Heartbeat{Heartbeat: heartbeat}})
	}
}

func (s *Store) buildReport(key segmentKey) *nodepb.SegmentReport {
	return &nodepb.SegmentReport{DiskId: uint64(key.disk), Index: key.index, ConfigurationVersion: s.image.replicas[key].config.Version, IsVoting: s.isVoting(key)}
}

func (s *Store) findMember(config vdisk.SegmentConfig) int {
	return slices.IndexFunc(config.Members[:], func(member vdisk.Member) bool {
		return member.Node == s.Name && member.Incarnation == s.GetIncarnation()
	})
}

func (s *Store) isVoting(key segmentKey) bool {
	return s.image.replicas[key].isVoting && s.findMember(s.image.replicas[key].config) >= 0
}

// HandleCommand executes a command that arrived on link.
func (s *Store) HandleCommand(link *Link[nodepb.StoreMessage], command *nodepb.StoreCommand) {
	if s.link != link {
		return
	}
	if command.GetAdmit().GetIsRolledBack() {
		s.image.position.Incarnation = s.world.Random.Uint64()
		s.Connect(link)
	}
	var reports []*nodepb.SegmentReport
	for _, token := range command.GetInstall().GetSegments() {
		if report := s.installSegment(token); report != nil {
			reports = append(reports, report)
		}
	}
	for _, diskID := range command.GetDelete().GetDiskIds() {
		maps.DeleteFunc(s.image.replicas, func(key segmentKey, _ simulatedReplica) bool { return uint64(key.disk) == diskID })
	}
	if len(reports) > 0 {
		s.SendHeartbeat(reports...)
	}
}

func (s *Store) installSegment(token []byte) *nodepb.SegmentReport {
	config, err := vdisk.VerifyToken[vdisk.SegmentConfig](s.world.config.Verifier, token)
	if err != nil {
		s.world.addViolation("%s received an invalid configuration: %v", s.Name, err)
		return nil
	}
	key := segmentKey{config.Disk, config.Index}
	s.world.checkConfiguration(key, config)
	previous, exists := s.image.replicas[key]
	memberIndex := s.findMember(config)
	switch {
	case config.Version < previous.config.Version:
		report := s.buildReport(key)
		report.Configuration = previous.token
		return report
	case memberIndex < 0:
		if exists && s.world.countVoters(key, config, -1) < vdisk.Quorum {
			s.world.addViolation("%s was told to drop its replica of %v, which has no quorum without it", s.Name, key)
		}
		delete(s.image.replicas, key)
		return nil
	}
	joinedVersion := config.Members[memberIndex].JoinedVersion
	isVoting := joinedVersion == 1 || s.isVoting(key) && previous.config.Version >= joinedVersion
	s.image.replicas[key] = simulatedReplica{config: config, token: token, isVoting: isVoting}
	s.scheduleRebuild(key)
	return s.buildReport(key)
}

func (s *Store) scheduleRebuild(key segmentKey) {
	started := s.image.replicas[key]
	if started.isVoting {
		return
	}
	s.world.Schedule(s.world.config.RebuildTime, func() {
		if current := s.image.replicas[key]; s.isUp && current.config == started.config && !current.isVoting {
			current.isVoting = true
			s.image.replicas[key] = current
			s.SendHeartbeat(s.buildReport(key))
		}
	})
}

// countVoters counts the members of config, other than skippedIndex, that have their data.
func (w *World) countVoters(key segmentKey, config vdisk.SegmentConfig, skippedIndex int) int {
	voterCount := 0
	for index, member := range config.Members {
		if s := w.stores[member.Node]; index != skippedIndex && s.GetIncarnation() == member.Incarnation && s.isVoting(key) {
			voterCount++
		}
	}
	return voterCount
}

// checkConfiguration checks a new version against the one before it.
func (w *World) checkConfiguration(key segmentKey, config vdisk.SegmentConfig) {
	previous := w.segments[key]
	if config.Version == previous.Version && config != previous {
		w.addViolation("segment %v has two configurations with version %d", key, config.Version)
	}
	if config.Version <= previous.Version {
		return
	}
	w.segments[key] = config
	domains := map[string]bool{}
	for index, member := range config.Members {
		domains[cmp.Or(w.stores[member.Node].FailureDomain, member.Node)] = true
		if previous.Version > 0 && member.JoinedVersion > previous.Version && w.countVoters(key, config, index) < vdisk.Quorum {
			w.addViolation("version %d of segment %v replaces member %d while another does not vote", config.Version, key, index)
		}
	}
	if len(domains) < vdisk.ReplicaCount {
		w.addViolation("version %d of segment %v has members in one failure domain", config.Version, key)
	}
}
