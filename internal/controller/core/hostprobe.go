package core

import (
	"maps"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/platform/sliceset"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

const (
	// maxHostSilence exceeds the interval at which a host repeats the fence of an idle disk.
	maxHostSilence    = 6500 * time.Millisecond
	hostProbeInterval = 250 * time.Millisecond
	// hostProbeTimeout ends the wait for a store node that does not answer.
	hostProbeTimeout    = maxHostSilence + time.Second
	maxProbedStoreCount = 16
	// maxOtherProbedStoreCount bounds the nodes that have no recorded disk of the host.
	maxOtherProbedStoreCount = 1024
)

// hostProbe asks the store nodes of a disconnected host's disks whether it still sends requests.
type hostProbe struct {
	host      *host
	startTime time.Time
	// pendingStores have not shown that the host is silent.
	pendingStores []string
	// err is set once a store node has had a request after startTime.
	err error
}

// CheckHostSilence precedes ConfirmHostDown, and fails if the host certainly runs. A host that
// reaches neither a controller nor a store node passes. The result has the HandoffAddress at which a frozen agent would listen, or none.
// With a Refusal, the agent at that address may be the refused one, which says nothing about the recorded boot.
func (c *Core) CheckHostSilence(request *apiv1.ConfirmHostDownRequest) (query Query[*apiv1.Host], err error) {
	h, err := c.findHost(request.Name)
	if err != nil {
		return query, err
	}
	probe, result := &hostProbe{host: h, startTime: c.clock.Now()}, &apiv1.Host{}
	isRefused := c.Features.HasRefusedProcess(pki.Identity{Name: h.Name, Role: pki.RoleHost})
	if isRefused {
		result.Refusal = "a process with its certificate is refused"
	}
	// Neither a store node nor a launcher can tell the guests of the recorded boot from those of a refused process.
	if !h.IsConnected() && c.requests.Get(request.RequestId) == nil && (!isRefused || !h.HasRefusedGuests()) {
		probe.pendingStores, c.hostProbes = c.listStoresOfHost(h), append(c.hostProbes, probe)
		result.HandoffAddress = h.HandoffAddress
		c.advanceHostProbe(probe)
	}
	return Query[*apiv1.Host]{Topics: []Topic{{Host: h.Name}}, Poll: func() (*apiv1.Host, bool, error) {
		return result, len(probe.pendingStores) == 0, probe.err
	}}, nil
}

func (c *Core) listStoresOfHost(h *host) (names []string) {
	for _, bound := range h.schedule.ListVMs() {
		for _, d := range c.vms[bound.Spec.Id].disks {
			for _, name := range d.BuildView().Stores {
				if len(names) < maxProbedStoreCount {
					names = sliceset.Add(names, name)
				}
			}
		}
	}
	// Restored records may lack the host's VMs. A node that it has never contacted answers at once.
	for _, name := range slices.Sorted(maps.Keys(c.probeSessions)) {
		if len(names) < maxProbedStoreCount+maxOtherProbedStoreCount {
			names = sliceset.Add(names, name)
		}
	}
	return names
}

func (c *Core) advanceHostProbe(probe *hostProbe) {
	h := probe.host
	hasTimedOut := c.clock.IsDeadlineReached(probe.startTime.Add(hostProbeTimeout))
	probe.pendingStores = slices.DeleteFunc(probe.pendingStores, func(name string) bool { return hasTimedOut || c.probeSessions[name] == 0 })
	for _, name := range probe.pendingStores {
		storageEnvironment{c}.Send(uint64(c.probeSessions[name]), &nodepb.StoreCommand{ProbedHost: h.Name})
	}
	if len(probe.pendingStores) > 0 {
		c.clock.Schedule(c.clock.Now().Add(hostProbeInterval), func() { c.advanceHostProbe(probe) })
		return
	}
	c.hostProbes = sliceset.Remove(c.hostProbes, probe)
	c.config.Sink.Notify(Topic{Host: h.Name})
}

func (c *Core) applyHostContact(storeName string, contact *nodepb.HostContact) {
	silence := time.Duration(contact.GetSilenceNs())
	for _, probe := range c.hostProbes {
		h := probe.host
		if h.Name != contact.Host {
			continue
		}
		switch {
		case !slices.Contains(probe.pendingStores, storeName):
		case contact.SilenceNs == nil || silence >= maxHostSilence:
			probe.pendingStores = sliceset.Remove(probe.pendingStores, storeName)
		case c.clock.Now().Add(-silence).After(probe.startTime):
			probe.pendingStores, probe.err = nil, apicall.NewStateError(
				"host %s is not down: store node %s has just had a request from it; restore its connection to the controllers, or power it off first", h.Name, storeName)
		}
		c.config.Sink.Notify(Topic{Host: h.Name})
	}
}
