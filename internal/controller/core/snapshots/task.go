package snapshots

import (
	"cmp"
	"fmt"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/segments"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// task is one nodepb.StartTask. It is in no record: it ends with its node's session, and a later grant fences it.
type task struct {
	id     uint64
	store  *storeSession
	grants []*apiv1.GrantDiskResponse
	// sourceDiskID is zero for a cut. A copy has a slot, and its success completes the disk.
	sourceDiskID uint64
	// onChange follows each report, and the end.
	onChange func()
	report   *nodepb.TaskReport
	hasEnded bool
	err      error
}

// listWorkers returns the connected nodes of d.
func (m *Manager) listWorkers(d *segments.Disk) (workers []*storeSession) {
	for _, name := range listStoreNames(d) {
		if s := m.stores[name]; s != nil {
			workers = append(workers, s)
		}
	}
	return workers
}

// grantTask issues the grants of disks to the node of the first one that has the fewest copies, and then the fewest tasks.
func (m *Manager) grantTask(disks []*segments.Disk, onChange func()) (*task, error) {
	workers := m.listWorkers(disks[0])
	if len(workers) == 0 {
		return nil, fmt.Errorf("no store node of disk %q is connected", disks[0].Name)
	}
	m.config.Random.Shuffle(len(workers), func(i, j int) { workers[i], workers[j] = workers[j], workers[i] })
	worker := slices.MinFunc(workers, func(a, b *storeSession) int {
		return cmp.Or(cmp.Compare(a.copyCount, b.copyCount), cmp.Compare(len(a.tasks), len(b.tasks)))
	})
	t := &task{id: m.newID(), store: worker, onChange: onChange}
	for _, d := range disks {
		grant, err := m.config.Grants.IssueDiskGrant(&apiv1.GrantDiskRequest{Name: d.Name}, vdisk.GetWorkerName(worker.name))
		if err != nil {
			return nil, err
		}
		t.grants = append(t.grants, grant)
	}
	return t, nil
}

func (m *Manager) sendTask(t *task, start *nodepb.StartTask) {
	start.Id, start.Disks, t.store.tasks[t.id] = t.id, t.grants, t
	m.config.Send(t.store.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_StartTask{StartTask: start}})
}

func (m *Manager) applyTaskReport(t *task, report *nodepb.TaskReport) {
	t.report = report
	var err error
	if report.Error != "" {
		err = fmt.Errorf("%s: %.1000s", t.store.name, report.Error)
	}
	for index, grant := range t.grants {
		var grantErr error
		if !report.HasEnded {
			_, grantErr = m.config.Grants.RenewDiskGrant(&apiv1.RenewDiskGrantRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber})
		} else if index < len(report.StoreStates) {
			_, grantErr = m.config.Grants.ReleaseDisk(&apiv1.ReleaseDiskRequest{
				DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, StoreState: report.StoreStates[index], IsImportComplete: t.sourceDiskID != 0 && report.Error == "",
			})
		}
		err = cmp.Or(err, grantErr)
	}
	if err != nil && !report.HasEnded {
		m.cancelTask(t)
	}
	if err != nil || report.HasEnded {
		m.endTask(t, err)
	}
	t.onChange()
}

// removeTask reports whether the task was running.
func (m *Manager) removeTask(t *task) bool {
	if t.store.tasks[t.id] == nil {
		return false
	}
	if delete(t.store.tasks, t.id); t.sourceDiskID != 0 {
		m.releaseCopySlot(t)
	}
	return true
}

func (m *Manager) endTask(t *task, err error) {
	m.removeTask(t)
	t.hasEnded, t.err = true, err
	t.onChange()
}

// cancelTask accepts nil, and a task that has ended.
func (m *Manager) cancelTask(t *task) {
	if t != nil && m.removeTask(t) {
		m.config.Send(t.store.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_CancelTask{CancelTask: t.id}})
	}
}
