package storetest

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/replica"
	"drainless/internal/store/wire"
)

// Config describes a Cluster. The zero value is three nodes on a fast network.
type Config struct {
	NodeCount  int
	Conditions Conditions
	// MaxCommitDelay bounds the time for which a mutation is not durable.
	MaxCommitDelay time.Duration
	// FileBytes is the size of a log file. The default is engine.MinFileBytes.
	FileBytes int64
	// HasPagedIndexes makes two of three starts of a node move every settled entry to index pages at once.
	HasPagedIndexes bool
	// ConfigureNode, if it is not nil, may set a recorder and rates at each start of a node.
	ConfigureNode func(*replica.Config)
}

// Cluster is a set of store nodes with their network and their authority.
type Cluster struct {
	*Scheduler
	Network   *Network
	Authority *Authority
	// Nodes are named store-0, store-1 and so on.
	Nodes []*Node

	config Config
}

// New starts the nodes of a cluster.
func New(scheduler *Scheduler, config Config) *Cluster {
	const defaultDelay = 100 * time.Microsecond
	config.MaxCommitDelay = cmp.Or(config.MaxCommitDelay, defaultDelay)
	c := &Cluster{Scheduler: scheduler, config: config}
	c.Network = &Network{
		Conditions: cmp.Or(config.Conditions, Conditions{MinDelay: defaultDelay / 2, MaxDelay: defaultDelay}),
		cluster:    c, cuts: map[[2]string]bool{}, isolated: map[string]bool{}, batch: make([]wire.Message, 0, 16),
	}
	c.Authority = &Authority{cluster: c}
	for range cmp.Or(config.NodeCount, vdisk.ReplicaCount) {
		c.AddNode()
	}
	return c
}

// AddNode starts another node with an empty disk.
func (c *Cluster) AddNode() *Node {
	n := &Node{Name: fmt.Sprintf("store-%d", len(c.Nodes)), cluster: c}
	c.Nodes = append(c.Nodes, n)
	n.Wipe()
	n.Start()
	return n
}

// GetNode returns nil if no node has that name.
func (c *Cluster) GetNode(name string) *Node {
	for _, n := range c.Nodes {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// Sign is the vdisk.Signer of every cluster. It is a checksum, because a real
// signature would dominate the run time.
func Sign(message []byte) []byte {
	signature := make([]byte, ed25519.SignatureSize)
	binary.LittleEndian.PutUint64(signature, xxhash.Sum64(message))
	return signature
}

// Verify is the vdisk.Verifier that matches Sign.
func Verify(message, signature []byte) bool { return bytes.Equal(Sign(message), signature) }

// Host is one process of a host's agent. Several may have the same name.
type Host struct {
	Name   string
	Client *client.Client
	// Guard runs each call that the network or the clock makes into Client. A
	// replacement may simulate a crash in the middle of call.
	Guard func(call func())

	process      *process
	tickDeadline time.Duration
}

// NewHost starts a process with a store client.
func (c *Cluster) NewHost(name string) *Host {
	h := &Host{Name: name, process: &process{name: name, role: replica.RoleHost}, Guard: func(call func()) { call() }}
	h.Client = client.New(client.Environment{
		Verifier: Verify, Dial: h.guardDialer(c.Network.newDialer(h.process)), Now: c.Now,
		ScheduleTick: func(deadline time.Duration) {
			h.tickDeadline = deadline
			c.Schedule(deadline-c.Now(), func() {
				if !h.process.isDead && h.tickDeadline == deadline {
					h.Guard(h.Client.Tick)
				}
			})
		},
	})
	return h
}

// Crash kills the process. The requests that it has sent still arrive.
func (h *Host) Crash() { h.process.isDead = true }
