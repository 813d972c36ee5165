package core_test

import (
	"errors"
	"testing"
	"time"

	"drainless/internal/controller/core/coretest"
	"drainless/internal/testing/knownissue"
)

func TestDeclaredCapacityOfANewHostAttractsNoVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	added := c.World.AddHost("host-2", 1<<20*coretest.VMMemoryBytes, 1<<16)
	c.Hosts = append(c.Hosts, added)
	c.Sleep(time.Second)
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	var violation error
	if c.GetVM("vm").Host == added.Name {
		violation = errors.New("host-2 got the VM and its grant instead of the empty host-1, for a capacity that only its own Hello declares")
	}
	knownissue.ExpectFailure(t, "host-attracts-vms", violation)
}
