package simhost

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

type segmentKey struct {
	disk  vdisk.ID
	index uint32
}

// StoreImage is the contents of a store node's disk.
type StoreImage struct {
	position     *nodepb.StorePosition
	boots        []*nodepb.StoreBoot
	replicas     map[segmentKey]simulatedReplica
	deletedDisks map[vdisk.ID]bool
	// droppedConfigs has the configuration with which the node has last dropped a replica. No Hello lists it.
	droppedConfigs map[segmentKey]*signedConfig
	releaseMarks   *nodepb.ReleaseMarks
}

// Store is a simulated store node. It has configurations and no data.
type Store struct {
	Name string
	// These go into its next Hello.
	Address, FailureDomain, MountPoint string
	Origin                             *nodepb.Origin
	Features                           []string
	CanProbeHosts                      bool
	// Health has the fields of its heartbeats that describe its disk. Each replica adds ReplicaBytes to LiveBytes.
	Health       *nodepb.StoreHeartbeat
	ReplicaBytes uint64
	// Watermark is that of every replica that it describes.
	Watermark vdisk.Version
	// DamagedBlockCount is that of every replica. The node searches the former replicas that have an address.
	DamagedBlockCount uint64
	// UnreachableStores are those to which its voters report no link, and whose former replicas it cannot search.
	UnreachableStores []string
	// StoreWithoutHost is one to which its voters report that their owners have no link.
	StoreWithoutHost string
	// EditReport, if it is not nil, changes each report of a replica.
	EditReport func(*nodepb.SegmentReport)
	// Refusal is the reason of the last RefuseStore.
	Refusal string
	// Task is the last one that it has got. It makes no progress without ReportTask.
	Task *nodepb.StartTask
	// AwaitsConfirmation and UnreportedStores are what its last admission, and any ConfirmConfigurations after that, have said.
	AwaitsConfirmation bool
	UnreportedStores   []string
	// IgnoresManifests keeps it from saving the manifest of any snapshot.
	IgnoresManifests bool

	world          *World
	startCount     uint64
	isUp           bool
	image          StoreImage
	recovered      *nodepb.StorePosition
	link           *Link[nodepb.StoreMessage]
	rebuildEndTime time.Time
	snapshots      snapshotState
}

// AddStore returns a new store node that runs and is not connected.
func (w *World) AddStore(name, failureDomain string) *Store {
	s := &Store{Name: name, Address: name + ":1", FailureDomain: failureDomain, Features: feature.ListNames(), world: w, snapshots: newSnapshotState()}
	s.Health = &nodepb.StoreHeartbeat{CapacityBytes: 1 << 50}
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
	s.image.boots = slices.Clone(s.image.boots)
	if last := len(s.image.boots) - 1; last >= 0 {
		s.image.boots[last] = &nodepb.StoreBoot{Id: s.image.boots[last].Id, EndPosition: s.recovered.LogPosition}
	}
	s.startCount++
	s.image.boots = append(s.image.boots, &nodepb.StoreBoot{Id: s.image.position.BootCount<<32 | s.startCount})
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
	s.Restore(StoreImage{position: &nodepb.StorePosition{Incarnation: s.world.Random.Uint64()}, replicas: map[segmentKey]simulatedReplica{}, deletedDisks: map[vdisk.ID]bool{},
		droppedConfigs: map[segmentKey]*signedConfig{}, releaseMarks: &nodepb.ReleaseMarks{}})
}

// CopyImage returns a copy of the node's disk.
func (s *Store) CopyImage() StoreImage {
	return StoreImage{position: proto.CloneOf(s.image.position), boots: s.image.boots, replicas: maps.Clone(s.image.replicas), deletedDisks: maps.Clone(s.image.deletedDisks),
		droppedConfigs: maps.Clone(s.image.droppedConfigs), releaseMarks: s.image.releaseMarks}
}

// Restore kills the node and replaces its disk with image.
func (s *Store) Restore(image StoreImage) {
	s.Kill()
	s.image = image
}

// GetReplicaCount returns the number of replicas on the node's disk.
func (s *Store) GetReplicaCount() int { return len(s.image.replicas) }

// HasReplica reports whether the node's disk has a replica of a segment.
func (s *Store) HasReplica(disk vdisk.ID, index uint32) bool {
	_, exists := s.image.replicas[segmentKey{disk, index}]
	return exists
}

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
	hello := &nodepb.StoreHello{
		Features: s.Features, Address: s.Address, FailureDomain: s.FailureDomain, MountPoint: s.MountPoint, Origin: s.Origin, MachineId: s.Origin.GetMachineId(),
		Position: proto.CloneOf(s.image.position), RecoveredPosition: s.recovered, Boots: s.image.boots, CanProbeHosts: s.CanProbeHosts,
		ReleaseMarks: s.image.releaseMarks,
	}
	for _, key := range s.listKeys() {
		hello.Segments = append(hello.Segments, s.buildReport(key))
	}
	link.Send(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_Hello{Hello: hello}})
}

// SendHeartbeat advances the node's log and reports it, with any changed segments.
func (s *Store) SendHeartbeat(reports ...*nodepb.SegmentReport) {
	if s.link != nil {
		s.image.position.LogPosition++
		heartbeat := proto.CloneOf(s.Health)
		heartbeat.Position, heartbeat.Segments = proto.CloneOf(s.image.position), reports
		heartbeat.Snapshots = append(heartbeat.Snapshots, s.takeSnapshotReports()...)
		heartbeat.LiveBytes = new(heartbeat.GetLiveBytes() + uint64(len(s.image.replicas))*s.ReplicaBytes)
		s.link.Send(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_Heartbeat{Heartbeat: heartbeat}})
	}
}

// ReportTask sends report for s.Task.
func (s *Store) ReportTask(report *nodepb.TaskReport) {
	s.takeTaskCut(report)
	report.Id = s.Task.Id
	s.sendTaskReport(report)
}

// fenceDisks completes a task without work. It reports no store states, so the grants end at their timeout.
func (s *Store) fenceDisks(task *nodepb.StartTask) {
	report := &nodepb.TaskReport{Id: task.Id, HasEnded: true}
	for _, response := range task.Disks {
		if grant, err := vdisk.VerifyToken[vdisk.Grant](s.world.config.Verifier, response.Grant); err != nil || !s.world.TryFenceDisk(grant, 1) {
			report.Error = "the replicas have refused the grant"
		}
	}
	s.sendTaskReport(report)
}

func (s *Store) sendTaskReport(report *nodepb.TaskReport) {
	s.Health.Tasks = []*nodepb.TaskReport{report}
	s.SendHeartbeat()
	s.Health.Tasks = nil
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
	if refusal := command.GetRefuse(); refusal != nil {
		s.Refusal, s.link = refusal.Reason, nil
		link.OnClose()
	}
	if confirmation := command.GetConfirmConfigurations(); confirmation != nil || command.GetAdmit() != nil {
		s.AwaitsConfirmation, s.UnreportedStores = command.GetAdmit().GetMayLackConfigurations(), confirmation.GetUnreportedStores()
	}
	if mark := command.GetSetReleaseMark(); mark != nil {
		s.image.releaseMarks = s.image.releaseMarks.WithMark(mark)
		s.Health.ReleaseMarks = s.image.releaseMarks
		s.SendHeartbeat()
		s.Health.ReleaseMarks = nil
	}
	if task := command.GetStartTask(); task != nil && task.Work == nil {
		s.fenceDisks(task)
	} else if task != nil {
		s.Task = task
	}
	reports := s.describeSegments(command.GetDescribe())
	for _, proposal := range command.GetPropose().GetProposals() {
		if report := s.answerProposal(proposal); report != nil {
			reports = append(reports, report)
		}
	}
	for _, token := range command.GetInstall().GetSegments() {
		if report := s.installSegment(token, command.GetInstall().GetAbandonedRecoveryTimes()); report != nil {
			reports = append(reports, report)
		}
	}
	reports = append(reports, s.searchFormerReplicas(command.GetSearchFormerReplicas().GetSets())...)
	for _, diskID := range command.GetDelete().GetDiskIds() {
		s.image.deletedDisks[vdisk.ID(diskID)] = true
		maps.DeleteFunc(s.image.replicas, func(key segmentKey, _ simulatedReplica) bool { return uint64(key.disk) == diskID })
	}
	if s.applySnapshotCommand(command) || len(reports) > 0 {
		s.SendHeartbeat(reports...)
	}
}
