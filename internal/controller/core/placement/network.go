package placement

import (
	"slices"
	"strings"

	apiv1 "drainless/api/v1"
)

// NetworkSet is a comparable set of network names. Its zero value is empty.
type NetworkSet struct{ joinedNames string }

// NewNetworkSet returns the set of names.
func NewNetworkSet(names []string) NetworkSet { return NetworkSet{strings.Join(names, ",")} }

func (s NetworkSet) contains(name string) bool {
	for member := range strings.SplitSeq(s.joinedNames, ",") {
		if member == name {
			return true
		}
	}
	return false
}

// findMissing returns a network of spec that is not in s, or "".
func (s NetworkSet) findMissing(spec *apiv1.VmSpec) string {
	for _, nic := range spec.Nics {
		if !s.contains(nic.Network) {
			return nic.Network
		}
	}
	return ""
}

func formatNetworks(spec *apiv1.VmSpec) string {
	var names []string
	for _, nic := range spec.Nics {
		names = append(names, "network "+nic.Network)
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), " and ")
}
