package core

import (
	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/placement"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// maxRefusalCount bounds the hosts that one VM remembers as having refused it.
const maxRefusalCount = 256

// hostVMMs is what a host has reported about its VMMs. It is not stored, since each session repeats it.
type hostVMMs struct {
	canReportQEMU, lacksStandin bool
	// qemuSupport is nil until the first report of the agent's boot.
	qemuSupport *apiv1.QemuSupport
	qemuBootID  uint64
}

// refusal is a permanent failure that the host's report did not predict. It holds until that
// report changes or the host reconnects, and only for the drain, move or start that met it.
type refusal struct {
	host     *host
	session  Session
	offer    placement.Offer
	failures *record.MoveFailures
	move     *record.MoveRequest
}

func (c *Core) buildOffer(h *host) placement.Offer {
	return placement.Offer{Networks: placement.NewNetworkSet(h.Networks, c.networks.ListStatuses(h.Name)...), QEMU: h.qemuSupport, LacksStandin: h.lacksStandin}
}

// applyHelloVMMs precedes the update of the host's placement.
func (c *Core) applyHelloVMMs(h *host, hello *nodepb.HostHello) {
	if h.qemuBootID != hello.BootId || !hello.CanReportQemuSupport {
		h.qemuSupport = nil
	}
	h.canReportQEMU, h.lacksStandin, h.qemuBootID = hello.CanReportQemuSupport, hello.LacksStandin, hello.BootId
	if hello.QemuSupport != nil {
		h.qemuSupport = c.fleet.InternQEMU(hello.QemuSupport)
	} else {
		c.watchQEMUSupport(h)
	}
}

func (c *Core) watchQEMUSupport(h *host) {
	if c.hasQEMUVMs && h.canReportQEMU && h.IsConnected() {
		c.sendToHost(h, &nodepb.HostCommand{Body: &nodepb.HostCommand_WatchQemuSupport{WatchQemuSupport: &nodepb.WatchQemuSupport{}}})
	}
}

// watchHostsForVM asks for the hosts' reports at the first QEMU VM, so that a cluster without one starts no QEMU.
func (c *Core) watchHostsForVM(v *vm) {
	if !c.hasQEMUVMs && v.Spec.GetQemu() != nil {
		c.hasQEMUVMs = true
		for _, h := range c.hostsByName.Values() {
			c.watchQEMUSupport(h)
		}
	}
}

func (c *Core) applyQEMUSupport(h *host, support *apiv1.QemuSupport) {
	h.qemuSupport = c.fleet.InternQEMU(support)
	c.updatePlacement(h)
}

// updateRequirement passes the VM's spec and the machine of its boot to the fleet.
func (c *Core) updateRequirement(v *vm) {
	c.fleet.SetBoot(v.getPlacement(), v.IsActive, c.getOwnerReport(v).GetQemuMachine())
}

func (c *Core) newRefusal(v *vm, h *host) refusal {
	return refusal{host: h, session: h.session, offer: h.load.Offer, failures: c.getMoveFailures(v), move: v.Move}
}

// recordRefusal follows an attempt that its destination would refuse again. A patched host that has
// never taken a VM gets further attempts, so that its wave fails it.
func (c *Core) recordRefusal(v *vm, h *host) {
	if member := c.getPatchedMember(h); member != nil && !member.stored.HasReceivedVm {
		return
	}
	if v.Move == nil && c.getOwner(v).WaveId != 0 {
		c.editMoveFailures(v) // A repeated drain replaces this entry.
	}
	v.refusals = append(v.refusals[max(0, len(v.refusals)+1-maxRefusalCount):], c.newRefusal(v, h))
}

// listExcludedHosts returns the hosts that have refused the VM, or still have a copy of it.
func (c *Core) listExcludedHosts(v *vm) []string {
	names := v.listCopyHosts()
	for _, r := range v.refusals {
		if (r.failures != nil || r.move != nil) && r == c.newRefusal(v, r.host) {
			names = append(names, r.host.Name)
		}
	}
	return names
}

// failRegressedHost fails a patched host that no VM could prove, if its patch has made it unable to run one.
func (c *Core) failRegressedHost(member *waveHost) (hasFailed bool) {
	err := c.fleet.FindRegression(&member.host.load, member.candidate.PreviousOffer)
	if err != nil {
		c.cordonSuspect(member.wave, member.host, "no VM can move to the host since its patch: "+err.Error())
	}
	return err != nil
}
