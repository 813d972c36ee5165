package replica

import (
	"slices"

	"drainless/internal/store/wire"
)

// maxProbesPerPeer bounds the unanswered probes of a link.
const maxProbesPerPeer = 64

// A probe exchanges only the configuration and the state of a segment. Requests of
// hosts wait for its result, so it does not queue behind the transfers.
type sentProbe struct {
	id   uint64
	pair *pair
}

func (p *peer) queueProbe(probed *pair) {
	if !probed.isProbing {
		probed.isProbing = true
		p.queuedProbes = append(p.queuedProbes, probed)
	}
}

func (p *peer) sendProbes() {
	for p.isConnected && len(p.queuedProbes) > 0 && len(p.sentProbes) < maxProbesPerPeer {
		probed := p.queuedProbes[0]
		p.queuedProbes = p.queuedProbes[1:]
		s := probed.segment
		s.mutex.Lock()
		if probed.isCurrent() {
			// A comparison from the last block on returns at most one digest.
			request := probed.newRequest(wire.KindCompare, wire.GetSegmentBlocks(&s.config)-1)
			p.sentProbes = append(p.sentProbes, sentProbe{id: p.sendRequest(request), pair: probed})
		}
		s.mutex.Unlock()
	}
}

// handleProbeReply returns false if reply answers no probe.
func (p *peer) handleProbeReply(reply *wire.Message) bool {
	index := slices.IndexFunc(p.sentProbes, func(sent sentProbe) bool { return sent.id == reply.ID })
	if index < 0 {
		return false
	}
	probed := p.sentProbes[index].pair
	p.sentProbes, probed.isProbing = slices.Delete(p.sentProbes, index, index+1), false
	defer p.sendProbes()
	s := probed.segment
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = probed.mergeReply(reply) // A request that still lacks a seal causes the next probe.
	if probed.isCurrent() && !s.eligibility.IsBootConfirmed && reply.Status != wire.StatusStaleConfig && !slices.Contains(s.answeredPeers, p.name) {
		s.answeredPeers = append(s.answeredPeers, p.name)
	}
	return true
}
