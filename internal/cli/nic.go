package cli

import (
	"errors"
	"fmt"
	"strings"

	apiv1 "drainless/api/v1"
)

// nicsValue is the pflag.Value of --nic.
type nicsValue []*apiv1.NicSpec

func (v *nicsValue) Type() string { return "NETWORK[,mac=MAC]" }

func (v *nicsValue) String() string { return "" }

func (v *nicsValue) Set(text string) error {
	network, option, hasOption := strings.Cut(text, ",")
	address, isAddress := strings.CutPrefix(strings.ToLower(option), "mac=")
	if hasOption && (!isAddress || address == "") {
		return errors.New("expected " + v.Type())
	}
	*v = append(*v, &apiv1.NicSpec{Network: network, MacAddress: address})
	return nil
}

func addNICFields(fields *table, nics []*apiv1.NicSpec) {
	for index, nic := range nics {
		fields.addField(fmt.Sprint("NIC ", index), nic.MacAddress+" on "+nic.Network)
	}
}
