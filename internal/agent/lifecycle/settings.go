package lifecycle

import (
	"context"

	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
)

// saveSettings stores settings in the assignment, where a controller that adopts the VM finds them.
func (i *Instance) saveSettings(settings *nodepb.VmSettings, done func(error)) {
	var updated *nodepb.Assignment
	i.addCall(&call{
		isReady: func() bool { return i.volumes != nil && !i.isUpdatingSegments },
		begin: func() {
			i.isUpdatingSegments, updated = true, proto.CloneOf(i.assignment)
			updated.Settings, updated.AutoRestart = settings, settings.GetAutoRestart()
		},
		work: func(context.Context) error { return i.directory.SaveAssignment(updated) },
		done: func(err error) {
			if updated != nil {
				i.isUpdatingSegments, i.assignment = false, updated
			}
			done(err)
		},
	})
}
