package machine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/bench/benchpb"
	"drainless/internal/testing/bench/realguest"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/scenario"
)

const (
	tmpfsDirectory = "/dev/shm"
	// unlimitedHistory keeps every attempt of a run in the controller.
	unlimitedHistory = 1 << 30
)

// Machine is the share of one machine, local or remote.
type Machine interface {
	GetStatus(ctx context.Context, includeCPUTime bool) (*benchpb.MachineStatus, error)
	GetResourceUsage(ctx context.Context) (*benchpb.MachineResourceUsage, error)
	ApplyAction(ctx context.Context, request *benchpb.NodeActionRequest) error
	DriveRealGuest(ctx context.Context, request *benchpb.RealGuestRequest) (*benchpb.RealGuestResponse, error)
	// CollectHistory stops the nodes for good, and returns once their records are
	// in machine 0's history directory.
	CollectHistory(ctx context.Context) error
}

// Config describes this machine's share of a run.
type Config struct {
	Scenario *scenario.Scenario
	// Layout is nil for a run on one machine. Otherwise Index is this machine's
	// position in it, and AuthorityDirectory has the CA that all machines share.
	Layout             *Layout
	Index              int
	AuthorityDirectory string
	// StoreDirectory and HistoryDirectory are temporary if they are empty.
	StoreDirectory   string
	HistoryDirectory string
	// StoreCPUCount is the number of CPUs that only the store nodes use.
	StoreCPUCount int
	// Binary is the drainless executable; the default is the running one.
	Binary string
	RealGuestConfig
	// PrintLine reports progress.
	PrintLine func(format string, arguments ...any)

	// temporaryDirectories are removed with the cluster, even if this process is killed.
	temporaryDirectories []string
}

// Validate creates the directories that config names, and returns an error that
// names the first flag whose value is unusable.
func (config *Config) Validate() error {
	for _, option := range [][2]string{{"--store-directory", config.StoreDirectory}, {"--history", config.HistoryDirectory}} {
		if directory := option[1]; directory != "" {
			if err := cmp.Or(os.MkdirAll(directory, 0o700), unix.Access(directory, unix.W_OK|unix.X_OK)); err != nil {
				return fmt.Errorf("%s %s is not a writable directory: %w", option[0], directory, err)
			}
		}
	}
	if _, err := selectStoreCPUs(config.StoreCPUCount); err != nil {
		return err
	}
	if err := config.validateRealGuests(); err != nil {
		return err
	}
	if config.Layout == nil {
		return checkMemory(config.Scenario)
	}
	if config.Index < 0 || config.Index >= len(config.Layout.Addresses) {
		return fmt.Errorf("--machine-index is %d, expected 0 to %d", config.Index, len(config.Layout.Addresses)-1)
	}
	directory, err := issueOperatorCredentials(config.AuthorityDirectory)
	return errors.Join(err, os.RemoveAll(directory))
}

// issueOperatorCredentials returns a new directory, which the caller removes
// even after an error, with credentials from the shared CA.
func issueOperatorCredentials(authorityDirectory string) (string, error) {
	directory, err := os.MkdirTemp(tmpfsDirectory, "drainless-bench-pki-")
	if err != nil {
		return "", err
	}
	if err := pki.Issue(authorityDirectory, directory, pki.RoleOperator, "bench"); err != nil {
		return directory, fmt.Errorf("--authority-directory %q has no usable CA; create one with `drainless pki init`: %w", authorityDirectory, err)
	}
	return directory, nil
}

// Local is the running share of this process.
type Local struct {
	Cluster          *cluster.Cluster
	HistoryDirectory string
	LogDirectory     string

	// ownedDirectories are removed by Stop.
	ownedDirectories  []string
	status            *benchpb.MachineStatus
	operatorDirectory string
	hasInjector       bool
	// sessions has the real guests whose clients run on this machine, by VM name.
	sessions map[string]*realguest.Session
}

// StartLocal starts this machine's nodes. Across machines, it reuses the data
// that an earlier process with the same runID has left in the configured
// directories. After a successful call the caller must call Stop.
func StartLocal(config Config, runID uint64) (_ *Local, err error) {
	local := &Local{status: &benchpb.MachineStatus{SessionId: rand.Uint64() | 1}}
	defer func() {
		if err != nil {
			err = errors.Join(err, local.Stop(false))
		}
	}()
	clusterConfig, err := buildClusterConfig(config)
	if err != nil {
		return nil, err
	}
	if err := local.createDirectories(config, runID, &clusterConfig); err != nil {
		return nil, err
	}
	if err := local.addRealGuests(config, &clusterConfig); err != nil {
		return nil, err
	}
	clusterConfig.ConfirmsRecords = clusterConfig.IsLocal == nil || clusterConfig.IsLocal(clusterConfig.Plan.Nodes[0])
	if local.Cluster, err = cluster.Start(clusterConfig); err != nil {
		return nil, err
	}
	local.hasInjector, local.status.Settings = clusterConfig.EnableFaults, map[string]*benchpb.RoleSettings{}
	for _, role := range scenario.Roles {
		if len(local.Cluster.GetNodes(role)) > 0 {
			settings := local.Cluster.GetRoleSettings(role)
			local.status.Settings[string(role)] = &benchpb.RoleSettings{
				IsTestBuild: settings.IsTestBuild, GoProcessorCount: uint32(settings.GoProcessorCount), CpuCount: uint32(settings.CPUCount), Flags: settings.Flags,
			}
		}
	}
	if len(local.Cluster.GetNodes(pki.RoleStore)) > 0 {
		if local.status.StoreFileSystem, err = findFileSystem(clusterConfig.Directory); err != nil {
			return nil, err
		}
	}
	if err := describeHardware(local.status); err != nil {
		return nil, err
	}
	return local, nil
}

// mayExceedDefaultHistory is false if the default --migration-history has room for one retry of
// every planned handoff. A fault, or the loss of a machine, can cause any number of retries.
func mayExceedDefaultHistory(config Config) bool {
	plannedCount := len(config.Scenario.BuildVMs()) * config.Scenario.Wave.RoundCount
	return len(config.Scenario.Faults) > 0 || config.Layout != nil || 2*plannedCount > controller.DefaultMigrationHistory
}

func buildClusterConfig(config Config) (cluster.Config, error) {
	storeCPUs, err := selectStoreCPUs(config.StoreCPUCount)
	needsInjector := len(config.Scenario.Faults) > 0 || config.Scenario.Storage.Latency > 0 || config.Scenario.Storage.TailProbability > 0
	clusterConfig := cluster.Config{
		Size: convertSize(config.Scenario.Cluster), Binary: config.Binary, StoreCPUs: storeCPUs,
		EnableFaults: needsInjector, OmitReplicaRecords: !needsInjector && config.HistoryDirectory == "",
		Flags:                map[pki.Role][]string{},
		TemporaryDirectories: config.temporaryDirectories,
		OnCrash:              func(_ *cluster.Node, err error) { config.PrintLine("unexpected exit: %v", err) },
	}
	if mayExceedDefaultHistory(config) {
		clusterConfig.Flags[pki.RoleController] = []string{fmt.Sprintf("--migration-history=%d", unlimitedHistory)}
	}
	if deadAfter := config.Scenario.Cluster.StoreDeadAfter; deadAfter > 0 {
		clusterConfig.Flags[pki.RoleController] = append(clusterConfig.Flags[pki.RoleController], "--store-dead-after="+deadAfter.String())
	}
	if slices.ContainsFunc(config.Scenario.Faults, func(planned scenario.Fault) bool {
		return planned.Action == scenario.ActionPowerOff && planned.Target.Role == pki.RoleStore
	}) {
		clusterConfig.Flags[pki.RoleStore] = []string{"--volatile-writes"}
	}
	if layout := config.Layout; layout != nil {
		clusterConfig.Plan, clusterConfig.AuthorityDirectory = layout.Plan, config.AuthorityDirectory
		clusterConfig.IsLocal = func(node cluster.NodePlan) bool { return layout.GetOwner(node) == config.Index }
		if len(layout.indexesByRole[pki.RoleStore]) >= vdisk.ReplicaCount {
			// The loss of one machine then costs a segment one replica at most.
			clusterConfig.Flags[pki.RoleStore] = append(clusterConfig.Flags[pki.RoleStore], fmt.Sprintf("--failure-domain=machine-%d", config.Index))
		}
	}
	return clusterConfig, err
}

// formatShareName returns the name of the directories of one machine in one run.
func formatShareName(runID uint64, machineIndex int) string {
	return fmt.Sprintf("drainless-bench-%016x-%d", runID, machineIndex)
}

// createDirectories puts all nodes' data into one new subdirectory of the store
// directory, so that a run never finds or deletes the files of another.
func (local *Local) createDirectories(config Config, runID uint64, clusterConfig *cluster.Config) (err error) {
	// Unlike /tmp, /var/tmp is on disk on every distribution.
	diskDirectory := cmp.Or(os.Getenv("TMPDIR"), "/var/tmp")
	name := formatShareName(runID, config.Index)
	createDirectory := func(path string, survivesProcess bool) string {
		path, absoluteErr := filepath.Abs(path)
		err = cmp.Or(err, absoluteErr, os.MkdirAll(path, 0o700))
		local.ownedDirectories = append(local.ownedDirectories, path)
		if !survivesProcess {
			clusterConfig.TemporaryDirectories = append(clusterConfig.TemporaryDirectories, path)
		}
		return path
	}
	clusterConfig.Directory = createDirectory(filepath.Join(cmp.Or(config.StoreDirectory, diskDirectory), name),
		config.Layout != nil && config.StoreDirectory != "")
	switch {
	case config.HistoryDirectory == "":
		local.HistoryDirectory = createDirectory(filepath.Join(tmpfsDirectory, name+"-history"), false)
	case config.Index == 0:
		local.HistoryDirectory = config.HistoryDirectory
	default:
		local.HistoryDirectory = filepath.Join(config.HistoryDirectory, name)
	}
	local.operatorDirectory = cluster.GetOperatorDirectory(clusterConfig.Directory)
	local.LogDirectory = filepath.Join(diskDirectory, name+"-logs")
	clusterConfig.HistoryDirectory, clusterConfig.LogDirectory = local.HistoryDirectory, local.LogDirectory
	return err
}

// Stop ends the nodes and guests, and removes their data and temporary history.
func (local *Local) Stop(keepLogs bool) error {
	for _, session := range local.sessions {
		session.Close()
	}
	var err error
	if local.Cluster != nil {
		err = errors.Join(local.powerOffNodes(), local.Cluster.Stop())
	}
	for _, directory := range local.ownedDirectories {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	if !keepLogs {
		err = errors.Join(err, os.RemoveAll(local.LogDirectory))
	}
	return err
}

func (local *Local) powerOffNodes() error {
	var group errgroup.Group
	for _, node := range local.Cluster.Nodes {
		group.Go(node.PowerOff)
	}
	return group.Wait()
}

// CollectHistory implements Machine. Records survive SIGKILL, and are already in the directory.
func (local *Local) CollectHistory(context.Context) error { return local.powerOffNodes() }

// GetStatus implements Machine.
func (local *Local) GetStatus(_ context.Context, includeCPUTime bool) (*benchpb.MachineStatus, error) {
	status := proto.CloneOf(local.status)
	status.CrashCounts, status.ConfirmationCount = map[string]uint32{}, uint32(local.Cluster.GetConfirmationCount())
	for _, node := range local.Cluster.Nodes {
		if count := node.GetCrashCount(); count > 0 {
			status.CrashCounts[node.Name] = uint32(count)
		}
	}
	if includeCPUTime {
		used, err := local.Cluster.GetCPUTime()
		if err != nil {
			return nil, err
		}
		status.CpuNs = map[string]int64{
			"host": int64(used.Hosts), "store": int64(used.Stores), "controller": int64(used.Controllers), "guest": int64(used.Guests),
		}
	}
	status.UnixNs = time.Now().UnixNano()
	return status, nil
}

// GetResourceUsage implements Machine.
func (local *Local) GetResourceUsage(context.Context) (*benchpb.MachineResourceUsage, error) {
	result := &benchpb.MachineResourceUsage{}
	for _, node := range local.Cluster.Nodes {
		usage := node.GetResourceUsage()
		result.Nodes = append(result.Nodes, &benchpb.NodeResourceUsage{
			Role: string(node.Role), MemoryBytes: usage.MemoryBytes, DescriptorCount: usage.DescriptorCount, FileBytes: usage.FileBytes,
		})
	}
	return result, nil
}

// ApplyAction implements Machine.
func (local *Local) ApplyAction(ctx context.Context, request *benchpb.NodeActionRequest) error {
	node := local.Cluster.GetNode(request.Node)
	if node == nil {
		return fmt.Errorf("node %q does not run on this machine", request.Node)
	}
	switch request.Action {
	case benchpb.NodeAction_NODE_ACTION_SET_FAULTS:
		settings, err := fault.ParseSettings(request.FaultSettings)
		// A scenario that needs no injector has only empty settings.
		if err != nil || !local.hasInjector {
			return err
		}
		return node.UpdateFaults(ctx, func(current *fault.Settings) { *current = settings })
	case benchpb.NodeAction_NODE_ACTION_KILL:
		node.Kill()
		return nil
	case benchpb.NodeAction_NODE_ACTION_POWER_OFF:
		return node.PowerOff()
	case benchpb.NodeAction_NODE_ACTION_START:
		return node.Start(ctx)
	case benchpb.NodeAction_NODE_ACTION_FREEZE:
		return node.Signal(syscall.SIGSTOP)
	case benchpb.NodeAction_NODE_ACTION_THAW:
		return node.Signal(syscall.SIGCONT)
	case benchpb.NodeAction_NODE_ACTION_SAVE_DISK:
		return node.SnapshotData()
	case benchpb.NodeAction_NODE_ACTION_RESTORE_DISK:
		return node.RollBackData()
	case benchpb.NodeAction_NODE_ACTION_WIPE_DISK:
		return node.WipeData()
	default:
		return fmt.Errorf("action %s is unknown", request.Action)
	}
}
