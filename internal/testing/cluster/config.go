package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"drainless/internal/cli/localcluster"
	"drainless/internal/platform/settings"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/fault"
)

// Config describes a cluster, and the share of it that this process runs.
type Config struct {
	// Size and BasePort describe a cluster on loopback. A zero BasePort selects
	// free ports. Both are ignored if Plan is set.
	Size     Size
	BasePort int
	// Plan describes a cluster across machines. The caller keeps its ports free.
	Plan *Plan
	// IsLocal selects the nodes that this process runs. Nil selects all.
	IsLocal func(NodePlan) bool

	// Directory is required. It holds the certificates and the controllers' data,
	// and a cluster with the same Directory and ports restarts with its data.
	Directory string
	// AuthorityDirectory has the CA, which is created if it is missing. Machines
	// of one cluster use copies of the same. The default is Directory/authority.
	AuthorityDirectory string
	// StoreDirectory has one subdirectory per store node. The default is Directory/data.
	StoreDirectory string
	// LogDirectory has one NAME.log per node. The default is Directory/logs.
	LogDirectory string
	// HistoryDirectory receives the records of guests and replicas. Empty disables recording.
	HistoryDirectory string
	// OmitReplicaRecords lets the store nodes run the production program, which keeps no records.
	OmitReplicaRecords bool
	// TemporaryDirectories are removed by Stop, or after this process has died.
	TemporaryDirectories []string

	// Binary is the drainless executable, beside the other programs. The default is in the running one's directory.
	Binary string
	// InitialProgram, if not zero, is what the nodes run instead of Binary until Node.Restart.
	InitialProgram Program
	// Flags are added to each node of a role, and override the defaults.
	Flags map[pki.Role][]string
	// NodeFlags is keyed by node name, and follows Flags.
	NodeFlags map[string][]string
	// VMMPaths are the --vmm-path of each host.
	VMMPaths []string
	// MachineIDs is keyed by node name. By default each node is a machine of its own.
	MachineIDs map[string]string
	// StoreCPUs, if not empty, are the only CPUs of the store nodes, and all other
	// nodes and guests get the remaining ones.
	StoreCPUs []int

	// ConfirmsRecords acts as the operator who runs `cluster reconcile --confirm` when the leader waits for that.
	ConfirmsRecords bool
	// EnableFaults starts every node with --fault-listen.
	EnableFaults bool
	// Faults are the initial settings of every node. They need EnableFaults.
	Faults fault.Settings
	// OnCrash is called, from any goroutine, when a node has exited without a
	// call of Kill, PowerOff or Stop. The node then restarts. It may be nil.
	OnCrash func(node *Node, err error)
}

// Program is one build of the daemons.
type Program struct {
	Binary string
	// Environment is added to the node's.
	Environment []string
	// UnknownFlags names the default flags of a node that this build lacks.
	UnknownFlags []string
}

// applyDefaults fills in the empty paths and makes all of them absolute.
func (c *Config) applyDefaults() error {
	if c.Directory == "" {
		return errors.New("cluster.Config.Directory is empty")
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	c.Binary = cmp.Or(c.Binary, filepath.Join(filepath.Dir(executable), "drainless"))
	c.AuthorityDirectory = cmp.Or(c.AuthorityDirectory, filepath.Join(c.Directory, "authority"))
	c.StoreDirectory = cmp.Or(c.StoreDirectory, filepath.Join(c.Directory, "data"))
	c.LogDirectory = cmp.Or(c.LogDirectory, localcluster.GetLogDirectory(c.Directory))
	for _, path := range []*string{&c.Binary, &c.Directory, &c.AuthorityDirectory, &c.StoreDirectory, &c.LogDirectory, &c.HistoryDirectory} {
		if *path == "" {
			continue
		}
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	c.InitialProgram.Binary = cmp.Or(c.InitialProgram.Binary, c.Binary)
	return c.Faults.Validate()
}

// GetOperatorDirectory returns the directory of the operator's credentials for a cluster in directory.
func GetOperatorDirectory(directory string) string {
	return localcluster.GetOperatorDirectory(directory)
}

// buildArguments returns the command line of the node, without the executable.
func (n *Node) buildArguments(faults fault.Settings) []string {
	config, plan := &n.cluster.config, n.cluster.Plan
	arguments := []string{string(n.Role), "run"}
	addFlag := func(name, value string) {
		if value != "" && !slices.Contains(n.program.UnknownFlags, name) {
			arguments = append(arguments, "--"+name+"="+value)
		}
	}
	addFlag("pki-directory", n.CredentialsDirectory)
	addFlag("listen", n.Address)
	addFlag("advertise", n.Address)
	addFlag("machine-id", cmp.Or(config.MachineIDs[n.Name], n.Name))
	addFlag("data-directory", n.DataDirectory)
	addFlag("runtime-directory", n.RuntimeDirectory)
	if n.Role != pki.RoleController {
		addFlag("controllers", strings.Join(plan.GetControllerAddresses(), ","))
		addFlag("history-directory", config.getHistoryDirectory(n.Role))
		addFlag("failure-domain", n.Name)
	} else if plan.Size.ControllerCount > 1 {
		addFlag("etcd-peer-listen", n.EtcdPeerAddress)
		addFlag("etcd-cluster", plan.formatEtcdCluster())
	}
	if n.Role == pki.RoleHost {
		addFlag("allow-unsafe-vmms", "true")
		addFlag("vmm-path", strings.Join(config.VMMPaths, ","))
		addFlag("unconfined-vmms", os.Getenv("DRAINLESS_HOST_UNCONFINED_VMMS")) // It describes the machine, not an installation.
	}
	if config.EnableFaults {
		addFlag("fault-listen", n.FaultAddress)
		addFlag("fault-settings", faults.String())
	}
	return slices.Concat(arguments, config.Flags[n.Role], config.NodeFlags[n.Name])
}

// oversubscriptionThreshold is the number of nodes of one role from which they compete for
// one machine's CPUs so much that a second Go processor only adds wake-ups.
const oversubscriptionThreshold = 128

// RoleSettings is how the local nodes of one role differ from an installation with default settings.
type RoleSettings struct {
	// IsTestBuild is true if the nodes have the fault injector or record a history.
	IsTestBuild      bool `json:"test_build"`
	GoProcessorCount int  `json:"gomaxprocs"`
	// CPUCount is the size of the nodes' CPU set.
	CPUCount int      `json:"cpus"`
	Flags    []string `json:"flags"`
}

func (s RoleSettings) String() string {
	program := "production program"
	if s.IsTestBuild {
		program = "test build"
	}
	return strings.Join(append([]string{fmt.Sprintf("%s on %d CPUs with GOMAXPROCS=%d", program, s.CPUCount, s.GoProcessorCount)}, s.Flags...), " ")
}

// GetRoleSettings describes the local nodes of role, of which there must be one. Together
// they get about twice as many Go processors as there are CPUs, because thread
// ids are limited and idle processors spin.
func (c *Cluster) GetRoleSettings(role pki.Role) RoleSettings {
	cpuCount := min(c.getCPUSet(role).Count(), runtime.GOMAXPROCS(0))
	processorCount := max(2, min(cpuCount, 2*cpuCount/len(c.GetNodes(role))))
	if len(c.GetNodes(role)) >= oversubscriptionThreshold {
		processorCount = 1
	}
	return RoleSettings{
		IsTestBuild:      c.config.EnableFaults || role == pki.RoleStore && c.config.getHistoryDirectory(role) != "",
		GoProcessorCount: processorCount, CPUCount: c.getCPUSet(role).Count(), Flags: c.config.Flags[role],
	}
}

func (c *Config) getHistoryDirectory(role pki.Role) string {
	if role == pki.RoleStore && c.OmitReplicaRecords {
		return ""
	}
	return c.HistoryDirectory
}

func (c *Cluster) buildEnvironment(role pki.Role) []string {
	// The settings of a daemon that is installed on this machine do not apply here.
	return append(slices.DeleteFunc(os.Environ(), settings.IsDaemonVariable), fmt.Sprintf("GOMAXPROCS=%d", c.GetRoleSettings(role).GoProcessorCount))
}
