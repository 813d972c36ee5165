package core

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
)

const (
	// positionSaveInterval bounds how much of a store's position a failover forgets.
	positionSaveInterval = 2 * time.Second
	// maxUsedShare is the use of its capacity above which a store takes no new replica.
	maxUsedShare           = 0.95
	maxRetiredIncarnations = 16
	maxTokensPerCommand    = 1024
)

type store struct {
	*record.Store
	queueEntry

	// session is zero until the store is admitted.
	session Session
	isDead  bool
	// heartbeat is the last one, without its segments.
	heartbeat         *nodepb.StoreHeartbeat
	savedLogPosition  uint64
	positionSaveTime  time.Time
	disconnectedCount int

	// segments are those of which it is a member, in no order.
	segments        []*segment
	assignedBytes   int64
	rebuildingCount int
	// replacedCount is the number of segments that it has left and that have not had three voters since.
	replacedCount int
	// orphans are its replicas of disks that have no record and no tombstone.
	orphans   map[orphanKey]*nodepb.SegmentReport
	isOrdered bool

	// Commands that wait for the end of Settle's segment work.
	pendingSegments []*segment
	pendingDiskIDs  []uint64
}

type orphanKey struct {
	diskID uint64
	index  uint32
}

func (s *store) isConnected() bool { return s.session != 0 }

// getDomain returns the failure domain. A store that names none is its own.
func (s *store) getDomain() string {
	if s.FailureDomain == "" {
		return "/" + s.Name
	}
	return s.FailureDomain
}

func (s *store) newMember(version uint32) *record.Member {
	return &record.Member{Store: s.Name, Address: s.Address, Incarnation: s.Position.GetIncarnation(), JoinedVersion: version}
}

func isStorePreferred(a, b *store) bool {
	return cmp.Or(cmp.Compare(a.assignedBytes, b.assignedBytes), cmp.Compare(a.Name, b.Name)) < 0
}

func (c *Core) addStore(value *record.Store) *store {
	s := &store{Store: value, savedLogPosition: value.Position.GetLogPosition()}
	c.stores.Set(s.Name, s)
	c.scheduleStoreDeath(s)
	return s
}

func (c *Core) getOrAddStore(name string) *store {
	s, _ := c.stores.Get(name)
	if s == nil {
		s = c.addStore(&record.Store{Name: name})
		c.save(s.Store)
	}
	return s
}

func (c *Core) scheduleStoreDeath(s *store) {
	s.disconnectedCount++
	disconnectedCount := s.disconnectedCount
	c.schedule(c.now.Add(max(c.config.StoreDeadAfter, unreachableDelay)), func() {
		if s.disconnectedCount == disconnectedCount && !s.isConnected() {
			s.isDead = true
			c.queueSegments(s)
			if !s.IsRemoved {
				c.config.Logger.Warn("a store node is dead; replacing its replicas", "store", s.Name, "segments", len(s.segments))
			}
		}
	})
}

func (c *Core) queueSegments(s *store) {
	for _, member := range s.segments {
		c.segmentQueue.push(member)
	}
}

// addStoreLoad changes the store's assigned bytes, and its entry in storeOrder.
func (c *Core) addStoreLoad(s *store, deltaBytes int64) {
	if s.isOrdered {
		c.storeOrder.Delete(s)
	}
	s.assignedBytes += deltaBytes
	isFull := float64(s.heartbeat.GetUsedBytes()) > maxUsedShare*float64(s.heartbeat.GetCapacityBytes()) && s.heartbeat.GetCapacityBytes() > 0
	if s.isOrdered = s.isConnected() && !s.IsRemoved && !isFull; s.isOrdered {
		c.storeOrder.Set(s)
	}
}

// chooseStores returns up to count of the least loaded stores that isAllowed
// accepts, in failure domains that differ from each other and from those of peers.
func (c *Core) chooseStores(count int, peers []*store, isAllowed func(*store) bool) []*store {
	members := slices.Clone(peers)
	c.storeOrder.Scan(func(candidate *store) bool {
		domain := candidate.getDomain()
		sharesDomain := slices.ContainsFunc(members, func(member *store) bool { return member.getDomain() == domain })
		if !sharesDomain && (isAllowed == nil || isAllowed(candidate)) {
			members = append(members, candidate)
		}
		return len(members) < len(peers)+count
	})
	return members[len(peers):]
}

// ConnectStore starts a session, which replaces any earlier one of the store.
// A store that was rolled back is not admitted until its next Hello.
func (c *Core) ConnectStore(name string, session Session, hello *nodepb.StoreHello) {
	c.DisconnectStore(name)
	s := c.getOrAddStore(name)
	isRolledBack := s.isRolledBack(hello)
	c.commands = append(c.commands, command{session: session, toStore: &nodepb.StoreCommand{
		Body: &nodepb.StoreCommand_Admit{Admit: &nodepb.AdmitStore{IsRolledBack: isRolledBack}},
	}})
	defer c.endGroup()
	if isRolledBack {
		testhook.MarkBranch("controller.store_rolled_back")
		c.config.Logger.Warn("a store node was rolled back", "store", name, "remembered", s.Position.String(), "recovered", hello.RecoveredPosition.String())
		s.retireIncarnation(hello.Position.GetIncarnation())
		c.save(s.Store)
		return
	}
	if s.Position != nil && s.Position.Incarnation != hello.Position.GetIncarnation() {
		c.config.Logger.Warn("a store node has a new incarnation; rebuilding its replicas", "store", name, "segments", len(s.segments))
		s.retireIncarnation(s.Position.Incarnation)
	}
	s.Address, s.FailureDomain, s.MachineId = hello.Address, hello.FailureDomain, hello.MachineId
	s.Features = hello.Features
	s.Position, s.RecoveredPosition = hello.Position, hello.RecoveredPosition
	c.savePosition(s)

	s.session, s.isDead = session, false
	c.counts.connectedStores++
	c.addStoreLoad(s, 0)
	c.queueSegments(s)
	for _, report := range hello.Segments {
		c.applySegmentReport(s, report)
	}
}

// isRolledBack reports whether the store has lost something that it reported as durable.
func (s *store) isRolledBack(hello *nodepb.StoreHello) bool {
	remembered, current := s.Position, hello.Position
	switch {
	case slices.Contains(s.RetiredIncarnations, current.GetIncarnation()):
		return true
	case remembered == nil || remembered.Incarnation != current.GetIncarnation():
		return false
	case remembered.BootCount == current.GetBootCount() && proto.Equal(s.RecoveredPosition, hello.RecoveredPosition):
		// The same process has reconnected.
		return current.GetLogPosition() < remembered.LogPosition
	}
	return current.GetBootCount() <= remembered.BootCount || hello.RecoveredPosition.GetLogPosition() < remembered.LogPosition
}

func (s *store) retireIncarnation(incarnation uint64) {
	retired := addItem(s.RetiredIncarnations, incarnation)
	s.RetiredIncarnations = retired[max(0, len(retired)-maxRetiredIncarnations):]
}

func (c *Core) savePosition(s *store) {
	s.savedLogPosition, s.positionSaveTime = s.Position.GetLogPosition(), c.now
	c.save(s.Store)
}

// DisconnectStore ends the store's session.
func (c *Core) DisconnectStore(name string) {
	s, _ := c.stores.Get(name)
	if s == nil || !s.isConnected() {
		return
	}
	s.session, s.orphans, s.pendingSegments, s.pendingDiskIDs = 0, nil, nil, nil
	c.counts.connectedStores--
	c.addStoreLoad(s, 0)
	for _, member := range s.segments {
		lost := &member.replicas[member.findMember(s)]
		lost.reportedVersion, lost.sentVersion, lost.isVoting = 0, 0, false
	}
	c.queueSegments(s)
	c.scheduleStoreDeath(s)
	if s.savedLogPosition != s.Position.GetLogPosition() {
		c.savePosition(s)
	}
	c.endGroup()
}

// HandleStoreHeartbeat applies a heartbeat of the store's current session.
func (c *Core) HandleStoreHeartbeat(name string, heartbeat *nodepb.StoreHeartbeat) {
	s, _ := c.stores.Get(name)
	// A node that takes a new incarnation sends a new Hello.
	if !s.isConnected() || heartbeat.Position.GetIncarnation() != s.Position.GetIncarnation() {
		return
	}
	if heartbeat.Position.GetLogPosition() > s.Position.GetLogPosition() {
		s.Position = heartbeat.Position
	}
	if s.savedLogPosition != s.Position.GetLogPosition() && c.now.Sub(s.positionSaveTime) >= positionSaveInterval {
		c.savePosition(s)
	}
	s.heartbeat = &nodepb.StoreHeartbeat{
		CapacityBytes: heartbeat.CapacityBytes, UsedBytes: heartbeat.UsedBytes,
		StaleWriteCount: heartbeat.StaleWriteCount, RepairedBlockCount: heartbeat.RepairedBlockCount,
	}
	c.addStoreLoad(s, 0)
	for _, report := range heartbeat.Segments {
		c.applySegmentReport(s, report)
	}
	c.endGroup()
}

func (c *Core) applySegmentReport(s *store, report *nodepb.SegmentReport) {
	d := c.disks[report.DiskId]
	switch {
	case d == nil && c.hasTombstone(report.DiskId):
		c.queueDiskDeletion(s, report.DiskId)
		return
	case d == nil || int(report.Index) >= len(d.segments):
		if s.orphans == nil {
			s.orphans = map[orphanKey]*nodepb.SegmentReport{}
		}
		s.orphans[orphanKey{report.DiskId, report.Index}] = report
		return
	}
	reported := d.segments[report.Index]
	if len(report.Configuration) > 0 {
		c.adoptConfiguration(reported, report.Configuration)
	}
	if memberIndex := reported.findMember(s); memberIndex >= 0 {
		member := &reported.replicas[memberIndex]
		member.reportedVersion = report.ConfigurationVersion
		// A report from before the store rejoined describes its previous replica.
		member.isVoting = report.IsVoting && report.ConfigurationVersion >= reported.Members[memberIndex].JoinedVersion
	} else {
		reported.removeFormerReplica(s)
		reported.formerReplicas = append(reported.formerReplicas, formerReplica{store: s, reportedVersion: report.ConfigurationVersion})
	}
	c.segmentQueue.push(reported)
}

func (c *Core) queueInstallation(s *store, installed *segment) {
	if s.isConnected() {
		s.pendingSegments = append(s.pendingSegments, installed)
		c.storeQueue.push(s)
	}
}

func (c *Core) queueDiskDeletion(s *store, diskID uint64) {
	if s.isConnected() {
		s.pendingDiskIDs = append(s.pendingDiskIDs, diskID)
		c.storeQueue.push(s)
	}
}

func (c *Core) sendStoreCommands(s *store) {
	pending := slices.DeleteFunc(s.pendingSegments, func(installed *segment) bool {
		// The segment may have changed since a drop was queued.
		return installed.disk.isDeleted || installed.isDegraded && installed.findMember(s) < 0
	})
	for chunk := range slices.Chunk(pending, maxTokensPerCommand) {
		install := &nodepb.InstallSegments{}
		for _, installed := range chunk {
			install.Segments = append(install.Segments, c.signSegment(installed))
		}
		c.commands = append(c.commands, command{session: s.session, toStore: &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Install{Install: install}}})
	}
	if len(s.pendingDiskIDs) > 0 {
		slices.Sort(s.pendingDiskIDs)
		deletion := &nodepb.DeleteDisks{DiskIds: slices.Compact(s.pendingDiskIDs)}
		c.commands = append(c.commands, command{session: s.session, toStore: &nodepb.StoreCommand{Body: &nodepb.StoreCommand_Delete{Delete: deletion}}})
	}
	s.pendingSegments, s.pendingDiskIDs = nil, nil
}
