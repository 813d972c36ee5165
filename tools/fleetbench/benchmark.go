package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/platform/garbage"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/simhost"
)

const (
	defaultStepNames = "plan,failover,instant,uneven,reconnect,node,rack,crash,sustain"
	allStepNames     = defaultStepNames + ",backup,upgrade,dead-stores,power-cut,snapshots"
	linkLatency      = 200 * time.Microsecond
	storageLatency   = 2 * time.Millisecond
	basePort         = 17400
	// One goroutine at a time builds a Hello, so the store nodes would time out if all connected at once.
	storeConnectInterval             = 3 * time.Millisecond
	guestsPerHost                    = 2
	stepTimeout                      = 10 * time.Minute
	maxControllerBytes, maxEtcdBytes = 8 << 30, 3 << 30
	pollInterval                     = 100 * time.Millisecond
)

type benchmark struct {
	settings
	startTime time.Time
	// subnet is the first three bytes of this run's loopback addresses.
	subnet               string
	credentialsDirectory string
	temporaryDirectories []string
	cluster              *cluster.Cluster
	proxies              []*proxyProcess
	fleet                *simhost.Fleet
	// transfers is guarded by the mutex of fleet.
	transfers  transferLog
	vmCount    int
	crashCount atomic.Int32
	// peakMemoryBytes is the highest anonymous memory that any controller has had.
	peakMemoryBytes atomic.Uint64
	// hostsByVM is set by verifyRecords.
	hostsByVM map[string]string
	missCount atomic.Int32
	// failedStoreCount simulated store nodes stay down.
	failedStoreCount          int
	expectedConfirmationCount int
}

func (b *benchmark) getAuthorityDirectory() string { return filepath.Join(b.directory, "authority") }
func (b *benchmark) getHistoryDirectory() string   { return filepath.Join(b.directory, "history") }

func (b *benchmark) printProgress(format string, arguments ...any) {
	fmt.Fprintf(os.Stderr, "[%4.0f s] %s\n", time.Since(b.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

func printFigure(label, format string, arguments ...any) {
	fmt.Printf("  %-46s %s\n", label, fmt.Sprintf(format, arguments...))
}

// printTarget prints a figure that has a target. A miss fails the run at its end.
func (b *benchmark) printTarget(isMet bool, label, format string, arguments ...any) {
	if !isMet {
		b.missCount.Add(1)
		format += "  MISSED"
	}
	printFigure(label, format, arguments...)
}

func (b *benchmark) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	steps := []func(context.Context) error{b.startFleet}
	for name := range strings.SplitSeq(cmp.Or(b.stepNames, defaultStepNames), ",") {
		step := map[string]func(context.Context) error{
			"plan": b.measurePlan, "failover": b.runFaultyWave, "instant": b.runInstantWave, "uneven": b.runUnevenWave, "reconnect": b.reconnectAllHosts,
			"node": b.rebuildNode, "rack": b.runRackWave, "crash": b.runCrashingWaves, "sustain": b.runFleetWave,
			"backup": b.takeBackup, "upgrade": b.restartAllNodes, "dead-stores": b.killThirdOfStores, "power-cut": b.cutPower, "snapshots": b.rotateSnapshots,
		}[name]
		if step == nil {
			return fmt.Errorf("-steps has %q, expected some of %s", name, allStepNames)
		}
		steps = append(steps, step)
	}
	for _, step := range append(steps, b.verifyRecords, b.countLinks, b.verifyGuests) {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return b.checkTargets()
}

func (b *benchmark) checkTargets() error {
	if b.missCount.Load() > 0 {
		return fmt.Errorf("%d targets were missed", b.missCount.Load())
	}
	return nil
}

func (b *benchmark) stop() (err error) {
	for _, p := range b.proxies {
		p.stop()
	}
	if b.cluster != nil {
		err = b.cluster.Stop()
	}
	for _, directory := range b.temporaryDirectories {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	return err
}

func (b *benchmark) createTemporaryDirectory(parent string) (string, error) {
	directory, err := os.MkdirTemp(parent, "drainless-fleet-")
	if err == nil {
		b.temporaryDirectories = append(b.temporaryDirectories, directory)
	}
	return directory, err
}

func (b *benchmark) startFleet(ctx context.Context) (err error) {
	if b.directory == "" {
		if b.directory, err = b.createTemporaryDirectory(""); err != nil {
			return err
		}
	}
	if b.credentialsDirectory, err = b.createTemporaryDirectory("/dev/shm"); err != nil {
		return err
	}
	if err := pki.CreateAuthority(b.getAuthorityDirectory()); err != nil {
		return err
	}
	b.subnet = fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	size := cluster.Size{HostCount: b.realHostCount, StoreCount: 3, ControllerCount: b.controllerCount}
	plan, err := cluster.NewPlan(size, basePort, func(_ pki.Role, index int) string { return fmt.Sprint(b.subnet, 1+index%100) })
	if err != nil {
		return err
	}

	b.printProgress("creating %d simulated hosts and their VMs", b.hostCount)
	b.fleet = simhost.NewFleet(simhost.Config{
		Seed: rand.Uint64(), Verifier: verifyInsecurely, Signer: signInsecurely, LinkLatency: linkLatency, StorageLatency: storageLatency, GetTransferTime: b.drawTransferTime,
		RebuildBytesPerSecond: realRebuildBytesPerSecond * b.timeScale,
	})
	if err := b.startProxies(plan); err != nil {
		return err
	}
	var seeded *seeder
	b.fleet.Update(func(world *simhost.World) { seeded, err = seedNodes(world, b.settings) })
	if err != nil {
		return err
	}
	b.printProgress("writing %d records to etcd", len(seeded.records))
	var filler sync.WaitGroup
	filler.Go(func() { b.fleet.Update(seeded.fillNodes) })
	defer filler.Wait()
	if err := b.seedEtcd(ctx, plan, seeded.records); err != nil {
		return fmt.Errorf("seed etcd: %w", err)
	}
	b.vmCount, seeded.records = seeded.vmCount+guestsPerHost*b.realHostCount, nil
	// The seeding leaves over 20 GiB of garbage, which the controllers need.
	filler.Wait()
	debug.FreeOSMemory()
	// A collection of the simulated fleet takes every CPU from the controllers, so it waits for a limit.
	debug.SetMemoryLimit(int64(garbage.GetLiveBytes())*3/2 + 1<<30)
	debug.SetGCPercent(-1)

	b.printProgress("starting the controllers")
	b.cluster, err = cluster.Start(cluster.Config{
		Plan: plan, Directory: b.directory, Binary: b.binary, HistoryDirectory: b.getHistoryDirectory(), TemporaryDirectories: b.temporaryDirectories,
		StoreDirectory: filepath.Join(b.credentialsDirectory, "stores"), ConfirmsRecords: true,
		Flags: map[pki.Role][]string{pki.RoleController: {fmt.Sprint("--store-dead-after=", b.storeDeadAfter)}},
		OnCrash: func(node *cluster.Node, err error) {
			b.crashCount.Add(1)
			b.printProgress("%s has crashed: %v", node.Name, err)
		},
	})
	if err != nil {
		return err
	}
	b.cluster.Operator.LeaderTimeout = stepTimeout
	if err := b.waitForStatus(ctx, "the controllers", func(status *apiv1.ClusterStatus) bool { return countConnected(status) == b.controllerCount }); err != nil {
		return err
	}
	go b.sampleMemory(ctx)
	if err := b.createRealVMs(ctx); err != nil {
		return err
	}
	go b.fleet.Run(ctx)
	b.printProgress("connecting the simulated nodes")
	if err := b.connectNodes(ctx, seeded.stores); err != nil {
		return err
	}
	fmt.Println("Fleet")
	printFigure("real", "%d controllers with etcd, %d hosts, %d guests, 3 store nodes", b.controllerCount, b.realHostCount, guestsPerHost*b.realHostCount)
	printFigure("simulated, each with its own TLS stream", "%d hosts, %d VMs, %d store nodes, %d segments, %d cells",
		b.getConnectedHostCount(), seeded.vmCount, b.getStoreCount(), seeded.segmentCount, seeded.layout.GetCount())
	printFigure("pairs of store nodes that share a segment", "%.1f%%", 200*float64(seeded.storePairCount)/float64(b.getStoreCount()*(b.getStoreCount()-1)))
	if err := b.waitForAllNodes(ctx); err != nil {
		return err
	}
	return b.printResources(ctx)
}

func (b *benchmark) connectNodes(ctx context.Context, stores []*simhost.Store) error {
	controllers := b.cluster.Plan.GetControllerAddresses()
	for _, store := range stores {
		credentials, err := issueCredentials(b.getAuthorityDirectory(), b.credentialsDirectory, pki.RoleStore, store.Name)
		if err != nil {
			return err
		}
		go func() {
			_ = b.fleet.ConnectStore(ctx, nodelink.Config{Transport: transport.New(credentials, nil), Addresses: controllers}, store)
		}()
		time.Sleep(storeConnectInterval)
	}
	if err := b.waitForStatus(ctx, "the store nodes", func(status *apiv1.ClusterStatus) bool { return int(status.ConnectedStoreCount) > len(stores) }); err != nil {
		return err
	}
	for _, p := range b.proxies {
		p.reconnectHosts()
	}
	return nil
}

func (b *benchmark) startProxies(plan *cluster.Plan) error {
	for index := range b.getProxyCount() {
		p, err := startProxy(b.fleet, proxyConfig{
			HostIndexes: b.listProxyHosts(index), SourceIP: fmt.Sprint(b.subnet, 101+index%150),
			Controllers: plan.GetControllerAddresses(), AuthorityDirectory: b.getAuthorityDirectory(), CredentialsDirectory: b.credentialsDirectory,
		})
		if err != nil {
			return err
		}
		b.proxies = append(b.proxies, p)
	}
	return nil
}

func countConnected(status *apiv1.ClusterStatus) (count int) {
	for _, controller := range status.Controllers {
		if controller.IsConnected {
			count++
		}
	}
	return count
}

func (b *benchmark) getStatus(ctx context.Context) (*apiv1.ClusterStatus, error) {
	return b.cluster.Operator.GetClusterStatus(ctx, &apiv1.GetClusterStatusRequest{})
}

func (b *benchmark) waitForStatus(ctx context.Context, subject string, isDone func(*apiv1.ClusterStatus) bool) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout+b.scaleTime(time.Hour))
	defer cancel()
	for printTime := time.Now(); ; time.Sleep(pollInterval) {
		status, err := b.getStatus(ctx)
		if err != nil {
			return fmt.Errorf("wait for %s: %w", subject, err)
		}
		if isDone(status) {
			return nil
		}
		if time.Since(printTime) > 5*time.Second {
			printTime = time.Now()
			b.printProgress("waiting for %s: leader %s, %d controllers, %d hosts, %d store nodes, %d degraded segments, %d running VMs",
				subject, status.Leader, countConnected(status), status.ConnectedHostCount, status.ConnectedStoreCount, status.DegradedSegmentCount, status.RunningVmCount)
		}
	}
}

func (b *benchmark) waitForAllNodes(ctx context.Context) error {
	return b.waitForStatus(ctx, "every node", func(status *apiv1.ClusterStatus) bool {
		return int(status.ConnectedHostCount) == b.getConnectedHostCount()+b.realHostCount && int(status.ConnectedStoreCount) == b.getStoreCount()+3-b.failedStoreCount &&
			countConnected(status) == b.controllerCount
	})
}

// createRealVMs precedes the simulated store nodes, which cannot serve a real disk.
func (b *benchmark) createRealVMs(ctx context.Context) error {
	for index := range guestsPerHost * b.realHostCount {
		host := cluster.FormatNodeName(pki.RoleHost, index%b.realHostCount)
		if _, err := b.runCommand(ctx, "vm", "create", fmt.Sprint("real-vm-", index), "--host", host, "--memory", "16MiB", "--disk-size", "16MiB", "--iops", "100"); err != nil {
			return err
		}
	}
	// A real node cannot copy from a simulated one, so it must get no other replica.
	for _, node := range b.cluster.GetNodes(pki.RoleStore) {
		request := &apiv1.SetStoreMaintenanceRequest{Name: node.Name, DurationNs: int64(24 * time.Hour), Force: true}
		if _, err := b.cluster.Operator.SetStoreMaintenance(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

// sampleMemory keeps peakMemoryBytes current until ctx ends.
func (b *benchmark) sampleMemory(ctx context.Context) {
	for clock.Sleep(ctx, time.Second) == nil {
		for _, node := range b.cluster.GetNodes(pki.RoleController) {
			b.peakMemoryBytes.Store(max(b.peakMemoryBytes.Load(), node.GetResourceUsage().MemoryBytes))
		}
	}
}

// printResources prints the controllers' anonymous resident memory, which omits etcd's mapped file.
func (b *benchmark) printResources(ctx context.Context) error {
	status, err := b.getStatus(ctx)
	if err != nil {
		return err
	}
	var leaderBytes, followerBytes, etcdBytes int64
	for _, node := range b.cluster.GetNodes(pki.RoleController) {
		info, err := os.Stat(filepath.Join(node.DataDirectory, "etcd", "member", "snap", "db"))
		if err != nil {
			return err
		}
		memoryBytes := int64(node.GetResourceUsage().MemoryBytes)
		if etcdBytes = max(etcdBytes, info.Size()); node.Name == status.Leader {
			leaderBytes = memoryBytes
		} else {
			followerBytes = max(followerBytes, memoryBytes)
		}
	}
	load, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return err
	}
	memoryLimitBytes, etcdLimitBytes := int64(maxControllerBytes), int64(maxEtcdBytes)
	if b.snapshotsPerVM > 0 {
		memoryLimitBytes, etcdLimitBytes = 2*memoryLimitBytes, 2*etcdLimitBytes
	}
	peakBytes := max(int64(b.peakMemoryBytes.Load()), leaderBytes)
	b.printTarget(peakBytes <= memoryLimitBytes, "memory of the leader, largest follower, peak", "%d, %d, %d MiB", leaderBytes>>20, followerBytes>>20, peakBytes>>20)
	var nodeCounts []uint32
	for _, controller := range status.Controllers {
		nodeCounts = append(nodeCounts, controller.NodeCount)
	}
	printFigure("streams of each controller", "%v", nodeCounts)
	b.printTarget(etcdBytes <= etcdLimitBytes, "etcd database", "%d MiB", etcdBytes>>20)
	printFigure("load average of the machine", "%s", strings.Fields(string(load))[0])
	return nil
}
