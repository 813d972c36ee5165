package core

import (
	"maps"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/wave"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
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
func (e waveEnvironment) RequestCancellation(a *wave.Attempt) {
	e.core.requestCancellation(e.core.attempts[a.Id])
}
func (e waveEnvironment) IsResident(a *wave.Attempt) bool { return e.core.attempts[a.Id] != nil }
func (e waveEnvironment) EndGroup()                       { e.core.endGroup() }
func (e waveEnvironment) NewID() uint64                   { return e.core.newID() }
func (e waveEnvironment) IsApplied(requestID uint64) bool {
	return e.core.requests.byID[requestID] != nil
}
func (e waveEnvironment) Notify(topic Topic) { e.core.config.Sink.Notify(topic) }

func (e waveEnvironment) GetVM(id uint64) *wave.VM {
	if v := e.core.vms[id]; v != nil {
		return &v.schedule
	}
	return nil
}

func (e waveEnvironment) CountHosts() int { return len(e.core.hosts) }

func (e waveEnvironment) ScanRecentAttempts(yield func(*wave.Attempt) bool) {
	e.core.residentAttempts.Reverse(func(_ uint64, a *attempt) bool { return yield(&a.schedule) })
}

func (e waveEnvironment) ScanHosts(yield func(*wave.Host) bool) {
	e.core.hostsByName.Scan(func(_ string, h *host) bool { return yield(&h.schedule) })
}

func (e waveEnvironment) FindMachines(names []string) (scheduled []*wave.Host, err error) {
	hosts, err := e.core.findMachines(names)
	for _, h := range hosts {
		scheduled = append(scheduled, &h.schedule)
	}
	return scheduled, err
}

func (e waveEnvironment) CheckMachines(scheduled []*wave.Host) error {
	var hosts []*host
	for _, h := range scheduled {
		hosts = append(hosts, unwrapHost(h))
	}
	return e.core.checkHostless(hosts)
}

// maxSampleDiskCount bounds the search for a healthy disk once the sample VMs are deleted.
const maxSampleDiskCount = 100

func (e waveEnvironment) SignSampleDisk(vmIDs []uint64) [][]byte {
	var disks []*disk
	for _, id := range vmIDs {
		if v := e.core.vms[id]; v != nil {
			disks = append(disks, v.disks...)
		}
	}
	if len(disks) == 0 && len(vmIDs) > 0 {
		e.core.disksByName.Scan(func(_ string, d *disk) bool {
			disks = append(disks, d)
			return d.IsDegraded() && len(disks) < maxSampleDiskCount
		})
	}
	if index := slices.IndexFunc(disks, func(d *disk) bool { return !d.IsDegraded() }); index >= 0 {
		return e.core.storage.SignConfigurations(disks[index].Disk, 0)
	}
	return nil
}

func (e waveEnvironment) IsWaitingForSurveys(w *wave.Wave) bool {
	return slices.Contains(e.core.surveyLimitedWaves, w)
}

// ReleaseBarrier sends one command per source.
func (e waveEnvironment) ReleaseBarrier(attempts []*wave.Attempt, pauseUnixNs int64) {
	c := e.core
	var sources []*host
	attemptIDs := map[*host][]uint64{}
	for _, prepared := range attempts {
		a := c.attempts[prepared.Id]
		a.BarrierUnixNs = pauseUnixNs
		c.requireBarrierCall(c.vms[a.VmId], a).session = a.source.session
		if attemptIDs[a.source] == nil {
			sources = append(sources, a.source)
		}
		attemptIDs[a.source] = append(attemptIDs[a.source], a.Id)
	}
	for _, source := range sources {
		c.sendToHost(source, c.newBarrierCommand(attemptIDs[source], pauseUnixNs))
	}
}

func (e waveEnvironment) NewCommandID() uint64 {
	e.core.lastCommandID++
	return e.core.lastCommandID
}

func (e waveEnvironment) ApplyOnce(requestID uint64, mutate func() (uint64, error)) (uint64, error) {
	return e.core.applyOnce(requestID, mutate)
}

func (e waveEnvironment) CheckFeature(required feature.Feature, subject string) error {
	return e.core.checkFeature(required, subject)
}

func (c *Core) newHost(value *record.Host) *host {
	h := &host{Host: value}
	h.schedule = wave.Host{Host: value, Node: waveNode{c, h}, Machine: waveMachine{c, h}}
	return h
}

func unwrapHost(h *wave.Host) *host { return h.Node.(waveNode).host }

// getSchedule returns nil for a nil host.
func (h *host) getSchedule() *wave.Host {
	if h == nil {
		return nil
	}
	return &h.schedule
}

type waveNode struct {
	core *Core
	host *host
}

func (n waveNode) IsConnected() bool                        { return n.host.isConnected() }
func (n waveNode) IsAgentless() bool                        { return n.host.isHostless }
func (n waveNode) GetSession() Session                      { return n.host.session }
func (n waveNode) GetConnectTime() time.Time                { return n.host.connectTime }
func (n waveNode) GetDisconnectTime() time.Time             { return n.host.disconnectTime }
func (n waveNode) GetUnreachableTime() time.Time            { return n.core.getUnreachableTime(n.host) }
func (n waveNode) GetReport(vmID uint64) *nodepb.CopyReport { return n.host.reports[vmID] }
func (n waveNode) Supports(required feature.Feature) bool   { return n.host.supports(required) }
func (n waveNode) Send(command *nodepb.HostCommand)         { n.core.sendToHost(n.host, command) }
func (n waveNode) Queue()                                   { n.core.hostQueue.Push(n.host) }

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

func (v waveVM) GetOwnerHost() *wave.Host            { return v.core.getOwner(v.vm).getSchedule() }
func (v waveVM) GetShownHost() *wave.Host            { return v.core.getShownHost(v.vm).getSchedule() }
func (v waveVM) GetOwnerReport() *nodepb.CopyReport  { return v.core.getOwnerReport(v.vm) }
func (v waveVM) GetState() apiv1.VmState             { return v.vm.state }
func (v waveVM) GetShownState() apiv1.VmState        { return v.vm.shownState }
func (v waveVM) GetStallReason() string              { return v.vm.getStallReason() }
func (v waveVM) GetRetryTime() time.Time             { return v.vm.retryTime }
func (v waveVM) IsDeleted() bool                     { return v.vm.isDeleted }
func (v waveVM) ListCopyHosts() []string             { return v.vm.listCopyHosts() }
func (v waveVM) SetRetryTime(retryTime time.Time)    { v.vm.retryTime = retryTime }
func (v waveVM) SetWait(wait lifecycle.Wait)         { v.vm.wait = wait }
func (v waveVM) SetFailureReason(reason string)      { writes.Edit(v.core.writes, v.vm.Vm).Reason = reason }
func (v waveVM) ResetFailedAttempts()                { writes.Edit(v.core.writes, v.vm.Vm).FailedAttemptCount = 0 }
func (v waveVM) WaitForGrant() bool                  { return v.core.isAwaitingMigrationGrant(v.vm) }
func (v waveVM) WaitForSurveySlot(w *wave.Wave) bool { return v.core.waitForSurveySlot(w, v.vm) }
func (v waveVM) Queue()                              { v.core.vmQueue.Push(v.vm) }
func (v waveVM) QueueAt(deadline time.Time)          { v.core.scheduleReconcile(v.vm, deadline) }

func (v waveVM) GetAttempt() *wave.Attempt {
	if v.vm.attempt == nil {
		return nil
	}
	return &v.vm.attempt.schedule
}

func (v waveVM) Explain() string {
	reason, _ := v.core.explainVM(v.vm)
	return reason
}

func (v waveVM) StartAttempt(destination *wave.Host, migration *apiv1.Migration) {
	v.core.startAttempt(v.vm, unwrapHost(destination), migration)
}
