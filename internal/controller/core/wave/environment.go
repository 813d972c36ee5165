package wave

import (
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
)

// Environment is the rest of the controller, as far as it concerns no single host or VM.
type Environment interface {
	// IsWarm reports whether nearly all nodes have reported, and IsSchedulingEnabled whether enough hosts have.
	IsWarm() bool
	IsSchedulingEnabled() bool
	MayHaveDeferredHellos() bool
	CountHosts() int
	AreAllHostsConnected() bool

	// GetVM and GetHost return nil for an object that does not exist.
	GetVM(id uint64) *VM
	GetHost(name string) *Host
	// ScanHosts yields the hosts that are not removed, ordered by name.
	ScanHosts(yield func(*Host) bool)
	// ScanRecentAttempts yields the resident attempts, the latest first.
	ScanRecentAttempts(yield func(*Attempt) bool)
	// FindMachines resolves the names of hosts, or those of store nodes and controllers that have no agent.
	FindMachines(names []string) ([]*Host, error)
	// CheckMachines refuses hosts that cannot be members of one wave.
	CheckMachines(hosts []*Host) error

	// SignSampleDisk returns the configurations of a disk with all of its replicas, preferably one of vmIDs, or nil.
	SignSampleDisk(vmIDs []uint64) [][]byte
	// IsWaitingForSurveys reports whether VMControl.WaitForSurveySlot has yet to queue w again.
	IsWaitingForSurveys(w *Wave) bool
	// ReleaseBarrier tells the sources of attempts when to pause.
	ReleaseBarrier(attempts []*Attempt, pauseUnixNs int64)
	// RequestCancellation ends an open attempt unless its source has released the VM.
	RequestCancellation(a *Attempt)
	// IsResident reports whether a still has its own record.
	IsResident(a *Attempt) bool

	// EndGroup emits the current atomic write and its commands.
	EndGroup()
	NewID() uint64
	NewCommandID() uint64
	// ApplyOnce runs mutate unless requestID was applied before, and returns the object id of its first run.
	ApplyOnce(requestID uint64, mutate func() (objectID uint64, err error)) (uint64, error)
	IsApplied(requestID uint64) bool
	CheckFeature(required feature.Feature, subject string) error
	Notify(topic apicall.Topic)
}

// Node is the connection to one host.
type Node interface {
	IsConnected() bool
	// IsAgentless is true for a machine that runs only a store node or a controller.
	IsAgentless() bool
	GetSession() writes.Session
	GetConnectTime() time.Time
	// GetDisconnectTime is zero if the host has not connected in this term.
	GetDisconnectTime() time.Time
	// GetUnreachableTime returns when a disconnected host starts to count as unreachable.
	GetUnreachableTime() time.Time
	// GetReport returns nil if the host reports nothing about the VM.
	GetReport(vmID uint64) *nodepb.CopyReport
	// DescribeUnknownCopies has one entry for each VM on the host that has no record.
	DescribeUnknownCopies() []string
	Supports(required feature.Feature) bool
	Send(command *nodepb.HostCommand)
	// Queue has the host reconciled.
	Queue()
}

// Machine decides whether one host may reboot, and records that it may. Each cause is empty or nil if there is none.
type Machine interface {
	// FindUnsafeCause returns why the host is not safe to reboot, and FindGuestCause the part of that which concerns VMs.
	FindUnsafeCause() func() string
	FindGuestCause() func() string
	// FindReleaseCause returns why an empty host may not be patched or rebooted yet.
	FindReleaseCause() string
	// FindEarlierPatch returns why no other patch may start.
	FindEarlierPatch() string
	// FindAbsentNode says which other node of the machine has not returned.
	FindAbsentNode() string
	// NeedsOperator reports whether the unsafe cause of an empty host cannot end by itself.
	NeedsOperator() bool
	IsRebootPending() bool
	IsSecondRebootPending() bool
	IsHookReported() bool
	IsHookAbandoned() bool
	DescribeSecondReboot() string
	DescribeOpenHook() string
	DescribeMaintenance() string

	// EditHost and EditMaintenance return records that the current group writes.
	EditHost() *record.Host
	EditMaintenance() *record.HostMaintenance
	SetCordoned(isCordoned bool)
	// JoinWave precedes every other change in a wave with a policy.
	JoinWave(member *record.WaveHost)
	// Refresh updates the connection of an agentless host.
	Refresh()
	// RequestPermit reports whether the host may now be reported safe, and then records that.
	RequestPermit() bool
	// StartHook records the claim of a patch, and ReportHook that its runner is alive.
	StartHook(claimID uint64, runner string)
	ReportHook()
	// AwaitAcknowledgement keeps the permit of a host that leaves its wave safe and unclaimed.
	AwaitAcknowledgement()
	// EndPermit follows the health check of a patched host.
	EndPermit(waveID uint64, staysCordoned bool)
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
	// ListCopyHosts returns the hosts that report a copy of the VM. They cannot take another.
	ListCopyHosts() []string
	// Explain says what keeps the VM from running or moving.
	Explain() string

	SetRetryTime(retryTime time.Time)
	SetWait(wait lifecycle.Wait)
	SetFailureReason(reason string)
	ResetFailedAttempts()
	// WaitForGrant and WaitForSurveySlot report whether a move must wait, and then queue the VM or w again later.
	WaitForGrant() bool
	WaitForSurveySlot(w *Wave) bool
	StartAttempt(destination *Host, migration *apiv1.Migration)
	// Queue has the VM reconciled, and QueueAt does so no later than deadline.
	Queue()
	QueueAt(deadline time.Time)
}
