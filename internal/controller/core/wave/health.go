package wave

import (
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/text"
	"drainless/internal/platform/sliceset"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

const (
	// maxSampleVMCount bounds the kinds of VM that a health check starts.
	maxSampleVMCount = 4
	// maxFallbackVMCount bounds record.WaveHost.FallbackVmIds.
	maxFallbackVMCount = 256
	// A host fails after maxProbeFailureCount negative answers, probeRetryDelay apart.
	maxProbeFailureCount = 3
	probeRetryDelay      = time.Second
)

// healthProbe is the CheckHealth command of one session of a patched host.
type healthProbe struct {
	connectionCount uint64
	// commandID is zero unless a reply is expected.
	commandID    uint64
	hasPassed    bool
	failureCount int
	failure      string
	retryTime    time.Time
	// isShutdownScheduled is from the last reply, which is then no failure.
	isShutdownScheduled bool
	// lacksSampleDisk is set while there are disks, and none has a quorum.
	lacksSampleDisk bool
}

// addSampleVMs gives stored one of the host's VMs for each VMM, accelerator and CPU model that it lacks.
// The others go to stored.FallbackVmIds.
func addSampleVMs(stored *record.WaveHost, h *Host) {
	for _, v := range h.vms {
		qemu := v.Spec.GetQemu()
		if len(stored.SampleSpecs) >= maxSampleVMCount || slices.ContainsFunc(stored.SampleSpecs, func(spec *apiv1.VmSpec) bool {
			other := spec.GetQemu()
			return (other == nil) == (qemu == nil) && other.GetAccelerator() == qemu.GetAccelerator() && other.GetCpuModel() == qemu.GetCpuModel()
		}) {
			if len(stored.FallbackVmIds) < maxFallbackVMCount && !slices.Contains(stored.SampleVmIds, v.Spec.Id) {
				stored.FallbackVmIds = sliceset.Add(stored.FallbackVmIds, v.Spec.Id)
			}
			continue
		}
		// The agent reads only the VMM of a sample, and hasLostItsMemory its size.
		sample := proto.CloneOf(&apiv1.VmSpec{Vmm: v.Spec.Vmm, MemoryBytes: v.Spec.MemoryBytes})
		if qemu != nil {
			sample.GetQemu().KernelCommandLine = ""
		}
		stored.SampleVmIds, stored.SampleSpecs = sliceset.Add(stored.SampleVmIds, v.Spec.Id), append(stored.SampleSpecs, sample)
	}
}

// findHealthCause returns what a host in hostChecking waits for before it is probed, or "".
func (s *Scheduler) findHealthCause(member *Member) string {
	h, healthPeriod := member.host, time.Duration(member.wave.patch.HealthPeriodNs)
	switch {
	case !h.IsConnected():
		return "waiting for the host to reconnect"
	case h.GetPermit().IsSecondReboot:
		return h.DescribeSecondReboot()
	case h.GetPermit().IsRebootPending:
		return "waiting for the host to reboot"
	case h.Unapproved != nil:
		return "waiting for the host's approval: " + h.DescribeUnapproved()
	case s.clock.Now().Sub(h.GetConnectTime()) < healthPeriod || s.clock.Now().Sub(member.checkStart) < healthPeriod:
		return "waiting for the host to stay connected for the health period"
	case !s.environment.IsWarm():
		// The wave must not end as a success before the other hosts could report a loss.
		return "waiting for the other nodes to report to the leader"
	case member.wave.patch.unresponsiveHost != nil:
		// The wave must not end as a success before that host's VMs are accounted for.
		return member.wave.patch.describeUnresponsiveHost()
	}
	return h.DescribeAbsentNode()
}

// advanceHealthCheck returns a healthy host to service, or fails one that cannot run the VMs that it ran before.
func (s *Scheduler) advanceHealthCheck(member *Member) {
	h, probe := member.host, &member.probe
	if s.findHealthCause(member) != "" {
		return
	}
	if probe.connectionCount != h.GetConnectionCount() {
		// A machine without an agent cannot answer CheckHealth.
		*probe = healthProbe{connectionCount: h.GetConnectionCount(), hasPassed: h.IsAgentless()}
	}
	if s.hasLostItsMemory(member) {
		*probe = healthProbe{failureCount: maxProbeFailureCount, failure: fmt.Sprintf("the host has %d MiB of memory, less than any of its former VMs needs", h.MemoryBytes>>20)}
	}
	switch {
	case probe.hasPassed:
		s.returnToService(member)
	case probe.failureCount >= maxProbeFailureCount:
		reason := "the health check failed: " + probe.failure
		s.cordonSuspect(member.wave, h, reason)
		s.failWaveHost(member, reason)
	case probe.commandID == 0 && s.clock.IsDeadlineReached(probe.retryTime):
		s.sendHealthCheck(member)
	}
}

// sendHealthCheck names only a disk that has a quorum, so that a store outage fails no host.
func (s *Scheduler) sendHealthCheck(member *Member) {
	probe, check := &member.probe, s.buildHealthCheck(member)
	var hasDisks bool
	check.Segments, hasDisks = s.environment.SignSampleDisk(member.stored.SampleVmIds)
	if probe.lacksSampleDisk = hasDisks && len(check.Segments) == 0; probe.lacksSampleDisk {
		probe.retryTime = s.clock.Now().Add(probeRetryDelay)
		return
	}
	probe.commandID = s.environment.NewCommandID()
	member.host.Send(&nodepb.HostCommand{CommandId: probe.commandID, Body: &nodepb.HostCommand_CheckHealth{CheckHealth: check}})
}

// hasLostItsMemory reports whether the host had VMs, and now has less memory than each of them needs.
func (s *Scheduler) hasLostItsMemory(member *Member) (hasLost bool) {
	// A VM may have grown since it left.
	if slices.ContainsFunc(member.stored.SampleSpecs, func(spec *apiv1.VmSpec) bool {
		return spec.MemoryBytes != 0 && spec.MemoryBytes <= member.host.MemoryBytes
	}) {
		return false
	}
	for _, id := range slices.Concat(member.stored.SampleVmIds, member.stored.FallbackVmIds) {
		if v := s.environment.GetVM(id); v != nil {
			if hasLost = v.Spec.MemoryBytes > member.host.MemoryBytes; !hasLost {
				return false
			}
		}
	}
	return hasLost
}

func (s *Scheduler) buildHealthCheck(member *Member) *nodepb.CheckHealth {
	check := &nodepb.CheckHealth{PreviousNetworks: member.stored.PreviousNetworks, Specs: member.stored.SampleSpecs}
	for _, id := range member.stored.SampleVmIds {
		// Release 1396873 stored only the ids.
		if v := s.environment.GetVM(id); v != nil && len(member.stored.SampleSpecs) == 0 {
			check.Specs = append(check.Specs, v.Spec)
		}
	}
	return check
}

// OnHostReply gets a reply that belongs to no VM's call.
func (s *Scheduler) OnHostReply(h *Host, reply *nodepb.CommandReply) {
	member := h.member
	if member == nil || member.Phase != hostChecking || reply.CommandId == 0 || reply.CommandId != member.probe.commandID {
		return
	}
	probe := &member.probe
	probe.commandID, probe.hasPassed = 0, reply.Error == ""
	probe.isShutdownScheduled, probe.retryTime = reply.IsShutdownScheduled, s.clock.Now().Add(probeRetryDelay)
	if !probe.hasPassed && !probe.isShutdownScheduled {
		probe.failureCount++
		probe.failure = text.TruncateReason(reply.Error)
	}
	s.advanceHealthCheck(member)
	s.writes.Flush()
}
