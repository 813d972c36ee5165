//go:build testhooks

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/storetest"
)

// singleFaults each strike one store node. Each returns the function that ends it.
var singleFaults = []func(*world, *storetest.Node) (endFault func()){
	func(w *world, node *storetest.Node) func() {
		w.stopStore(node)
		return node.Start
	},
	func(w *world, node *storetest.Node) func() {
		w.stopStore(node)
		node.Wipe()
		if w.DrawChance(0.5) {
			node.Start()
		}
		return node.Start
	},
	func(w *world, node *storetest.Node) func() {
		w.takeStoreSnapshot(node)
		w.requireGuestProgress()
		w.restoreStoreSnapshot(time.Millisecond)
		return node.Start
	},
	func(w *world, node *storetest.Node) func() {
		w.destroyMetadata()
		return node.Start
	},
	func(_ *world, node *storetest.Node) func() {
		node.SetFull(true)
		return func() { node.SetFull(false) }
	},
}

// runSingleFaults requires that one fault alone blocks no request, handoff, cold start or
// rebuild. Unlike in runHandoffs, the operator gives up no node.
func (w *world) runSingleFaults() {
	w.startVM()
	for _, index := range w.Random.Perm(len(singleFaults)) {
		if w.hasFailed() {
			return
		}
		w.faults.isSettling = true
		w.forceWrites(2)
		w.RunFor(w.DrawDuration(0, time.Millisecond))
		w.recordEvent("single fault %d", index)
		endFault := singleFaults[index](w, w.drawStore())
		w.faults.lostNode = nil
		steps := []func(){w.requireGuestProgress, w.requireHandoff, w.requireColdStart}
		for _, stepIndex := range w.Random.Perm(len(steps)) {
			steps[stepIndex]()
		}
		endFault()
		w.settleCluster(true)
	}
}

func (w *world) requireGuestProgress() {
	w.forceWrites(2)
	w.waitUntil("the guest's requests have completed", func() bool { return w.isMigratable() && w.findGuestLeak() == "" })
}

func (w *world) requireHandoff() {
	source := w.getVM().Host
	w.waitUntil("the VM has left "+source, func() bool {
		if !w.isMigratable() {
			return false
		}
		if w.getVM().Host == source {
			w.migrateVM()
		}
		return w.getVM().Host != source
	})
	w.requireGuestProgress()
}

func (w *world) requireColdStart() {
	bootCount := len(w.oracle.boots)
	w.killRunningGuest()
	w.waitUntil("the VM has booted again", func() bool { return w.isMigratable() && len(w.oracle.boots) > bootCount })
	w.requireGuestProgress()
}

func TestOneFaultAloneBlocksNothing(t *testing.T) {
	createProfile := func(s *storetest.Scheduler) profile {
		p := drawProfile(s)
		p.forcesWritesWhileSettling, p.hasCorruption, p.maxSealCount = true, false, 0
		return p
	}
	for seed := uint64(1); seed <= 100; seed++ {
		require.Nil(t, runScenario(seed, nil, createProfile, (*world).runSingleFaults).Violation)
	}
}
