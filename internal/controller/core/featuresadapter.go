package core

import (
	"drainless/internal/controller/core/controllers"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
)

// featuresEnvironment implements features.Environment.
type featuresEnvironment struct{ c *Core }

func (e featuresEnvironment) ListHostNames() []string          { return e.c.hostsByName.Keys() }
func (e featuresEnvironment) GetStorage() *segments.Manager    { return e.c.storage }
func (e featuresEnvironment) GetControllers() *controllers.Set { return e.c.Controllers }
func (e featuresEnvironment) IsHostConnected(name string) bool { return e.c.hosts[name].IsConnected() }

func (e featuresEnvironment) GetHost(name string) *record.Host {
	if h := e.c.hosts[name]; h != nil {
		return h.GetRecord()
	}
	return nil
}

func (e featuresEnvironment) BeforeEnable(f feature.Feature) {
	if f.Name == feature.SafetyRecords.Name || f.Name == feature.Records4.Name {
		e.c.Machines.SaveUpgradedHosts()
		e.c.scheduler.SaveGuardedMembers()
	}
	if f.Name == feature.Records5.Name {
		e.c.scheduler.QueueCordonedHosts() // They now need their release marks.
	}
}
