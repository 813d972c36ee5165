package agent

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
)

// vm serializes the Machine of one VM, and is its handoff.Environment. Whatever
// can block runs in a goroutine without the mutex.
type vm struct {
	agent  *agent
	id     uint64
	logger *slog.Logger

	mutex   sync.Mutex
	machine *handoff.Machine
	records recordLog
	session *controlSession
	// stream is the connection of the latest attempt, outgoing or incoming.
	stream *stream
	// nextStep is the first blocking step of the exchange that the current holder of
	// the mutex has requested.
	nextStep func()
	// finalStoreStates is set while the Machine handles the end of a copy.
	finalStoreStates [][]byte
}

// newVM is called with agent.mutex held.
func newVM(a *agent, id uint64) *vm {
	v := &vm{agent: a, id: id, logger: a.logger.With("vm_id", formatID(id)), session: a.session}
	v.records.path = a.runtime.getRecordPath(id)
	v.machine = handoff.NewMachine(a.machineConfig, v, id)
	return v
}

// update runs change with exclusive access to the VM.
func (v *vm) update(change func(*handoff.Machine)) {
	if step := v.applyChange(change); step != nil {
		go step()
	}
}

// updateAndContinue is update for a goroutine that can block. It runs the next
// step itself, which saves the pause a wake-up for each step.
func (v *vm) updateAndContinue(change func(*handoff.Machine)) {
	if step := v.applyChange(change); step != nil {
		step()
	}
}

func (v *vm) applyChange(change func(*handoff.Machine)) (step func()) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	change(v.machine)
	step, v.nextStep = v.nextStep, nil
	return step
}

// addStep runs step once the mutex is released.
func (v *vm) addStep(step func()) {
	if v.nextStep == nil {
		v.nextStep = step
	} else {
		go step()
	}
}

// runCallback runs a callback of the Machine.
func (v *vm) runCallback(callback func()) { v.update(func(*handoff.Machine) { callback() }) }

// runWork is called without the mutex. It runs work, and then done with the mutex.
func (v *vm) runWork(work func() error, done func(error)) {
	err := work()
	// Once the agent is exiting, an error says nothing about the guest.
	if v.agent.ctx.Err() == nil {
		v.updateAndContinue(func(*handoff.Machine) { done(err) })
	}
}

// getCopy returns the current copy, or nil.
func (v *vm) getCopy() (current *vmCopy) {
	v.update(func(machine *handoff.Machine) { current, _ = machine.GetCopy().(*vmCopy) })
	return current
}

func (v *vm) restore(record *handoff.Record) (err error) {
	v.update(func(machine *handoff.Machine) {
		var adopted handoff.Copy
		if record.IsAdoptable() {
			adopted, err = adoptCopy(v, record)
		}
		if err == nil {
			machine.Restore(record, adopted)
		}
	})
	return err
}

// SaveRecord implements handoff.Environment. Acting on an unsaved state could
// run a VM twice, whereas a crash is a case that the next agent handles.
func (v *vm) SaveRecord(record *handoff.Record) {
	err := v.records.save(record)
	// A result is followed by its acknowledgement, which comes after the host's other pauses.
	if err == nil && record.State == nodepb.CopyState_COPY_STATE_UNSPECIFIED && len(record.Results) == 0 {
		err = v.records.close()
	}
	if err != nil {
		panic(fmt.Sprintf("save the record of VM %016x: %v", v.id, err))
	}
}

// Send implements handoff.Environment. A message that has to be repeated takes a
// new connection, because the attempt's own may be stuck in retransmission.
func (v *vm) Send(peer *handoff.Peer, message *handoff.Message) {
	if s := v.stream; s != nil && s.attemptID == message.AttemptId && s.claimKind(message.Kind) {
		v.addStep(func() { _ = s.sendMessage(message) }) // A failure closes the stream, and the Machine retries.
		return
	}
	go v.agent.sendOnNewStream(peer, message)
}

// Now implements handoff.Environment.
func (v *vm) Now() time.Time { return time.Now() }

// Schedule implements handoff.Environment.
func (v *vm) Schedule(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { v.updateAndContinue(func(*handoff.Machine) { callback() }) })
}

// CreateCopy implements handoff.Environment.
func (v *vm) CreateCopy(assignment *nodepb.Assignment, isIncoming bool, done func(error)) handoff.Copy {
	created := newCopy(v, assignment)
	go v.runWork(func() error { return created.launch(isIncoming) }, done)
	return created
}

// ReportCopy implements handoff.Environment.
func (v *vm) ReportCopy(report *nodepb.CopyReport) {
	if report.HasEndedHere {
		report.StoreStates = v.finalStoreStates
	}
	v.session.enqueue(&nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: report}})
}

// ReportResult implements handoff.Environment.
func (v *vm) ReportResult(result *apiv1.AttemptResult) {
	v.session.enqueue(&nodepb.HostMessage{Body: &nodepb.HostMessage_Result{Result: result}})
	go func() {
		v.agent.priority.waitForPauses(v.agent.ctx)
		v.logger.Info("attempt ended", "migration_id", formatID(result.AttemptId), "destination", result.Destination,
			"outcome", result.Outcome.String(), "reason", result.Reason, "pause", time.Duration(result.Metrics.GetPauseNs()))
	}()
}
