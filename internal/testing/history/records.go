package history

import (
	"strconv"
	"time"
)

// Limits of the format.
const (
	MaxDiskCount     = 256
	MaxRequestBlocks = 1024
	MaxNameBytes     = 1024
)

// Clock relates the monotonic times of a file to those of other files.
type Clock struct {
	// Domain is equal in two files if their times come from the same clock.
	Domain uint64
	// WallOffset plus a record's time is the Unix time by that machine's wall
	// clock, which may be skewed.
	WallOffset time.Duration
}

// Disk is one disk of a VM.
type Disk struct {
	ID        uint64
	SizeBytes uint64
}

// GuestHeader identifies an incarnation: one copy of a VM on one host.
type GuestHeader struct {
	VMID        uint64
	VMName      string
	Host        string
	GrantNumber uint32
	// Disks are in the order that the DiskIndex fields refer to.
	Disks []Disk
	// Clock is filled in by NewGuestWriter if it is zero.
	Clock Clock
}

// Operation is the type of a guest request.
type Operation uint8

// The operations.
const (
	OperationRead Operation = iota + 1
	OperationWrite
	OperationFlush
)

func (o Operation) String() string {
	return getName(uint8(o), "read", "write", "flush")
}

// Values of a request's virtio-blk status byte. Any other is an I/O error.
const (
	StatusOK = 0
	// StatusUnset is what the guest stores before the submission. A used-ring
	// entry that leaves it there was not caused by this request.
	StatusUnset = 0xff
)

// Phase is the stage of a boot. A boot is in PhaseWorkload until it records
// another phase.
type Phase uint8

// The phases, of which a boot may skip any. Requests that are submitted in
// PhasePrefill and PhaseReadBack are checked, but are left out of the figures.
const (
	// PhasePrefill writes every block.
	PhasePrefill Phase = iota + 1
	// PhaseWorkload starts when arrivals start.
	PhaseWorkload
	// PhaseDrain starts when the guest is told to finish or to shut down. A
	// request that is still pending when the history ends is then missing.
	PhaseDrain
	// PhaseReadBack reads every written block. A boot that may not be the VM's
	// first does not know which those are, and reads the whole disk.
	PhaseReadBack
	// PhaseFinished is the orderly end of the boot's I/O: after the read-back
	// and the memory verification, or before a requested power-off.
	PhaseFinished
)

func (p Phase) String() string {
	return getName(uint8(p), "prefill", "workload", "drain", "read_back", "finished")
}

// getName returns the name of an enumeration value that counts from 1.
func getName(value uint8, names ...string) string {
	if value == 0 || int(value) > len(names) {
		return strconv.Itoa(int(value))
	}
	return names[value-1]
}

// Submission is a request that the guest is about to publish.
type Submission struct {
	ID        RequestID
	Operation Operation
	DiskIndex uint16
	Queue     uint16
	// FirstBlock and BlockCount are in units of BlockBytes, and zero for a flush.
	FirstBlock uint64
	BlockCount uint32
	// ScheduledTime is the open-loop arrival time, from which latency counts. In
	// a closed loop it is the time of the submission. If the request arrived on
	// another machine, the guest translates the time to the current clock.
	ScheduledTime time.Duration
}

// Completion is one used-ring entry.
type Completion struct {
	// ID is the request that was pending on Head, or zero if there was none.
	ID        RequestID
	DiskIndex uint16
	Queue     uint16
	// Head is the entry's descriptor index.
	Head uint32
	// Status is the request's status byte as found.
	Status uint8
	// Stamps has one element per block for a read with StatusOK, else none.
	Stamps []Stamp
}

// Kind is the type of a record. The values are part of the format.
type Kind uint8

// The kinds of record. Readers do not return the unexported ones.
const (
	kindGuestHeader Kind = iota + 1
	kindReplicaHeader
	kindEnd
	kindFailure
	KindResume
	KindPause
	KindSuspend
	KindStep
	KindPhase
	KindSubmission
	KindCompletion
	KindMemoryMismatch
	KindWrite
	KindFence
)

// GuestRecord is a decoded record of a guest file. Kind, Time and Step are
// always valid; each other field only for the kind named beside it.
type GuestRecord struct {
	Kind Kind
	Time time.Duration
	Step uint64

	PreviousGrantNumber uint32     // KindResume
	CarriedCount        uint32     // KindSuspend
	Phase               Phase      // KindPhase
	Submission          Submission // KindSubmission
	Completion          Completion // KindCompletion
	Address             uint64     // KindMemoryMismatch
}

// ReplicaHeader identifies one process of a store node.
type ReplicaHeader struct {
	Node  string
	Clock Clock
}

// Replica is the state of one replica of a segment at the time of a record.
// Epochs have the grant number in the high 32 bits and the start count in the
// low 32 bits.
type Replica struct {
	DiskID  uint64
	Segment uint32
	// ConfigVersion is the installed version of the segment's membership, and
	// JoinedVersion the version that added this member.
	ConfigVersion uint32
	JoinedVersion uint32
	// IsVoting is false while the replica's replies do not count for a quorum.
	IsVoting bool
	// Fence is the lowest epoch that the replica accepts.
	Fence uint64
}

// Write is a host's write request and the result of its epoch check.
type Write struct {
	Epoch      uint64
	Sequence   uint64
	FirstBlock uint64
	BlockCount uint32
	IsAccepted bool
}

// ReplicaRecord is a decoded record of a replica file.
type ReplicaRecord struct {
	// Kind is KindWrite or KindFence.
	Kind    Kind
	Time    time.Duration
	Replica Replica
	Write   Write // KindWrite
}
