package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/lifecycle"
	"drainless/internal/agent/task"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

// vm is the handoff.Environment and the task.Scheduler of one VM. A callback holds
// the mutex, and work is a goroutine without it.
type vm struct {
	agent *agent
	id    uint64
	host  lifecycle.Host

	mutex   sync.Mutex
	records recordLog
	session *controlSession
	// nextStep is the first blocking step of the exchange that the current holder of
	// the mutex has requested.
	nextStep func()
	// isDiscarded is set once v is no longer in agent.vms.
	isDiscarded bool
	// withheldResult is that of a completed attempt whose frames are still forwarded, or nil.
	withheldResult *apiv1.AttemptResult
	// countedAttemptID is the latest attempt whose result has its frame counts.
	countedAttemptID uint64
	observations     observations
	// endState is what the controller has not acknowledged of the copy that has ended here, or nil.
	endState *nodepb.CopyReport
}

// newVM is called with agent.mutex held.
func newVM(a *agent, id uint64) *vm {
	v := &vm{agent: a, id: id, session: a.session}
	v.records.path = a.runtime.getRecordPath(id)
	v.host = lifecycle.Host{
		Config:    a.machineConfig,
		Machine:   handoff.NewMachine(a.machineConfig, v, id),
		Scheduler: v,
		Driver:    a.driver,
		Dial:      a.endpoint.Dial,
		Priority:  &a.priority,
		Verifier:  a.config.Credentials.GrantVerifier(),
		Logger:    a.logger.With("vm_id", formatID(id)),

		WaitForFrames:   a.waitForFrames,
		DiskClock:       a.heartbeat,
		BufferAccount:   a.bufferBudget.NewAccount(),
		OnQEMUMachine:   v.recordQEMUMachine,
		OnUEFIVariables: v.recordUEFIVariables,
		OnExitingVMM:    v.countExitingVMM,
		OnEnded:         v.saveEndState,
		OnDiskImpact:    v.recordDiskImpact,
	}
	if record := a.floors.findRecord(id); record != nil {
		v.host.Machine.Restore(record, nil)
	}
	return v
}

// vmHandle names a VM that need not be known here. It implements migration.VM.
type vmHandle struct {
	agent *agent
	id    uint64
}

func (h vmHandle) Update(change func(*handoff.Machine)) { startStep(h.applyChange(change)) }

func (h vmHandle) UpdateAndContinue(change func(*handoff.Machine)) { runStep(h.applyChange(change)) }

// applyChange keeps the state of a VM only if it has a record, so that messages
// about unknown VMs cost no memory.
func (h vmHandle) applyChange(change func(*handoff.Machine)) (step func()) {
	for isApplied := false; !isApplied; {
		v := h.agent.findOrCreateVM(h.id)
		step = v.applyCallback(func() {
			if isApplied = !v.isDiscarded; !isApplied {
				return
			}
			if change(v.host.Machine); !v.records.exists() {
				v.discard()
			}
		})
	}
	return step
}

func (v *vm) discard() {
	v.isDiscarded = true
	v.agent.removeVM(v.id)
}

// update runs change as a callback.
func (v *vm) update(change func(*handoff.Machine)) { v.RunCallback(func() { change(v.host.Machine) }) }

// applyCallback runs callback with the mutex, and returns the step that it has added, if any.
func (v *vm) applyCallback(callback func()) (step func()) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	callback()
	if err := v.records.releaseIfIdle(); err != nil {
		v.host.Logger.Warn("could not release the space of the VM's record", "error", err)
	}
	step, v.nextStep = v.nextStep, nil
	return step
}

func startStep(step func()) {
	if step != nil {
		go step()
	}
}

func runStep(step func()) {
	if step != nil {
		step()
	}
}

// addStep runs step, which may be nil, once the mutex is released.
func (v *vm) addStep(step func()) {
	if v.nextStep == nil {
		v.nextStep = step
	} else {
		startStep(step)
	}
}

// Now implements handoff.Environment and task.Scheduler.
func (v *vm) Now() time.Time { return time.Now() }

// Schedule implements handoff.Environment and task.Scheduler.
func (v *vm) Schedule(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { runStep(v.applyCallback(callback)) })
}

// RunCallback implements task.Scheduler.
func (v *vm) RunCallback(callback func()) { startStep(v.applyCallback(callback)) }

// StartWork implements task.Scheduler.
func (v *vm) StartWork(work func() error, done func(error)) { go v.runWork(work, done) }

// ContinueWork implements task.Scheduler.
func (v *vm) ContinueWork(work func() error, done func(error)) {
	v.addStep(func() { v.runWork(work, done) })
}

func (v *vm) runWork(work func() error, done func(error)) {
	err := work()
	runStep(v.applyCallback(func() { done(err) }))
}

// WaitForSignal implements task.Scheduler.
func (v *vm) WaitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	var expired <-chan time.Time
	if timeout != task.NoTimeout {
		expired = time.After(timeout)
	}
	select {
	case <-signal:
		return true
	case <-expired:
	case <-ctx.Done():
	}
	return false
}

// ReserveRecord implements handoff.Environment.
func (v *vm) ReserveRecord(record *handoff.Record, spareBytes int) error {
	return v.records.reserve(record, spareBytes)
}

// SaveRecord implements handoff.Environment. It needs no new resource, so it fails
// only if something else has removed the files. Acting on an unsaved state could
// run a VM twice, whereas a crash is a case that the next agent handles.
func (v *vm) SaveRecord(record *handoff.Record) {
	if err := v.records.save(record); err != nil {
		panic(fmt.Sprintf("save the record of VM %016x: %v", v.id, err))
	}
}

// Send implements handoff.Environment.
func (v *vm) Send(peer *handoff.Peer, message *handoff.Message) {
	v.addStep(v.agent.endpoint.Send(peer, message))
}

// CreateCopy implements handoff.Environment.
func (v *vm) CreateCopy(assignment *nodepb.Assignment, prepare *handoff.Message, done func(error)) handoff.Copy {
	if v.endState != nil {
		v.removeEndState() // A later grant shows that the controller has the end.
	}
	return lifecycle.Launch(&v.host, v.agent.newDirectory(v.id, assignment.GrantNumber, v.host.Logger), assignment, prepare, done)
}

// ReportCopy implements handoff.Environment.
func (v *vm) ReportCopy(report *nodepb.CopyReport) {
	if v.isReportWithheld(report) {
		return
	}
	v.observations.addToReport(report)
	v.addDisksToReport(report)
	v.addUnwatchedNICsToReport(report)
	v.addEndStateToReport(report)
	if report.IsHeld {
		v.agent.descriptors.shrinkReservation(v.agent.runtime.getCopyPath(v.id, report.GrantNumber))
	}
	v.session.enqueue(&nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: report}})
}

// ReportResult implements handoff.Environment.
func (v *vm) ReportResult(result *apiv1.AttemptResult) {
	if v.withholdResult(result) {
		return
	}
	v.session.enqueue(&nodepb.HostMessage{Body: &nodepb.HostMessage_Result{Result: result}})
	go func() {
		v.agent.priority.WaitForPauses()
		v.host.Logger.Info("attempt ended", "migration_id", formatID(result.AttemptId), "destination", result.Destination,
			"outcome", result.Outcome.String(), "reason", result.Reason, "pause", time.Duration(result.Metrics.GetPauseNs()))
	}()
}

func (v *vm) restore(record *handoff.Record) (err error) {
	v.update(func(machine *handoff.Machine) {
		if v.isDiscarded {
			err = errors.New("the VM's state was discarded meanwhile")
			return
		}
		if err = v.records.restore(record); err != nil {
			return
		}
		v.loadEndState()
		var adopted handoff.Copy
		if record.IsAdoptable() {
			adopted = lifecycle.Adopt(&v.host, v.agent.newDirectory(v.id, record.GrantNumber, v.host.Logger), record)
		}
		machine.Restore(record, adopted)
	})
	return err
}
