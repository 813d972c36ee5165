package wave

import (
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
)

// Environment is the rest of the controller, as far as it concerns no single host or VM.
type Environment interface {
	// IsWarm reports whether nearly all nodes have reported, and IsSchedulingEnabled whether enough hosts have.
	IsWarm() bool
	IsSchedulingEnabled() bool
	MayHaveDeferredHellos() bool
	AreAllHostsConnected() bool

	// GetVM and GetHost return nil for an object that does not exist.
	GetVM(id uint64) *VM
	GetHost(name string) *Host
	// ScanHosts yields the hosts that are not removed, ordered by name.
	ScanHosts(yield func(*Host) bool)
	// CountHosts includes the removed ones.
	CountHosts() int
	// ScanLatestAttempts yields the attempts that are not archived, newest first.
	ScanLatestAttempts(yield func(*Attempt) bool)

	// SignSampleDisk returns the configurations of a disk that has a quorum, preferably one of vmIDs, or nil.
	SignSampleDisk(vmIDs []uint64) (configurations [][]byte, hasDisks bool)
	// RequestCancellation ends an open attempt unless its source has released the VM.
	RequestCancellation(a *Attempt)
	// ReleaseBarrier tells the sources of attempts when to pause.
	ReleaseBarrier(attempts []*Attempt, pauseUnixNs int64)

	NewID() uint64
	NewCommandID() uint64
	IsFeatureEnabled(f feature.Feature) bool
	Notify(topic apicall.Topic)
}

// Node is the connection to one host.
type Node interface {
	// GetReports is keyed by VM id, and is empty while the host is disconnected.
	GetReports() map[uint64]*nodepb.CopyReport
	// GetUnfencedVMName names a VM that has left the host and whose disks no other host holds, or returns "".
	GetUnfencedVMName() string
	// DescribeUnknownCopies has one entry for each VM on the host that has no record.
	DescribeUnknownCopies() []string
	ListNetworkStatuses() []*apiv1.NetworkStatus
	Send(command *nodepb.HostCommand)
}

// VMControl is the lifecycle of one VM.
type VMControl interface {
	// GetOwnerHost, GetShownHost, GetOwnerReport and GetAttempt return nil if there is none.
	GetOwnerHost() *Host
	GetShownHost() *Host
	GetOwnerReport() *nodepb.CopyReport
	GetAttempt() *Attempt
	// GetState follows from the records. GetShownState also has the condition of a running guest.
	GetState() apiv1.VmState
	GetShownState() apiv1.VmState
	// GetStallReason is empty unless the VM is shown as stalled or crashed.
	GetStallReason() string
	// GetRetryTime returns the end of the VM's backoff.
	GetRetryTime() time.Time
	IsDeleted() bool
	// ExceedsSurveyLimit reports whether a move would start a survey while too many are open.
	ExceedsSurveyLimit() bool
	// ListCopyHosts returns the hosts that report a copy of the VM. They cannot take another.
	ListCopyHosts() []string
	// Explain says what keeps the VM from running or moving.
	Explain() string

	SetRetryTime(retryTime time.Time)
	SetWait(wait lifecycle.Wait)
	SetFailureReason(reason string)
	ResetFailedAttempts()
	// WaitForGrant reports whether a move must wait, and then queues the VM again later.
	WaitForGrant() bool
	StartAttempt(destination *Host, migration *apiv1.Migration)
	// Queue has the VM reconciled, and QueueAt does so no later than deadline.
	Queue()
	QueueAt(deadline time.Time)
	// QueueSoon is Queue for a loop over the fleet. The VM may have to wait for a later step.
	QueueSoon()
}
