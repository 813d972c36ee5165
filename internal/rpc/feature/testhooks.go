//go:build testhooks

package feature

import (
	"os"

	"drainless/internal/rpc/pki"
)

// TestVariable is the environment variable that gives a process one more feature, as a
// later release would have. Its value is the name. The feature touches every role.
const TestVariable = "DRAINLESS_TEST_FEATURE"

// NewTestFeature returns a feature that is not part of this build.
func NewTestFeature(name string, roles ...pki.Role) Feature { return Feature{Name: name, roles: roles} }

func init() {
	if name := os.Getenv(TestVariable); name != "" {
		Define(name, pki.RoleHost, pki.RoleStore)
	}
}
