package machine

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/text"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

// UnreachableDelay is how long a host may be disconnected before it counts as unreachable. It covers an agent restart and a failover.
const UnreachableDelay = 3 * time.Second

// Workload is what the rest of the core knows of one host. Only its first two methods have an effect.
type Workload interface {
	// NotifyChange follows each change that can affect the host's placement or safety.
	NotifyChange()
	// SetReleasingWave records the wave that has reported the host safe.
	SetReleasingWave(waveID uint64)
	GetGuests() Guests
	// DescribeBoundVMs explains a Guests.BoundCount above zero.
	DescribeBoundVMs() string
	// CountDomains counts the VMs of Guests.BoundCount that are libvirt's.
	CountDomains() int
	GetWaveFacts() WaveFacts
	// DescribeWithholding explains WaveFacts.IsWithheld.
	DescribeWithholding() string
	// GetPatchTimeout returns how long a planned reboot of the host may take.
	GetPatchTimeout() time.Duration
}

// Guests are the VMs that may depend on a host.
type Guests struct {
	// BoundCount includes both sides of an open attempt, and the target of a start.
	BoundCount int
	// UnfencedName is that of a VM that has left, and whose disks no other host holds.
	UnfencedName string
	// Reports are the host's own, by VM id.
	Reports map[uint64]*nodepb.CopyReport
}

// Host is what a drain or a wave names.
type Host struct {
	*record.Host
	registry *Registry
	workload Workload
	node     *node
	// permit is nil unless the host holds an open one.
	permit *permit
	// member is its entry in its current or latest wave, or nil.
	member *record.WaveHost

	isConnected bool
	// libvirt is from the latest session, and may be nil.
	libvirt *nodepb.LibvirtReport
	// These two are zero until the first such event in this term.
	connectTime, disconnectTime time.Time
	connectionCount             uint64
	// isConfirmedInTerm is set if IsConfirmedDown is certainly later than every grant of an earlier leader.
	isConfirmedInTerm bool
	// hasRefusedGuests is set if the last process that AdmitHost has refused runs a VM.
	hasRefusedGuests bool
	// hookReportTime is when a runner last reported its hook, or zero if none has in this term.
	hookReportTime time.Time
	// counted is its share of Registry.counts.
	counted Counts
}

func (r *Registry) addHost(value *record.Host) *Host {
	h := &Host{Host: value, registry: r, node: r.getOrAddNode(pki.RoleHost, value.Name, value, &value.LastAwaitedPermit, &value.ReleaseMarkSequence)}
	r.hosts[h.Name], h.node.host = h, h
	h.node.load(h.Origin, h.HandoffAddress != "")
	h.updateCounts()
	h.workload = r.config.AttachHost(h)
	return h
}

// GetOrAddHost also serves names that only the replicas or another host know, so that an operator can confirm such a host down.
func (r *Registry) GetOrAddHost(name string) *Host {
	h := r.hosts[name]
	if h == nil {
		h = r.addHost(&record.Host{Name: name})
		r.config.Writes.Create(h.Host)
	}
	return h
}

// GetRecord returns the host's record, for reading.
func (h *Host) GetRecord() *record.Host { return h.Host }

// GetWorkload returns the result of Environment.AttachHost.
func (h *Host) GetWorkload() Workload { return h.workload }

// IsConnected reports whether the host has a session.
func (h *Host) IsConnected() bool { return h.isConnected }

// GetConnectTime is zero if the host has not connected in this term.
func (h *Host) GetConnectTime() time.Time { return h.connectTime }

// GetDisconnectTime is zero if the host has not disconnected in this term.
func (h *Host) GetDisconnectTime() time.Time { return h.disconnectTime }

// GetConnectionCount returns how many sessions the host has started in this term.
func (h *Host) GetConnectionCount() uint64 { return h.connectionCount }

// GetUnreachableTime returns when a disconnected host starts to count as unreachable.
func (h *Host) GetUnreachableTime() time.Time {
	return cmp.Or(h.disconnectTime, h.registry.startTime).Add(UnreachableDelay)
}

// IsUnreachable reports whether the host has been disconnected for UnreachableDelay.
func (h *Host) IsUnreachable() bool {
	return !h.isConnected && !h.registry.config.Clock.Now().Before(h.GetUnreachableTime())
}

// IsOutOfService reports whether the host may get no VM.
func (h *Host) IsOutOfService() bool {
	return h.IsCordoned || h.permit != nil || h.Unapproved != nil || h.node.awaitsPermits()
}

// HasLabels reports whether the host has every one of labels.
func (h *Host) HasLabels(labels map[string]string) bool {
	return apiv1.HasLabels(h.Labels, labels)
}

// standsForMachine is false if another agent runs on the host's machine. The host is then a former name,
// or one of two agents, and HasOtherHost keeps it from being safe.
func (h *Host) standsForMachine() bool {
	return h.IsAgentless() || h.node.findOtherHost((*Host).IsConnected) == nil
}

// Edit returns the host's record, which the current group writes.
func (h *Host) Edit() *record.Host {
	if h.IsAgentless() {
		h.saveAgentless()
		return h.Host
	}
	return writes.Edit(h.registry.config.Writes, h.Host)
}

// EditMaintenance returns what waves know about the host, which the current group writes.
func (h *Host) EditMaintenance() *record.HostMaintenance {
	h.Maintenance = cmp.Or(h.Maintenance, &record.HostMaintenance{})
	return h.Edit().Maintenance
}

func (h *Host) updateCounts() {
	var current Counts
	if h.IsOutOfService() && !h.IsRemoved && !h.IsAgentless() {
		current.Cordoned = 1
	}
	if h.IsConfirmedDown {
		current.ConfirmedDown = 1
	}
	h.registry.counts.Cordoned += current.Cordoned - h.counted.Cordoned
	h.registry.counts.ConfirmedDown += current.ConfirmedDown - h.counted.ConfirmedDown
	h.counted = current
}

// publish ends each change of the host.
func (h *Host) publish() {
	h.updateCounts()
	h.registry.mayHaveEndedWait = true
	h.workload.NotifyChange()
}

func (h *Host) setConnected(isConnected bool) {
	if h.isConnected = isConnected; isConnected {
		h.connectTime, h.connectionCount = h.registry.config.Clock.Now(), h.connectionCount+1
	} else {
		h.disconnectTime = h.registry.config.Clock.Now()
	}
}

// Connect applies a Hello that AdmitHost has accepted.
func (h *Host) Connect(hello *nodepb.HostHello) {
	n := h.node
	n.hasReported = n.hasReported && !h.IsRemoved
	if updated := buildHostRecord(h.Host, hello); !proto.Equal(h.Host, updated) {
		proto.Reset(h.Edit())
		proto.Merge(h.Host, updated)
	}
	h.setConnected(true)
	h.libvirt = hello.Libvirt
	if n.kernelStartUnixNs = 0; hello.UptimeNs > 0 {
		n.kernelStartUnixNs = h.connectTime.UnixNano() - hello.UptimeNs
	}
	n.applyOrigin(hello.Origin)
	h.Apply(Booted{BootID: h.BootId, KernelStartUnixNs: n.kernelStartUnixNs})
	n.marks = releaseMarks{}
	h.ApplyReleaseMark(hello.ReleaseMark)
	if h.registry.permits.Len() > 0 && h.standsForMachine() {
		for peer := range n.scanPeers(pki.RoleHost) {
			if peer != n {
				peer.host.Apply(Replaced{KernelStartUnixNs: n.kernelStartUnixNs, IsHolderConfirmedDown: peer.host.IsConfirmedDown})
			}
		}
	}
	if n.findOtherHost(func(other *Host) bool { return other.permit != nil }) != nil {
		n.startWait()
	}
	h.publish()
}

// Disconnect follows the end of the host's session.
func (h *Host) Disconnect() {
	h.setConnected(false)
	h.publish()
}

// buildHostRecord returns a copy of recorded with what hello says.
func buildHostRecord(recorded *record.Host, hello *nodepb.HostHello) *record.Host {
	updated := proto.CloneOf(recorded)
	updated.HasFormerAddress = recorded.HasFormerAddress || recorded.HandoffAddress != "" && recorded.HandoffAddress != hello.HandoffAddress
	updated.BootId, updated.HandoffAddress, updated.Origin = hello.BootId, hello.HandoffAddress, hello.Origin
	updated.Networks, updated.Features = hello.Networks, hello.Features
	updated.KernelVersion, updated.AgentVersion = text.TruncateReason(hello.KernelVersion), text.TruncateReason(hello.AgentVersion)
	updated.IsConfirmedDown, updated.IsRemoved = false, false
	applyDeclaration(updated, recorded, hello)
	return updated
}

// SetCordoned sets or clears the cordon of a wave.
func (h *Host) SetCordoned(isCordoned bool) {
	if h.Edit().IsCordoned = isCordoned; h.IsAgentless() {
		h.saveAgentless()
	}
	h.publish()
}
