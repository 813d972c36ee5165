package wave

import (
	"fmt"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/placement"
	"drainless/internal/controller/core/workqueue"
)

// Host is the scheduler's part of a host. It implements machine.Workload.
type Host struct {
	*machine.Host
	Node
	workqueue.Entry
	scheduler *Scheduler

	load placement.Host
	// vms are those of BindVM.
	vms []*VM
	hostVMMs
	drainSource
	destinationFailures
	// member is nil unless the host remains in a wave that has a policy.
	member *Member
	// doneMembers are its entries in hostDone.
	doneMembers []*Member
	// incomingSlotCount counts the attempts to it that occupy a slot, and limitedVMs wait for one to end.
	incomingSlotCount int
	limitedVMs        []*VM
	// machineCheckTime is when its machine is checked again.
	machineCheckTime time.Time
	// evidenceStartTime is zero unless only the store nodes' evidence of that time keeps it from its permit.
	evidenceStartTime time.Time
}

// NewHost returns a host without VMs.
func (s *Scheduler) NewHost(attached *machine.Host, node Node) *Host {
	return &Host{Host: attached, Node: node, scheduler: s}
}

func unwrapHost(h *machine.Host) *Host { return h.GetWorkload().(*Host) }

func unwrapHosts(machines []*machine.Host, err error) (hosts []*Host, _ error) {
	for _, h := range machines {
		hosts = append(hosts, unwrapHost(h))
	}
	return hosts, err
}

// Queue has the host reconciled.
func (h *Host) Queue() { h.scheduler.hostQueue.Push(h) }

// ListVMs returns the VMs of BindVM, for reading.
func (h *Host) ListVMs() []*VM { return h.vms }

// QueueVMs has the VMs of BindVM reconciled.
func (h *Host) QueueVMs() {
	for _, v := range h.vms {
		v.Queue()
	}
}

// NotifyChange implements machine.Workload.
func (h *Host) NotifyChange() {
	h.scheduler.UpdatePlacement(h)
	h.Queue()
}

// GetGuests implements machine.Workload.
func (h *Host) GetGuests() machine.Guests {
	return machine.Guests{BoundCount: len(h.vms), UnfencedName: h.GetUnfencedVMName(), Reports: h.GetReports()}
}

// CountDomains implements machine.Workload.
func (h *Host) CountDomains() (domainCount int) {
	for _, v := range h.vms {
		if v.Spec.GetLibvirt() != nil {
			domainCount++
		}
	}
	return domainCount
}

// DescribeBoundVMs implements machine.Workload.
func (h *Host) DescribeBoundVMs() string {
	first := h.vms[0]
	description := fmt.Sprintf("%d VMs are on the host or in a handoff with it, such as %s", len(h.vms), first.Spec.Name)
	if reason := first.Explain(); reason != "" {
		description += ": " + reason
	}
	return description
}

// AddUsage adds the VMs and the attempts of the host to view.
func (h *Host) AddUsage(view *apiv1.Host) {
	view.VmCount = uint32(len(h.vms))
	for _, v := range h.vms {
		view.UsedMemoryBytes += v.Spec.MemoryBytes
		view.UsedVcpuCount += v.Spec.VcpuCount
		if a := v.GetAttempt(); a != nil && a.source == h {
			view.OutgoingCount++
		} else if a != nil && a.destination == h {
			view.IncomingCount++
		}
	}
}

// HasDisruptedVM reports whether a VM of the host is moving or starting.
func (h *Host) HasDisruptedVM() bool { return slices.ContainsFunc(h.vms, (*VM).isDisrupted) }
