package compatibility

import "slices"

func checkNetworks(vm VM, host Host) error {
	for _, nic := range vm.Spec.Nics {
		if !slices.Contains(host.Networks, nic.Network) {
			return newError(ReasonNetwork, "it does not have network %s", nic.Network)
		}
	}
	return nil
}
