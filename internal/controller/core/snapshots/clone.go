package snapshots

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

const (
	// progressSaveInterval bounds the work that a failover makes a copy repeat.
	progressSaveInterval = 5 * time.Second
	// cloneTimeout is how long the attempts of a copy may fail without progress. A wait for a copy slot does not count.
	cloneTimeout = 2 * time.Minute
)

// clone is the copy of a snapshot to a new disk, which is incomplete until it ends.
type clone struct {
	workqueue.Entry
	*record.DiskClone
	// source is nil once the copy has ended.
	source *snapshot
	task   *task
	alarm  timers.Alarm
	// deadline is zero until an attempt has failed, and again after progress.
	deadline, retryTime, saveTime time.Time
	// waitStartTime is zero unless it waits for a copy slot.
	waitStartTime time.Time
	// isSpaceReserved is set from the start of a wait until that of the next copy.
	isSpaceReserved bool
	failureCount    int
	problem         string
	doneBytes       uint64
}

func (m *Manager) indexClone(value *record.DiskClone) {
	c := &clone{DiskClone: value}
	if s := m.findOnDisk(value.SourceDiskId, value.SnapshotId); s != nil && value.Failure == "" {
		c.source = s
	}
	m.clones[value.DiskId] = c
	m.cloneQueue.Push(c)
}

// CloneDisk implements the operator API.
func (m *Manager) CloneDisk(request *apiv1.CloneDiskRequest) (apicall.Query[*apiv1.DiskClone], error) {
	diskID, err := m.config.Requests.ApplyOnce(request.RequestId, func() (uint64, error) {
		s, saved, err := m.findReadable(request.SnapshotName, request.SourceDiskName)
		if err != nil {
			return 0, err
		}
		d, err := m.config.AddIncompleteDisk(request.Name, saved.SizeBytes, m.estimateDataBytes(s, saved))
		if err != nil {
			return 0, err
		}
		m.indexClone(writes.Edit(m.config.Writes, &record.DiskClone{DiskId: d.Id, SnapshotId: s.Id, SourceDiskId: saved.Id}))
		return d.Id, nil
	})
	return m.watchClone(request.Name, diskID, true), err
}

// IsCloneTarget reports whether a copy to the disk has neither completed nor failed.
func (m *Manager) IsCloneTarget(diskID uint64) bool {
	c, d := m.clones[diskID], m.config.GetDisk(diskID)
	return c != nil && c.source != nil && d != nil && d.IsIncomplete
}

func (m *Manager) isCloneSource(s *snapshot) bool {
	for diskID, c := range m.clones {
		if c.source == s && m.IsCloneTarget(diskID) {
			return true
		}
	}
	return false
}

// estimateDataBytes returns an upper bound of the data of one disk of s: what its replicas store, less what only other snapshots have.
func (m *Manager) estimateDataBytes(s *snapshot, saved *record.SnapshotDisk) (dataBytes uint64) {
	var segmentBytes [vdisk.MaxSegmentCount]uint64
	for report := range m.iterateReports(saved.Id) {
		retainedBytes, currentBytes := report.getSizes()
		for other := range report.iterateCuts() {
			if other.id != s.CutId {
				retainedBytes -= min(retainedBytes, other.exclusiveBytes)
			}
		}
		segmentBytes[report.index] = max(segmentBytes[report.index], currentBytes+retainedBytes)
	}
	for _, sizeBytes := range segmentBytes {
		dataBytes += sizeBytes
	}
	return min(dataBytes, saved.SizeBytes)
}

// GetDiskClone implements the operator API.
func (m *Manager) GetDiskClone(request *apiv1.GetDiskCloneRequest) (query apicall.Query[*apiv1.DiskClone], err error) {
	disks, err := m.config.FindDisks("", request.Name)
	if err != nil {
		return query, err
	}
	return m.watchClone(request.Name, disks[0].Id, request.TimeoutNs <= 0), nil
}

func (m *Manager) watchClone(name string, diskID uint64, isImmediate bool) apicall.Query[*apiv1.DiskClone] {
	return apicall.Query[*apiv1.DiskClone]{Topics: []apicall.Topic{{DiskID: diskID}}, Poll: func() (*apiv1.DiskClone, bool, error) {
		d, c := m.config.GetDisk(diskID), m.clones[diskID]
		switch {
		case d == nil:
			return nil, true, status.Errorf(codes.NotFound, "disk %q was deleted", name)
		case !d.IsIncomplete:
			return &apiv1.DiskClone{Name: name, DiskId: diskID, SizeBytes: d.SizeBytes, DoneBytes: d.SizeBytes, IsComplete: true}, true, nil
		case c == nil:
			return nil, true, apicall.NewStateError("disk %q is incomplete, and is no clone", name)
		}
		view := &apiv1.DiskClone{Name: name, DiskId: diskID, SizeBytes: d.SizeBytes, DoneBytes: c.doneBytes, Problem: c.problem}
		if c.task != nil {
			view.Store = c.task.store.name
		}
		if c.isWaiting() {
			view.Problem = describeCopyLimit()
		}
		if c.Failure != "" {
			view.HasFailed, view.Problem = true, c.Failure
		}
		return view, isImmediate || view.HasFailed, nil
	}}
}

func (m *Manager) reconcileClone(c *clone) {
	d, clock := m.config.GetDisk(c.DiskId), m.config.Clock
	switch {
	case m.clones[c.DiskId] != c:
		return
	case d == nil || !d.IsIncomplete:
		m.endClone(c)
		m.config.Writes.Delete(c.DiskClone)
		delete(m.clones, c.DiskId)
		return
	case c.Failure != "" || c.isWaiting():
		return
	}
	if t := c.task; t != nil {
		if m.applyProgress(c, t); !t.hasEnded {
			return
		}
		m.failCloneAttempt(c, t.err)
	}
	if reason := m.explainCloneFailure(c, d); reason != "" {
		writes.Edit(m.config.Writes, c.DiskClone).Failure = reason
		m.endClone(c)
		return
	}
	if clock.IsDeadlineReached(c.retryTime) {
		start := m.startCopy
		if !m.hasCopySlot(c) {
			start = m.beginWait
		}
		if _, replicaCount := m.sumReports(c.SourceDiskId, c.source.CutId); replicaCount == 0 {
			// A new leader would reserve no space for the copy.
			m.failCloneAttempt(c, fmt.Errorf("the store nodes have not reported snapshot %q", c.source.Name))
		} else if err := start(c, d); err != nil {
			m.failCloneAttempt(c, err)
		}
	}
	if c.task == nil && !c.isWaiting() {
		clock.SetAlarm(&c.alarm, c.retryTime, func() { m.cloneQueue.Push(c) })
	}
}

func (m *Manager) applyProgress(c *clone, t *task) {
	if t.report.GetDoneBytes() > c.doneBytes {
		c.doneBytes, c.problem, c.deadline, c.failureCount = t.report.DoneBytes, "", time.Time{}, 0
	}
	nextBlocks := t.report.GetNextBlocks()
	if len(nextBlocks) > 0 && len(nextBlocks) <= vdisk.MaxSegmentCount && !slices.Equal(nextBlocks, c.NextBlocks) && (t.hasEnded || m.config.Clock.IsDeadlineReached(c.saveTime)) {
		writes.Edit(m.config.Writes, c.DiskClone).NextBlocks = nextBlocks
		c.saveTime = m.getDeadline(progressSaveInterval)
	}
}

func (m *Manager) failCloneAttempt(c *clone, cause error) {
	if c.deadline.IsZero() {
		c.deadline = m.getDeadline(cloneTimeout)
	}
	c.task, c.problem, c.retryTime = nil, status.Convert(cause).Message(), m.getDeadline(getRetryDelay(c.failureCount))
	c.failureCount++
}

// explainCloneFailure returns why no attempt may follow, or "".
func (m *Manager) explainCloneFailure(c *clone, d *segments.Disk) string {
	switch {
	case c.source == nil || c.getSourceDisk() == nil:
		return "its snapshot or its source disk was deleted"
	case d.IsDeleted():
		return d.DescribeWait()
	case d.LastGrantNumber > c.GrantNumber:
		return fmt.Sprintf("grant %d of an import or export has taken over the disk", d.LastGrantNumber)
	case getGeneration(d) != 0:
		return "`disk recover` has changed the disk"
	case !c.deadline.IsZero() && m.config.Clock.IsDeadlineReached(c.deadline):
		return fmt.Sprintf("it has made no progress for %s: %s", cloneTimeout, c.problem)
	}
	return m.explainDamage(c.getSourceDisk())
}

// getSourceDisk returns nil once that disk is deleted.
func (c *clone) getSourceDisk() *record.SnapshotDisk {
	if index := slices.IndexFunc(c.source.Disks, func(saved *record.SnapshotDisk) bool { return saved.Id == c.SourceDiskId }); index >= 0 {
		return c.source.Disks[index]
	}
	return nil
}

func (m *Manager) startCopy(c *clone, d *segments.Disk) error {
	// The number is in the group that issues the grant, so a failover cannot take it for that of an import.
	previousNumber := c.GrantNumber
	writes.Edit(m.config.Writes, c.DiskClone).GrantNumber = d.LastGrantNumber + 1
	t, err := m.grantTask([]*segments.Disk{d}, func() { m.cloneQueue.Push(c) })
	if err != nil {
		writes.Edit(m.config.Writes, c.DiskClone).GrantNumber = previousNumber
		return err
	}
	source, err := m.GrantSnapshot(&apiv1.GrantSnapshotRequest{Name: c.source.Name, DiskName: m.getDiskName(c.getSourceDisk())}, vdisk.GetWorkerName(t.store.name))
	if err != nil {
		return err
	}
	dataBytes := m.estimateDataBytes(c.source, c.getSourceDisk()) // BeginImport subtracts what has been copied.
	// A clone writes no index for its holes, which the renewal would assume.
	if size := (segments.ImportSize{DataBytes: dataBytes}); c.isSpaceReserved {
		c.isSpaceReserved = false
		d.ReserveImport(size) // The grant has ended the reservation of the wait.
	} else if err := d.BeginImport(size); err != nil {
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	if _, err := m.config.Grants.RenewDiskGrant(&apiv1.RenewDiskGrantRequest{DiskId: d.Id, GrantNumber: c.GrantNumber, ImportDataBytes: &dataBytes}); err != nil {
		return err
	}
	c.task, t.sourceDiskID = t, c.SourceDiskId
	m.acquireCopySlot(t)
	m.sendTask(t, &nodepb.StartTask{Work: &nodepb.StartTask_Copy{Copy: &nodepb.SnapshotCopy{Grant: source.Grant, Segments: source.Segments, NextBlocks: c.NextBlocks}}})
	return nil
}

func (m *Manager) endClone(c *clone) {
	if d := m.config.GetDisk(c.DiskId); d != nil {
		d.EndImport()
	}
	m.endWait(c)
	m.cancelTask(c.task)
	c.task, c.source = nil, nil
	m.config.Notify(apicall.Topic{DiskID: c.DiskId})
}
