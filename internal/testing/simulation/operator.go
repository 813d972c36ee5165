//go:build testhooks

package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

const (
	vmName = "vm"
	// livenessTimeout is virtual time. It exceeds the controller's longest chain of timeouts.
	livenessTimeout   = 2 * time.Minute
	maxPollInterval   = 100 * time.Millisecond
	settleProbability = 0.15
)

// runHandoffs is the operator: it creates the VM and moves it again and again.
// Most handoffs start while the faults of earlier ones still last.
func (w *world) runHandoffs() {
	w.startVM()
	w.moveVMUntil(HandoffsPerSeed)
	w.settleCluster(true)
}

func (w *world) moveVMUntil(totalHandoffCount uint64) {
	for !w.hasFailed() && w.result.Counts["handoff"] < totalHandoffCount {
		handoffCount := w.result.Counts["handoff"]
		w.waitUntil("a handoff has started", func() bool {
			if w.result.Counts["handoff"] > handoffCount {
				return true
			}
			if !w.isMigratable() {
				return false
			}
			if w.profile.hasWaves && !w.waves.isActive && w.DrawChance(waveProbability) {
				w.waves.startWave()
			} else if !w.waves.isActive || w.DrawChance(0.1) {
				w.migrateVM()
			}
			return false
		})
		w.waitUntil("the handoff has ended and the VM is running", w.isMigratable)
		if w.DrawChance(settleProbability) {
			w.settleCluster(false)
		}
	}
}

func (w *world) startVM() {
	w.faults = faultState{isSettling: true, firstPhase: phaseNone}
	w.waitUntil("the VM is created", w.createVM)
	w.waitUntil("the VM is running", w.isMigratable)
	w.settleCluster(false)
}

// waitUntil polls check, with growing intervals, until it returns true.
func (w *world) waitUntil(condition string, check func() bool) {
	deadline := w.Now() + livenessTimeout
	for interval := time.Millisecond; !w.hasFailed() && !check(); interval = min(interval*3/2, maxPollInterval) {
		if w.Now() > deadline {
			w.reportViolation(Liveness, "timeout until %s; leak: %q; VM: %v%s", condition, w.findLeak(), w.findVM(), w.describeStores()+"\nrecords: "+w.describeRecords())
		}
		if w.Now() > deadline-livenessTimeout/2 {
			w.requestHeartbeats() // The leader sends some commands only after one.
		}
		w.RunUntil(interval, w.hasFailed)
		w.members.checkQuorums()
		w.sampleHealth()
		w.abandonLostStore()
	}
}

// callAPI reports whether a leader accepted the call.
func (w *world) callAPI(description string, call func(*core.Core) error) bool {
	if !w.controller.takesCalls() {
		return false
	}
	var err error
	w.controller.applyInput(func(leader *core.Core) {
		err = call(leader)
		w.recordEvent("operator: %s: error %v", description, err)
	})
	if err != nil && w.faults.isSettling && w.faults.lastingCount == 0 {
		w.followAbandonRemedy(err.Error())
	}
	return err == nil
}

// getVM returns nil while there is no leader.
func (w *world) getVM() *apiv1.Vm {
	if w.controller.core == nil {
		return nil
	}
	vm, err := w.controller.core.GetVM(&apiv1.GetVmRequest{Name: vmName})
	w.checkError("get the VM", err)
	return vm
}

func (w *world) createVM() bool {
	disk := &apiv1.DiskSpec{
		SizeBytes:  w.getUsableBytes(),
		QueueCount: queueCount, QueueDepth: queueSize,
	}
	return w.createVMWithDisk(disk)
}

func (w *world) createVMWithDisk(disk *apiv1.DiskSpec) bool {
	spec := &apiv1.VmSpec{Name: vmName, MemoryBytes: memoryBytes, Disks: []*apiv1.DiskSpec{disk}}
	return w.callAPI("create the VM", func(leader *core.Core) error {
		_, err := leader.CreateVM(&apiv1.CreateVmRequest{Spec: spec, AutoRestart: w.profile.hasAutoRestart})
		return err
	})
}

func (w *world) migrateVM() {
	request := &apiv1.MigrateVmRequest{Name: vmName, MaxAttemptCount: 1, Destination: drawChoice(w.Scheduler, w.hosts...).name}
	if request.Destination == w.getVM().Host {
		request.Destination = ""
	}
	if w.workload == nil && w.DrawChance(0.03) {
		request.Options = &apiv1.HandoffOptions{Mode: apiv1.HandoffMode_HANDOFF_MODE_DRAIN}
	}
	w.callAPI("migrate the VM", func(leader *core.Core) error {
		_, err := leader.MigrateVM(request)
		return err
	})
}

func (w *world) confirmDown(h *host) {
	w.callAPI("confirm "+h.name+" down", func(leader *core.Core) error {
		_, err := leader.ConfirmHostDown(&apiv1.ConfirmHostDownRequest{Name: h.name})
		return err
	})
}

// isMigratable reports whether the controller shows a running VM without a
// migration. Otherwise it does what the VM's state asks of an operator.
func (w *world) isMigratable() bool {
	vm := w.getVM()
	switch vm.GetState() {
	case apiv1.VmState_VM_STATE_RUNNING:
		if vm.MigrationId == 0 && vm.IsHostConnected {
			return true
		}
	case apiv1.VmState_VM_STATE_LOST, apiv1.VmState_VM_STATE_UNKNOWN, apiv1.VmState_VM_STATE_STOPPED:
		w.callAPI("start the VM", func(leader *core.Core) error {
			_, err := leader.StartVM(&apiv1.StartVmRequest{Name: vmName})
			return err
		})
	case apiv1.VmState_VM_STATE_STOPPING:
		if strings.Contains(vm.Remedy, "--force") && w.DrawChance(0.3) {
			w.callAPI("force the stop", func(leader *core.Core) error {
				_, err := leader.StopVM(&apiv1.StopVmRequest{Name: vmName, Force: true})
				return err
			})
		}
	case apiv1.VmState_VM_STATE_PAUSED, apiv1.VmState_VM_STATE_STARTING:
		if strings.Contains(vm.Remedy, "migration resolve") {
			w.resolveDoubt(vm.MigrationId)
		}
	}
	for _, h := range w.hosts {
		if !h.isPoweredOn() && w.DrawChance(0.2) {
			w.confirmDown(h)
		}
	}
	return false
}

// resolveDoubt restarts an unresolvable VM, and sometimes one that is only in doubt.
func (w *world) resolveDoubt(migrationID uint64) {
	query, err := w.controller.core.GetMigration(&apiv1.GetMigrationRequest{Id: migrationID})
	if !w.checkError("get the migration", err) {
		return
	}
	migration, _, _ := query.Poll() // An open attempt is not archived.
	isUnresolvable := migration.State == apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE
	if isUnresolvable && w.DrawChance(0.3) || !w.faults.isSettling && w.DrawChance(0.02) {
		if !isUnresolvable {
			w.permitGuestLoss()
		}
		w.callAPI("resolve the migration", func(leader *core.Core) error {
			_, err := leader.ResolveMigration(&apiv1.ResolveMigrationRequest{Id: migrationID, Restart: true})
			return err
		})
	}
}

// settleCluster stops the faults and requires that the VM runs, that every
// request completes, that every segment has three voters and that nothing leaks.
func (w *world) settleCluster(isFinal bool) {
	f := &w.faults
	w.recordEvent("the faults stop")
	f.isSettling, f.firstPhase, f.furtherPhases, w.network.messageFaults = true, phaseNone, nil, nil
	w.network.setConditions(faultFreeConditions, faultFreeConditions)
	for _, h := range w.hosts {
		h.crashCountdown = 0
	}
	w.waves.endTime = 0
	w.settleStores()
	if f.hasWrongConfirmation {
		// A delayed command of the wrongly informed leader can still end a guest.
		w.RunUntil(w.profile.maxFaultDuration+w.profile.hostConditions.MaxTailDelay, w.hasFailed)
	}
	if f.hasStoreRollback {
		// A slow route can keep the only witness from the node. Until it gets
		// there, the replica is lost although it votes. Reads must be right meanwhile.
		w.waitUntilSettled()
		w.readDisk()
		w.RunUntil(w.network.getSlowRouteEndTime()-w.Now(), w.hasFailed)
	}
	w.waitUntilSettled()
	w.readDisk()
	if isFinal || f.hasStoreRollback {
		for _, node := range w.Nodes {
			w.network.slowDownRoute("", node.Name, 10*time.Millisecond, false)
			w.readDisk()
			w.RunUntil(10*time.Millisecond, w.hasFailed)
		}
	}
	w.revealRollback()
	w.oracle.dropEndedRequests()
	clear(w.oracle.lateWrites)
	f.isSettling, f.mayLoseGuest, f.hasWrongConfirmation, f.storeFaultState = false, false, false, storeFaultState{}
	w.network.setConditions(w.profile.storeConditions, w.profile.hostConditions)
	w.recordEvent("the cluster has settled")
}

func (w *world) readDisk() {
	w.addDemand(1)
	w.waitUntilSettled()
}

func (w *world) waitUntilSettled() {
	w.waitUntil("the cluster has settled", func() bool { return w.isMigratable() && w.findLeak() == "" })
}

// findGuestLeak returns "" if one guest runs, holds its disk and has no request pending.
func (w *world) findGuestLeak() string {
	o := &w.oracle
	if len(o.runningGuests) != 1 {
		return fmt.Sprintf("%d guests are running", len(o.runningGuests))
	}
	if o.runningGuests[0].isPoweringOff {
		return "the guest is powering off"
	}
	b := o.runningGuests[0].getBoot()
	if index := slices.IndexFunc(o.pending, func(r *request) bool { return r.boot == b }); index >= 0 {
		return o.pending[index].String() + " is pending"
	}
	if b.demand > 0 || b.endTime != never || b.epoch != o.heldEpoch {
		return "the guest is busy or does not hold its disk"
	}
	return ""
}

// findLeak returns the first difference from a settled cluster, or "".
func (w *world) findLeak() string {
	if leak := w.findGuestLeak(); leak != "" {
		return leak
	}
	running := w.oracle.runningGuests[0]
	switch {
	case len(w.network.cuts) > 0 || len(w.streams) > 0 || w.faults.lastingCount > 0:
		return "a partition, a stream or a store's fault remains"
	case w.Now() <= w.faults.stopArrivalTime:
		return "a stop is on its way"
	case w.waves.isActive:
		return "a wave or a cordon remains"
	case !w.isFullyReplicated():
		return "a segment has fewer than three voters"
	case w.getVM().Host != running.host.name || w.controller.hasPendingWrites():
		return "the controller's record is not that the VM runs on " + running.host.name
	}
	for _, h := range w.hosts {
		expectedCount := 0
		if h == running.host {
			expectedCount = 1
		}
		switch record := h.loadRecord(); {
		case h.agent == nil || !h.agent.session.isOpen() || w.controller.connected[h.name] != h.agent.session:
			return h.name + " is not connected"
		case len(h.directories) != expectedCount || h.agent.openCopyCount != expectedCount:
			return fmt.Sprintf("%s has %d VMMs and %d attachments, expected %d", h.name, len(h.directories), h.agent.openCopyCount, expectedCount)
		case record.Outgoing != nil || len(record.Outcomes) > 0 || len(record.Results) > 0 || record.IsStopping:
			return "the record of " + h.name + " has an attempt, an outcome, a result or a stop"
		}
	}
	return ""
}
