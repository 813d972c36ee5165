package machine

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/text"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

type hostKey struct {
	name        string
	isAgentless bool
}

// Host is what a drain or a wave names. An agentless one has the name and the connection of
// a store node or a controller, and a new process of that node is its new boot.
type Host struct {
	*record.Host
	// node is nil until the host is bound to a machine.
	node *node
	// permit is nil unless the host holds an open one.
	permit *permit
	// isConfirmedInTerm is set if IsConfirmedDown is certainly later than every grant of an earlier leader.
	isConfirmedInTerm bool
	// hasRefusedGuests is set if the last process that AdmitHost has refused runs a VM.
	hasRefusedGuests bool
	// hookReportTime is when a runner last reported its hook, or zero if none has in this term.
	hookReportTime time.Time
	// counted is its share of Registry.counts.
	counted Counts
	format3Members
}

// IsConnected reports whether the host's node has a session.
func (h *Host) IsConnected() bool { return h.node != nil && h.node.isConnected }

// IsConfirmedInTerm reports whether the host was confirmed down under this leader.
func (h *Host) IsConfirmedInTerm() bool { return h.isConfirmedInTerm }

// IsOutOfService reports whether the host may get no VM.
func (h *Host) IsOutOfService() bool {
	return h.IsCordoned || h.permit != nil || h.Unapproved != nil || h.node.awaitsPermits()
}

func (r *Registry) addHost(value *record.Host) *Host {
	upgradeHost(value)
	h := &Host{Host: value}
	r.hosts[hostKey{value.Name, value.IsAgentless}] = h
	r.countHost(h)
	return h
}

// GetOrAddHost also serves names that only the replicas or another host know, so that an
// operator can confirm such a host down. An agentless host has no record until its first change.
func (r *Registry) GetOrAddHost(name string, isAgentless bool) *Host {
	h := r.hosts[hostKey{name, isAgentless}]
	switch {
	case h != nil:
	case isAgentless:
		h = r.addHost(&record.Host{Name: name, IsAgentless: true, Labels: map[string]string{PoolLabel: agentlessPool}})
	default:
		h = r.addHost(&record.Host{Name: name})
		r.config.Writes.Create(h.Host)
	}
	return h
}

func (r *Registry) editHost(h *Host) *record.Host {
	if h.IsAgentless {
		return editOwnRecord(r, h.Host)
	}
	return writes.Edit(r.config.Writes, h.Host)
}

func (r *Registry) editMaintenance(h *Host) *record.HostMaintenance {
	edited := r.editHost(h)
	edited.Maintenance = cmp.Or(edited.Maintenance, &record.HostMaintenance{})
	return edited.Maintenance
}

func (r *Registry) countHost(h *Host) {
	var current Counts
	if h.IsOutOfService() && !h.IsRemoved && !h.IsAgentless {
		current.Cordoned = 1
	}
	if h.IsConfirmedDown {
		current.ConfirmedDown = 1
	}
	r.counts.Cordoned += current.Cordoned - h.counted.Cordoned
	r.counts.ConfirmedDown += current.ConfirmedDown - h.counted.ConfirmedDown
	h.counted = current
}

// publishHost ends each change of a host.
func (r *Registry) publishHost(h *Host) {
	r.countHost(h)
	r.saveFormat3Agentless(h)
	r.config.NotifyHost(h)
}

// ConnectHost applies a Hello that AdmitHost has accepted.
func (r *Registry) ConnectHost(h *Host, hello *nodepb.HostHello) {
	if updated := buildHostRecord(h.Host, hello); !proto.Equal(h.Host, updated) {
		proto.Reset(r.editHost(h))
		proto.Merge(h.Host, updated)
	}
	h.node = r.bindNode(pki.Identity{Role: pki.RoleHost, Name: h.Name}, hello.Origin)
	h.node.isConnected, h.node.kernelStartUnixNs = true, 0
	if hello.UptimeNs > 0 {
		h.node.kernelStartUnixNs = r.config.Clock.Now().UnixNano() - hello.UptimeNs
	}
	r.applyEvent(h, Booted{BootID: h.BootId, KernelStartUnixNs: h.node.kernelStartUnixNs})
	r.notifyOtherHolders(h)
}

// DisconnectHost follows the end of the host's session.
func (r *Registry) DisconnectHost(h *Host) {
	h.node.isConnected, h.node.disconnectTime = false, r.config.Clock.Now()
	r.notifyOtherHolders(h)
}

func (r *Registry) notifyOtherHolders(h *Host) {
	for _, other := range r.listOtherHosts(h) {
		if other.permit != nil {
			r.config.NotifyHost(other)
		}
	}
}

// buildHostRecord returns a copy of recorded with what hello says.
func buildHostRecord(recorded *record.Host, hello *nodepb.HostHello) *record.Host {
	updated := proto.CloneOf(recorded)
	updated.HasFormerAddress = recorded.HasFormerAddress || recorded.HandoffAddress != "" && recorded.HandoffAddress != hello.HandoffAddress
	updated.BootId, updated.HandoffAddress, updated.Origin = hello.BootId, hello.HandoffAddress, hello.Origin
	updated.Networks, updated.Features = hello.Networks, hello.Features
	updated.KernelVersion, updated.AgentVersion = text.TruncateReason(hello.KernelVersion), text.TruncateReason(hello.AgentVersion)
	updated.IsConfirmedDown, updated.IsRemoved = false, false

	declared := declaration{hello.Labels[PoolLabel], hello.FailureDomain, hello.MemoryBytes, hello.CpuCount}
	approved := getApproved(recorded)
	if isFirstHello := recorded.HandoffAddress == "" || recorded.IsRemoved; isFirstHello {
		approved = declared.limitTo(declaration{declared.pool, declared.failureDomain, maxUnapprovedMemoryBytes, maxUnapprovedCPUCount})
	}
	effective := declared.limitTo(approved)
	updated.Labels, updated.FailureDomain = replacePool(hello.Labels, effective.pool), effective.failureDomain
	updated.MemoryBytes, updated.CpuCount = effective.memoryBytes, effective.cpuCount
	if effective != approved {
		updated.ApprovedMemoryBytes, updated.ApprovedCpuCount = approved.memoryBytes, approved.cpuCount
	}
	if updated.Unapproved = nil; declared.exceeds(approved) {
		updated.Unapproved = &record.HostDeclaration{Pool: declared.pool, FailureDomain: declared.failureDomain, MemoryBytes: declared.memoryBytes, CpuCount: declared.cpuCount}
	}
	return updated
}

// SetCordoned sets or clears the cordon of a wave.
func (r *Registry) SetCordoned(h *Host, isCordoned bool) {
	r.editHost(h).IsCordoned = isCordoned
	r.publishHost(h)
}

// SetWave records the drain or the wave in which the host remains, or zero.
func (r *Registry) SetWave(h *Host, waveID uint64) {
	if r.editHost(h).WaveId = waveID; h.Maintenance != nil {
		r.editMaintenance(h).MoveFailures = nil
	}
	r.publishHost(h)
}

// SetProven records whether the host has run a migrated VM since its last patch.
func (r *Registry) SetProven(h *Host, isProven bool) {
	r.editMaintenance(h).IsProven = isProven
	r.saveFormat3Agentless(h)
}

// MarkSuspect cordons a host that may harm VMs. It keeps an earlier reason.
func (r *Registry) MarkSuspect(h *Host, reason string) {
	maintenance := r.editMaintenance(h)
	maintenance.SuspectReason = cmp.Or(maintenance.SuspectReason, text.TruncateReason(reason))
	r.SetCordoned(h, true)
}

// EditMoveFailures returns the host's entry for the VM that has arrived by ownerAttemptID, which the current group saves.
func (r *Registry) EditMoveFailures(h *Host, ownerAttemptID uint64) *record.MoveFailures {
	maintenance := r.editMaintenance(h)
	for _, failures := range maintenance.MoveFailures {
		if failures.OwnerAttemptId == ownerAttemptID {
			return failures
		}
	}
	added := &record.MoveFailures{OwnerAttemptId: ownerAttemptID}
	maintenance.MoveFailures = append(maintenance.MoveFailures, added)
	return added
}
