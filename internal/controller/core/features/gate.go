// Package features lets releases run side by side. It owns the records of the features, enables each one
// once every live node supports it, and refuses the nodes that lack an enabled one.
package features

import (
	"cmp"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/controllers"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/pki"
)

// maxListedNodeCount bounds each list of nodes in the cluster's status.
const maxListedNodeCount = 10

// The status reuses its lists of blocking nodes for scanLifetimeStep per scanLifetimeNodeCount nodes, so
// that polls take the same small share of the leader's time in any fleet. A small cluster has no delay.
const (
	scanLifetimeStep      = 100 * time.Millisecond
	scanLifetimeNodeCount = 1000
)

// Environment is what a Gate needs of the rest of the core.
type Environment interface {
	// GetHost returns nil for an unknown name. ListHostNames omits the removed hosts.
	GetHost(name string) *record.Host
	ListHostNames() []string
	IsHostConnected(name string) bool
	GetStorage() *segments.Manager
	GetControllers() *controllers.Set
	// BeforeEnable writes what no leader derives again once f is enabled.
	BeforeEnable(f feature.Feature)
}

// Config is the environment and the settings of a Gate.
type Config struct {
	Environment
	Writes *writes.Group
	Clock  *timers.Clock
	Logger *slog.Logger
	// Features are those to enable once the nodes support them.
	Features []feature.Feature
	// ControllerDeadAfter is how long a disconnected controller blocks a feature.
	ControllerDeadAfter time.Duration
}

// Gate is the state of one leader's term.
type Gate struct {
	config    Config
	startTime time.Time
	// enabled and restored are keyed by feature name.
	enabled, restored map[string]bool
	// blockers has, by the name of a feature that is off, one node that lacked it.
	// The fleet is scanned again only once that node no longer does.
	blockers map[string]pki.Identity
	// scans has the results that DescribeStatus may reuse, by feature name.
	scans map[string]blockerScan
	// refusals has the cause for each node whose latest Hello was refused in this term.
	refusals map[string]string
	// processRefusals has the nodes of which a second process has been refused lately.
	processRefusals map[pki.Identity]processRefusal
}

type blockerScan struct {
	names      []string
	count      uint32
	expiryTime time.Time
}

// Load returns a gate in which the features of records are enabled. It does not call config.Environment.
func Load(config Config, records []*record.Feature) *Gate {
	g := &Gate{
		config: config, enabled: map[string]bool{}, restored: map[string]bool{}, blockers: map[string]pki.Identity{}, scans: map[string]blockerScan{},
		refusals: map[string]string{}, processRefusals: map[pki.Identity]processRefusal{},
	}
	for _, value := range records {
		g.enabled[value.Name], g.restored[value.Name] = true, value.IsRestored
	}
	return g
}

// Start marks the time since which the nodes can connect, and enables the required features that the records lack.
func (g *Gate) Start() {
	g.startTime = g.config.Clock.Now()
	for _, f := range g.config.Features {
		if f.IsRequired && !g.IsEnabled(f) {
			g.enable(f)
		}
	}
}

// IsEnabled never becomes false again, except by a restore of an earlier backup.
func (g *Gate) IsEnabled(f feature.Feature) bool { return g.enabled[f.Name] }

// WasEnabledInBackup reports whether f was enabled in the records of the latest restore or confirmation.
func (g *Gate) WasEnabledInBackup(f feature.Feature) bool { return g.restored[f.Name] }

// isBlockedBy reports whether node lacks f and is not removed, dead or confirmed down.
func (g *Gate) isBlockedBy(f feature.Feature, node pki.Identity) bool {
	switch node.Role {
	case pki.RoleHost:
		h := g.config.GetHost(node.Name)
		return h != nil && !slices.Contains(h.Features, f.Name) && !h.IsConfirmedDown
	case pki.RoleStore:
		s, _ := g.config.GetStorage().GetStores().Get(node.Name)
		// A removed node counts for as long as it serves replicas.
		return s != nil && !slices.Contains(s.Features, f.Name) && s.IsInService()
	default:
		known := g.config.GetControllers().Get(node.Name)
		return known != nil && !slices.Contains(known.Features, f.Name) &&
			(known.IsLinked() || g.config.Clock.Now().Sub(cmp.Or(known.GetDisconnectTime(), g.startTime)) <= g.config.ControllerDeadAfter)
	}
}

func (g *Gate) scanBlockers(f feature.Feature) iter.Seq[pki.Identity] {
	return func(yield func(pki.Identity) bool) {
		scan := func(role pki.Role, listNames func() []string) bool {
			return !f.Touches(role) || !slices.ContainsFunc(listNames(), func(name string) bool {
				node := pki.Identity{Name: name, Role: role}
				return g.isBlockedBy(f, node) && !yield(node)
			})
		}
		_ = scan(pki.RoleController, g.config.GetControllers().ListNames) && scan(pki.RoleStore, g.config.GetStorage().GetStores().Keys) && scan(pki.RoleHost, g.config.ListHostNames)
	}
}

// EnableSupported enables each feature that no node blocks.
func (g *Gate) EnableSupported() {
nextFeature:
	for _, f := range g.config.Features {
		if g.IsEnabled(f) || g.isBlockedBy(f, g.blockers[f.Name]) {
			continue
		}
		for blocker := range g.scanBlockers(f) {
			g.blockers[f.Name] = blocker
			continue nextFeature
		}
		g.enable(f)
		g.config.Logger.Info("every live node supports a feature; enabling it", "feature", f.Name)
	}
}

// EnableWithoutAbsentNodes enables f, or returns an error that names a connected node which lacks it.
// An absent node that lacks it is refused from then on.
func (g *Gate) EnableWithoutAbsentNodes(f feature.Feature) error {
	if g.IsEnabled(f) || !slices.ContainsFunc(g.config.Features, func(other feature.Feature) bool { return other.Name == f.Name }) {
		return nil
	}
	for blocker := range g.scanBlockers(f) {
		if g.isConnected(blocker) {
			return fmt.Errorf("%s %s is connected and lacks the feature %q; upgrade or stop each such node, which `cluster status` names", blocker.Role, blocker.Name, f.Name)
		}
	}
	g.enable(f)
	g.config.Logger.Warn("every connected node supports a feature that a command needs; enabling it without the absent ones", "feature", f.Name)
	return nil
}

// isConnected requires a node that has a record.
func (g *Gate) isConnected(node pki.Identity) bool {
	switch node.Role {
	case pki.RoleHost:
		return g.config.IsHostConnected(node.Name)
	case pki.RoleStore:
		s, _ := g.config.GetStorage().GetStores().Get(node.Name)
		return s.IsConnected()
	default:
		return g.config.GetControllers().Get(node.Name).IsLinked()
	}
}

func (g *Gate) enable(f feature.Feature) {
	g.config.BeforeEnable(f)
	g.enabled[f.Name] = true
	g.config.Writes.Create(&record.Feature{Name: f.Name})
}

// AdmitNode returns the cause for which node must be refused, given the features that
// it reports, or nil. It precedes every other use of its Hello.
func (g *Gate) AdmitNode(node pki.Identity, features []string) error {
	delete(g.refusals, node.Name)
	err := feature.CheckVersion(node, features)
	for _, f := range g.config.Features {
		if err == nil && node.Role != pki.RoleController && g.IsEnabled(f) && f.Touches(node.Role) && !slices.Contains(features, f.Name) {
			err = fmt.Errorf("%s %s lacks the feature %q, which this cluster has enabled; upgrade it", node.Role, node.Name, f.Name)
		}
	}
	if err != nil {
		g.refusals[node.Name] = err.Error()
	}
	return err
}

// DescribeStatus adds the features and the refusals to result.
func (g *Gate) DescribeStatus(result *apiv1.ClusterStatus) {
	for _, f := range g.config.Features {
		described := &apiv1.FeatureStatus{Name: f.Name, IsEnabled: g.IsEnabled(f)}
		result.Features = append(result.Features, described)
		if described.IsEnabled {
			continue
		}
		scan := g.getBlockerScan(f)
		described.BlockingNodes, described.BlockingNodeCount = scan.names, scan.count
	}
	causes := slices.Sorted(maps.Values(g.refusals))
	result.RefusedNodeCount, result.Refusals = uint32(len(causes)), causes[:min(len(causes), maxListedNodeCount)]
}

func (g *Gate) getBlockerScan(f feature.Feature) (scan blockerScan) {
	if previous := g.scans[f.Name]; !g.config.Clock.IsDeadlineReached(previous.expiryTime) {
		return previous
	}
	for blocker := range g.scanBlockers(f) {
		if scan.count++; scan.count <= maxListedNodeCount {
			scan.names = append(scan.names, blocker.Name)
		}
	}
	nodeCount := len(g.config.ListHostNames()) + g.config.GetStorage().GetStores().Len()
	scan.expiryTime = g.config.Clock.Now().Add(time.Duration(nodeCount/scanLifetimeNodeCount) * scanLifetimeStep)
	g.scans[f.Name] = scan
	return scan
}
