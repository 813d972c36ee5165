// Package networks has what the connected hosts report about the guests' networks, and chooses
// the peers with which each exchanges probes. It stores nothing, since each Hello repeats it.
package networks

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

// maxCandidateCount bounds the hosts that one choice of peers examines.
const maxCandidateCount = 32

// Registry is ready to use when it is zero.
type Registry struct {
	statusesByHost   map[string][]*apiv1.NetworkStatus
	membersByNetwork map[string]*btree.Map[string, member]
}

type member struct {
	peer  *nodepb.NetworkPeer
	state apiv1.NetworkState
}

// SetStatuses replaces those of the host that accepts other hosts at address.
func (r *Registry) SetStatuses(hostName, address string, statuses []*apiv1.NetworkStatus) {
	if r.RemoveHost(hostName); len(statuses) == 0 {
		return
	}
	if r.statusesByHost == nil {
		r.statusesByHost, r.membersByNetwork = map[string][]*apiv1.NetworkStatus{}, map[string]*btree.Map[string, member]{}
	}
	r.statusesByHost[hostName] = statuses
	for _, status := range statuses {
		if r.membersByNetwork[status.Name] == nil {
			r.membersByNetwork[status.Name] = &btree.Map[string, member]{}
		}
		r.membersByNetwork[status.Name].Set(hostName, member{peer: &nodepb.NetworkPeer{Network: status.Name, Host: hostName, Address: address}, state: status.State})
	}
}

// RemoveHost follows the host's disconnection.
func (r *Registry) RemoveHost(hostName string) {
	for _, status := range r.statusesByHost[hostName] {
		if members := r.membersByNetwork[status.Name]; members != nil {
			if members.Delete(hostName); members.Len() == 0 {
				delete(r.membersByNetwork, status.Name)
			}
		}
	}
	delete(r.statusesByHost, hostName)
}

// ListStatuses returns none for a disconnected host, or one whose agent reports none.
func (r *Registry) ListStatuses(hostName string) []*apiv1.NetworkStatus {
	return r.statusesByHost[hostName]
}

// SelectPeers takes the hosts that follow hostName by name, which spreads the probes evenly. Faulty
// and cordoned ones come last, since the hosts that one patch has moved to a wrong VLAN reach each other.
func (r *Registry) SelectPeers(hostName string, isCordoned func(hostName string) bool) *nodepb.NetworkPeers {
	getRank := func(m member) int {
		switch {
		case m.state > apiv1.NetworkState_NETWORK_STATE_VERIFIED:
			return 2
		case isCordoned(m.peer.Host):
			return 1
		}
		return 0
	}
	selected := &nodepb.NetworkPeers{}
	for _, status := range r.statusesByHost[hostName] {
		var candidates []member
		members := r.membersByNetwork[status.Name]
		addCandidate := func(name string, m member) bool {
			if name == hostName || len(candidates) == maxCandidateCount {
				return false
			}
			candidates = append(candidates, m)
			return true
		}
		members.Ascend(hostName+"\x00", addCandidate)
		members.Scan(addCandidate)
		slices.SortStableFunc(candidates, func(a, b member) int { return cmp.Compare(getRank(a), getRank(b)) })
		for _, m := range candidates[:min(len(candidates), nodepb.NetworkPeerCount)] {
			selected.Peers = append(selected.Peers, m.peer)
		}
	}
	return selected
}
