package core

import (
	"time"

	"drainless/internal/rpc/pki"
)

// refusalLifetime is how long a refusal is shown. A refused process that still runs tries again sooner.
const refusalLifetime = 10 * time.Second

type processRefusal struct {
	cause      string
	expiryTime time.Time
}

// RecordRefusal shows operators why a process with the certificate of node is refused.
func (c *Core) RecordRefusal(node pki.Identity, cause string) {
	if c.processRefusals[node].cause != cause {
		c.config.Logger.Warn("refusing a node's process", "cause", cause)
	}
	refusal := processRefusal{cause: cause, expiryTime: c.clock.Now().Add(refusalLifetime)}
	c.processRefusals[node], c.refusals[node.Name] = refusal, cause
	c.clock.Schedule(refusal.expiryTime, func() {
		if c.processRefusals[node] == refusal {
			delete(c.processRefusals, node)
			delete(c.refusals, node.Name)
		}
	})
}

// RecordHostCertificate follows ConnectHost.
func (c *Core) RecordHostCertificate(name string, certificate pki.CertificateID) {
	c.hosts[name].RecordCertificate(certificate)
	c.writes.Flush()
}
