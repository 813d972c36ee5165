package core_test

import (
	"errors"
	"testing"
	"time"

	"drainless/internal/testing/knownissue"
)

func TestDeclaredCapacityOfANewHostAttractsNoVM(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	added := c.world.AddHost("host-2", 1<<20*vmMemoryBytes, 1<<16)
	c.hosts = append(c.hosts, added)
	c.sleep(time.Second)
	c.waitForDrain(c.drainHosts(1, "host-0"))
	var violation error
	if c.getVM("vm").Host == added.Name {
		violation = errors.New("host-2 got the VM and its grant instead of the empty host-1, for a capacity that only its own Hello declares")
	}
	knownissue.ExpectFailure(t, "host-attracts-vms", violation)
}
