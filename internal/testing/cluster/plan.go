package cluster

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
)

// LoopbackIP is the address of the nodes of a one-machine cluster.
const LoopbackIP = "127.0.0.1"

const (
	maxControllerCount = 7
	maxNodeCount       = 2000
	// Each node has a service port and a fault port, and a controller also has an etcd peer port.
	portsPerNode = 2
)

// Size is the number of nodes of each role.
type Size struct {
	HostCount       int `json:"host_count"`
	StoreCount      int `json:"store_count"`
	ControllerCount int `json:"controller_count"`
}

// Validate returns an error that names the first invalid count.
func (s Size) Validate() error {
	switch {
	case s.HostCount < 1 || s.HostCount > maxNodeCount:
		return fmt.Errorf("host count is %d, expected 1 to %d", s.HostCount, maxNodeCount)
	case s.StoreCount < vdisk.ReplicaCount || s.StoreCount > maxNodeCount:
		return fmt.Errorf("store node count is %d, expected %d to %d", s.StoreCount, vdisk.ReplicaCount, maxNodeCount)
	case s.ControllerCount < 1 || s.ControllerCount > maxControllerCount:
		return fmt.Errorf("controller count is %d, expected 1 to %d", s.ControllerCount, maxControllerCount)
	}
	return nil
}

// GetPortCount returns the number of consecutive ports that a plan of this size uses.
func (s Size) GetPortCount() int {
	return portsPerNode*(s.HostCount+s.StoreCount+s.ControllerCount) + s.ControllerCount
}

// FormatNodeName returns the name of a node, such as "host-0".
func FormatNodeName(role pki.Role, index int) string { return fmt.Sprintf("%s-%d", role, index) }

// NodePlan is the identity and the addresses of one node.
type NodePlan struct {
	Name string   `json:"name"`
	Role pki.Role `json:"role"`
	// Index counts the nodes of one role from 0.
	Index        int    `json:"index"`
	Address      string `json:"address"`
	FaultAddress string `json:"fault_address"`
	// EtcdPeerAddress is empty unless the node is a controller.
	EtcdPeerAddress string `json:"etcd_peer_address,omitempty"`
}

// Plan lists every node of a cluster. Machines that run shares of one cluster
// compute or receive the same Plan.
type Plan struct {
	Size     Size `json:"size"`
	BasePort int  `json:"base_port"`
	// Nodes has the controllers, then the store nodes, then the hosts.
	Nodes []NodePlan `json:"nodes"`
}

// NewPlan assigns consecutive ports from basePort, which should be below the
// ephemeral range. getMachine returns the IP address or DNS name at which a
// node is reached; nil selects LoopbackIP.
func NewPlan(size Size, basePort int, getMachine func(role pki.Role, index int) string) (*Plan, error) {
	if err := size.Validate(); err != nil {
		return nil, err
	}
	if maxBasePort := 1<<16 - size.GetPortCount(); basePort < 1024 || basePort > maxBasePort {
		return nil, fmt.Errorf("base port is %d, expected 1024 to %d", basePort, maxBasePort)
	}
	plan := &Plan{Size: size, BasePort: basePort}
	port := basePort - 1
	addNodes := func(role pki.Role, count int) {
		for index := range count {
			machine := LoopbackIP
			if getMachine != nil {
				machine = getMachine(role, index)
			}
			takeAddress := func() string {
				port++
				return net.JoinHostPort(machine, strconv.Itoa(port))
			}
			node := NodePlan{Name: FormatNodeName(role, index), Role: role, Index: index, Address: takeAddress(), FaultAddress: takeAddress()}
			if role == pki.RoleController {
				node.EtcdPeerAddress = takeAddress()
			}
			plan.Nodes = append(plan.Nodes, node)
		}
	}
	addNodes(pki.RoleController, size.ControllerCount)
	addNodes(pki.RoleStore, size.StoreCount)
	addNodes(pki.RoleHost, size.HostCount)
	return plan, nil
}

// GetControllerAddresses returns the API address of each controller.
func (p *Plan) GetControllerAddresses() []string {
	var addresses []string
	for _, node := range p.Nodes[:p.Size.ControllerCount] {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

// formatEtcdCluster returns the value of a controller's --etcd-cluster.
func (p *Plan) formatEtcdCluster() string {
	var members []string
	for _, node := range p.Nodes[:p.Size.ControllerCount] {
		members = append(members, node.Name+"="+node.EtcdPeerAddress)
	}
	return strings.Join(members, ",")
}
