//go:build testhooks

package simulation

import (
	"errors"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
)

// recoverDisk starts from a settled cluster. Two of the three voters lose their votes
// after writes that the third has missed, and the operator recovers the disk from the
// third. The disk must then have exactly the writes that this survivor had.
func (w *world) recoverDisk() {
	f, config := &w.faults, &w.members.segments[0].latest
	f.isSettling, f.membershipFaultBudget = true, 0
	w.network.setConditions(faultFreeConditions, faultFreeConditions)
	// The voters catch up, and the controller replaces those that it remembers as flapping.
	for version := uint32(0); version != config.Version; {
		version = config.Version
		w.RunUntil(4*replica.CompareDelay, w.hasFailed)
	}
	members := config.Members
	survivor := w.GetNode(drawChoice(w.Scheduler, members[:]...).Node)
	w.recordEvent("%s will be the only survivor", survivor.Name)
	w.incrementCount("disk-recovery")
	survivingSectors, survivingBlocks := w.oracle.sectors, w.members.blocks
	for index := range survivingSectors {
		survivingSectors[index].writes = slices.Clone(survivingSectors[index].writes)
	}

	w.stopStore(survivor)
	f.isSettling = false
	w.forceWrites(3)
	w.waitUntil("the guest has written", func() bool { return w.findGuestLeak() == "" })
	f.isSettling = true
	w.RunUntil(w.DrawDuration(0, 300*time.Millisecond), w.hasFailed)
	if w.hasFailed() {
		return
	}
	previous := w.oracle.runningGuests[0]
	previousBoot, cuts := previous.getBoot(), w.stopGuestForRecovery(previous.host)
	for _, member := range members {
		if node := w.GetNode(member.Node); node != survivor {
			w.revokeVote(node)
		}
	}
	survivor.Start()

	w.waitUntil("the disk is recovered", func() bool {
		if cuts != nil {
			w.confirmDown(previous.host) // A confirmation of the records withdraws the earlier one.
		}
		return w.confirmRecovery(survivor)
	})
	w.oracle.endBoot(previousBoot)
	w.oracle.sectors, w.members.completionSamples = survivingSectors, nil
	for index := range survivingBlocks {
		w.members.blocks[index].completed = survivingBlocks[index].completed
	}
	w.RunUntil(10*time.Millisecond+w.DrawDuration(0, 2*time.Second), w.hasFailed)
	// A host that was wrongly confirmed down reaches the store first, and then the controller.
	for _, cut := range cuts {
		w.network.removeCut(cut)
		w.addDemand(2)
		w.RunUntil(300*time.Millisecond, w.hasFailed)
	}
	w.settleCluster(true)
}

// stopGuestForRecovery returns the partitions that it leaves in place.
func (w *world) stopGuestForRecovery(h *host) []*route {
	w.permitGuestLoss()
	if w.DrawChance(0.5) {
		w.killGuest(h)
		return nil
	}
	w.faults.hasWrongConfirmation = true
	cuts := []*route{w.network.addCut(h.name, ""), w.network.addCut(h.name, controllerName)}
	w.waitUntil(h.name+" is disconnected", func() bool { return w.controller.connected[h.name] == nil })
	w.confirmDown(h)
	return cuts
}

// revokeVote wipes a node, or gives it a new incarnation that keeps its data.
func (w *world) revokeVote(node *storetest.Node) {
	_, err := node.Engine.SetIncarnation(w.Random.Uint64() | 1)
	_, commitErr := node.Engine.Commit()
	w.checkError("replace the incarnation of "+node.Name, errors.Join(err, commitErr))
	if w.stopStore(node); w.DrawChance(0.3) {
		node.Wipe()
	}
	node.Start()
}

// confirmRecovery reads the plan and confirms it. It reports whether the plan was applied.
func (w *world) confirmRecovery(survivor *storetest.Node) bool {
	if !w.controller.takesCalls() {
		return false
	}
	request := &apiv1.RecoverDiskRequest{Name: w.getVM().Spec.Disks[0].Name, Survivors: []string{survivor.Name}}
	request.ConfirmationCode = w.requestRecovery(request).GetConfirmationCode()
	return request.ConfirmationCode != "" && w.requestRecovery(request).GetIsApplied()
}

// requestRecovery returns nil if the controller refuses.
func (w *world) requestRecovery(request *apiv1.RecoverDiskRequest) (plan *apiv1.RecoveryPlan) {
	var query core.Query[*apiv1.RecoveryPlan]
	term := w.controller.term
	if w.callAPI("recover the disk", func(leader *core.Core) (err error) {
		query, err = leader.RecoverDisk(request)
		return err
	}) {
		w.waitUntil("the controller has a recovery plan", func() bool {
			if w.controller.term != term {
				return true
			}
			result, isReady, err := query.Poll()
			if isReady && err == nil {
				plan = result
			} else if err != nil {
				w.recordEvent("the recovery is refused: %v", err)
				w.followAbandonRemedy(err.Error())
			}
			return isReady || err != nil
		})
		w.waitUntil("the answer is released", func() bool { return w.controller.term != term || !w.controller.hasPendingWrites() })
	}
	if w.controller.term != term {
		return nil
	}
	return plan
}
