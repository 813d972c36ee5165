package snapshots

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/calls"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

const (
	// creationTimeout bounds the attempts of one leader. It outlasts the grant of a task that the previous leader has started.
	creationTimeout = 30 * time.Second
	// The delay between two attempts doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay, maxRetryDelay = 50 * time.Millisecond, 2 * time.Second
	// maxUsedPercent is the share of its capacity above which a store node gets no new snapshot.
	maxUsedPercent = 80
)

// creation is the progress of a snapshot that is not ready. It implements calls.Owner.
type creation struct {
	manager             *Manager
	snapshot            *snapshot
	alarm               timers.Alarm
	deadline, retryTime time.Time
	failureCount        int
	// problem is why the latest attempt has failed.
	problem string

	// An attempt has either a call to a host or a task.
	calls calls.Set
	call  *calls.Call
	task  *task
	// grantNumbers has the grant of the latest task, by disk id.
	grantNumbers map[uint64]uint32
}

func (c *creation) Queue() { c.manager.snapshotQueue.Push(c.snapshot) }

func (c *creation) QueueAt(deadline time.Time) {
	c.manager.config.Clock.SetAlarm(&c.alarm, deadline, c.Queue)
}

func getRetryDelay(failureCount int) time.Duration {
	return min(minRetryDelay<<min(failureCount, 10), maxRetryDelay)
}

// CreateSnapshot implements the operator API.
func (m *Manager) CreateSnapshot(request *apiv1.CreateSnapshotRequest) (query apicall.Query[*apiv1.Snapshot], err error) {
	id, err := m.config.Requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		value, err := m.buildSnapshot(request)
		if err != nil {
			return 0, err
		}
		m.config.Writes.Create(value)
		s := &snapshot{Snapshot: value}
		m.addSnapshot(s)
		m.snapshotQueue.Push(s)
		return value.Id, nil
	})
	if err != nil {
		return query, err
	}
	s, exists := m.byName.Get(request.Name)
	if !exists || s.Id != id {
		return query, status.Errorf(codes.Aborted, "snapshot %q has failed, or was created and has since been deleted", request.Name)
	}
	topic, deadline := apicall.Topic{SnapshotID: id}, m.getDeadline(creationTimeout)
	m.config.Clock.Schedule(deadline, func() { m.config.Notify(topic) })
	return apicall.Query[*apiv1.Snapshot]{Topics: []apicall.Topic{topic}, Poll: func() (*apiv1.Snapshot, bool, error) {
		view := m.buildView(s)
		if s.AwaitsManifest && s.failure == nil && m.config.Clock.IsDeadlineReached(deadline) {
			return nil, true, status.Errorf(codes.Aborted, "snapshot %q was taken and is not ready: %s; watch it with `snapshot list`, or delete it", s.Name, view.Problem)
		}
		return view, s.IsReady && !s.AwaitsManifest, s.failure
	}}, nil
}

func (m *Manager) buildSnapshot(request *apiv1.CreateSnapshotRequest) (*record.Snapshot, error) {
	if err := apicall.ValidateName("snapshot", request.Name); err != nil {
		return nil, err
	}
	if (request.VmName == "") == (request.DiskName == "") {
		return nil, apicall.NewInvalidError("vm_name is %.100q and disk_name is %.100q, expected exactly one of them", request.VmName, request.DiskName)
	}
	if _, exists := m.byName.Get(request.Name); exists {
		return nil, status.Errorf(codes.AlreadyExists, "snapshot %q already exists", request.Name)
	}
	disks, err := m.config.FindDisks(request.VmName, request.DiskName)
	if err != nil {
		return nil, err
	}
	if len(disks) == 0 {
		return nil, apicall.NewStateError("VM %q has no disk", request.VmName)
	}
	value := &record.Snapshot{Id: m.newID(), Name: request.Name, VmName: request.VmName, CreateUnixNs: m.config.Clock.Now().UnixNano()}
	for _, d := range disks {
		if err := m.checkNewSnapshot(d); err != nil {
			return nil, err
		}
		value.Disks = append(value.Disks, &record.SnapshotDisk{Id: d.Id, Name: d.Name, SizeBytes: d.SizeBytes, Generation: getGeneration(d)})
	}
	return value, m.checkLimits(value)
}

func (m *Manager) checkNewSnapshot(d *segments.Disk) error {
	if d.IsIncomplete {
		return apicall.NewStateError("the import or clone of disk %q has not completed", d.Name)
	}
	if count := len(m.listSnapshotsOfDisk(d.Id)); count >= vdisk.MaxSnapshotCount {
		return status.Errorf(codes.ResourceExhausted, "disk %q has %d snapshots, which is the maximum; delete one", d.Name, count)
	}
	for _, name := range listStoreNames(d) {
		if s := m.stores[name]; s != nil && (s.isFull || 100*s.usedBytes > maxUsedPercent*s.capacityBytes) {
			return status.Errorf(codes.ResourceExhausted, "store node %s of disk %q is full, or uses over %d%% of its capacity; delete snapshots or add space",
				name, d.Name, maxUsedPercent)
		}
	}
	return nil
}

func (m *Manager) reconcileSnapshot(s *snapshot) {
	if s.isRemoved || s.IsReady {
		return
	}
	if s.IsRestored {
		// Another attempt would give the name other contents. Without a tombstone, the cut is listed as unknown.
		delete(m.byCutID, s.CutId)
		writes.Set(m.config.Writes, s.Snapshot, &s.CutId, 0)
		m.failCreation(s, errors.New("the controllers' records were restored"))
		return
	}
	if err := m.checkSameDisks(s); err != nil {
		m.failCreation(s, err)
		return
	}
	if s.creation == nil {
		s.creation = &creation{manager: m, snapshot: s, deadline: m.getDeadline(creationTimeout), grantNumbers: map[uint64]uint32{}}
		m.abandonCut(s) // That of an earlier leader has no known outcome.
	}
	c, clock := s.creation, m.config.Clock
	switch isConfirmed, err := c.checkAttempt(); {
	case isConfirmed:
		writes.Edit(m.config.Writes, s.Snapshot).IsReady = true
		for index, saved := range s.Disks {
			if d := m.config.GetDisk(saved.Id); d != nil {
				writes.Edit(m.config.Writes, s.Snapshot).Disks[index].SizeBytes = d.SizeBytes // It may have grown before the cut.
			}
		}
		delete(m.unready, s.Name)
		m.shareFields(s)
		m.publishManifest(s)
		m.endCreation(s)
		return
	case err != nil:
		c.failAttempt(err)
	}
	if clock.IsDeadlineReached(c.deadline) {
		m.failCreation(s, fmt.Errorf("no attempt has succeeded within %s: %s", creationTimeout, c.describeWait()))
		return
	}
	for _, saved := range s.Disks {
		if reason := m.explainDamage(saved); reason != "" {
			m.failCreation(s, errors.New(reason))
			return
		}
	}
	if s.CutId == 0 && clock.IsDeadlineReached(c.retryTime) {
		if err := c.startAttempt(); err != nil {
			c.failAttempt(err)
		}
	}
	c.QueueAt(c.deadline)
	if s.CutId == 0 {
		c.QueueAt(c.retryTime)
	}
}

// checkSameDisks returns an error if the snapshot of a VM no longer has exactly that VM's disks.
func (m *Manager) checkSameDisks(s *snapshot) error {
	if s.VmName == "" {
		return nil
	}
	disks, err := m.config.FindDisks(s.VmName, "")
	if err != nil {
		return errors.New(status.Convert(err).Message())
	}
	if !slices.EqualFunc(disks, s.Disks, func(d *segments.Disk, saved *record.SnapshotDisk) bool { return d.Id == saved.Id }) {
		return fmt.Errorf("a disk of VM %q was attached or detached meanwhile", s.VmName)
	}
	return nil
}

func (c *creation) describeWait() string {
	switch {
	case c.call != nil && c.problem == "":
		return c.call.Link.HostName + " has not answered"
	case c.task != nil && c.problem == "":
		return c.task.store.name + " has not answered"
	}
	return c.problem
}

// checkAttempt returns false and no error while an attempt runs, or none does.
func (c *creation) checkAttempt() (isConfirmed bool, err error) {
	switch k, t := c.call, c.task; {
	case k != nil && k.Reply.GetError() != "":
		return false, fmt.Errorf("%s: %s", k.Link.HostName, k.Reply.Error)
	case k != nil && k.Reply == nil && !k.IsSent():
		return false, fmt.Errorf("%s has disconnected", k.Link.HostName)
	case k != nil && k.Reply == nil && !c.isOwner(k.Link):
		return false, fmt.Errorf("the VM has left %s", k.Link.HostName)
	case k != nil:
		c.QueueAt(c.manager.getDeadline(maxRetryDelay))
		return k.HasSucceeded(), nil
	case t != nil:
		return t.hasEnded && t.err == nil, t.err
	}
	return false, nil
}

func (c *creation) isOwner(link *calls.Link) bool {
	_, current := c.manager.config.FindOwner(c.snapshot.Disks[0].Id)
	return current == link
}

func (c *creation) startAttempt() error {
	m, s := c.manager, c.snapshot
	vmID, link := m.config.FindOwner(s.Disks[0].Id)
	var diskIDs []uint64
	for _, saved := range s.Disks {
		// A later cut would supersede that of the other snapshot.
		if index := slices.IndexFunc(m.byDisk[saved.Id], func(other *snapshot) bool { return !other.IsReady && other.CutId != 0 }); index >= 0 {
			return fmt.Errorf("snapshot %q of disk %q is being created", m.byDisk[saved.Id][index].Name, saved.Name)
		}
		if otherID, _ := m.config.FindOwner(saved.Id); otherID != vmID {
			return fmt.Errorf("disk %q has left its VM", saved.Name)
		}
		// A restored record may lack a growth, and the snapshot would then lose the end of the disk.
		if !m.config.GetDisk(saved.Id).IsSizeConfirmed() {
			return fmt.Errorf("no quorum of store nodes has confirmed the size of disk %q", saved.Name)
		}
		diskIDs = append(diskIDs, saved.Id)
	}
	if link == nil {
		return c.startTask()
	}
	if link.GetSession() == 0 {
		return fmt.Errorf("%s is disconnected", link.HostName)
	}
	if err := m.config.CheckRecordedDisks(vmID); err != nil && s.VmName != "" {
		return err
	}
	m.assignCut(s)
	c.calls = m.config.Dispatcher.NewSet(vmID, c)
	c.call = c.calls.Ensure(calls.Key{Link: link})
	c.call.SendRequest(func() *nodepb.HostCommand {
		return &nodepb.HostCommand{Body: &nodepb.HostCommand_CutDisks{CutDisks: &nodepb.CutDisks{VmId: vmID, CutId: s.CutId, DiskIds: diskIDs}}}
	})
	c.calls.DropUnrequired()
	c.QueueAt(m.getDeadline(maxRetryDelay))
	return nil
}

// startTask never fences an import, an export or a copy.
func (c *creation) startTask() error {
	m, s := c.manager, c.snapshot
	var disks []*segments.Disk
	for _, saved := range s.Disks {
		m.config.EndOverdueGrant(saved.Id)
		d := m.config.GetDisk(saved.Id)
		if d.IsIncomplete || d.OperatorGrantNumber != 0 && d.OperatorGrantNumber != c.grantNumbers[d.Id] {
			return fmt.Errorf("an import or export uses disk %q", d.Name)
		}
		disks = append(disks, d)
	}
	if err := m.config.KeepSavedImage(disks[0].Id, func() (err error) {
		c.task, err = m.grantTask(disks, c.Queue)
		return err
	}); err != nil {
		return err
	}
	for _, grant := range c.task.grants {
		c.grantNumbers[grant.Disk.Id] = grant.GrantNumber
	}
	m.assignCut(s)
	m.sendTask(c.task, &nodepb.StartTask{Work: &nodepb.StartTask_CutId{CutId: s.CutId}})
	return nil
}

func (m *Manager) assignCut(s *snapshot) {
	writes.Edit(m.config.Writes, s.Snapshot).CutId = m.newID()
	m.byCutID[s.CutId] = s
}

func (c *creation) failAttempt(cause error) {
	c.endAttempt()
	c.manager.abandonCut(c.snapshot)
	c.problem, c.retryTime = status.Convert(cause).Message(), c.manager.getDeadline(getRetryDelay(c.failureCount))
	c.failureCount++
}

func (c *creation) endAttempt() {
	c.calls.DropUnrequired()
	c.manager.cancelTask(c.task)
	c.call, c.task = nil, nil
}

func (m *Manager) failCreation(s *snapshot, cause error) {
	s.failure = status.Errorf(codes.Aborted, "snapshot %q was not created: %v", s.Name, cause)
	m.removeSnapshot(s)
}

func (m *Manager) endCreation(s *snapshot) {
	if s.creation != nil {
		s.creation.endAttempt()
		s.creation = nil
	}
	m.config.Notify(apicall.Topic{SnapshotID: s.Id})
}
