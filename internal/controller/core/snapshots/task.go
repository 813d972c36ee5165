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
	// isCopy makes its success complete the disk.
	isCopy bool
	// onChange follows each report, and the end.
	onChange func()
	report   *nodepb.TaskReport
	hasEnded bool
	err      error
}

// grantTask issues the grants of disks to the node of the first one that has the fewest tasks.
func (m *Manager) grantTask(disks []*segments.Disk, onChange func()) (*task, error) {
	names := slices.DeleteFunc(listStoreNames(disks[0]), func(name string) bool { return m.stores[name] == nil })
	if len(names) == 0 {
		return nil, fmt.Errorf("no store node of disk %q is connected", disks[0].Name)
	}
	m.config.Random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	name := slices.MinFunc(names, func(a, b string) int { return cmp.Compare(len(m.stores[a].tasks), len(m.stores[b].tasks)) })
	t := &task{id: m.newID(), store: m.stores[name], onChange: onChange}
	for _, d := range disks {
		grant, err := m.config.Grants.IssueDiskGrant(&apiv1.GrantDiskRequest{Name: d.Name}, vdisk.GetWorkerName(name))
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
				DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, StoreState: report.StoreStates[index], IsImportComplete: t.isCopy && report.Error == "",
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

func (m *Manager) endTask(t *task, err error) {
	delete(t.store.tasks, t.id)
	t.hasEnded, t.err = true, err
	t.onChange()
}

// cancelTask accepts nil, and a task that has ended.
func (m *Manager) cancelTask(t *task) {
	if t != nil && t.store.tasks[t.id] != nil {
		delete(t.store.tasks, t.id)
		m.config.Send(t.store.session, &nodepb.StoreCommand{Body: &nodepb.StoreCommand_CancelTask{CancelTask: t.id}})
	}
}
