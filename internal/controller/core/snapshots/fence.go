package snapshots

import (
	"drainless/internal/controller/core/segments"
	"drainless/internal/rpc/nodepb"
)

// Fence is a task that excludes every earlier holder from a disk, and writes nothing.
type Fence struct{ task *task }

// StartFence is for a disk that no VM uses. onChange follows each report, and the end.
func (m *Manager) StartFence(d *segments.Disk, onChange func()) (*Fence, error) {
	started, err := m.grantTask([]*segments.Disk{d}, onChange)
	if err != nil {
		return nil, err
	}
	m.sendTask(started, &nodepb.StartTask{})
	return &Fence{started}, nil
}

// GetGrantNumber returns the number below which the fence excludes every grant.
func (f *Fence) GetGrantNumber() uint32 { return f.task.grants[0].GrantNumber }

// GetResult returns a nil error until the task has ended.
func (f *Fence) GetResult() (hasEnded bool, err error) { return f.task.hasEnded, f.task.err }
