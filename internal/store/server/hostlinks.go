package server

import (
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/link"
)

// maxHostSilence is the silence after which a host has told the other nodes of its broken link, if it runs.
const maxHostSilence = 15 * time.Second

// hostLinks has the open connections from hosts, with the name of each host.
type hostLinks struct {
	names sync.Map
	// stalledNames has the link.Conn of those that have failed, or have ended while their host received nothing. The
	// other nodes may not have reported that cut yet, so they count until maxHostSilence.
	stalledNames sync.Map
	// listenTime is the clock.Now from which this process has accepted connections.
	listenTime atomic.Int64
}

func (h *hostLinks) addLink(c *connection, hostName string) {
	c.requestTime.Store(int64(clock.Now()))
	h.names.Store(c, hostName)
}

// removeLink takes whether c has ended without a close by either side, so that its host may not know.
func (h *hostLinks) removeLink(c *connection, hasFailed bool) {
	if hostName, exists := h.names.Load(c); exists && (hasFailed || c.link.IsDeliveryStalled()) {
		h.stalledNames.Store(c.link, hostName)
		time.AfterFunc(maxHostSilence, func() { h.stalledNames.Delete(c.link) })
	}
	h.names.Delete(c)
}

// getContact does not use link.Conn.GetSilence, for which a dead host is active while its requests wait.
func (h *hostLinks) getContact(hostName string) *nodepb.HostContact {
	contact := &nodepb.HostContact{Host: hostName}
	for conn, name := range h.names.Range {
		silenceNs := int64(clock.Now()) - conn.(*connection).requestTime.Load()
		if name == hostName && (contact.SilenceNs == nil || silenceNs < *contact.SilenceNs) {
			contact.SilenceNs = &silenceNs
		}
	}
	return contact
}

// getLongestSilence returns the hosts' part of StoreHeartbeat.EvidenceAgeNs. A host is as silent as the most active of its connections.
func (h *hostLinks) getLongestSilence() (longest time.Duration) {
	silences := map[any]time.Duration{}
	addSilence := func(hostName any, silence time.Duration) {
		if previous, exists := silences[hostName]; !exists || silence < previous {
			silences[hostName] = silence
		}
	}
	for conn, hostName := range h.names.Range {
		addSilence(hostName, conn.(*connection).link.GetSilence())
	}
	for conn, hostName := range h.stalledNames.Range {
		addSilence(hostName, conn.(*link.Conn).GetSilence())
	}
	for _, silence := range silences {
		if silence <= maxHostSilence {
			longest = max(longest, silence)
		}
	}
	return longest
}

// getRestartSilence covers the connections of the node's previous process, whose end a host behind a cut may not have noticed.
func (d *daemon) getRestartSilence() time.Duration {
	if uptime := clock.Now() - time.Duration(d.hostLinks.listenTime.Load()); uptime <= maxHostSilence && d.replicas.HasUncheckedOwner() {
		return uptime
	}
	return 0
}
