// Package controllers owns the records of the controllers, and knows which of them are linked to the leader.
package controllers

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// Config is the environment of a Set.
type Config struct {
	Writes *writes.Group
	Clock  *timers.Clock
	// EtcdMembers names the controllers that embed etcd. It is empty with an external etcd.
	EtcdMembers []string
	// OnChange follows each change of a controller's machine, process or health.
	OnChange func(*Controller)
	// OnQuorumChange follows each change of the members or of their health.
	OnQuorumChange func()
}

// Controller is one that has linked to a leader.
type Controller struct {
	*record.Controller
	// linkCount can exceed 1 while an abandoned link has not ended yet.
	linkCount      int
	disconnectTime time.Time
}

// Set is the state of one leader's term.
type Set struct {
	config  Config
	byName  btree.Map[string, *Controller]
	healthy map[string]bool
}

// Load returns the controllers of records, all disconnected.
func Load(config Config, records []*record.Controller) *Set {
	s := &Set{config: config, healthy: map[string]bool{}}
	for _, value := range records {
		s.byName.Load(value.Name, &Controller{Controller: value})
	}
	return s
}

// GetOrigin returns the machine on which the controller last ran.
func (c *Controller) GetOrigin() *nodepb.Origin {
	return &nodepb.Origin{MachineId: c.MachineId, HardwareIds: c.HardwareIds}
}

// IsLinked reports whether the controller has a link to the leader.
func (c *Controller) IsLinked() bool { return c.linkCount > 0 }

// GetDisconnectTime is zero if no link of the controller has ended in this term.
func (c *Controller) GetDisconnectTime() time.Time { return c.disconnectTime }

// Get returns nil for an unknown name.
func (s *Set) Get(name string) *Controller {
	known, _ := s.byName.Get(name)
	return known
}

// List returns the controllers in the order of their names.
func (s *Set) List() []*Controller { return s.byName.Values() }

// ListNames returns the sorted names of the controllers.
func (s *Set) ListNames() []string { return s.byName.Keys() }

// Register records where a controller runs.
func (s *Set) Register(name, address string, machine *nodepb.Origin) {
	known := s.Get(name)
	if known == nil {
		known = &Controller{Controller: &record.Controller{Name: name}}
		s.byName.Set(name, known)
	}
	if known.IsRestored || known.Address != address || known.MachineId != machine.GetMachineId() || !slices.Equal(known.HardwareIds, machine.GetHardwareIds()) {
		edited := writes.Edit(s.config.Writes, known.Controller)
		edited.Address, edited.MachineId, edited.HardwareIds, edited.IsRestored = address, machine.GetMachineId(), machine.GetHardwareIds(), false
	}
	s.config.OnChange(known)
}

// Connect follows Register at the start of a link. processID changes with each start of the controller.
func (s *Set) Connect(name string, processID uint64, features []string) {
	known := s.Get(name)
	known.linkCount++
	if known.ProcessId != processID || !slices.Equal(known.Features, features) {
		edited := writes.Edit(s.config.Writes, known.Controller)
		edited.ProcessId, edited.Features = processID, features
	}
	s.config.OnChange(known)
}

// Disconnect records the end of a link that Connect has started.
func (s *Set) Disconnect(name string) {
	known := s.Get(name)
	known.linkCount, known.disconnectTime = known.linkCount-1, s.config.Clock.Now()
}

// SetHealth records whether a registered controller is linked to the leader and sees its writes in etcd.
func (s *Set) SetHealth(name string, isHealthy bool) {
	if isHealthy != s.healthy[name] {
		s.healthy[name] = isHealthy
		s.config.OnChange(s.Get(name))
		s.config.OnQuorumChange()
	}
}

// IsHealthy returns the last value of SetHealth.
func (s *Set) IsHealthy(name string) bool { return s.healthy[name] }

// ListCurrent is List without the controllers that a restore has left out of the embedded etcd.
func (s *Set) ListCurrent() []*Controller {
	members := s.config.EtcdMembers
	return slices.DeleteFunc(s.List(), func(known *Controller) bool {
		return known.IsRestored && len(members) > 0 && !slices.Contains(members, known.Name)
	})
}

// AreAllHealthy reports whether every controller of ListCurrent is healthy.
func (s *Set) AreAllHealthy() bool {
	return !slices.ContainsFunc(s.ListCurrent(), func(known *Controller) bool { return !s.healthy[known.Name] })
}

// SetEtcdMembers records the voters of the embedded etcd, which a joining controller changes.
func (s *Set) SetEtcdMembers(names []string) {
	if !slices.Equal(names, s.config.EtcdMembers) {
		s.config.EtcdMembers = names
		s.config.OnQuorumChange()
	}
}

// GetQuorum returns the controllers of which requiredCount must run for there to be a leader.
// With an external etcd, those are the ones that have linked since the last restore.
func (s *Set) GetQuorum() (names []string, requiredCount int) {
	if members := s.config.EtcdMembers; len(members) > 0 {
		return members, len(members)/2 + 1
	}
	return slices.DeleteFunc(s.ListNames(), func(name string) bool { return s.Get(name).IsRestored }), 1
}

// CanAnotherLead includes a restored controller of an external etcd, since that cannot link to an isolated leader.
func (s *Set) CanAnotherLead() bool { return cmp.Or(len(s.config.EtcdMembers), s.byName.Len()) > 1 }
