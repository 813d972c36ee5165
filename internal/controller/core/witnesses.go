package core

import "drainless/internal/rpc/feature"

// CanStoreWitness reports whether that incarnation of store node name is in service, and is not about to be stopped.
// No node can witness while a controller of release e5a5bb6 might take over, which would answer without one.
func (c *Core) CanStoreWitness(name string, incarnation uint64) bool {
	s, _ := c.storage.GetStores().Get(name)
	return c.Features.IsEnabled(feature.Records4) && s != nil && s.Position.GetIncarnation() == incarnation &&
		!s.IsRemoved && s.MaintenanceEndUnixNs <= c.clock.Now().UnixNano() && !c.Machines.IsStoreDown(s.Name)
}
