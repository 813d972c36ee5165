// Package cluster runs the nodes of a cluster, or a share of them, as
// child processes. It issues their certificates, restarts them after a crash,
// and offers the operations that inject faults. No process and no tmpfs file
// remains after Stop, nor after the calling process has been killed.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/cli/localcluster"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/fault"
)

const (
	tmpfsDirectory = "/dev/shm"
	// stopGracePeriod is the time between SIGTERM and SIGKILL.
	stopGracePeriod = 3 * time.Second
	// WaitUntilReady fails once a node has had this many rapid crashes in a row.
	maxRapidCrashCount = 3
	statusTimeout      = 500 * time.Millisecond
	statusInterval     = 20 * time.Millisecond
)

// Cluster is the running share of a cluster. It is safe for concurrent use.
type Cluster struct {
	// Plan lists all nodes, and Nodes the local ones, in the same order.
	Plan  *Plan
	Nodes []*Node
	// Operator is a client of the controllers.
	Operator *apiclient.Client
	// Transport has the operator's credentials.
	Transport *transport.Transport
	// RuntimeDirectory is on tmpfs and has one subdirectory per local host.
	RuntimeDirectory string

	config               Config
	ports                portReservation
	watchdog             *watchdog
	storeCPUs, otherCPUs unix.CPUSet
	isStopped            atomic.Bool
	stopOnce             func() error
	confirmationCount    atomic.Int64
	stopConfirming       context.CancelFunc
}

// Start starts the local nodes and returns without waiting for them; see
// WaitUntilReady. After a successful Start the caller must call Stop.
func Start(config Config) (*Cluster, error) {
	c := &Cluster{config: config, Plan: config.Plan}
	c.stopOnce = sync.OnceValue(c.shutDown)
	if err := c.startUp(); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) startUp() (err error) {
	if err := c.config.applyDefaults(); err != nil {
		return err
	}
	if c.storeCPUs, c.otherCPUs, err = splitCPUs(c.config.StoreCPUs); err != nil {
		return err
	}
	if c.Plan == nil {
		if err := c.createLoopbackPlan(); err != nil {
			return err
		}
	}
	for _, directory := range []string{c.config.Directory, c.config.LogDirectory, c.config.HistoryDirectory} {
		if directory == "" {
			continue
		}
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
	}
	if c.RuntimeDirectory, err = os.MkdirTemp(tmpfsDirectory, "drainless-"); err != nil {
		return err
	}
	if c.watchdog, err = startWatchdog(&c.config, c.RuntimeDirectory); err != nil {
		return err
	}
	if err := c.createOperator(); err != nil {
		return err
	}
	for _, plan := range c.Plan.Nodes {
		if c.config.IsLocal == nil || c.config.IsLocal(plan) {
			if err := c.addNode(plan); err != nil {
				return err
			}
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, node := range c.Nodes {
		group.Go(func() error {
			if err := pki.Issue(c.config.AuthorityDirectory, node.CredentialsDirectory, node.Role, node.Name); err != nil {
				return err
			}
			_, err := node.launch()
			return err
		})
	}
	return group.Wait()
}

func (c *Cluster) createLoopbackPlan() (err error) {
	size, basePort := c.config.Size, c.config.BasePort
	if err := size.Validate(); err != nil {
		return err
	}
	if basePort == 0 {
		if basePort, c.ports, err = reserveFreePorts(size.GetPortCount()); err != nil {
			return err
		}
	}
	if c.Plan, err = NewPlan(size, basePort, nil); err == nil && c.ports == nil {
		c.ports, err = reservePorts(basePort, size.GetPortCount())
	}
	return err
}

func (c *Cluster) createOperator() error {
	if err := pki.CreateAuthority(c.config.AuthorityDirectory); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	directory := GetOperatorDirectory(c.config.Directory)
	if err := pki.Issue(c.config.AuthorityDirectory, directory, pki.RoleOperator, localcluster.OperatorName); err != nil {
		return err
	}
	credentials, err := pki.Load(directory)
	if err != nil {
		return err
	}
	c.Transport = transport.New(credentials, nil)
	if c.Operator, err = apiclient.New(c.Transport, c.Plan.GetControllerAddresses()); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	if c.stopConfirming = cancel; c.config.ConfirmsRecords {
		client, _ := apiclient.New(c.Transport, c.Plan.GetControllerAddresses()) // The same call has just succeeded.
		go c.confirmRecords(ctx, client)
	}
	return nil
}

func (c *Cluster) addNode(plan NodePlan) (err error) {
	node := &Node{
		NodePlan:             plan,
		CredentialsDirectory: localcluster.GetCredentialsDirectory(c.config.Directory, plan.Name),
		LogPath:              filepath.Join(c.config.LogDirectory, plan.Name+".log"),
		cluster:              c,
		program:              c.config.InitialProgram,
		faults:               c.config.Faults,
	}
	switch plan.Role {
	case pki.RoleHost:
		node.RuntimeDirectory = filepath.Join(c.RuntimeDirectory, plan.Name)
	case pki.RoleStore:
		node.DataDirectory = filepath.Join(c.config.StoreDirectory, plan.Name)
	default:
		node.DataDirectory = filepath.Join(c.config.Directory, "data", plan.Name)
	}
	if c.config.EnableFaults {
		node.faultClient, err = fault.NewClient(c.Transport, plan.FaultAddress, plan.Role)
	}
	c.Nodes = append(c.Nodes, node)
	return err
}

// GetNode returns the local node with name, or nil.
func (c *Cluster) GetNode(name string) *Node {
	if index := slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.Name == name }); index >= 0 {
		return c.Nodes[index]
	}
	return nil
}

// GetNodes returns the local nodes of role, by index.
func (c *Cluster) GetNodes(role pki.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.Role != role })
}

// WaitUntilReady returns once every host and store node of the plan is
// connected to a controller. It fails early if a local node keeps crashing.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	size := c.Plan.Size
	progress := "no controller has answered"
	for {
		callContext, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := c.Operator.GetClusterStatus(callContext, &apiv1.GetClusterStatusRequest{})
		cancel()
		if err == nil {
			if int(status.ConnectedHostCount) >= size.HostCount && int(status.ConnectedStoreCount) >= size.StoreCount {
				return nil
			}
			progress = cmp.Or(status.Reconciliation.GetCause(), fmt.Sprintf("%d of %d hosts and %d of %d store nodes are connected",
				status.ConnectedHostCount, size.HostCount, status.ConnectedStoreCount, size.StoreCount))
		}
		for _, node := range c.Nodes {
			node.mutex.Lock()
			rapidCrashCount := node.rapidCrashCount
			node.mutex.Unlock()
			if rapidCrashCount >= maxRapidCrashCount {
				return node.describeCrash()
			}
		}
		if clock.Sleep(ctx, statusInterval) != nil {
			return fmt.Errorf("the cluster is not ready: %s; the logs are in %s: %w", progress, c.config.LogDirectory, ctx.Err())
		}
	}
}

// Stop ends all local nodes and guests, and removes the runtime directory and
// Config.TemporaryDirectories. Later calls return the same result.
func (c *Cluster) Stop() error { return c.stopOnce() }

func (c *Cluster) shutDown() error {
	c.isStopped.Store(true)
	var group sync.WaitGroup
	for _, node := range c.Nodes {
		group.Go(func() {
			if node.faultClient != nil {
				node.faultClient.Close()
			}
			node.operationMutex.Lock()
			defer node.operationMutex.Unlock()
			node.terminate(stopGracePeriod)
		})
	}
	group.Wait()
	if c.Operator != nil {
		c.stopConfirming()
		c.Operator.Close()
	}
	err := removeClusterState(c.RuntimeDirectory, c.config.TemporaryDirectories)
	if c.watchdog != nil {
		c.watchdog.stop()
	}
	c.ports.release()
	return err
}
