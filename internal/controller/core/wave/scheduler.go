// Package wave places VMs, and runs drains and patch waves. It is a part of the controller's
// deterministic core, which it reaches only through the interfaces of environment.go.
//
// It alone writes the records of waves and their members. It decides neither whether a
// machine may reboot nor whether a grant may be issued.
package wave

import (
	"log/slog"
	"time"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/placement"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

const (
	migrationInProgress = apiv1.MigrationState_MIGRATION_STATE_IN_PROGRESS
	migrationCompleted  = apiv1.MigrationState_MIGRATION_STATE_COMPLETED
	copyRunning         = nodepb.CopyState_COPY_STATE_RUNNING
)

// Config is the environment and the settings of a Scheduler.
type Config struct {
	Environment Environment
	Clock       *timers.Clock
	Writes      *writes.Group
	Logger      *slog.Logger
	// CheckHandoffOptions, if not nil, returns why a VM's VMM cannot migrate it with the options.
	CheckHandoffOptions func(*apiv1.VmSpec, *apiv1.HandoffOptions) error
	// MaxMigrations bounds the open attempts of all drains and waves together. Zero is no limit.
	MaxMigrations int
	// UnreachableDelay is the time from a host's disconnection to Node.GetUnreachableTime.
	UnreachableDelay time.Duration
}

// Scheduler is the state of one leader's term. It is not safe for concurrent use.
type Scheduler struct {
	config      Config
	environment Environment
	clock       *timers.Clock
	writes      *writes.Group

	// fleet has every host's memory. Its reservations are not stored; a new leader makes them again.
	fleet *placement.Fleet
	// unplacedVMs wait for more capacity.
	unplacedVMs              []*VM
	isUnplacedRetryScheduled bool
	// rollout is that of the latest wave, or empty once a wave without a named rollout has ended.
	rollout string
	groups  map[string]*antiAffinityGroup
	waves   btree.Map[uint64, *Wave]
	// fleetLimitedWaves wait until occupiedSlotCount is below Config.MaxMigrations.
	fleetLimitedWaves []*Wave
	occupiedSlotCount int
	waveQueue         workqueue.Queue[*Wave]
}

// Service is the scheduler's part of the operator API.
type Service struct{ scheduler *Scheduler }

// Host is the scheduler's part of a host. Its creator sets the exported fields.
type Host struct {
	*record.Host
	Node
	Machine

	load placement.Host
	// vms are those of BindVM.
	vms []*VM
	drainSource
	destinationFailures
	// member is nil unless the host remains in a wave that has a policy.
	member *Member
	// incomingSlotCount counts the attempts to it that occupy a slot, and limitedVMs wait for one to end.
	incomingSlotCount int
	limitedVMs        []*VM
}

// VM is the scheduler's part of a VM. Its creator sets the exported fields.
type VM struct {
	*record.Vm
	VMControl

	placement placement.VM
	waveEntry waveEntry
	// group is nil if the spec names none.
	group *antiAffinityGroup
	// recoveryTime is when HasGuestCrashed ends unless the owner reports a crash again, or zero.
	recoveryTime time.Time
	// isUnplaced is set while it is in unplacedVMs.
	isUnplaced bool
	// isLimited is set while only a cap or its group's budget keeps it from moving.
	isLimited bool
	// isStallHandled is set from the first reconciliation of a stall until its end.
	isStallHandled bool
}

// Attempt is the scheduler's part of a migration attempt.
type Attempt struct {
	*apiv1.Migration
	stored *record.Attempt
	// destination is nil for an attempt that no controller of these records has started.
	source, destination *Host
	// wave is nil unless the attempt is open and belongs to one.
	wave *Wave
	slot slotState
}

// NewScheduler returns a scheduler without hosts, VMs or waves.
func NewScheduler(config Config) *Scheduler {
	s := &Scheduler{config: config, environment: config.Environment, clock: config.Clock, writes: config.Writes, groups: map[string]*antiAffinityGroup{}}
	s.fleet = placement.NewFleet(s.getRestrictions)
	return s
}

// GetService returns the scheduler's part of the operator API.
func (s *Scheduler) GetService() Service { return Service{scheduler: s} }

// Queue has w reconciled.
func (s *Scheduler) Queue(w *Wave) { s.waveQueue.Push(w) }

// ReconcileNext reconciles one queued wave, and reports whether there was one.
func (s *Scheduler) ReconcileNext() bool { return s.waveQueue.RunNext(s.reconcileWave) }

// GetMember returns nil unless the host remains in a wave that has a policy.
func (h *Host) GetMember() *Member { return h.member }

// NewAttempt returns an attempt that is not open.
func NewAttempt(stored *record.Attempt) Attempt {
	return Attempt{Migration: stored.Migration, stored: stored}
}

// IsInWave reports whether the attempt is open and belongs to a drain or a wave.
func (a *Attempt) IsInWave() bool { return a.wave != nil }

// IsWaitingForBarrier reports whether the attempt is prepared, and has no pause time yet.
func (a *Attempt) IsWaitingForBarrier() bool { return a.slot == slotPrepared }
