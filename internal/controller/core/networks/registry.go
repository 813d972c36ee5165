// Package networks has what the connected hosts report about the guests' networks, and chooses
// the peers with which each exchanges probes. It stores nothing, since each Hello repeats it.
package networks

import (
	"math"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

// maxCandidateCount bounds the hosts that the choice of one peer examines.
const maxCandidateCount = 32

// Registry is ready to use when it is zero.
type Registry struct {
	statusesByHost   map[string][]*apiv1.NetworkStatus
	membersByNetwork map[string]*btree.Map[string, member]
}

type member struct {
	address string
	state   apiv1.NetworkState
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
		r.membersByNetwork[status.Name].Set(hostName, member{address: address, state: status.State})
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

// HostInfo is what SelectPeers needs of a host.
type HostInfo struct {
	FailureDomain string
	// These go into its nodepb.NetworkPeer.
	IsCordoned, IsUnpatched bool
}

// SelectPeers starts from both neighbors of hostName in the order of names, which probably share its rack, and from
// two hosts far from them, which probably do not. A host then keeps a working peer whichever rack is cut off.
func (r *Registry) SelectPeers(hostName string, getHost func(hostName string) HostInfo) *nodepb.NetworkPeers {
	selected := &nodepb.NetworkPeers{}
	for _, status := range r.statusesByHost[hostName] {
		members := r.membersByNetwork[status.Name]
		count := members.Len()
		ownIndex := sort.Search(count, func(index int) bool {
			name, _, _ := members.GetAt(index)
			return name >= hostName
		})
		usedNames, usedDomains := []string{hostName}, []string{getHost(hostName).FailureDomain}
		for _, search := range []struct {
			offset, step int
			isFar        bool
		}{{1, 1, false}, {count / 3, 1, true}, {2 * count / 3, 1, true}, {-1, -1, false}} {
			var best *nodepb.NetworkPeer
			bestRank := math.MaxInt
			for distance := 0; distance < min(count, maxCandidateCount) && bestRank > 0; distance++ {
				name, m, _ := members.GetAt((ownIndex + search.offset + distance*search.step + 2*count) % count)
				info := getHost(name)
				if rank := rankPeer(m, info, search.isFar, usedDomains); rank < bestRank && !slices.Contains(usedNames, name) {
					best, bestRank = &nodepb.NetworkPeer{Network: status.Name, Host: name, Address: m.address, IsCordoned: info.IsCordoned, IsUnpatched: info.IsUnpatched}, rank
				}
			}
			if best != nil {
				selected.Peers, usedNames, usedDomains = append(selected.Peers, best), append(usedNames, best.Host), append(usedDomains, getHost(best.Host).FailureDomain)
			}
		}
	}
	return selected
}

// rankPeer puts faulty and cordoned hosts last, since the hosts that one patch has moved to a wrong VLAN reach each other.
func rankPeer(m member, info HostInfo, isFar bool, usedDomains []string) int {
	switch {
	case m.state > apiv1.NetworkState_NETWORK_STATE_VERIFIED:
		return 3
	case info.IsCordoned:
		return 2
	case isFar && info.FailureDomain != "" && slices.Contains(usedDomains, info.FailureDomain):
		return 1
	}
	return 0
}
