// Package machine owns the records of hosts, machines, reboot permits and revoked certificates.
//
// Two pure functions make its decisions: FindBlocker says whether a machine may reboot, and Apply
// when its permit ends. Registry gathers their inputs and stores their results.
package machine

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/tidwall/btree"

	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

// Environment is what the registry needs from the rest of the core. Only NotifyHost has an effect.
type Environment interface {
	// NotifyHost follows each change that can affect a host's placement, VMs or safety.
	NotifyHost(h *Host)
	// IsWarm reports whether the nodes have had the time to connect.
	IsWarm() bool
	GetStorage() *segments.Manager
	// GetControllerQuorum returns the controllers of which requiredCount must run.
	GetControllerQuorum() (names []string, requiredCount int)
	GetGuests(h *Host) Guests
	DescribeBoundVMs(h *Host) string
	DescribeVM(vmID uint64) string
	GetWaveFacts(h *Host) WaveFacts
	// DescribeWithholding explains WaveFacts.IsWithheld.
	DescribeWithholding(h *Host) string
	HasWave(waveID uint64) bool
}

// Guests are the VMs that may depend on a host.
type Guests struct {
	BoundCount int
	// UnfencedName is that of a VM that has left, and whose disks no other host holds.
	UnfencedName string
	// Reports are the host's own, by VM id.
	Reports map[uint64]*nodepb.CopyReport
}

// Config is the environment and the settings of a Registry.
type Config struct {
	Environment
	Writes *writes.Group
	Clock  *timers.Clock
	Logger *slog.Logger
	// NodeDeadAfter is how long a disconnected store node or controller is assumed to run.
	NodeDeadAfter time.Duration
}

// Counts are kept current so that the cluster's status needs no scan.
type Counts struct{ Cordoned, ConfirmedDown int }

// Registry is the state of one leader's term.
type Registry struct {
	config    Config
	startTime time.Time
	// hasOwnRecords is false while a controller that cannot read machines and permits may take over.
	hasOwnRecords bool

	hosts  map[hostKey]*Host
	counts Counts
	nodes  map[pki.Identity]*node
	// awaitingNodes have a LastAwaitedPermit.
	awaitingNodes []*node
	// mayHaveEndedWait is set from the end of a permit until ReconcileNext has checked awaitingNodes.
	mayHaveEndedWait bool
	machines      btree.Map[uint64, *machine]
	// machinesByKey is keyed by the results of listMachineKeys.
	machinesByKey    map[string][]*machine
	permits          btree.Map[uint64, *permit]
	lastPermitNumber, lastMachineID uint64
	// staleRecords are from an interrupted EnableRecords.
	staleRecords []record.Record
	revocations      map[pki.Identity]*record.Revocation
}

// Load returns the registry of records, with every node disconnected. It does not call config.Environment.
func Load(config Config, records []record.Record) *Registry {
	r := &Registry{
		config: config, mayHaveEndedWait: true, hosts: map[hostKey]*Host{}, nodes: map[pki.Identity]*node{},
		machinesByKey: map[string][]*machine{}, revocations: map[pki.Identity]*record.Revocation{},
	}
	var ownRecords []record.Record
	for _, value := range records {
		switch value := value.(type) {
		case *record.Feature:
			r.hasOwnRecords = r.hasOwnRecords || value.Name == feature.Records4.Name
		case *record.Host:
			r.addHost(value)
		case *record.Revocation:
			r.revocations[pki.Identity{Role: pki.Role(value.Role), Name: value.Name}] = value
		case *record.Machine, *record.Permit:
			ownRecords = append(ownRecords, value)
		}
	}
	if !r.hasOwnRecords {
		r.loadFormat3(records, ownRecords)
		return r
	}
	for _, value := range ownRecords {
		switch value := value.(type) {
		case *record.Machine:
			r.loadMachine(value)
		case *record.Permit:
			r.addPermit(r.GetOrAddHost(value.Holder, value.IsHolderAgentless), value)
		}
	}
	return r
}

// Start marks the time since which the nodes can connect.
func (r *Registry) Start() { r.startTime = r.config.Clock.Now() }

// GetCounts returns the counts of the hosts that have an agent.
func (r *Registry) GetCounts() Counts { return r.counts }

// getTimeSince takes the start of the term for a zero eventTime.
func (r *Registry) getTimeSince(eventTime time.Time) time.Duration {
	return r.config.Clock.Now().Sub(cmp.Or(eventTime, r.startTime))
}

// editOwnRecord is writes.Edit for a kind of record that stays in memory until EnableRecords.
func editOwnRecord[R record.Record](r *Registry, value R) R {
	if !r.hasOwnRecords {
		return value
	}
	return writes.Edit(r.config.Writes, value)
}

func (r *Registry) deleteOwnRecord(value record.Record) {
	if r.hasOwnRecords {
		r.config.Writes.Delete(value)
	}
}
