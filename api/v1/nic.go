package apiv1

import (
	"errors"
	"fmt"
	"net"
	"slices"
)

// MaxNICCount is the limit of VmSpec.Nics.
const MaxNICCount = 8

// ValidateNICs returns an error if the VM cannot have its NICs. A MAC address may be empty.
func (x *VmSpec) ValidateNICs() error {
	switch count := len(x.GetNics()); {
	case count > 0 && x.GetQemu() == nil:
		return errors.New("only a QEMU VM can have a NIC")
	case count > MaxNICCount:
		return fmt.Errorf("the VM has %d NICs, expected at most %d", count, MaxNICCount)
	}
	for index, nic := range x.GetNics() {
		if !IsValidName(nic.GetNetwork()) {
			return fmt.Errorf("NIC %d has the network %.100q, expected a match of %s", index, nic.GetNetwork(), namePattern)
		}
		address, err := net.ParseMAC(nic.MacAddress)
		if nic.MacAddress != "" && (err != nil || len(address) != 6 || address[0]&1 != 0 || slices.Max(address) == 0) {
			return fmt.Errorf("NIC %d has the MAC address %.100q, expected a unicast one such as 02:00:5e:10:00:01", index, nic.MacAddress)
		}
	}
	return nil
}
