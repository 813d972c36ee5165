// Package machine runs one machine's share of a scenario's nodes, and lets
// machine 0 drive the shares of the other machines.
package machine

import (
	"encoding/json"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/scenario"
)

const (
	// DefaultBasePort is the port of the benchmark's API. The nodes use those after it.
	DefaultBasePort = 7600
	// apiVersion changes with any incompatible change of BenchService.
	apiVersion = 2
	noRoles    = "none"
	// clientRole marks a machine that runs the clients of real guests.
	clientRole pki.Role = "client"
)

var machineRoles = append([]pki.Role{clientRole}, scenario.Roles...)

var hostnamePattern = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9._-]{0,251}[A-Za-z0-9])?$`)

// Layout assigns the nodes of a scenario to machines. Every machine computes the same.
type Layout struct {
	// Addresses has the IP address or DNS name of each machine.
	Addresses []string
	Plan      *cluster.Plan

	basePort int
	// indexesByRole lists the machines among which the nodes of a role are dealt.
	indexesByRole map[pki.Role][]int
	hash          uint64
}

// NewLayout parses a machine list. Each entry is ADDRESS, for a machine that
// takes nodes of every role, ADDRESS=ROLE+ROLE, or ADDRESS=none.
func NewLayout(entries []string, basePort int, planned *scenario.Scenario) (*Layout, error) {
	layout := &Layout{basePort: basePort, indexesByRole: map[pki.Role][]int{}}
	for index, entry := range entries {
		address, roles, err := parseEntry(entry)
		if err != nil {
			return nil, fmt.Errorf("--machines entry %q: %w", entry, err)
		}
		if slices.Contains(layout.Addresses, address) {
			return nil, fmt.Errorf("--machines lists %s twice", address)
		}
		layout.Addresses = append(layout.Addresses, address)
		for _, role := range roles {
			layout.indexesByRole[role] = append(layout.indexesByRole[role], index)
		}
	}
	for _, role := range scenario.Roles {
		if len(layout.indexesByRole[role]) == 0 {
			return nil, fmt.Errorf("--machines has no machine with the role %s", role)
		}
	}
	size := convertSize(planned.Cluster)
	if maxBasePort := 1<<16 - 1 - size.GetPortCount(); basePort < 1024 || basePort > maxBasePort {
		return nil, fmt.Errorf("--base-port is %d, expected 1024 to %d", basePort, maxBasePort)
	}
	var err error
	layout.Plan, err = cluster.NewPlan(size, basePort+1, func(role pki.Role, index int) string {
		return layout.Addresses[layout.getMachineIndex(role, index)]
	})
	if err != nil {
		return nil, err
	}
	description, err := json.Marshal([]any{apiVersion, layout.Addresses, layout.Plan, planned})
	layout.hash = xxhash.Sum64(description)
	return layout, err
}

func parseEntry(entry string) (address string, roles []pki.Role, err error) {
	address, roleList, hasRoles := strings.Cut(strings.ToLower(strings.TrimSpace(entry)), "=")
	if ip := net.ParseIP(address); ip.IsUnspecified() || (ip == nil && !hostnamePattern.MatchString(address)) {
		return "", nil, fmt.Errorf("%q is not the IP address or DNS name of a machine; set the port with --base-port", address)
	}
	if !hasRoles {
		return address, scenario.Roles, nil
	}
	if roleList == noRoles {
		return address, nil, nil
	}
	for name := range strings.SplitSeq(roleList, "+") {
		if !slices.Contains(machineRoles, pki.Role(name)) {
			return "", nil, fmt.Errorf("the role is %q, expected host, store, controller or client, joined by +, or %s", name, noRoles)
		}
		roles = append(roles, pki.Role(name))
	}
	slices.Sort(roles)
	return address, slices.Compact(roles), nil
}

func convertSize(size scenario.Cluster) cluster.Size {
	return cluster.Size{HostCount: size.HostCount, StoreCount: size.StoreCount, ControllerCount: size.ControllerCount}
}

// GetHash returns a hash of the scenario and of the placement of its nodes.
func (layout *Layout) GetHash() uint64 { return layout.hash }

// GetOwner returns the index of the machine that runs node.
func (layout *Layout) GetOwner(node cluster.NodePlan) int {
	return layout.getMachineIndex(node.Role, node.Index)
}

// GetClientOwner returns the index of the machine that runs the clients of a VM. layout may be nil.
func (layout *Layout) GetClientOwner(vmIndex int) int {
	if layout == nil || len(layout.indexesByRole[clientRole]) == 0 {
		return 0
	}
	return layout.getMachineIndex(clientRole, vmIndex)
}

func (layout *Layout) getMachineIndex(role pki.Role, nodeIndex int) int {
	indexes := layout.indexesByRole[role]
	return indexes[nodeIndex%len(indexes)]
}

func (layout *Layout) getAPIAddress(machineIndex int) string {
	return net.JoinHostPort(layout.Addresses[machineIndex], strconv.Itoa(layout.basePort))
}
