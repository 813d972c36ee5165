package server

import (
	"sync"
	"time"

	"drainless/internal/store/link"
)

// maxHostSilence is the silence after which a host has told the other nodes of its broken link, if it runs.
const maxHostSilence = 15 * time.Second

// hostLinks has the open connections from hosts, with the name of each host.
type hostLinks struct{ names sync.Map }

func (h *hostLinks) addLink(conn *link.Conn, hostName string) { h.names.Store(conn, hostName) }
func (h *hostLinks) removeLink(conn *link.Conn)               { h.names.Delete(conn) }

// getLongestSilence returns StoreHeartbeat.HostSilenceNs. A host is as silent as the most active of its connections.
func (h *hostLinks) getLongestSilence() (longest time.Duration) {
	silences := map[any]time.Duration{}
	for conn, hostName := range h.names.Range {
		silence := conn.(*link.Conn).GetSilence()
		if previous, exists := silences[hostName]; !exists || silence < previous {
			silences[hostName] = silence
		}
	}
	for _, silence := range silences {
		if silence <= maxHostSilence {
			longest = max(longest, silence)
		}
	}
	return longest
}
