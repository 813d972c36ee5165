package wave

import (
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/placement"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// maxRefusalCount bounds the hosts that one VM remembers as having refused it.
const maxRefusalCount = 256

// hostVMMs is what a host has reported about its VMMs. It is not stored, since each session repeats it.
type hostVMMs struct {
	canReportQEMU, lacksStandin, hasLibvirt bool
	// qemuSupport is nil until the first report of the agent's boot.
	qemuSupport *apiv1.QemuSupport
	qemuBootID  uint64
}

// refusal is a permanent failure that the host's report did not predict. It holds until that
// report changes or the host reconnects, and only for the drain, move or start that met it.
type refusal struct {
	host            *Host
	connectionCount uint64
	offer           placement.Offer
	failures        *record.MoveFailures
	move            *record.MoveRequest
}

func (s *Scheduler) buildOffer(h *Host) placement.Offer {
	return placement.Offer{Networks: placement.NewNetworkSet(h.Networks, h.ListNetworkStatuses()...), QEMU: h.qemuSupport, LacksStandin: h.lacksStandin, HasLibvirt: h.hasLibvirt}
}

// ApplyHelloVMMs precedes the update of the host's placement.
func (s *Scheduler) ApplyHelloVMMs(h *Host, hello *nodepb.HostHello) {
	if h.qemuBootID != hello.BootId || !hello.CanReportQemuSupport {
		h.qemuSupport = nil
	}
	h.canReportQEMU, h.lacksStandin, h.qemuBootID = hello.CanReportQemuSupport, hello.LacksStandin, hello.BootId
	h.hasLibvirt = hello.Libvirt.GetIsEnabled()
	if hello.QemuSupport != nil {
		h.qemuSupport = s.fleet.InternQEMU(hello.QemuSupport)
	} else {
		s.watchQEMUSupport(h)
	}
}

func (s *Scheduler) watchQEMUSupport(h *Host) {
	if s.hasQEMUVMs && h.canReportQEMU && h.IsConnected() {
		h.Send(&nodepb.HostCommand{Body: &nodepb.HostCommand_WatchQemuSupport{WatchQemuSupport: &nodepb.WatchQemuSupport{}}})
	}
}

// watchHostsForVM asks for the hosts' reports at the first QEMU VM, so that a cluster without one starts no QEMU.
func (s *Scheduler) watchHostsForVM(v *VM) {
	if !s.hasQEMUVMs && v.Spec.GetQemu() != nil {
		s.hasQEMUVMs = true
		for h := range s.environment.ScanHosts {
			s.watchQEMUSupport(h)
		}
	}
}

// ApplyQEMUSupport records the host's report about its QEMU.
func (s *Scheduler) ApplyQEMUSupport(h *Host, support *apiv1.QemuSupport) {
	h.qemuSupport = s.fleet.InternQEMU(support)
	s.UpdatePlacement(h)
}

// updateRequirement passes the VM's spec and the machine of its boot to the fleet.
func (s *Scheduler) updateRequirement(v *VM) {
	s.fleet.SetBoot(v.getPlacement(), v.IsActive, v.GetOwnerReport().GetQemuMachine())
}

func (s *Scheduler) newRefusal(v *VM, h *Host) refusal {
	return refusal{host: h, connectionCount: h.GetConnectionCount(), offer: h.load.Offer, failures: s.getMoveFailures(v), move: v.Move}
}

// recordRefusal follows an attempt that its destination would refuse again. A patched host that has
// never taken a VM gets further attempts, so that its wave fails it.
func (s *Scheduler) recordRefusal(v *VM, h *Host) {
	if slices.ContainsFunc(h.listPatchedMembers(), func(member *Member) bool { return !member.stored.HasReceivedVm }) {
		return
	}
	if v.Move == nil && v.GetOwnerHost().WaveId != 0 {
		s.editMoveFailures(v) // A repeated drain replaces this entry.
	}
	v.refusals = append(v.refusals[max(0, len(v.refusals)+1-maxRefusalCount):], s.newRefusal(v, h))
}

// listExcludedHosts returns the hosts that have refused the VM, or still have a copy of it.
func (s *Scheduler) listExcludedHosts(v *VM) []string {
	names := v.ListCopyHosts()
	for _, r := range v.refusals {
		if (r.failures != nil || r.move != nil) && r == s.newRefusal(v, r.host) {
			names = append(names, r.host.Name)
		}
	}
	return names
}

// failRegressedHost fails a patched host that no VM could prove, if its patch has made it unable to run one.
func (s *Scheduler) failRegressedHost(member *Member) (hasFailed bool) {
	err := s.fleet.FindRegression(&member.host.load, member.stored.PreviousRequirementKeys)
	if err != nil {
		s.cordonSuspect(member.wave, member.host, "no VM can move to the host since its patch: "+err.Error())
	}
	return err != nil
}
