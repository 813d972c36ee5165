package core

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/pki"
)

// maxListedNodeCount bounds each list of nodes in the cluster's status.
const maxListedNodeCount = 10

// featureState is the part of Core that lets releases run side by side.
type featureState struct {
	enabledFeatures map[string]bool
	// featureBlockers has, by the name of a feature that is off, one node that lacked it.
	// The fleet is scanned again only once that node no longer does.
	featureBlockers map[string]pki.Identity
	// refusals has the cause for each node whose latest Hello was refused in this term.
	refusals map[string]string
}

func newFeatureState(records []record.Record) featureState {
	state := featureState{
		enabledFeatures: map[string]bool{}, featureBlockers: map[string]pki.Identity{},
		refusals: map[string]string{},
	}
	for _, value := range record.Select[*record.Feature](records) {
		state.enabledFeatures[value.Name] = true
	}
	return state
}

// isFeatureEnabled never becomes false again, except by a restore of an earlier backup.
func (c *Core) isFeatureEnabled(f feature.Feature) bool { return c.enabledFeatures[f.Name] }

func (h *host) supports(f feature.Feature) bool { return slices.Contains(h.Features, f.Name) }

// isFeatureBlockedBy reports whether node lacks f and is not removed, dead or confirmed down.
func (c *Core) isFeatureBlockedBy(f feature.Feature, node pki.Identity) bool {
	switch node.Role {
	case pki.RoleHost:
		h := c.hosts[node.Name]
		return h != nil && !h.supports(f) && !h.IsConfirmedDown
	case pki.RoleStore:
		s, _ := c.storage.GetStores().Get(node.Name)
		// A removed node counts for as long as it serves replicas.
		return s != nil && !slices.Contains(s.Features, f.Name) && s.IsInService()
	default:
		known := c.Controllers.Get(node.Name)
		return known != nil && !slices.Contains(known.Features, f.Name) &&
			(known.IsLinked() || c.clock.Now().Sub(cmp.Or(known.GetDisconnectTime(), c.startTime)) <= max(c.config.StoreDeadAfter, warmupTimeout))
	}
}

func (c *Core) findFeatureBlockers(f feature.Feature) iter.Seq[pki.Identity] {
	return func(yield func(pki.Identity) bool) {
		scan := func(role pki.Role, listNames func() []string) bool {
			return !f.Touches(role) || !slices.ContainsFunc(listNames(), func(name string) bool {
				node := pki.Identity{Name: name, Role: role}
				return c.isFeatureBlockedBy(f, node) && !yield(node)
			})
		}
		_ = scan(pki.RoleController, c.Controllers.ListNames) && scan(pki.RoleStore, c.storage.GetStores().Keys) && scan(pki.RoleHost, c.hostsByName.Keys)
	}
}

// enableSupportedFeatures enables each feature that no node blocks.
func (c *Core) enableSupportedFeatures() {
nextFeature:
	for _, f := range c.config.Features {
		if c.isFeatureEnabled(f) || c.isFeatureBlockedBy(f, c.featureBlockers[f.Name]) {
			continue
		}
		for blocker := range c.findFeatureBlockers(f) {
			c.featureBlockers[f.Name] = blocker
			continue nextFeature
		}
		if f.Name == feature.SafetyRecords.Name || f.Name == feature.Records4.Name {
			c.Machines.SaveUpgradedHosts()
			c.scheduler.SaveGuardedMembers()
		}
		c.enabledFeatures[f.Name] = true
		c.writes.Create(&record.Feature{Name: f.Name})
		c.config.Logger.Info("every live node supports a feature; enabling it", "feature", f.Name)
	}
}

// AdmitFeatures returns the cause for which node must be refused, given the features that
// it reports, or nil. It precedes ConnectHost, ConnectStore and Controllers.Register.
func (c *Core) AdmitFeatures(node pki.Identity, features []string) error {
	delete(c.refusals, node.Name)
	err := feature.CheckVersion(node, features)
	for _, f := range c.config.Features {
		if err == nil && node.Role != pki.RoleController && c.isFeatureEnabled(f) && f.Touches(node.Role) && !slices.Contains(features, f.Name) {
			err = fmt.Errorf("%s %s lacks the feature %q, which this cluster has enabled; upgrade it", node.Role, node.Name, f.Name)
		}
	}
	if err != nil {
		c.refusals[node.Name] = err.Error()
	}
	return err
}

func (c *Core) describeFeatures(result *apiv1.ClusterStatus) {
	for _, f := range c.config.Features {
		described := &apiv1.FeatureStatus{Name: f.Name, IsEnabled: c.isFeatureEnabled(f)}
		result.Features = append(result.Features, described)
		if described.IsEnabled {
			continue
		}
		for blocker := range c.findFeatureBlockers(f) {
			if described.BlockingNodeCount++; described.BlockingNodeCount <= maxListedNodeCount {
				described.BlockingNodes = append(described.BlockingNodes, blocker.Name)
			}
		}
	}
	causes := slices.Sorted(maps.Values(c.refusals))
	result.RefusedNodeCount, result.Refusals = uint32(len(causes)), causes[:min(len(causes), maxListedNodeCount)]
}

// checkFeature refuses action until f is enabled. An earlier controller could still take over, and would ignore its effect.
func (c *Core) checkFeature(f feature.Feature, action string) error {
	if c.isFeatureEnabled(f) {
		return nil
	}
	return apicall.NewStateError("%s needs the feature %q; upgrade the controllers first, which `cluster status` names", action, f.Name)
}
