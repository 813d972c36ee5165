package machine

import (
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/pki"
)

// A machine that runs a store node or a controller and no agent is in a wave as an agentless
// host: one that is not in the inventory, has no memory, and is stored in its WaveHost record.
// It has the node's name and connection, and a new process of the node is its new boot.
const agentlessPool = "store nodes and controllers"

// IsAgentless reports whether the host stands for a store node or a controller.
func (h *Host) IsAgentless() bool { return h.node.Role != pki.RoleHost }

// findAgentlessNode returns the store node with name, or else the controller, or nil.
func (r *Registry) findAgentlessNode(name string) *node {
	if s, _ := r.config.Storage.GetStores().Get(name); s != nil {
		return r.getStoreNode(s)
	}
	if known := r.config.Controllers.Get(name); known != nil {
		return r.getControllerNode(known)
	}
	return nil
}

// GetOrAddAgentless returns the host that stands for the store node or the controller with name.
// An unknown name becomes a store node.
func (r *Registry) GetOrAddAgentless(name string) *Host {
	if r.agentlessHosts[name] == nil && r.findAgentlessNode(name) == nil {
		r.config.Storage.GetOrAddStore(name)
	}
	return r.getAgentless(name)
}

// getAgentless needs a store node or a controller with name. It writes nothing.
func (r *Registry) getAgentless(name string) *Host {
	h := r.agentlessHosts[name]
	if h != nil {
		return h
	}
	n := r.findAgentlessNode(name)
	h = &Host{Host: &record.Host{Name: name, Labels: map[string]string{PoolLabel: agentlessPool}}, registry: r, node: n}
	r.agentlessHosts[name], n.host = h, h
	h.copyNodeState()
	h.workload = r.config.AttachHost(h)
	return h
}

// copyNodeState reports whether the node's connection or process has changed.
func (h *Host) copyNodeState() bool {
	previousBootID, wasConnected := h.BootId, h.isConnected
	if h.Origin = h.node.origin; h.node.Role == pki.RoleStore {
		s := h.node.getStore()
		h.FailureDomain, h.BootId = s.FailureDomain, s.Position.GetIncarnation()+s.Position.GetBootCount()
	} else {
		h.BootId = h.registry.config.Controllers.Get(h.Name).ProcessId
	}
	if h.node.isConnected() == wasConnected && h.BootId == previousBootID {
		return false
	}
	if isConnected := h.node.isConnected(); isConnected || wasConnected {
		h.setConnected(isConnected)
	}
	return true
}

// RecordProcessAge precedes the connection of a store node or a controller. ageNs is zero if the node reports none.
func (r *Registry) RecordProcessAge(identity pki.Identity, ageNs int64) {
	if n := r.nodes[identity]; n != nil {
		if n.processStartUnixNs = 0; ageNs > 0 {
			n.processStartUnixNs = r.config.Clock.Now().UnixNano() - ageNs
		}
	}
}

func (n *node) refreshAgentless() {
	if h := n.host; h != nil && h.copyNodeState() {
		if h.isConnected {
			h.Apply(Booted{BootID: h.BootId, KernelStartUnixNs: n.processStartUnixNs})
		}
		h.publish()
	}
}

// loadMember gives a host its entry in its current wave or, if it is in none, in its latest.
func (r *Registry) loadMember(member *record.WaveHost) {
	h := r.GetOrAddMemberHost(member)
	isInWave := member.Host.Phase < apiv1.WaveHostPhase_WAVE_HOST_PHASE_DONE
	if previous := h.member.GetHost(); !isInWave && previous != nil && (previous.EndUnixNs == 0 || previous.EndUnixNs >= member.Host.EndUnixNs) {
		return
	}
	if h.member = member; h.IsAgentless() {
		h.IsCordoned, h.Maintenance = member.Machine.IsCordoned, member.Machine.Maintenance
	}
}

// GetOrAddMemberHost returns the host that member names.
func (r *Registry) GetOrAddMemberHost(member *record.WaveHost) *Host {
	if member.Machine != nil {
		return r.GetOrAddAgentless(member.Host.Name)
	}
	return r.GetOrAddHost(member.Host.Name)
}

// JoinWave precedes every other change of the host in a wave with a policy.
func (h *Host) JoinWave(member *record.WaveHost) {
	if h.member != member && h.IsAgentless() {
		h.Maintenance = proto.CloneOf(h.Maintenance) // The former record keeps its own.
	}
	h.member = member
}

// ForgetWave precedes the deletion of member.
func (h *Host) ForgetWave(member *record.WaveHost) {
	if h.member == member {
		h.member = nil
	}
}

// saveAgentless makes the host's WaveHost record share its Maintenance.
func (h *Host) saveAgentless() {
	if h.member != nil {
		writes.Edit(h.registry.config.Writes, h.member).Machine = &record.HostlessMachine{IsCordoned: h.IsCordoned, Maintenance: h.Maintenance}
	}
}

// CheckWaveMembers refuses a wave in which the reboot of an agentless host would stop another host.
func CheckWaveMembers(hosts []*Host) error {
	for index, h := range hosts {
		if !h.IsAgentless() {
			continue
		}
		if h.Origin.GetMachineId() == "" {
			return apicall.NewStateError("%s has reported no machine id; upgrade it first", h.Name)
		}
		for _, role := range []pki.Role{pki.RoleHost, pki.RoleStore, pki.RoleController} {
			for peer := range h.node.scanPeers(role) {
				other := peer.host
				if other == nil || other == h || other.IsRemoved {
					continue
				}
				if !other.IsAgentless() || other.IsCordoned || other.WaveId != 0 || slices.Contains(hosts[:index], other) {
					return apicall.NewStateError("%s shares its machine with %s; a wave over %[2]s alone covers both", h.Name, other.Name)
				}
			}
		}
	}
	return nil
}
