// Package apiv1 has the messages and services of the API, generated from the .proto files beside it.
package apiv1

import "regexp"

// MaxPageSize is the limit of Page.Size.
const MaxPageSize = 5000

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// IsValidName reports whether a node, VM, disk or group may have the name.
func IsValidName(name string) bool { return namePattern.MatchString(name) }
