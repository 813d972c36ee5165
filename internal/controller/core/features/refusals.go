package features

import (
	"time"

	"drainless/internal/rpc/pki"
)

// refusalLifetime is how long the refusal of a process is shown. A refused process that still runs tries again sooner.
const refusalLifetime = 10 * time.Second

type processRefusal struct {
	cause      string
	expiryTime time.Time
}

// RecordRefusal shows operators why a process with the certificate of node is refused.
func (g *Gate) RecordRefusal(node pki.Identity, cause string) {
	if g.processRefusals[node].cause != cause {
		g.config.Logger.Warn("refusing a node's process", "cause", cause)
	}
	refusal := processRefusal{cause: cause, expiryTime: g.config.Clock.Now().Add(refusalLifetime)}
	g.processRefusals[node], g.refusals[node.Name] = refusal, cause
	g.config.Clock.Schedule(refusal.expiryTime, func() {
		if g.processRefusals[node] == refusal {
			delete(g.processRefusals, node)
			delete(g.refusals, node.Name)
		}
	})
}

// HasRefusedProcess reports whether RecordRefusal has named node lately.
func (g *Gate) HasRefusedProcess(node pki.Identity) bool {
	return g.processRefusals[node] != processRefusal{}
}

// GetRefusal returns why the latest Hello of the node with name was refused, or "".
func (g *Gate) GetRefusal(name string) string { return g.refusals[name] }
