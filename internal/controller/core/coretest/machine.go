package coretest

import (
	"fmt"
	"testing"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/simhost"
)

// NewSharedCluster returns a cluster in which host-N and store-N are on machine-N.
func NewSharedCluster(t testing.TB, seed uint64, hostCount, storeCount int) *Cluster {
	c := NewCluster(t, seed, hostCount, storeCount)
	for index, h := range c.Hosts {
		h.Origin = &nodepb.Origin{MachineId: fmt.Sprint("machine-", index)}
		if index < storeCount {
			c.Stores[index].Origin = h.Origin
		}
	}
	c.RestartController(0)
	c.Sleep(2 * time.Second)
	return c
}

// ListSafeHosts returns the names of the hosts that are safe to reboot.
func (c *Cluster) ListSafeHosts() (names []string) {
	for _, h := range Read(c, (*core.Core).ListHosts, &apiv1.ListHostsRequest{}).Hosts {
		if h.IsSafeToReboot {
			names = append(names, h.Name)
		}
	}
	return names
}

// CordonHosts runs `host cordon`.
func (c *Cluster) CordonHosts(names ...string) {
	c.T.Helper()
	MustCall(c, AsQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: names})
}

// NewMaintenanceRequest asks for a day of maintenance.
func NewMaintenanceRequest(name string) *apiv1.SetStoreMaintenanceRequest {
	return &apiv1.SetStoreMaintenanceRequest{Name: name, DurationNs: int64(24 * time.Hour)}
}

// AddHostOnMachine connects a new host, and waits until the leader has acted on its Hello.
func (c *Cluster) AddHostOnMachine(added *simhost.Host, machine *nodepb.Origin) {
	added.Origin, c.Hosts = machine, append(c.Hosts, added)
	c.Sleep(time.Second)
}
