package machine

import (
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

// Store nodes keep the release marks of machines without an agent. Each keeps its own, which it reports as soon
// as it counts for a quorum. All keep those of the controllers, whose own state a restore replaces.

// AddMarkKeeper follows the admission of a store node. marks is nil if the node stores none.
func (r *Registry) AddMarkKeeper(name string, marks *nodepb.ReleaseMarks, send func(*nodepb.StoreCommand)) {
	if marks == nil {
		return
	}
	r.markKeepers.Set(name, send)
	r.ApplyKeptMarks(name, marks)
	for _, known := range r.config.Controllers.List() {
		if n := r.getControllerNode(known); n.marks.latest.GetSequence() > marks.FindMark(n.Name).GetSequence() {
			send(newMarkCommand(n.marks.latest))
		}
	}
	if r.markKeepers.Len() == 1 {
		r.publishControllers()
	}
}

func (r *Registry) removeMarkKeeper(n *node) {
	n.marks = releaseMarks{}
	if _, wasKeeper := r.markKeepers.Delete(n.Name); wasKeeper && r.markKeepers.Len() == 0 {
		r.publishControllers()
	}
}

func (r *Registry) publishControllers() {
	for _, known := range r.config.Controllers.List() {
		if h := r.getControllerNode(known).host; h != nil {
			h.publish()
		}
	}
}

// ApplyKeptMarks takes the marks that the store node with name has reported, which may be nil.
func (r *Registry) ApplyKeptMarks(name string, marks *nodepb.ReleaseMarks) {
	if _, isKeeper := r.markKeepers.Get(name); marks == nil || !isKeeper {
		return
	}
	r.findAgentlessNode(name).applyKeptMark(marks.FindMark(name))
	for _, mark := range marks.Marks {
		switch n := r.findAgentlessNode(mark.Holder); {
		case n == nil && mark.Sequence > r.marksOfUnknownControllers[mark.Holder].GetSequence():
			r.marksOfUnknownControllers[mark.Holder] = mark
		case n != nil && n.Role == pki.RoleController && mark.Sequence > n.marks.reported.GetSequence():
			n.applyKeptMark(mark)
		}
	}
}

// applyKeptMark creates an agentless host only for a mark that must be adopted or cleared.
func (n *node) applyKeptMark(mark *nodepb.ReleaseMark) {
	if n.host == nil && mark.MayReboot {
		n.registry.getAgentless(n.Name)
	}
	if n.host != nil {
		n.host.ApplyReleaseMark(mark)
	} else {
		n.marks = releaseMarks{reported: mark, latest: mark}
		n.setReleaseMarkSequence(max(*n.releaseMarkSequence, mark.Sequence))
	}
}

func (n *node) sendToMarkKeepers(mark *nodepb.ReleaseMark) {
	if n.Role == pki.RoleStore {
		send, _ := n.registry.markKeepers.Get(n.Name)
		send(newMarkCommand(mark))
		return
	}
	for _, send := range n.registry.markKeepers.Values() {
		send(newMarkCommand(mark))
	}
}

func newMarkCommand(mark *nodepb.ReleaseMark) *nodepb.StoreCommand {
	return &nodepb.StoreCommand{Body: &nodepb.StoreCommand_SetReleaseMark{SetReleaseMark: mark}}
}
