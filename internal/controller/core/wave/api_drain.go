package wave

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/text"
	"drainless/internal/controller/record"
)

const (
	defaultConcurrency = 16
	maxConcurrency     = 100_000
	maxBlockerCount    = 20
)

// ListOpenDrains returns the drains that have not ended.
func (service Service) ListOpenDrains() []*apiv1.Drain {
	s := service.scheduler
	var drains []*apiv1.Drain
	for _, w := range s.waves.Values() {
		if w.EndUnixNs == 0 {
			drains = append(drains, s.buildDrainView(w))
		}
	}
	return drains
}

// DrainHosts implements the operator API.
func (service Service) DrainHosts(request *apiv1.DrainHostsRequest) (query apicall.Query[*apiv1.Drain], err error) {
	s := service.scheduler
	if err := cmp.Or(apicall.ValidateOptions(request.Options), s.CheckThrottleOption(request.Options)); err != nil {
		return query, err
	}
	if request.Concurrency > maxConcurrency {
		return query, apicall.NewInvalidError("concurrency is %d, expected at most %d", request.Concurrency, maxConcurrency)
	}
	waveID := cmp.Or(request.RequestId, s.environment.NewID())
	selectHosts := func() ([]*Host, error) {
		hosts, err := unwrapHosts(s.machines.FindHosts(request.Names))
		return hosts, cmp.Or(err, s.checkHostOptions(hosts, request.Options))
	}
	err = apicall.ApplyToEach(s.requests, waveID, selectHosts, func(h *Host, hostCount int) {
		w := s.getWave(waveID)
		if w == nil {
			s.evictWaves(false)
			w = s.addWave(&record.Wave{Drain: &apiv1.Drain{
				Id: waveID, Options: request.Options, Concurrency: cmp.Or(request.Concurrency, defaultConcurrency),
				Synchronized: request.Synchronized, StartUnixNs: s.clock.Now().UnixNano(), HostCount: uint32(hostCount),
			}})
		}
		s.skipWaveHost(h, "an operator drained the host")
		h.Cordon()
		s.setWave(h, w)
	})
	if err != nil {
		return query, err
	}
	return service.GetDrain(&apiv1.GetDrainRequest{Id: waveID})
}

// GetDrain implements the operator API. The caller applies the timeout.
func (service Service) GetDrain(request *apiv1.GetDrainRequest) (query apicall.Query[*apiv1.Drain], err error) {
	s := service.scheduler
	w := s.getWave(request.Id)
	if w == nil {
		return query, status.Errorf(codes.NotFound, "drain %s does not exist", text.FormatID(request.Id))
	}
	return apicall.Query[*apiv1.Drain]{Topics: []apicall.Topic{{WaveID: w.Id}}, Poll: func() (*apiv1.Drain, bool, error) {
		return s.buildDrainView(w), request.TimeoutNs <= 0 || w.EndUnixNs != 0, nil
	}}, nil
}

func (s *Scheduler) buildDrainView(w *Wave) *apiv1.Drain {
	view := proto.CloneOf(w.Drain)
	view.RemainingHostCount, view.OpenCount = uint32(w.hosts.Len()), uint32(w.getOpenCount())
	// A retried request that was applied in part may have counted a host twice.
	view.EmptiedHostCount = min(view.EmptiedHostCount, view.HostCount-view.RemainingHostCount)
	if view.LostVmCount = w.stored.LostVmCount; w.patch == nil {
		view.LostVms = slices.Clone(w.stored.LostVms)
	}
	view.NeedsOperator = w.patch == nil && w.hosts.Len() > 0
	for _, h := range w.hosts.Values() {
		view.RemainingVmCount += uint32(len(h.vms))
		if len(view.Blockers) >= maxBlockerCount && !view.NeedsOperator {
			continue
		}
		blockers := s.listBlockers(h)
		view.Blockers = append(view.Blockers, blockers...)
		view.NeedsOperator = view.NeedsOperator && len(blockers) == max(len(h.vms), 1) &&
			!slices.ContainsFunc(blockers, func(blocker *apiv1.DrainBlocker) bool { return !blocker.NeedsOperator })
	}
	view.Blockers = view.Blockers[:min(len(view.Blockers), maxBlockerCount)]
	if w.patch == nil {
		view.Problems = view.ListProblems()
	}
	return view
}

// listBlockers returns what keeps a host of a drain or a wave from making progress now.
func (s *Scheduler) listBlockers(h *Host) []*apiv1.DrainBlocker {
	if member := h.member; member != nil && member.Phase != hostDraining && (!h.IsConnected() || !s.isSafetyWithdrawn(member)) {
		return s.listPatchBlockers(member)
	}
	if blocker := h.FindBlocker(); blocker != machine.None && blocker != machine.ReturningToService && blocker != machine.LacksReleaseMark && len(h.vms) == 0 {
		return []*apiv1.DrainBlocker{{Host: h.Name, Reason: h.DescribeBlocker(blocker), NeedsOperator: h.IsHookAbandoned() || h.member == nil && h.NeedsOperator(blocker)}}
	}
	var blockers []*apiv1.DrainBlocker
	for _, v := range h.vms {
		if a := v.GetAttempt(); v.isLimited && v.isAboutToMove() || a != nil && a.slot != slotNone {
			continue
		}
		if reason := v.Explain(); reason != "" {
			needsOperator := v.GetAttempt() == nil && v.Stop == nil && s.getMoveFailures(v).GetIsPermanent()
			if names := s.listDisconnectingHosts(v); v.isUnplaced && len(names) > 0 {
				needsOperator, reason = true, "a VM has lost its network by its move to "+text.DescribeNames("host", names, len(names))+", and "+reason
			}
			blockers = append(blockers, &apiv1.DrainBlocker{Host: h.Name, VmName: v.Spec.Name, Reason: reason, NeedsOperator: needsOperator})
		}
	}
	return blockers
}

// listPatchBlockers is listBlockers for a host of a wave before or after its drain.
func (s *Scheduler) listPatchBlockers(member *Member) []*apiv1.DrainBlocker {
	switch h := member.host; {
	case member.Phase == hostQueued && member.candidate.Cause != nil && member.wave.patch.countOutOfService() == 0 && member.wave.getStageRoom() > 0:
		return []*apiv1.DrainBlocker{buildAdmissionBlocker(&member.candidate)}
	case member.Phase == hostPatching && h.IsHookAbandoned():
		return []*apiv1.DrainBlocker{{Host: h.Name, Reason: h.DescribeOpenHook(), NeedsOperator: true}}
	case member.Phase == hostChecking && h.IsConnected() && h.GetPermit().IsSecondReboot:
		return []*apiv1.DrainBlocker{{Host: h.Name, Reason: h.DescribeSecondReboot()}}
	case member.Phase == hostChecking && h.IsConnected() && h.Unapproved != nil:
		return []*apiv1.DrainBlocker{{Host: h.Name, Reason: h.DescribeUnapproved(), NeedsOperator: true}}
	case member.Phase == hostChecking && h.IsConnected() && h.DescribeAbsentNode() != "":
		return []*apiv1.DrainBlocker{{Host: h.Name, Reason: h.DescribeAbsentNode()}}
	}
	return nil
}
