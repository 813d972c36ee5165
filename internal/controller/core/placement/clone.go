package placement

import (
	"maps"
	"slices"
)

// cloner maps the objects of a Fleet to those of its clone.
type cloner struct {
	hosts        map[*Host]*Host
	vms          map[*VM]*VM
	groups       map[*Group]*Group
	requirements map[*requirement]*requirement
	// isSource has the hosts whose clones get all of their bound VMs.
	isSource map[*Host]bool
}

// CopyRestrictions adds those of the VMs of h to copied, for Clone.
func (f *Fleet) CopyRestrictions(h *Host, copied map[*VM]Restrictions) {
	for _, v := range h.boundVMs {
		if r := f.getRestrictions(v); r.IsPinned || len(r.AvoidedHosts)+len(r.ExcludedHosts) > 0 {
			copied[v] = Restrictions{slices.Clone(r.AvoidedHosts), slices.Clone(r.ExcludedHosts), r.IsPinned}
		}
	}
}

// Clone returns a Fleet that another goroutine can use to evacuate sources, and the clones of those. It shares only the
// specs and the offers with f. Its other hosts have their used memory, but not the VMs that no such evacuation concerns.
func (f *Fleet) Clone(sources []*Host, copied map[*VM]Restrictions) (*Fleet, []*Host) {
	vmCount := 0
	c := &cloner{hosts: map[*Host]*Host{}, groups: map[*Group]*Group{}, requirements: map[*requirement]*requirement{}, isSource: make(map[*Host]bool, len(sources))}
	for _, h := range sources {
		c.isSource[h], vmCount = true, vmCount+len(h.boundVMs)
	}
	c.vms = make(map[*VM]*VM, vmCount)
	restrictions := map[*VM]Restrictions{}
	clone := NewFleet(func(v *VM) Restrictions { return restrictions[v] })
	clone.layout, clone.classVersion, clone.classes = f.layout, f.classVersion, maps.Clone(f.classes)
	var clonedSources []*Host
	for _, h := range sources {
		cloned := c.cloneHost(h)
		clonedSources, cloned.boundVMs = append(clonedSources, cloned), make([]*VM, len(h.boundVMs))
		for index, v := range h.boundVMs {
			cloned.boundVMs[index] = c.cloneVM(v)
			if r, isRestricted := copied[v]; isRestricted {
				restrictions[cloned.boundVMs[index]] = r
			}
		}
	}
	for name, p := range f.pools {
		cloned := newPool()
		clone.pools[name], cloned.freeBytes = cloned, p.freeBytes
		for _, h := range p.byRank.Items() {
			cloned.byRank.Load(c.cloneHost(h))
		}
		for _, h := range p.byFreeBytes.Items() {
			cloned.byFreeBytes.Load(c.cloneHost(h))
		}
	}
	for name, requirements := range f.runningRequirements {
		for _, r := range requirements {
			clone.runningRequirements[name] = append(clone.runningRequirements[name], c.cloneRequirement(r))
		}
	}
	return clone, clonedSources
}

func (c *cloner) cloneHost(h *Host) *Host {
	if cloned, exists := c.hosts[h]; exists || h == nil {
		return cloned
	}
	cloned := new(*h)
	c.hosts[h], cloned.boundVMs, cloned.reservedVMs = cloned, nil, make([]*VM, len(h.reservedVMs))
	for index, v := range h.reservedVMs {
		cloned.reservedVMs[index] = c.cloneVM(v)
	}
	return cloned
}

func (c *cloner) cloneVM(v *VM) *VM {
	if cloned := c.vms[v]; cloned != nil {
		return cloned
	}
	cloned := &VM{Spec: v.Spec, requirement: c.cloneRequirement(v.requirement), boundHosts: make([]*Host, len(v.boundHosts))}
	c.vms[v] = cloned
	for index, h := range v.boundHosts {
		host := c.cloneHost(h)
		if cloned.boundHosts[index] = host; !c.isSource[h] {
			host.boundVMs = append(host.boundVMs, cloned)
		}
	}
	cloned.reservation, cloned.Group = c.cloneHost(v.reservation), c.cloneGroup(v.Group)
	return cloned
}

func (c *cloner) cloneGroup(g *Group) *Group {
	if cloned, exists := c.groups[g]; exists || g == nil {
		return cloned
	}
	cloned := &Group{VMs: make([]*VM, len(g.VMs))}
	c.groups[g] = cloned
	for index, v := range g.VMs {
		cloned.VMs[index] = c.cloneVM(v)
	}
	return cloned
}

// cloneRequirement leaves out the cache.
func (c *cloner) cloneRequirement(r *requirement) *requirement {
	if r != nil && c.requirements[r] == nil {
		c.requirements[r] = &requirement{VM: r.VM}
	}
	return c.requirements[r]
}
