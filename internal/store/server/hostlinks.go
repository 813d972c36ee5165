package server

import (
	"sync"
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
	// stalledNames has the link.Conn of those that have ended while their host received nothing. Its
	// reset can arrive before the other nodes report the cut, so they count until maxHostSilence.
	stalledNames sync.Map
}

func (h *hostLinks) addLink(c *connection, hostName string) {
	c.requestTime.Store(int64(clock.Now()))
	h.names.Store(c, hostName)
}

func (h *hostLinks) removeLink(c *connection) {
	if hostName, exists := h.names.Load(c); exists && c.link.IsDeliveryStalled() {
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
