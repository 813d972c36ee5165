package core

// CanStoreWitness reports whether that incarnation of store node name is in service, and is not about to be stopped.
func (c *Core) CanStoreWitness(name string, incarnation uint64) bool {
	s, _ := c.storage.GetStores().Get(name)
	return s != nil && s.Position.GetIncarnation() == incarnation &&
		!s.IsRemoved && s.MaintenanceEndUnixNs <= c.clock.Now().UnixNano() && !c.Machines.IsStoreDown(s.Name)
}
