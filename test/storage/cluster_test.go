// Package storage tests, on real processes, that a disk whose data survives is never
// lost, and that the store says when it is degraded or full.
package storage

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

var usesRelease = flag.Bool("release", false, "run release 0.3.0, to check that the tests detect its faults")

var extraStoreFlags = flag.String("store-flags", "", "flags that are added to every store node")

func TestMain(m *testing.M) {
	// The tests mostly wait for timers of the daemons.
	if err := flag.Set("test.parallel", "6"); err != nil {
		panic(err)
	}
	clustertest.Main(m)
}

type clusterOptions struct {
	// A zero storeCount is 3, and a zero controllerCount or hostCount is 1.
	storeCount, controllerCount, hostCount int
	// capacitiesMiB has the size of a file system for each store node.
	capacitiesMiB               []int
	storeFlags, controllerFlags []string
	historyDirectory            string
	storageLatency              time.Duration
}

type testCluster struct {
	*clustertest.Fixture
	directory string
	program   cluster.Program
	stores    []*cluster.Node
}

// startCluster also makes the test parallel.
func startCluster(t *testing.T, options clusterOptions) *testCluster {
	t.Parallel()
	c := &testCluster{directory: t.TempDir(), program: cluster.Program{Binary: clustertest.Build(t)}}
	if *usesRelease {
		c.program = clustertest.BuildRefusedRelease(t)
	}
	for index, capacityMiB := range options.capacitiesMiB {
		mountFileSystem(t, "tmpfs", filepath.Join(c.directory, "data", fmt.Sprint("store-", index)), 0, fmt.Sprintf("size=%dm,mode=700", capacityMiB))
	}
	c.Fixture = clustertest.StartFixture(t, cluster.Config{
		Size: cluster.Size{
			StoreCount: max(options.storeCount, len(options.capacitiesMiB), 3), ControllerCount: max(options.controllerCount, 1), HostCount: max(options.hostCount, 1),
		},
		EnableFaults: options.storageLatency > 0, Faults: fault.Settings{Storage: fault.StorageLatency{Latency: options.storageLatency}},
		Directory: c.directory, HistoryDirectory: options.historyDirectory, InitialProgram: c.program,
		Flags: map[pki.Role][]string{pki.RoleStore: slices.Concat([]string{"--log-file-size=512KiB"}, strings.Fields(*extraStoreFlags), options.storeFlags), pki.RoleController: options.controllerFlags},
	})
	c.stores = c.GetNodes(pki.RoleStore)
	c.OperatorBinary = c.program.Binary
	return c
}

// splitStores returns the store nodes with a replica of the disk, and the others.
func (c *testCluster) splitStores(diskName string) (members, others []*cluster.Node) {
	names := c.GetDisk(diskName).Stores
	for _, node := range c.stores {
		if slices.Contains(names, node.Name) {
			members = append(members, node)
		} else {
			others = append(others, node)
		}
	}
	return members, others
}

func (c *testCluster) waitForRedundancy() {
	c.T.Helper()
	c.WaitUntil("no segment is degraded", func() bool {
		response, err := c.Operator.ListDisks(c.T.Context(), &apiv1.ListDisksRequest{})
		require.NoError(c.T, err)
		return !slices.ContainsFunc(response.Disks, func(disk *apiv1.Disk) bool { return disk.DegradedSegmentCount > 0 })
	})
}

func (c *testCluster) waitUntilDegraded(diskName string) {
	c.T.Helper()
	c.WaitUntil(diskName+" is degraded", func() bool { return c.GetDisk(diskName).DegradedSegmentCount > 0 })
}

func (c *testCluster) countLogLines(node *cluster.Node, text string) int {
	log, err := os.ReadFile(node.LogPath)
	require.NoError(c.T, err)
	return bytes.Count(log, []byte(text))
}

func (c *testCluster) waitForLogLine(node *cluster.Node, text string) {
	c.T.Helper()
	c.WaitUntil(fmt.Sprintf("%s logs %q", node.Name, text), func() bool { return c.countLogLines(node, text) > 0 })
}

// killStores returns once the controller has noticed.
func (c *testCluster) killStores(nodes ...*cluster.Node) {
	c.T.Helper()
	for _, node := range nodes {
		node.Kill()
		c.WaitUntil(node.Name+" is disconnected", func() bool { return c.GetStore(node).State != apiv1.StoreState_STORE_STATE_CONNECTED })
	}
}

func (c *testCluster) startStores(nodes ...*cluster.Node) {
	c.T.Helper()
	for _, node := range nodes {
		require.NoError(c.T, node.Start(c.T.Context()))
		c.WaitUntil(node.Name+" is connected", func() bool { return c.GetStore(node).State == apiv1.StoreState_STORE_STATE_CONNECTED })
	}
}

func (c *testCluster) wipeStore(node *cluster.Node) {
	c.T.Helper()
	c.killStores(node)
	require.NoError(c.T, os.RemoveAll(filepath.Join(node.DataDirectory, "log")))
	c.startStores(node)
}

// restartNode replaces the node's flags of the same names. Each has the form --NAME=VALUE.
func (c *testCluster) restartNode(node *cluster.Node, flags ...string) {
	program := cluster.Program{Binary: filepath.Join(c.T.TempDir(), "wrapper"), UnknownFlags: slices.Clone(c.program.UnknownFlags)}
	for _, added := range flags {
		name, _, _ := strings.Cut(strings.TrimPrefix(added, "--"), "=")
		program.UnknownFlags = append(program.UnknownFlags, name)
	}
	// Written by this process, the file could be open in a concurrent fork, and so not executable.
	install := exec.Command("install", "/dev/stdin", program.Binary)
	install.Stdin = strings.NewReader(fmt.Sprintf("#!/bin/sh\nexec %q \"$@\" %s\n", c.program.Binary, strings.Join(flags, " ")))
	require.NoError(c.T, install.Run())
	require.NoError(c.T, node.Restart(c.T.Context(), program))
}

// backUpController returns a function that replaces the controller's state with the backup.
func (c *testCluster) backUpController() (restore func()) {
	path, controller := filepath.Join(c.T.TempDir(), "backup"), c.GetNode("controller-0")
	c.RunCommand("controller", "backup", path)
	return func() {
		require.NoError(c.T, controller.WipeData())
		c.restartNode(controller, "--restore-from="+path)
	}
}

func (c *testCluster) importDisk(name string, sizeMiB int, flags ...string) (contents []byte) {
	c.T.Helper()
	path, contents := c.CreateImage(sizeMiB)
	c.RunCommand(append([]string{"disk", "import", name, path}, flags...)...)
	return contents
}

func (c *testCluster) createVM(name string, flags ...string) {
	c.T.Helper()
	c.RunCommand(append([]string{"vm", "create", name, "--vmm=standin", "--memory=16MiB", "--access=uniform", "--queues=1", "--queue-depth=16"}, flags...)...)
}

func mountFileSystem(t *testing.T, source, target string, flags uintptr, options string) {
	require.NoError(t, os.MkdirAll(target, 0o700))
	err := unix.Mount(source, target, "tmpfs", flags, options)
	if errors.Is(err, unix.EPERM) {
		t.Skip("mounting needs CAP_SYS_ADMIN")
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Unmount(target, unix.MNT_DETACH) })
}
