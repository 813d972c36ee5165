// Package wave places VMs, and runs drains and patch waves. It is a part of the controller's
// deterministic core, which it reaches through package machine and the interfaces of environment.go.
//
// It alone writes the records of waves and their members. It decides neither whether a
// machine may reboot nor whether a grant may be issued.
package wave

import (
	"log/slog"

	"github.com/tidwall/btree"
	"golang.org/x/time/rate"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/placement"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/core/writes"
)

// Config is the environment and the settings of a Scheduler.
type Config struct {
	Environment Environment
	Clock       *timers.Clock
	Writes      *writes.Group
	Logger      *slog.Logger
	Machines    *machine.Registry
	Requests    *apicall.Requests
	// CheckHandoffOptions, if not nil, returns why a VM's VMM cannot migrate it with the options.
	CheckHandoffOptions func(*apiv1.VmSpec, *apiv1.HandoffOptions) error
	// MaxMigrations bounds the open attempts of all drains and waves together. Zero is no limit.
	MaxMigrations int
	// MaxCellHostCount is the maxHostCount of cells.NewLayout.
	MaxCellHostCount int
}

// Scheduler is the state of one leader's term. It is not safe for concurrent use.
type Scheduler struct {
	config      Config
	environment Environment
	clock       *timers.Clock
	writes      *writes.Group
	machines    *machine.Registry
	requests    *apicall.Requests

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
	// surveyLimitedWaves wait for the end of a survey of holders.
	surveyLimitedWaves []*Wave
	startLimit         *rate.Limiter
	// hasQEMUVMs is set once a QEMU VM has had a host in this term.
	hasQEMUVMs bool
	// guardedMembers have the unsaved changes of guardEndedMember.
	guardedMembers []*Member

	hostQueue workqueue.Queue[*Host]
	waveQueue workqueue.Queue[*Wave]
}

// Service is the scheduler's part of the operator API.
type Service struct{ scheduler *Scheduler }

// NewScheduler returns a scheduler without hosts, VMs or waves.
func NewScheduler(config Config) *Scheduler {
	s := &Scheduler{config: config, environment: config.Environment, clock: config.Clock, writes: config.Writes, machines: config.Machines, requests: config.Requests, groups: map[string]*antiAffinityGroup{}}
	s.fleet, s.startLimit = placement.NewFleet(s.getRestrictions), rate.NewLimiter(attemptsPerSecond, attemptBurst)
	return s
}

// GetService returns the scheduler's part of the operator API.
func (s *Scheduler) GetService() Service { return Service{scheduler: s} }

// ReconcileNext reconciles one queued host or wave, and reports whether there was one.
func (s *Scheduler) ReconcileNext() bool {
	return s.hostQueue.RunNext(s.reconcileHost) || s.waveQueue.RunNext(s.reconcileWave)
}

// HasOpenPatchWave reports whether a wave with a policy has not ended.
func (s *Scheduler) HasOpenPatchWave() bool { return len(s.listOpenPatchWaves()) > 0 }
