package agent

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
)

func (r *runtimeDirectory) getReleaseMarkPath() string { return filepath.Join(r.path, "release-mark") }

// loadReleaseMark ignores an unreadable file, since the leader then sends the mark again.
func (a *agent) loadReleaseMark() {
	a.releaseMark = &nodepb.ReleaseMark{}
	contents, err := os.ReadFile(a.runtime.getReleaseMarkPath())
	if err == nil {
		err = proto.Unmarshal(contents, a.releaseMark)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.logger.Warn("cannot read the release mark", "error", err)
		a.releaseMark.Reset()
	}
	if a.durableMarks != nil {
		if mark := a.durableMarks.GetMarks().FindMark(a.config.Credentials.Identity().Name); mark.Sequence > a.releaseMark.Sequence {
			a.releaseMark = mark.CopyForNextBoot()
		}
	}
	a.libvirt.setMayReboot(a.releaseMark.MayReboot)
}

// setReleaseMark stores mark unless the host has a later one, and reports the result.
// If the runtime directory is full, the mark is only in memory: the host must remain patchable.
func (a *agent) setReleaseMark(mark *nodepb.ReleaseMark) {
	if a.durableMarks != nil {
		a.durableMarks.Put(mark)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if mark.Sequence > a.releaseMark.Sequence {
		a.releaseMark = mark
		if err := saveMessage(a.runtime.getReleaseMarkPath(), mark); err != nil {
			a.logger.Warn("cannot save the release mark", "error", err)
		}
		a.libvirt.setMayReboot(mark.MayReboot)
	}
	a.session.enqueue(&nodepb.HostMessage{Body: &nodepb.HostMessage_ReleaseMark{ReleaseMark: a.releaseMark}})
}
