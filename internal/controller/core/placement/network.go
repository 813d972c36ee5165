package placement

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	apiv1 "drainless/api/v1"
)

// NetworkSet is a comparable set of networks with their MTUs. Its zero value is empty.
type NetworkSet struct{ joinedEntries string }

// NewNetworkSet returns the set of names, without those that statuses report as broken.
func NewNetworkSet(names []string, statuses ...*apiv1.NetworkStatus) NetworkSet {
	var entries []string
	for _, name := range names {
		var status *apiv1.NetworkStatus
		if index := slices.IndexFunc(statuses, func(other *apiv1.NetworkStatus) bool { return other.Name == name }); index >= 0 {
			status = statuses[index]
		}
		if status.GetState() != apiv1.NetworkState_NETWORK_STATE_BROKEN {
			entries = append(entries, fmt.Sprint(name, "=", status.GetMtu()))
		}
	}
	return NetworkSet{strings.Join(entries, ",")}
}

// findMTU returns zero for an unknown MTU.
func (s NetworkSet) findMTU(name string) (mtu int, isMember bool) {
	for entry := range strings.SplitSeq(s.joinedEntries, ",") {
		if member, mtuText, _ := strings.Cut(entry, "="); member == name {
			mtu, _ = strconv.Atoi(mtuText) // NewNetworkSet has formatted it.
			return mtu, true
		}
	}
	return 0, false
}

// getRequiredMTU returns that of a network on the VM's current host, which its guest may use, or zero.
func (v *VM) getRequiredMTU(name string) (mtu int) {
	if len(v.boundHosts) > 0 {
		mtu, _ = v.boundHosts[0].Networks.findMTU(name)
	}
	return mtu
}

// findMissing returns a network of v that s lacks or has with too small an MTU, or "".
func (s NetworkSet) findMissing(v *VM) string {
	for _, nic := range v.Spec.Nics {
		if mtu, isMember := s.findMTU(nic.Network); !isMember || mtu != 0 && mtu < v.getRequiredMTU(nic.Network) {
			return nic.Network
		}
	}
	return ""
}

func formatNetwork(v *VM, name string) string {
	if mtu := v.getRequiredMTU(name); mtu != 0 {
		return fmt.Sprintf("network %s (working, with an MTU of at least %d)", name, mtu)
	}
	return fmt.Sprintf("network %s (working)", name)
}

func formatNetworks(v *VM) string {
	var names []string
	for _, nic := range v.Spec.Nics {
		names = append(names, formatNetwork(v, nic.Network))
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), " and ")
}
