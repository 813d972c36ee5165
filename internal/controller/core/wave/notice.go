package wave

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/text"
)

const (
	defaultNoticeDelay = 2 * time.Minute
	// noticeCheckInterval bounds how long a notice outlives its wave, and so keeps its group's budget.
	noticeCheckInterval = time.Second
	maxNoticeTimeout    = time.Hour
	// runnerTimeout is how long a notice runner counts as alive after its last call.
	runnerTimeout = 10 * time.Second
)

// notice announces a VM's move in a wave. It is not stored, so a new leader repeats it.
type notice struct {
	id   uint64
	vm   *VM
	wave *Wave
	// ownerAttemptID is that of the copy that is to move.
	ownerAttemptID uint64
	// startTime is zero until a runner has reported its hook.
	startTime  time.Time
	isFinished bool
}

func (s *Scheduler) completeNoticePolicy(policy *apiv1.WavePolicy) error {
	if !policy.SendsNotices {
		if policy.NoticePeriodNs != 0 || policy.NoticeTimeoutNs != 0 {
			return apicall.NewInvalidError("notice_period_ns and notice_timeout_ns need sends_notices")
		}
		return nil
	}
	policy.NoticeTimeoutNs = cmp.Or(policy.NoticeTimeoutNs, min(policy.NoticePeriodNs+int64(defaultNoticeDelay), int64(maxNoticeTimeout)))
	if policy.NoticePeriodNs < 0 || policy.NoticeTimeoutNs < policy.NoticePeriodNs || policy.NoticeTimeoutNs > int64(maxNoticeTimeout) {
		return apicall.NewInvalidError("the notice period is %s and its timeout %s, expected 0 <= period <= timeout <= %s",
			time.Duration(policy.NoticePeriodNs), time.Duration(policy.NoticeTimeoutNs), maxNoticeTimeout)
	}
	return nil
}

// waitForNotice reports whether the VM must not move yet, and then queues it again later. It is the last
// wait before an attempt, apart from those for slots, so that no notice announces a move that cannot follow.
func (s *Scheduler) waitForNotice(v *VM, w *Wave) bool {
	if w.patch == nil || !w.patch.SendsNotices {
		return false
	}
	if v.notice == nil {
		v.notice = &notice{id: s.environment.NewID(), vm: v, wave: w, ownerAttemptID: v.Owner.AttemptId}
		w.openNotices.Set(v.notice.id, v.notice)
		v.QueueAt(s.clock.Now().Add(noticeCheckInterval))
	}
	n := v.notice
	if runnerDeadline := w.exchangeTime.Add(runnerTimeout); n.startTime.IsZero() && !s.clock.IsDeadlineReached(runnerDeadline) {
		// The runner may still have the hook of a peer's withdrawn notice.
		v.isLimited = true
		v.SetWait(lifecycle.NewWait(lifecycle.WaitForNotice, "its notice hook has not started yet"))
		v.QueueAt(runnerDeadline)
		return true
	} else if n.startTime.IsZero() {
		v.SetWait(lifecycle.NewWait(lifecycle.WaitForNotice, fmt.Sprintf("no runner has taken its notice; `wave resume %s --notice-hook` starts one", text.FormatID(w.Id))))
		return true
	}
	endTime := n.startTime.Add(time.Duration(w.patch.NoticeTimeoutNs))
	if n.isFinished {
		endTime = n.startTime.Add(time.Duration(w.patch.NoticePeriodNs))
	}
	if s.clock.IsDeadlineReached(endTime) {
		w.openNotices.Delete(n.id)
		return false
	}
	v.isLimited = true
	v.SetWait(lifecycle.NewWait(lifecycle.WaitForNotice, "its notice lasts until "+endTime.UTC().Format(time.RFC3339)+" at most"))
	v.QueueAt(endTime)
	return true
}

// updateNotice withdraws a notice whose move has happened, or is not going to.
func (s *Scheduler) updateNotice(v *VM) {
	n := v.notice
	if n == nil {
		return
	}
	isCurrent := !v.IsDeleted() && v.IsActive && v.Owner.AttemptId == n.ownerAttemptID && n.wave.isRunning() && n.wave.EndUnixNs == 0
	switch {
	case isCurrent && (v.GetAttempt() != nil || s.GetDrainingWave(v) == n.wave):
	case isCurrent && n.wave.patch.finalProofVM == v:
		// The VM's host is not in the wave, whose end therefore does not queue the VM.
		v.QueueAt(s.clock.Now().Add(noticeCheckInterval))
	default:
		v.withdrawNotice()
	}
}

func (v *VM) withdrawNotice() {
	v.notice.wave.openNotices.Delete(v.notice.id)
	v.notice = nil
}

// ExchangeWaveNotices implements the operator API.
func (service Service) ExchangeWaveNotices(request *apiv1.ExchangeWaveNoticesRequest) (*apiv1.ExchangeWaveNoticesResponse, error) {
	s := service.scheduler
	w, err := s.findPatchWave(request.Id)
	if err != nil {
		return nil, err
	}
	if !w.patch.SendsNotices {
		return nil, apicall.NewStateError("wave %s was started without notices", text.FormatID(w.Id))
	}
	w.exchangeTime = s.clock.Now()
	for index, id := range slices.Concat(request.RunningIds, request.FinishedIds) {
		n, _ := w.openNotices.Get(id)
		isFinished := index >= len(request.RunningIds)
		if n == nil || !n.startTime.IsZero() && !isFinished {
			continue
		}
		if n.startTime, n.isFinished = cmp.Or(n.startTime, s.clock.Now()), isFinished; isFinished {
			w.openNotices.Delete(id)
		}
		n.vm.Queue()
	}
	runningIDs, response := slices.Sorted(slices.Values(request.RunningIds)), &apiv1.ExchangeWaveNoticesResponse{}
	w.openNotices.Scan(func(id uint64, n *notice) bool {
		hasRoom := len(response.Notices) < int(min(request.MaxCount, apiv1.MaxPageSize))
		if _, isRunning := slices.BinarySearch(runningIDs, id); hasRoom && !isRunning && w.isRunning() {
			response.Notices = append(response.Notices, &apiv1.WaveNotice{Id: id, VmName: n.vm.Spec.Name, Host: n.vm.Owner.Host, Group: n.vm.Spec.Group, Labels: n.vm.Labels})
		}
		return hasRoom
	})
	return response, nil
}
