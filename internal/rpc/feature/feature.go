// Package feature names the behaviour that a node of an earlier release would misread.
//
// Every node reports the features of its build. The controller enables one, for
// good, when every live node that it touches has reported it, and from then on
// refuses such a node without it.
package feature

import (
	"fmt"
	"slices"

	"drainless/internal/rpc/pki"
)

// Feature is one such behaviour.
type Feature struct {
	// Name is stored in etcd, so it never changes.
	Name  string
	roles []pki.Role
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

// Records3 allows the records and fields that a controller of release 58714f6 lacks.
var Records3 = Define("controller-records-3")

// SafetyRecords allows the fields that a controller of release 1396873 would ignore or
// drop: the reboot guards of a wave, and the incarnations that an operator has abandoned.
var SafetyRecords = Define("safety-records")

// Records4 allows the records and fields of format version 4, which a controller of release e5a5bb6 would refuse, ignore or drop.
var Records4 = Define("controller-records-4")

// Records5 allows the records and fields of format version 5, which a controller of release 0.4.0 would refuse, ignore or drop.
var Records5 = Define("controller-records-5")

// CheckVersion returns an error if node, which reports names, is older than the oldest release that this one can run beside.
func CheckVersion(node pki.Identity, names []string) error {
	if slices.Contains(names, SafetyRecords.Name) {
		return nil
	}
	return fmt.Errorf("%s %s has a release before e5a5bb6; upgrade every node to e5a5bb6 first, and then to this release", node.Role, node.Name)
}
