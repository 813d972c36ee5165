package compatibility

import "slices"

// Network is a host's connection to a network.
type Network struct {
	Name string
	// MTU is zero if it is unknown.
	MTU uint32
	// IsBroken takes no guest. The guests that are there may still use MTU.
	IsBroken bool
}

// FindNetwork returns the element of networks with name.
func FindNetwork(networks []Network, name string) (network Network, isFound bool) {
	index := slices.IndexFunc(networks, func(other Network) bool { return other.Name == name })
	if index < 0 {
		return Network{}, false
	}
	return networks[index], true
}

func checkNetworks(vm VM, host Host) error {
	for _, nic := range vm.Spec.Nics {
		current, _ := FindNetwork(vm.SourceNetworks, nic.Network)
		if offered, isFound := FindNetwork(host.Networks, nic.Network); !isFound || offered.IsBroken {
			return newError(ReasonNetwork, "it has no working network %s", nic.Network)
		} else if offered.MTU != 0 && offered.MTU < current.MTU {
			return newError(ReasonNetwork, "its network %s has an MTU of %d, and the guest may use %d", nic.Network, offered.MTU, current.MTU)
		}
	}
	return nil
}
