// Package feature names the behaviour that a node of an earlier release would misread.
//
// Every node reports the features of its build. The controller enables one, for
// good, when every live node that it touches has reported it, and from then on
// refuses such a node without it.
package feature

import (
	"slices"

	"drainless/internal/rpc/pki"
)

// Feature is one such behaviour.
type Feature struct {
	// Name is stored in etcd, so it never changes.
	Name string
	// IsRequired is set if every accepted node has the feature, so that a leader enables it before anything else.
	IsRequired bool
	roles      []pki.Role
}

var defined []Feature

// Define adds a feature to this build. It touches the controllers and the nodes
// of roles. Define may be called only during this package's initialization.
func Define(name string, roles ...pki.Role) Feature {
	added := Feature{Name: name, roles: roles}
	defined = append(defined, added)
	return added
}

// Touches reports whether the nodes of role need the feature.
func (f Feature) Touches(role pki.Role) bool {
	return role == pki.RoleController || slices.Contains(f.roles, role)
}

// List returns the features of this build.
func List() []Feature { return slices.Clone(defined) }

// ListNames returns what a node of this build reports.
func ListNames() []string {
	names := make([]string, len(defined))
	for index, f := range defined {
		names[index] = f.Name
	}
	return names
}

// Records5 allows the records and fields of format version 5, which a controller of release 0.4.0 would refuse, ignore or drop.
var Records5 = Define("controller-records-5")
