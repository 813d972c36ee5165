package core

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"time"

	"drainless/internal/controller/core/machine"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
	"drainless/internal/rpc/pki"
)

// refusalLifetime is how long a refusal is shown. A refused process that still runs tries again sooner.
const refusalLifetime = 10 * time.Second

type processRefusal struct {
	cause      string
	expiryTime time.Time
}

func (h *host) getMachineID() string { return h.Origin.GetMachineId() }

// AdmitHost precedes ConnectHost. A new boot id ends every VM of the recorded boot, so it is
// admitted only with proof that this boot has ended, or on an operator's word. AdmitHost returns
// the cause of a refusal, or the check that the host must answer with another Hello, or neither.
func (c *Core) AdmitHost(name string, hello *nodepb.HostHello) (*nodepb.CheckBoot, error) {
	h := c.hosts[name]
	switch {
	case h != nil && h.IsConfirmedDown && !h.isJoining(hello) && !origin.IsSameMachine(h.Origin, hello.Origin) && c.findPatchedPredecessor(h, hello) != nil:
		// One record cannot have the guards of two patches.
		return nil, fmt.Errorf("host %s is in a wave or has an open hook, and now runs on another machine, whose own patch has not ended; end that one with `wave acknowledge`", name)
	case h == nil || h.BootId == 0 || h.BootId == hello.BootId || h.IsConfirmedDown:
		return nil, nil
	case h.isConnected():
		return nil, fmt.Errorf("host %s is already connected from another process, at %s; each host needs its own certificate", name, h.HandoffAddress)
	case h.Origin == nil && hello.Origin == nil:
		return nil, nil
	}
	h.hasRefusedGuests = slices.ContainsFunc(hello.Copies, hasRightToRun)
	if difference := h.compareMachine(hello); difference != "" {
		return nil, fmt.Errorf("a process with the certificate of host %s runs %s; issue its own certificate or, once the earlier machine is certainly powered off, run `host confirm-down %s`",
			name, difference, name)
	}
	switch check := hello.BootCheck; {
	case origin.HidesProcesses(h.Origin, hello.Origin):
		return nil, fmt.Errorf("host %s has a new runtime directory in another PID namespace, and cannot see whether its earlier guests run; once they have certainly ended, run `host confirm-down %[1]s`", name)
	case check.GetBootId() != h.BootId:
		return &nodepb.CheckBoot{BootId: h.BootId, RuntimeDirectory: cmp.Or(h.Origin, hello.Origin).Directory}, nil
	case check.RemainingProcess != "":
		return nil, fmt.Errorf("host %s has a new runtime directory, but its earlier boot still has %s; start the agent with the earlier directory, or end that process",
			name, truncateReason(check.RemainingProcess))
	}
	return nil, nil
}

// compareMachine says how the machine of hello differs from the recorded one, or returns "".
func (h *host) compareMachine(hello *nodepb.HostHello) string {
	if h.Origin != nil {
		difference := origin.CompareMachines(h.Origin, hello.Origin)
		if difference != "" || len(h.Origin.HardwareIds) > 0 && len(hello.Origin.GetHardwareIds()) > 0 {
			return difference
		}
	}
	// Without network cards to compare, only its address tells a clone from the original.
	recorded, _, _ := net.SplitHostPort(h.HandoffAddress)
	if current, _, _ := net.SplitHostPort(hello.HandoffAddress); current != recorded {
		return fmt.Sprintf("at the address %q instead of %q", current, recorded)
	}
	return ""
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

// GetRevocations returns the revoked certificates, which are checked before a node is admitted.
func (c *Core) GetRevocations() *machine.Revocations { return c.revocations }

// RecordHostCertificate follows ConnectHost.
func (c *Core) RecordHostCertificate(name string, certificate pki.CertificateID) {
	c.revocations.RecordCertificate(c.hosts[name].Host, certificate)
	c.endGroup()
}
