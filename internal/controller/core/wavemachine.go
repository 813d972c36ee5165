package core

import (
	"fmt"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/text"
	"drainless/internal/controller/record"
)

const (
	hostDraining = apiv1.WaveHostPhase_WAVE_HOST_PHASE_DRAINING
	hostQueued   = apiv1.WaveHostPhase_WAVE_HOST_PHASE_QUEUED
	hostSafe     = apiv1.WaveHostPhase_WAVE_HOST_PHASE_SAFE
	hostPatching = apiv1.WaveHostPhase_WAVE_HOST_PHASE_PATCHING
	hostChecking = apiv1.WaveHostPhase_WAVE_HOST_PHASE_CHECKING
	hostDone     = apiv1.WaveHostPhase_WAVE_HOST_PHASE_DONE
)

// hostMachine is the part of a host that concerns its machine.
type hostMachine struct {
	// machineKeys are where hostsByMachine has it, and machineCheckTime is when its machine is checked again.
	machineKeys      []string
	machineCheckTime time.Time
	// hookReportTime is when a runner last reported its hook, or zero if none has in this term.
	hookReportTime time.Time
	// hostlessRecord is where a hostless host is saved. It is nil until its first wave.
	isHostless     bool
	hostlessRecord *record.WaveHost
}

// waveMachine implements wave.Machine.
type waveMachine struct {
	core *Core
	host *host
}

func (m waveMachine) FindUnsafeCause() func() string           { return m.core.findUnsafeCause(m.host) }
func (m waveMachine) FindGuestCause() func() string            { return m.core.findGuestCause(m.host) }
func (m waveMachine) FindReleaseCause() string                 { return m.core.findReleaseCause(m.host) }
func (m waveMachine) FindEarlierPatch() string                 { return m.core.findEarlierPatch(m.host) }
func (m waveMachine) FindAbsentNode() string                   { return m.core.findAbsentNode(m.host) }
func (m waveMachine) IsRebootPending() bool                    { return m.host.isRebootPending() }
func (m waveMachine) IsSecondRebootPending() bool              { return m.host.isSecondRebootPending() }
func (m waveMachine) IsHookReported() bool                     { return m.core.isHookReported(m.host) }
func (m waveMachine) IsHookAbandoned() bool                    { return m.core.isHookAbandoned(m.host) }
func (m waveMachine) DescribeSecondReboot() string             { return describeSecondReboot(m.host.Name) }
func (m waveMachine) DescribeOpenHook() string                 { return m.core.describeOpenHook(m.host) }
func (m waveMachine) DescribeMaintenance() string              { return m.core.describeMaintenance(m.host) }
func (m waveMachine) EditMaintenance() *record.HostMaintenance { return m.core.editMaintenance(m.host) }
func (m waveMachine) SetCordoned(isCordoned bool)              { m.core.setCordoned(m.host, isCordoned) }
func (m waveMachine) Refresh()                                 { m.core.refreshHostless(m.host) }
func (m waveMachine) ReportHook()                              { m.host.hookReportTime = m.core.clock.Now() }
func (m waveMachine) AwaitAcknowledgement()                    { m.EditMaintenance().AwaitsAcknowledgement = true }

func (m waveMachine) EditHost() *record.Host {
	m.core.saveHost(m.host)
	return m.host.Host
}

func (m waveMachine) NeedsOperator() bool {
	c, h := m.core, m.host
	return c.isHookAbandoned(h) || h.schedule.GetMember() == nil && c.isWarm &&
		(c.findGuestCause(h) == nil && c.needsOperatorForMachine(h) || !h.isConnected() && h.IsConfirmedDown && !h.isConfirmedInTerm)
}

func (m waveMachine) JoinWave(member *record.WaveHost) {
	if m.host.isHostless {
		m.host.hostlessRecord = member
	}
}

func (m waveMachine) RequestPermit() bool {
	if member := m.host.schedule.GetMember(); member != nil && !m.core.requireReleaseMark(member) {
		return false
	}
	m.core.releaseMachine(m.host)
	return true
}

func (m waveMachine) StartHook(claimID uint64, runner string) {
	// A reboot before the hook does not count.
	m.core.releaseMachine(m.host)
	maintenance := m.EditMaintenance()
	maintenance.HookClaimId, maintenance.HookRunner = claimID, text.TruncateReason(runner)
	m.ReportHook()
	m.core.updateReleaseMark(m.host)
}

func (m waveMachine) EndPermit(waveID uint64, staysCordoned bool) {
	h, maintenance := m.host, &record.HostMaintenance{WaveId: waveID}
	if staysCordoned && h.BootId != 0 && h.BootId == h.Maintenance.GetReleasedBootId() {
		// An operator's drain may have reported this boot safe.
		maintenance.ReleasedBootId, maintenance.ReleaseUnixNs = h.BootId, h.Maintenance.ReleaseUnixNs
	}
	h.Maintenance = maintenance
	m.core.saveHost(h)
}

// loadWaveHosts follows the loading of waves and hosts.
func (c *Core) loadWaveHosts(records []record.Record) error {
	for _, value := range selectRecords[*record.WaveHost](records) {
		w := c.scheduler.GetWave(value.WaveId)
		if w == nil || w.GetPolicy() == nil {
			return fmt.Errorf("%w: host %q is in wave %016x, which has no record", ErrInconsistent, value.Host.Name, value.WaveId)
		}
		if value.Machine != nil {
			c.scheduler.LoadMember(w, value, &c.loadHostless(w, value).schedule)
			continue
		}
		h := c.getOrAddHost(value.Host.Name)
		upgradeWaveHost(w, value, h)
		c.guardEndedMember(c.scheduler.LoadMember(w, value, &h.schedule))
	}
	for _, h := range c.hostsByName.Values() {
		c.indexMachine(h)
		c.scheduler.UpdatePlacement(&h.schedule)
	}
	c.scheduler.UpdateRollout()
	return nil
}
