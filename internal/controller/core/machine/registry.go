// Package machine owns the records of hosts, reboot permits and revoked certificates.
//
// Two pure functions make its decisions: FindBlocker says whether a machine may reboot, and Apply
// when its permit ends. Registry and Host gather their inputs and store their results.
//
// A machine is the set of nodes whose recorded origins are the same. A patch can change both the
// id of a machine and the names of its nodes. So no permit passes from one name to another: a node
// that appears during a patch counts as down until that patch can no longer reboot it.
package machine

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/tidwall/btree"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/controllers"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

// Environment is what a Registry needs of the rest of the core.
type Environment interface {
	// AttachHost precedes every other use of h.
	AttachHost(h *Host) Workload
	// IsWarm reports whether the nodes have had the time to connect.
	IsWarm() bool
	IsFeatureEnabled(f feature.Feature) bool
	HasOpenPatchWave() bool
	DescribeVM(vmID uint64) string
}

// Config is the environment and the settings of a Registry.
type Config struct {
	Environment
	Writes      *writes.Group
	Clock       *timers.Clock
	Logger      *slog.Logger
	Storage     *segments.Manager
	Controllers *controllers.Set
	// NodeDeadAfter is how long a disconnected store node or controller is assumed to run.
	NodeDeadAfter time.Duration
}

// Counts describe the hosts that have an agent. They are kept current, so that the cluster's status needs no scan.
type Counts struct{ Cordoned, ConfirmedDown int }

// Registry is the state of one leader's term.
type Registry struct {
	config    Config
	startTime time.Time

	hosts, agentlessHosts map[string]*Host
	counts                Counts
	revocations           *Revocations

	nodes          map[pki.Identity]*node
	nodesByMachine map[machineKey][]*node
	// awaitingNodes have a last awaited permit.
	awaitingNodes []*node
	// mayHaveEndedWait is set from the change of a permit until ReconcileNext has checked awaitingNodes.
	mayHaveEndedWait bool

	// permits are the open ones, oldest first.
	permits          *btree.BTreeG[*permit]
	lastPermitNumber uint64

	// markKeepers are the connected store nodes that store release marks, by name.
	markKeepers btree.Map[string, func(*nodepb.StoreCommand)]
	// marksOfUnknownControllers has, by name, those that restored records cannot adopt until their holder has linked.
	marksOfUnknownControllers map[string]*nodepb.ReleaseMark
}

// NewRegistry returns a registry without hosts.
func NewRegistry(config Config) *Registry {
	return &Registry{
		config: config, hosts: map[string]*Host{}, agentlessHosts: map[string]*Host{},
		nodes: map[pki.Identity]*node{}, nodesByMachine: map[machineKey][]*node{}, marksOfUnknownControllers: map[string]*nodepb.ReleaseMark{},
		permits: btree.NewBTreeGOptions(isPermitOlder, btree.Options{NoLocks: true}), lastPermitNumber: format3PermitNumber,
	}
}

// Load follows the loading of store nodes and controllers. Every host starts as disconnected.
func (r *Registry) Load(records []record.Record) {
	r.revocations = LoadRevocations(r.config.Writes, record.Select[*record.Revocation](records))
	for _, s := range r.config.Storage.GetStores().Values() {
		r.getStoreNode(s).load(s.Origin, s.Address != "")
	}
	for _, known := range r.config.Controllers.List() {
		r.getControllerNode(known).load(known.GetOrigin(), true)
	}
	for _, value := range record.Select[*record.Host](records) {
		if value.IsConfirmationRestored {
			record.MarkRestored(value)
		}
		r.addHost(value)
	}
	members := record.Select[*record.WaveHost](records)
	for _, member := range members {
		r.loadMember(member)
	}
	for _, value := range record.Select[*record.Permit](records) {
		r.loadPermit(value)
	}
	r.loadFormat3Permits(record.Select[*record.Wave](records), members)
}

// Start marks the time since which the nodes can connect.
func (r *Registry) Start() { r.startTime = r.config.Clock.Now() }

// GetCounts returns the current counts.
func (r *Registry) GetCounts() Counts { return r.counts }

// GetRevocations returns the revoked certificates, which are checked before a node is admitted.
func (r *Registry) GetRevocations() *Revocations { return r.revocations }

// getTimeSince takes the start of the term for a zero eventTime.
func (r *Registry) getTimeSince(eventTime time.Time) time.Duration {
	return r.config.Clock.Now().Sub(cmp.Or(eventTime, r.startTime))
}

// FindHost returns the host with name, unless it is removed.
func (r *Registry) FindHost(name string) (*Host, error) {
	if h := r.hosts[name]; h != nil && !h.IsRemoved {
		return h, nil
	}
	return nil, status.Errorf(codes.NotFound, "host %.100q does not exist", name)
}

// FindHosts returns each named host once, in the order of their names.
func (r *Registry) FindHosts(names []string) ([]*Host, error) { return findEach(names, r.FindHost) }

// FindMachines is FindHosts, unless a name is that of a store node or a controller. Then all must be.
func (r *Registry) FindMachines(names []string) ([]*Host, error) {
	isAgentless := func(name string) bool {
		h := r.hosts[name]
		return (h == nil || h.IsRemoved) && r.findAgentlessNode(name) != nil
	}
	if !slices.ContainsFunc(names, isAgentless) {
		return r.FindHosts(names)
	}
	return findEach(names, func(name string) (*Host, error) {
		if isAgentless(name) {
			return r.getAgentless(name), nil
		}
		_, err := r.FindHost(name)
		return nil, cmp.Or(err, apicall.NewInvalidError("%s is a host, and cannot be in one list with store nodes or controllers", name))
	})
}

// FindPatchedMachines is FindMachines, but also accepts a single host that release e5a5bb6 has removed during its patch.
func (r *Registry) FindPatchedMachines(names []string) ([]*Host, error) {
	if len(names) == 1 && r.hosts[names[0]] != nil && r.hosts[names[0]].permit != nil {
		return []*Host{r.hosts[names[0]]}, nil
	}
	return r.FindMachines(names)
}

func findEach(names []string, find func(name string) (*Host, error)) (hosts []*Host, err error) {
	if len(names) == 0 {
		return nil, apicall.NewInvalidError("the list of host names is empty")
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		h, err := find(name)
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, h)
	}
	return hosts, nil
}
