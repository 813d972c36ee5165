//go:build testhooks

package simulation

import (
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
	"drainless/internal/store/storetest"
)

// faultKind is one kind of fault. Every fault ends by itself.
type faultKind struct {
	name string
	// inject returns false if the fault is impossible or excluded now.
	inject func(*world) bool
	// isDeferred marks a fault that waits for a message or a crash point.
	isDeferred bool
	// isMembership marks a fault of the members of a segment. These last longer than
	// a handoff, so half of the seeds draw none.
	isMembership bool
}

// The first unconditionalFaultCount of faultKinds are always possible.
const unconditionalFaultCount = 3

var faultKinds []faultKind

// init breaks the initialization cycle through injectFault.
func init() {
	faultKinds = []faultKind{
		{name: "fault.host-partition", inject: (*world).partitionHosts},
		{name: "fault.link-partition", inject: (*world).partitionLink},
		{name: "fault.slow-store", inject: (*world).slowDownStore},
		{name: "fault.isolation", inject: (*world).isolateNode},
		{name: "fault.message", inject: (*world).armMessageFault, isDeferred: true},
		{name: "fault.crash-point", inject: (*world).armCrashPoint, isDeferred: true},
		{name: "fault.agent-crash", inject: (*world).crashRandomAgent},
		{name: "fault.agent-freeze", inject: (*world).freezeRandomAgent},
		{name: "fault.device-restart", inject: (*world).restartDevice, isDeferred: true},
		{name: "fault.late-replays", inject: (*world).armLateReplays, isDeferred: true},
		{name: "fault.power-loss", inject: (*world).cutPower},
		{name: "fault.wrong-confirm-down", inject: (*world).confirmDownWrongly},
		{name: "fault.guest-exit", inject: (*world).killRandomGuest},
		{name: "fault.guest-freeze", inject: (*world).freezeRandomGuest},
		{name: "fault.freeze-at-commit", inject: (*world).armFreezeAtCommit, isDeferred: true},
		{name: "fault.store-crash", inject: (*world).crashStores},
		{name: "fault.store-wipe", inject: (*world).wipeRandomStore},
		{name: "fault.store-rollback", inject: (*world).rollBackStore},
		{name: "fault.store-corruption", inject: (*world).corruptBlock},
		{name: "fault.last-commit-corruption", inject: (*world).armLastCommitCorruption, isDeferred: true},
		{name: "fault.read-errors", inject: (*world).failStoreReads},
		{name: "fault.short-rollback", inject: (*world).armShortRollback, isDeferred: true},
		{name: "fault.minority-write", inject: (*world).strandWrites},
		{name: "fault.controller-crash", inject: (*world).crashController},
		{name: "fault.controller-restart", inject: (*world).restartControllers},
		{name: "fault.silent-witness", inject: (*world).silenceWitnesses},
		{name: "fault.etcd-restore", inject: (*world).restoreEtcd},
		{name: "fault.stale-command", inject: (*world).repeatCommand},
		{name: "fault.operator", inject: (*world).interruptAsOperator},

		{name: "fault.store-destruction", inject: (*world).destroyStore, isMembership: true},
		{name: "fault.store-dead", inject: (*world).crashStoreUntilDead, isMembership: true},
		{name: "fault.store-full", inject: (*world).fillStores, isMembership: true},
		{name: "fault.missing-mount", inject: (*world).unmountStores, isMembership: true},
		{name: "fault.old-directory", inject: (*world).swapDirectory, isMembership: true},
		{name: "fault.metadata-damage", inject: (*world).damageMetadata, isMembership: true},
		{name: "fault.metadata-loss", inject: (*world).destroyMetadata, isMembership: true},
		{name: "fault.store-removal", inject: (*world).removeStore, isMembership: true},
		{name: "fault.disturbed-copy", inject: (*world).disturbCopy, isMembership: true},
		{name: "fault.source-rollback", inject: (*world).rollBackSource, isMembership: true},
		{name: "fault.restore-during-removal", inject: (*world).restoreDuringRemoval, isMembership: true},
		{name: "fault.voter-rollback", inject: (*world).armVoterRollback, isMembership: true},
		{name: "fault.late-hello", inject: (*world).repeatHellos, isMembership: true},
		{name: "fault.stale-store-command", inject: (*world).repeatStoreCommands, isMembership: true},
		{name: "fault.last-copy-replaced", inject: (*world).replaceLastIntactCopy, isMembership: true},
		{name: "fault.voided-copy", inject: (*world).voidCopiedWrites, isMembership: true},
		{name: "fault.restart-loop", inject: (*world).restartRolledBackStore, isMembership: true},
		{name: "fault.orderly-restart", inject: (*world).restartStoresInOrder, isMembership: true},
		{name: "fault.stopped-copy-rollback", inject: (*world).armStoppedCopyRollback, isMembership: true},
		{name: "fault.refused-writes", inject: (*world).loseRefusedWrites, isMembership: true},
	}
}

// crashPrefixes select the crash points that a countdown counts. The rare ones
// have their own entries.
var crashPrefixes = []string{
	"", "record.", "record.", "record.", "client.state", "blockdev.", "inflight.", "inflight.", "inflight.import", "inflight.initialize", "inflight.unmark",
}

// drawHost favours the hosts of the latest handoff.
func (w *world) drawHost() *host {
	f := &w.faults
	return drawChoice(w.Scheduler, f.source, f.source, f.destination, f.destination, drawChoice(w.Scheduler, w.hosts...))
}

// cutPair cuts one direction or both.
func (w *world) cutPair(a, b string) {
	direction, duration := w.Random.IntN(3), w.drawFaultDuration()
	if direction != 0 {
		w.network.cutRoute(a, b, duration)
	}
	if direction != 1 {
		w.network.cutRoute(b, a, duration)
	}
}

func (w *world) partitionHosts() bool {
	w.cutPair(w.faults.source.name, w.faults.destination.name)
	return true
}

func (w *world) partitionLink() bool {
	a := drawChoice(w.Scheduler, w.drawHost().name, w.drawHost().name, w.drawStore().Name)
	w.cutPair(a, drawChoice(w.Scheduler, w.drawStore().Name, w.drawStore().Name, controllerName))
	return true
}

func (w *world) isolateNode() bool {
	w.cutPair(drawChoice(w.Scheduler, w.drawHost().name, w.drawStore().Name), "")
	return true
}

func (w *world) slowDownStore() bool {
	sender := drawChoice(w.Scheduler, w.drawHost().name, "")
	for range 1 + w.Random.IntN(2) {
		w.network.slowDownRoute(sender, w.drawStore().Name, w.drawFaultDuration(), w.DrawChance(0.3))
	}
	return true
}

func (w *world) armMessageFault() bool {
	w.network.messageFaults = append(w.network.messageFaults, drawChoice(w.Scheduler, dropMessage, delayMessage, duplicateMessage))
	return true
}

func (w *world) armCrashPoint() bool {
	h := w.drawHost()
	h.crashPrefix = drawChoice(w.Scheduler, crashPrefixes...)
	h.crashCountdown = 1 + w.Random.IntN(drawChoice(w.Scheduler, 2, 6, 30))
	return true
}

func (w *world) crashRandomAgent() bool {
	h := w.drawHost()
	if h.agent == nil {
		return false
	}
	w.recordEvent("%s crashes", h.name)
	h.crashAgent()
	return true
}

// permitGuestLoss excuses a new boot.
func (w *world) permitGuestLoss() { w.faults.mayLoseGuest = true }

// isEssential reports whether the guest may depend on the memory of h.
func (h *host) isEssential() bool {
	record := h.loadRecord()
	return record.IsAdoptable() || len(record.Outcomes) > 0
}

func (w *world) cutPower() bool { return w.cutHostPower(w.drawHost()) }

func (w *world) cutHostPower(h *host) bool {
	if !h.isPoweredOn() {
		return false
	}
	if h.isEssential() {
		w.permitGuestLoss()
	}
	w.recordEvent("%s loses power", h.name)
	h.powerOff()
	w.Schedule(w.drawFaultDuration(), h.powerOn)
	return true
}

func (w *world) killRandomGuest() bool { return w.killGuest(w.drawHost()) }

func (w *world) killGuest(h *host) bool {
	if len(h.directories) == 0 {
		return false
	}
	if h.isEssential() {
		w.permitGuestLoss()
	}
	g := h.directories[len(h.directories)-1].guest
	if g.isKilled {
		return false
	}
	// A copy that already has all of its memory becomes loaded without another check.
	if g.loadWord(basesAddress) != 0 {
		w.permitGuestLoss()
	}
	w.recordEvent("the guest on %s exits", h.name)
	g.kill()
	if backend := g.backend; backend != nil {
		backend.agent.run(backend.handleGuestExit)
	}
	return true
}

// confirmDownWrongly declares a host down that only the controller cannot reach. It refuses
// during a rollback of a store, whose lost fence would let that host verify the store.
func (w *world) confirmDownWrongly() bool {
	h := w.drawHost()
	if !h.isPoweredOn() || !w.controller.takesCalls() || w.faults.hasStoreRollback {
		return false
	}
	w.permitGuestLoss()
	w.faults.hasWrongConfirmation = true
	duration := 2*storetest.LinkTimeout + w.drawFaultDuration()
	w.network.cutRoute(h.name, drawChoice(w.Scheduler, controllerName, controllerName, ""), duration)
	w.controller.applyInput(func(leader *core.Core) {
		delete(w.controller.connected, h.name)
		leader.DisconnectHost(h.name)
	})
	w.confirmDown(h)
	for range 4 {
		w.Schedule(w.DrawDuration(0, duration), func() { w.addDemand(2) })
	}
	return true
}

// scheduleFault runs inject after delay, unless the faults have stopped meanwhile.
func (w *world) scheduleFault(delay time.Duration, inject func()) {
	w.Schedule(delay, func() {
		if !w.faults.isSettling {
			inject()
		}
	})
}

func (w *world) killRunningGuest() {
	if running := w.oracle.runningGuests; len(running) > 0 {
		w.killGuest(running[0].host)
	}
}

func (w *world) crashController() bool {
	if w.controller.term == nil {
		return false
	}
	w.controller.crash()
	w.Schedule(w.drawFaultDuration(), w.controller.start)
	return true
}

// repeatCommand delivers an old command again, as a deposed leader might.
func (w *world) repeatCommand() bool {
	sent := drawChoice(w.Scheduler, w.controller.sentCommands...)
	a := w.findHost(sent.hostName).agent
	if a == nil {
		return false
	}
	a.run(func() { a.handleCommand(nil, sent.command) })
	return true
}

// interruptAsOperator cancels the migration or, less often, stops the VM.
func (w *world) interruptAsOperator() bool {
	vm := w.getVM()
	if vm.GetMigrationId() != 0 && w.DrawChance(0.7) {
		return w.callAPI("cancel the migration", func(leader *core.Core) error {
			_, err := leader.CancelMigration(&apiv1.CancelMigrationRequest{Id: vm.MigrationId})
			return err
		})
	}
	if vm == nil {
		return false
	}
	w.permitGuestLoss()
	return w.callAPI("stop the VM", func(leader *core.Core) error {
		_, err := leader.StopVM(&apiv1.StopVmRequest{Name: vmName, Force: w.DrawChance(0.5)})
		return err
	})
}

// armFreezeAtCommit makes the next Commit freeze the destination's VMM beyond its timeout.
// That costs much virtual time, so most draws decline.
func (w *world) armFreezeAtCommit() bool {
	w.faults.freezesAtCommit = w.DrawChance(0.1)
	return w.faults.freezesAtCommit
}

func (w *world) freezeDestination() {
	if h := w.faults.destination; len(h.directories) > 0 {
		w.recordEvent("the guest on %s freezes at Commit", h.name)
		h.directories[len(h.directories)-1].guest.thawTime = w.Now() + handoff.VMMTimeout + w.drawFaultDuration()
	}
}
