package core

import (
	"maps"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/wave"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
)

// This file implements the interfaces of package wave.

type waveEnvironment struct{ core *Core }

func (e waveEnvironment) IsWarm() bool                { return e.core.isWarm }
func (e waveEnvironment) IsSchedulingEnabled() bool   { return e.core.isSchedulingEnabled }
func (e waveEnvironment) MayHaveDeferredHellos() bool { return e.core.storage.MayHaveDeferredHellos() }
func (e waveEnvironment) AreAllHostsConnected() bool {
	return e.core.counts.connectedHosts == e.core.hostsByName.Len()
}
func (e waveEnvironment) GetHost(name string) *wave.Host { return e.core.hosts[name].getSchedule() }
func (e waveEnvironment) CountHosts() int                { return len(e.core.hosts) }
func (e waveEnvironment) IsFeatureEnabled(f feature.Feature) bool {
	return e.core.Features.IsEnabled(f)
}
func (e waveEnvironment) RequestCancellation(a *wave.Attempt) {
	e.core.requestCancellation(e.core.attempts.Get(a.Id))
}

func (e waveEnvironment) ScanLatestAttempts(yield func(*wave.Attempt) bool) {
	e.core.attempts.ScanLatest(func(a *attempt) bool { return yield(&a.schedule) })
}

func (e waveEnvironment) NewID() uint64      { return e.core.newID() }
func (e waveEnvironment) Notify(topic Topic) { e.core.config.Sink.Notify(topic) }

func (e waveEnvironment) GetVM(id uint64) *wave.VM {
	if v := e.core.vms[id]; v != nil {
		return &v.schedule
	}
	return nil
}

func (e waveEnvironment) ScanHosts(yield func(*wave.Host) bool) {
	e.core.hostsByName.Scan(func(_ string, h *host) bool { return yield(h.schedule) })
}

// maxSampleDiskCount bounds the search for a disk with all of its replicas.
const maxSampleDiskCount = 100

func (e waveEnvironment) SignSampleDisk(vmIDs []uint64) (configurations [][]byte, hasDisks bool) {
	var sample *disk
	visitCount := 0
	visitDisk := func(_ string, d *disk) (continues bool) {
		hasDisks, visitCount = hasDisks || !d.IsDeleted(), visitCount+1
		if d.IsInstalled() && d.DescribeWait() == "" && (sample == nil || sample.IsDegraded() && !d.IsDegraded()) {
			sample = d
		}
		return sample == nil || sample.IsDegraded() && visitCount < maxSampleDiskCount
	}
	for _, id := range vmIDs {
		if v := e.core.vms[id]; v != nil {
			for _, d := range v.disks {
				visitDisk(d.Name, d)
			}
		}
	}
	if sample == nil {
		e.core.disksByName.Scan(visitDisk)
	}
	if sample == nil {
		return nil, hasDisks
	}
	return e.core.storage.SignConfigurations(sample.Disk, 0), true
}

// ReleaseBarrier sends one command per source.
func (e waveEnvironment) ReleaseBarrier(attempts []*wave.Attempt, pauseUnixNs int64) {
	c := e.core
	var sources []*host
	attemptIDs := map[*host][]uint64{}
	for _, prepared := range attempts {
		a := c.attempts.Get(prepared.Id)
		a.BarrierUnixNs = pauseUnixNs
		c.vms[a.VmId].ensureBarrierCall(a).MarkSent()
		if attemptIDs[a.source] == nil {
			sources = append(sources, a.source)
		}
		attemptIDs[a.source] = append(attemptIDs[a.source], a.Id)
	}
	for _, source := range sources {
		source.link.Send(c.newBarrierCommand(attemptIDs[source], pauseUnixNs))
	}
}

func (e waveEnvironment) NewCommandID() uint64 { return e.core.dispatcher.NewCommandID() }

func unwrapHost(h *wave.Host) *host { return h.Node.(waveNode).host }

func unwrapMachine(h *machine.Host) *host { return unwrapHost(h.GetWorkload().(*wave.Host)) }

// getSchedule returns nil for a nil host.
func (h *host) getSchedule() *wave.Host {
	if h == nil {
		return nil
	}
	return h.schedule
}

// getSchedule returns nil for a nil attempt.
func (a *attempt) getSchedule() *wave.Attempt {
	if a == nil {
		return nil
	}
	return &a.schedule
}

type waveNode struct {
	core *Core
	host *host
}

func (n waveNode) GetReports() map[uint64]*nodepb.CopyReport { return n.host.reports }
func (n waveNode) ListNetworkStatuses() []*apiv1.NetworkStatus {
	return n.core.networks.ListStatuses(n.host.Name)
}

func (n waveNode) GetUnfencedVMName() string {
	if len(n.host.unfencedVMs) == 0 {
		return ""
	}
	return n.host.unfencedVMs[0].Spec.Name
}
func (n waveNode) Send(command *nodepb.HostCommand) { n.host.link.Send(command) }
func (n waveNode) DescribeUnknownCopies() (descriptions []string) {
	for _, vmID := range slices.Sorted(maps.Keys(n.host.reports)) {
		if n.core.vms[vmID] == nil && hasCopy(n.host.reports[vmID]) {
			descriptions = append(descriptions, n.core.describeVM(vmID))
		}
	}
	return descriptions
}

type waveVM struct {
	core *Core
	vm   *vm
}

func (v waveVM) GetOwnerHost() *wave.Host           { return v.core.getOwner(v.vm).getSchedule() }
func (v waveVM) GetShownHost() *wave.Host           { return v.core.getShownHost(v.vm).getSchedule() }
func (v waveVM) GetOwnerReport() *nodepb.CopyReport { return v.core.getOwnerReport(v.vm) }
func (v waveVM) GetState() apiv1.VmState            { return v.vm.state }
func (v waveVM) GetShownState() apiv1.VmState       { return v.vm.shownState }
func (v waveVM) GetStallReason() string             { return v.vm.getStallReason() }
func (v waveVM) GetRetryTime() time.Time            { return v.vm.retryTime }
func (v waveVM) IsDeleted() bool                    { return v.vm.isDeleted }
func (v waveVM) ListCopyHosts() []string            { return v.vm.listCopyHosts() }
func (v waveVM) SetRetryTime(retryTime time.Time)   { v.vm.retryTime = retryTime }
func (v waveVM) SetWait(wait lifecycle.Wait)        { v.vm.wait = wait }
func (v waveVM) SetFailureReason(reason string)     { v.vm.edit().Reason = reason }
func (v waveVM) ResetFailedAttempts()               { v.vm.edit().FailedAttemptCount = 0 }
func (v waveVM) WaitForGrant() bool                 { return v.core.waitForMigrationGrant(v.vm) }
func (v waveVM) ExceedsSurveyLimit() bool           { return v.vm.grants.ExceedsSurveyLimit() }
func (v waveVM) QueueSoon()                         { v.core.queueVMSoon(v.vm) }
func (v waveVM) Queue()                             { v.core.vmQueue.Push(v.vm) }
func (v waveVM) QueueAt(deadline time.Time)         { v.core.scheduleReconcile(v.vm, deadline) }

func (v waveVM) GetAttempt() *wave.Attempt { return v.vm.attempt.getSchedule() }

func (v waveVM) Explain() string {
	reason, _ := v.core.explainVM(v.vm)
	return reason
}

func (v waveVM) StartAttempt(destination *wave.Host, migration *apiv1.Migration) {
	v.core.startAttempt(v.vm, unwrapHost(destination), migration)
}
