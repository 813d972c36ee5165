// Package network gives a VM's NICs their tap devices, checks that their networks work, and
// carries the frames that reach a stopped guest to the instance that runs next. Outside a
// migration the agent has no descriptor of a guest's tap, which therefore ends with its VMM.
package network

import (
	"fmt"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
)

// Network is how this host connects a tap to one network. One field is set.
type Network struct {
	Bridge, Program string
}

// ParseNetworks converts the values of --network, by network name.
func ParseNetworks(values map[string]string) (map[string]Network, error) {
	networks := map[string]Network{}
	for name, value := range values {
		switch kind, target, _ := strings.Cut(value, ":"); {
		case !apiv1.IsValidName(name):
			return nil, fmt.Errorf("--network has the name %q, expected letters, digits, '.', '_' and '-'", name)
		case strings.EqualFold(kind, "bridge") && target != "" && len(target) < unix.IFNAMSIZ:
			networks[name] = Network{Bridge: target}
		case strings.EqualFold(kind, "program") && filepath.IsAbs(target):
			networks[name] = Network{Program: target}
		default:
			return nil, fmt.Errorf("--network %s is %q, expected bridge:INTERFACE or program:/ABSOLUTE/PATH", name, value)
		}
	}
	return networks, nil
}
