package core

import (
	"encoding/binary"
	"net"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
)

// nicKey is unique among the NICs of all VMs.
type nicKey struct{ network, macAddress string }

func getNICKey(nic *apiv1.NicSpec) nicKey { return nicKey{nic.Network, nic.MacAddress} }

func indexNICs(vmsByNIC map[nicKey]*vm, v *vm) {
	for _, nic := range v.Spec.Nics {
		vmsByNIC[getNICKey(nic)] = v
	}
}

func unindexNICs(vmsByNIC map[nicKey]*vm, v *vm) {
	for _, nic := range v.Spec.Nics {
		if key := getNICKey(nic); vmsByNIC[key] == v {
			delete(vmsByNIC, key)
		}
	}
}

// completeNICs gives each NIC of a new VM an unused MAC address in canonical form.
func (c *Core) completeNICs(spec *apiv1.VmSpec) error {
	if err := spec.ValidateNICs(); err != nil {
		return apicall.NewInvalidError("VM %q: %v", spec.Name, err)
	}
	for index, nic := range spec.Nics {
		findOwner := func() string {
			if slices.ContainsFunc(spec.Nics[:index], func(other *apiv1.NicSpec) bool { return getNICKey(other) == getNICKey(nic) }) {
				return spec.Name
			} else if owner := c.vmsByNIC[getNICKey(nic)]; owner != nil {
				return owner.Spec.Name
			}
			return ""
		}
		if address, err := net.ParseMAC(nic.MacAddress); err == nil {
			if nic.MacAddress = address.String(); findOwner() != "" {
				return status.Errorf(codes.AlreadyExists, "VM %q already has the MAC address %s on network %s", findOwner(), nic.MacAddress, nic.Network)
			}
		}
		for nic.MacAddress == "" || findOwner() != "" {
			// The first byte marks it as unicast and locally administered.
			nic.MacAddress = net.HardwareAddr(binary.LittleEndian.AppendUint64([]byte{0x02}, c.newID())[:6]).String()
		}
	}
	return nil
}
