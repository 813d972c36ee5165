//go:build testhooks

package simulation

import (
	"maps"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/storetest"
)

// faultKind is one kind of fault. Every fault ends by itself.
type faultKind struct {
	name string
	// inject returns false if the fault is impossible or excluded now.
	inject func(*world) bool
	// isDeferred marks a fault that waits for a message or a crash point.
	isDeferred bool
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
		{name: "fault.power-loss", inject: (*world).cutPower},
		{name: "fault.wrong-confirm-down", inject: (*world).confirmDownWrongly},
		{name: "fault.guest-exit", inject: (*world).killRandomGuest},
		{name: "fault.guest-freeze", inject: (*world).freezeRandomGuest},
		{name: "fault.store-crash", inject: (*world).crashStores},
		{name: "fault.store-wipe", inject: (*world).wipeRandomStore},
		{name: "fault.store-rollback", inject: (*world).rollBackStore},
		{name: "fault.store-corruption", inject: (*world).corruptBlock},
		{name: "fault.last-commit-corruption", inject: (*world).armLastCommitCorruption, isDeferred: true},
		{name: "fault.membership-change", inject: (*world).changeMembership},
		{name: "fault.minority-write", inject: (*world).strandWrites},
		{name: "fault.controller-crash", inject: (*world).crashController},
		{name: "fault.etcd-restore", inject: (*world).restoreEtcd},
		{name: "fault.stale-command", inject: (*world).repeatCommand},
		{name: "fault.operator", inject: (*world).interruptAsOperator},
	}
}

// crashPrefixes select the crash points that a countdown counts. The rare ones
// have their own entries.
var crashPrefixes = []string{
	"", "record.", "record.", "record.", "client.state", "blockdev.", "inflight.", "inflight.", "inflight.import", "inflight.initialize",
}

// drawHost favours the hosts of the latest handoff.
func (w *world) drawHost() *host {
	f := &w.faults
	return drawChoice(w.Scheduler, f.source, f.source, f.destination, f.destination, drawChoice(w.Scheduler, w.hosts...))
}

func (w *world) drawStore() *storetest.Node { return drawChoice(w.Scheduler, w.Nodes...) }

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

// permitGuestLoss excuses a new boot. It refuses during a rollback of a store,
// because the guest's host may be the only witness of that.
func (w *world) permitGuestLoss() bool {
	f := &w.faults
	f.mayLoseGuest = f.mayLoseGuest || !f.hasStoreRollback
	return !f.hasStoreRollback
}

// isEssential reports whether the guest may depend on the memory of h.
func (h *host) isEssential() bool {
	record := h.loadRecord()
	return record.IsAdoptable() || len(record.Outcomes) > 0
}

func (w *world) cutPower() bool { return w.cutHostPower(w.drawHost()) }

func (w *world) cutHostPower(h *host) bool {
	if !h.isPoweredOn() || h.isEssential() && !w.permitGuestLoss() {
		return false
	}
	w.recordEvent("%s loses power", h.name)
	h.powerOff()
	w.Schedule(w.drawFaultDuration(), h.powerOn)
	return true
}

func (w *world) killRandomGuest() bool { return w.killGuest(w.drawHost()) }

func (w *world) killGuest(h *host) bool {
	if len(h.directories) == 0 || h.isEssential() && !w.permitGuestLoss() {
		return false
	}
	g := h.directories[len(h.directories)-1].guest
	// A copy that already has all of its memory becomes loaded without another check.
	if g.isKilled || g.loadWord(basesAddress) != 0 && !w.permitGuestLoss() {
		return false
	}
	w.recordEvent("the guest on %s exits", h.name)
	g.kill()
	if backend := g.backend; backend != nil {
		backend.agent.run(backend.handleGuestExit)
	}
	return true
}

// confirmDownWrongly declares a host down that only the controller cannot reach.
func (w *world) confirmDownWrongly() bool {
	h := w.drawHost()
	if !h.isPoweredOn() || w.controller.core == nil || !w.permitGuestLoss() {
		return false
	}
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

// crashStore is a power loss of node, which starts again after duration.
func (w *world) crashStore(node *storetest.Node, duration time.Duration) {
	w.recordEvent("%s crashes for %s", node.Name, duration)
	node.Crash()
	w.controller.closeSessions(func(s *session) bool { return s.name == node.Name })
	w.Schedule(duration, node.Start)
}

func (w *world) crashStores() bool {
	nodes := []*storetest.Node{w.drawStore()}
	if w.DrawChance(0.2) {
		nodes = w.Nodes
	}
	hasCrashed := false
	for _, node := range nodes {
		if node.IsRunning() {
			hasCrashed = true
			w.crashStore(node, w.drawFaultDuration())
		}
	}
	return hasCrashed
}

// permitReplicaLoss allows one loss of a replica while all three members vote.
func (w *world) permitReplicaLoss() bool {
	f := &w.faults
	if f.hasReducedRedundancy || w.profile.hasCorruption || !w.isFullyReplicated() {
		return false
	}
	f.hasReducedRedundancy = true
	return true
}

func (w *world) wipeRandomStore() bool { return w.wipeStore(w.drawStore(), w.drawFaultDuration()) }

func (w *world) wipeStore(node *storetest.Node, duration time.Duration) bool {
	if !w.permitReplicaLoss() {
		return false
	}
	w.crashStore(node, duration)
	node.Wipe()
	return true
}

// rollBackStore restores a snapshot from the guest's current boot, or takes one.
func (w *world) rollBackStore() bool {
	f := &w.faults
	if f.mayLoseGuest {
		return false
	}
	if f.storeSnapshot == nil || f.storeSnapshotBoot != len(w.oracle.boots) {
		f.storeSnapshotIndex, f.storeSnapshotBoot = w.Random.IntN(len(w.Nodes)), len(w.oracle.boots)
		f.storeSnapshot = w.Nodes[f.storeSnapshotIndex].FileSystem.Clone()
		return false
	}
	if !w.permitReplicaLoss() {
		return false
	}
	node := w.Nodes[f.storeSnapshotIndex]
	w.crashStore(node, w.drawFaultDuration())
	node.RollBack(f.storeSnapshot)
	f.storeSnapshot, f.hasStoreRollback = nil, true
	return true
}

// corruptBlock damages only the first node, so an intact copy always exists.
func (w *world) corruptBlock() bool {
	if !w.profile.hasCorruption || w.oracle.lastBlockValue == 0 {
		return false
	}
	block := make([]byte, vdisk.BlockBytes)
	fillWords(block, w.oracle.lastBlockValue)
	return w.Nodes[0].FileSystem.CorruptData(block) > 0
}

// armLastCommitCorruption keeps writes from one store, and makes the completion of
// the next one trigger corruptLastCommit.
func (w *world) armLastCommitCorruption() bool {
	const duration = 100 * time.Millisecond
	if !w.profile.hasCorruption || len(w.oracle.runningGuests) == 0 {
		return false
	}
	g := w.oracle.runningGuests[0]
	w.network.slowDownRoute(g.host.name, drawChoice(w.Scheduler, w.Nodes[1:]...).Name, duration, true)
	w.faults.lastCommitCorruptionEndTime = w.Now() + duration
	g.getBoot().forcedWriteCount = 1 + w.Random.IntN(2)
	w.addDemand(2)
	return true
}

// corruptLastCommit damages the write that has just completed on the first node,
// and cuts the power of that node and of the host, the only witness of its commit.
func (w *world) corruptLastCommit() {
	running := w.oracle.runningGuests
	if len(running) == 0 || !w.Nodes[0].IsRunning() || !w.corruptBlock() {
		return
	}
	w.crashStore(w.Nodes[0], time.Millisecond)
	w.cutHostPower(running[0].host)
}

// changeMembership removes a store, or keeps it down until the controller replaces it.
func (w *world) changeMembership() bool {
	if len(w.Nodes) == vdisk.ReplicaCount || !w.permitReplicaLoss() {
		return false
	}
	node := w.drawStore()
	if w.DrawChance(0.2) {
		w.crashStore(node, storeDeadAfter+w.drawFaultDuration())
		return true
	}
	return w.callAPI("remove "+node.Name, func(leader *core.Core) error {
		_, err := leader.RemoveStore(&apiv1.RemoveStoreRequest{Name: node.Name})
		return err
	})
}

// strandWrites lets a few writes reach only one store for a long time, and then
// takes away that store's disk or the guest. Independent faults rarely line up
// like this, and it is the case that seals and configuration versions exist for.
func (w *world) strandWrites() bool {
	const minDuration, maxDuration = 100 * time.Millisecond, 500 * time.Millisecond
	if len(w.oracle.runningGuests) == 0 {
		return false
	}
	g, receiver := w.oracle.runningGuests[0], w.drawStore()
	for _, node := range w.Nodes {
		if node != receiver {
			w.network.slowDownRoute(g.host.name, node.Name, w.DrawDuration(minDuration, maxDuration), true)
		}
	}
	g.getBoot().forcedWriteCount, w.faults.readOnlyEndTime = 2, w.Now()+maxDuration
	w.addDemand(2)
	for range 8 {
		w.Schedule(w.DrawDuration(minDuration, maxDuration), func() { w.addDemand(2) })
	}
	w.scheduleFault(w.DrawDuration(0, 4*w.profile.storeConditions.MaxDelay+w.profile.maxCommitDelay), func() {
		if w.DrawChance(0.6) && w.wipeStore(receiver, time.Millisecond) {
			// The host keeps its old configuration.
			w.network.cutRoute(controllerName, g.host.name, w.DrawDuration(minDuration, maxDuration))
			return
		}
		duration := w.DrawDuration(0, maxDuration)
		w.network.cutRoute(drawChoice(w.Scheduler, "", "", g.host.name), receiver.Name, duration)
		w.killRunningGuest()
		w.scheduleFault(duration-w.DrawDuration(0, storetest.RedialDelay), w.killRunningGuest)
	})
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
	if w.controller.core == nil {
		return false
	}
	w.controller.crash()
	w.Schedule(w.drawFaultDuration(), w.controller.start)
	return true
}

// restoreEtcd gives the next leader stale records, or takes their backup. A
// backup with an operator's order to stop or discard the guest would repeat it.
func (w *world) restoreEtcd() bool {
	f := &w.faults
	if f.etcdBackup == nil {
		if !f.mayLoseGuest && !f.hasReducedRedundancy && !slices.ContainsFunc(w.hosts, w.mayBeConfirmedDown) {
			f.etcdBackup = maps.Clone(w.controller.etcd)
		}
		return false
	}
	// The controller may be the only witness of a rollback.
	if f.hasStoreRollback || !w.crashController() {
		return false
	}
	w.controller.etcd, f.etcdBackup, f.hasReducedRedundancy = f.etcdBackup, nil, true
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
	return vm != nil && w.permitGuestLoss() && w.callAPI("stop the VM", func(leader *core.Core) error {
		_, err := leader.StopVM(&apiv1.StopVmRequest{Name: vmName, Force: w.DrawChance(0.5)})
		return err
	})
}
