// Package control is the interface between a host agent and a stand-in guest
// process: the descriptors that the guest inherits, the messages on its control
// socket, and the memory that the two share besides guest memory.
package control

import (
	"encoding/binary"
	"fmt"
)

// The descriptors that a guest inherits, after standard input, from which it
// reads its configuration, and standard output and error.
const (
	// ListenerDescriptor is the listening SOCK_SEQPACKET control socket.
	ListenerDescriptor = 3
	// LockDescriptor is the lock file; see AcquireLock.
	LockDescriptor = 4
)

// Command is the operation of a Request. Every command is idempotent.
type Command uint8

// The commands.
const (
	// Attach is answered with the descriptors named by the Attached constants.
	Attach Command = iota + 1
	// WaitReady is answered when every disk is connected, or one has failed to.
	WaitReady
	// Resume is answered after the first step.
	Resume
	// StopCPU stops the vCPU and leaves the queues running.
	StopCPU
	// Pause is answered when the vCPU and every queue have stopped. Its Argument is
	// zero or DevicesSuspended.
	Pause
	// SetThrottle stops the vCPU for Argument millionths of the time.
	SetThrottle
	GetStatus
	StartWorkload
	FinishWorkload
	// Shutdown is answered at once. The guest exits when nothing is pending.
	Shutdown
)

// FullThrottle is the exclusive upper bound of SetThrottle's argument.
const FullThrottle = 1_000_000

// Indexes of the descriptors in the reply to Attach.
const (
	AttachedMemory = iota
	AttachedSharedRegion
	AttachedProcess
	AttachedCount
)

// Result is the outcome of a command.
type Result uint8

// The results.
const (
	ResultOK Result = iota
	// ResultPaused refuses a command that would modify a paused guest's memory.
	ResultPaused
	// ResultFailed is explained by Reply.Reason.
	ResultFailed
)

// Phase is the stage of the workload.
type Phase uint8

// The phases, in order. A boot may skip some.
const (
	// PhaseUnloaded is an incoming guest that has not been resumed.
	PhaseUnloaded Phase = iota
	PhasePrefilling
	PhaseWaiting
	PhaseRunning
	// PhaseDraining waits for the pending requests.
	PhaseDraining
	PhaseReadingBack
	PhaseVerifyingMemory
	PhaseFinished
)

// DevicesSuspended tells Pause that the agent has suspended the devices, so the
// guest need not stop them. A guest that stops them anyway is correct too.
const DevicesSuspended = 1

// Request is a message to the guest.
type Request struct {
	Command Command
	// Sequence is repeated in the reply, so that the agent can discard the
	// replies to calls that it has cancelled.
	Sequence uint32
	Argument uint32
}

// Status is the progress of the guest's current boot.
type Status struct {
	Phase          Phase
	StepCount      uint64
	SubmittedCount uint64
	CompletedCount uint64
	// ErrorCount counts failed requests, unexpected used-ring entries and
	// memory mismatches.
	ErrorCount uint64
}

// Reply is a message from the guest.
type Reply struct {
	Result   Result
	Sequence uint32
	Status   Status
	Reason   string
}

const (
	protocolVersion = 1
	requestBytes    = 10
	minReplyBytes   = 39
	// MaxMessageBytes bounds a message. A longer Reason is truncated.
	MaxMessageBytes = 512
)

var byteOrder = binary.LittleEndian

// Append appends the encoded request to message.
func (r Request) Append(message []byte) []byte {
	message = append(message, protocolVersion, byte(r.Command))
	return byteOrder.AppendUint32(byteOrder.AppendUint32(message, r.Sequence), r.Argument)
}

// ParseRequest decodes one message.
func ParseRequest(message []byte) (Request, error) {
	if err := checkEnvelope(message, requestBytes, requestBytes); err != nil {
		return Request{}, err
	}
	request := Request{
		Command:  Command(message[1]),
		Sequence: byteOrder.Uint32(message[2:]),
		Argument: byteOrder.Uint32(message[6:]),
	}
	switch {
	case request.Command < Attach || request.Command > Shutdown:
		return Request{}, fmt.Errorf("control request has unknown command %d", request.Command)
	case request.Argument >= FullThrottle:
		return Request{}, fmt.Errorf("control request has argument %d, expected less than %d", request.Argument, FullThrottle)
	}
	return request, nil
}

// Append appends the encoded reply to message.
func (r Reply) Append(message []byte) []byte {
	message = append(message, protocolVersion, byte(r.Result), byte(r.Status.Phase))
	message = byteOrder.AppendUint32(message, r.Sequence)
	for _, count := range [...]uint64{r.Status.StepCount, r.Status.SubmittedCount, r.Status.CompletedCount, r.Status.ErrorCount} {
		message = byteOrder.AppendUint64(message, count)
	}
	return append(message, r.Reason[:min(len(r.Reason), MaxMessageBytes-minReplyBytes)]...)
}

// ParseReply decodes one message.
func ParseReply(message []byte) (Reply, error) {
	if err := checkEnvelope(message, minReplyBytes, MaxMessageBytes); err != nil {
		return Reply{}, err
	}
	reply := Reply{
		Result:   Result(message[1]),
		Sequence: byteOrder.Uint32(message[3:]),
		Status: Status{
			Phase:          Phase(message[2]),
			StepCount:      byteOrder.Uint64(message[7:]),
			SubmittedCount: byteOrder.Uint64(message[15:]),
			CompletedCount: byteOrder.Uint64(message[23:]),
			ErrorCount:     byteOrder.Uint64(message[31:]),
		},
		Reason: string(message[minReplyBytes:]),
	}
	if reply.Result > ResultFailed || reply.Status.Phase > PhaseFinished {
		return Reply{}, fmt.Errorf("control reply has unknown result %d or phase %d", reply.Result, reply.Status.Phase)
	}
	return reply, nil
}

func checkEnvelope(message []byte, minBytes, maxBytes int) error {
	switch {
	case len(message) > 0 && message[0] != protocolVersion:
		return fmt.Errorf("control message has version %d, expected %d", message[0], protocolVersion)
	case len(message) < minBytes || len(message) > maxBytes:
		return fmt.Errorf("control message has %d bytes, expected %d to %d", len(message), minBytes, maxBytes)
	}
	return nil
}
