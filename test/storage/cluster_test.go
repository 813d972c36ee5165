// Package storage tests, on real processes, that a disk whose data survives is never
// lost, and that the store says when it is degraded or full.
package storage

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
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

const commandTimeout = 2 * time.Minute

var usesRelease = flag.Bool("release", false, "run the previous release, to check that the tests detect its faults")

func TestMain(m *testing.M) {
	// The tests mostly wait for timers of the daemons.
	if err := flag.Set("test.parallel", "6"); err != nil {
		panic(err)
	}
	clustertest.Main(m)
}

type clusterOptions struct {
	// A zero storeCount is 3, and a zero controllerCount is 1.
	storeCount, controllerCount int
	// capacitiesMiB has the size of a file system for each store node.
	capacitiesMiB               []int
	storeFlags, controllerFlags []string
	historyDirectory            string
	storageLatency              time.Duration
}

type testCluster struct {
	*cluster.Cluster
	t         *testing.T
	directory string
	program   cluster.Program
	stores    []*cluster.Node
}

// startCluster also makes the test parallel.
func startCluster(t *testing.T, options clusterOptions) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, directory: t.TempDir(), program: cluster.Program{Binary: clustertest.Build(t)}}
	if *usesRelease {
		c.program = clustertest.BuildRelease(t)
	}
	for index, capacityMiB := range options.capacitiesMiB {
		c.mount("tmpfs", filepath.Join(c.directory, "data", fmt.Sprint("store-", index)), 0, fmt.Sprintf("size=%dm,mode=700", capacityMiB))
	}
	c.Cluster = clustertest.Start(t, cluster.Config{
		Size: cluster.Size{
			StoreCount: max(options.storeCount, len(options.capacitiesMiB), 3), ControllerCount: max(options.controllerCount, 1), HostCount: 1,
		},
		EnableFaults: options.storageLatency > 0, Faults: fault.Settings{Storage: fault.StorageLatency{Latency: options.storageLatency}},
		Directory: c.directory, HistoryDirectory: options.historyDirectory, InitialProgram: c.program,
		Flags: map[pki.Role][]string{pki.RoleStore: append([]string{"--log-file-size=512KiB"}, options.storeFlags...), pki.RoleController: options.controllerFlags},
	})
	c.stores = c.GetNodes(pki.RoleStore)
	t.Cleanup(func() {
		for _, subject := range []string{"store", "disk"} {
			if t.Failed() {
				t.Log(c.tryCommand(subject, "list", "--timeout=5s"))
			}
		}
	})
	return c
}

func (c *testCluster) mount(source, target string, flags uintptr, options string) {
	require.NoError(c.t, os.MkdirAll(target, 0o700))
	err := unix.Mount(source, target, "tmpfs", flags, options)
	if errors.Is(err, unix.EPERM) {
		c.t.Skip("mounting needs CAP_SYS_ADMIN")
	}
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = unix.Unmount(target, unix.MNT_DETACH) })
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, description, condition)
}

func (c *testCluster) tryCommand(arguments ...string) (output string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	combined, err := c.newCommand(ctx, arguments...).CombinedOutput()
	return string(combined), err
}

func (c *testCluster) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	arguments = append(arguments, "--controllers", strings.Join(c.Plan.GetControllerAddresses(), ","), "--pki-directory", cluster.GetOperatorDirectory(c.directory))
	return exec.CommandContext(ctx, c.program.Binary, arguments...)
}

func (c *testCluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.tryCommand(arguments...)
	require.NoError(c.t, err, "%s: %s", arguments, output)
	return output
}

func (c *testCluster) getStore(node *cluster.Node) *apiv1.Store {
	c.t.Helper()
	response, err := c.Operator.ListStores(c.t.Context(), &apiv1.ListStoresRequest{NamePrefix: node.Name})
	require.NoError(c.t, err)
	return append(response.Stores, &apiv1.Store{})[0]
}

func (c *testCluster) getDisk(name string) *apiv1.Disk {
	c.t.Helper()
	response, err := c.Operator.ListDisks(c.t.Context(), &apiv1.ListDisksRequest{NamePrefix: name})
	require.NoError(c.t, err)
	return append(response.Disks, &apiv1.Disk{})[0]
}

// splitStores returns the store nodes with a replica of the disk, and the others.
func (c *testCluster) splitStores(diskName string) (members, others []*cluster.Node) {
	names := c.getDisk(diskName).Stores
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
	c.t.Helper()
	c.waitUntil("no segment is degraded", func() bool {
		response, err := c.Operator.ListDisks(c.t.Context(), &apiv1.ListDisksRequest{})
		require.NoError(c.t, err)
		return !slices.ContainsFunc(response.Disks, func(disk *apiv1.Disk) bool { return disk.DegradedSegmentCount > 0 })
	})
}

func (c *testCluster) waitUntilDegraded(diskName string) {
	c.t.Helper()
	c.waitUntil(diskName+" is degraded", func() bool { return c.getDisk(diskName).DegradedSegmentCount > 0 })
}

func (c *testCluster) countLogLines(node *cluster.Node, text string) int {
	log, err := os.ReadFile(node.LogPath)
	require.NoError(c.t, err)
	return bytes.Count(log, []byte(text))
}

func (c *testCluster) waitForLogLine(node *cluster.Node, text string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("%s logs %q", node.Name, text), func() bool { return c.countLogLines(node, text) > 0 })
}

// killStores returns once the controller has noticed.
func (c *testCluster) killStores(nodes ...*cluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		node.Kill()
		c.waitUntil(node.Name+" is disconnected", func() bool { return c.getStore(node).State != apiv1.StoreState_STORE_STATE_CONNECTED })
	}
}

func (c *testCluster) startStores(nodes ...*cluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		require.NoError(c.t, node.Start(c.t.Context()))
		c.waitUntil(node.Name+" is connected", func() bool { return c.getStore(node).State == apiv1.StoreState_STORE_STATE_CONNECTED })
	}
}

func (c *testCluster) wipeStore(node *cluster.Node) {
	c.t.Helper()
	c.killStores(node)
	require.NoError(c.t, os.RemoveAll(filepath.Join(node.DataDirectory, "log")))
	c.startStores(node)
}

// restartNode replaces the node's flags of the same names. Each has the form --NAME=VALUE.
func (c *testCluster) restartNode(node *cluster.Node, flags ...string) {
	program := cluster.Program{Binary: filepath.Join(c.t.TempDir(), "wrapper"), UnknownFlags: slices.Clone(c.program.UnknownFlags)}
	for _, added := range flags {
		name, _, _ := strings.Cut(strings.TrimPrefix(added, "--"), "=")
		program.UnknownFlags = append(program.UnknownFlags, name)
	}
	// Written by this process, the file could be open in a concurrent fork, and so not executable.
	install := exec.Command("install", "/dev/stdin", program.Binary)
	install.Stdin = strings.NewReader(fmt.Sprintf("#!/bin/sh\nexec %q \"$@\" %s\n", c.program.Binary, strings.Join(flags, " ")))
	require.NoError(c.t, install.Run())
	require.NoError(c.t, node.Restart(c.t.Context(), program))
}

// backUpController returns a function that replaces the controller's state with the backup.
func (c *testCluster) backUpController() (restore func()) {
	path, controller := filepath.Join(c.t.TempDir(), "backup"), c.GetNode("controller-0")
	c.runCommand("controller", "backup", path)
	return func() {
		require.NoError(c.t, controller.WipeData())
		c.restartNode(controller, "--restore-from="+path)
	}
}

func (c *testCluster) createImage(sizeMiB int) (path string, contents []byte) {
	path, contents = filepath.Join(c.t.TempDir(), "image"), make([]byte, sizeMiB<<20)
	var seed [32]byte
	copy(seed[:], filepath.Base(filepath.Dir(path)))
	_, _ = rand.NewChaCha8(seed).Read(contents)
	require.NoError(c.t, os.WriteFile(path, contents, 0o600))
	return path, contents
}

func (c *testCluster) importDisk(name string, sizeMiB int, flags ...string) (contents []byte) {
	c.t.Helper()
	path, contents := c.createImage(sizeMiB)
	c.runCommand(append([]string{"disk", "import", name, path}, flags...)...)
	return contents
}

func (c *testCluster) exportDisk(name string) []byte {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "export")
	c.runCommand("disk", "export", name, path)
	contents, err := os.ReadFile(path)
	require.NoError(c.t, err)
	return contents
}

func (c *testCluster) requireContents(name string, expected []byte) {
	c.t.Helper()
	require.True(c.t, bytes.Equal(expected, c.exportDisk(name)), "the export of %s differs", name)
}

func (c *testCluster) createVM(name string, flags ...string) {
	c.t.Helper()
	c.runCommand(append([]string{"vm", "create", name, "--vmm=standin", "--memory=16MiB", "--access=uniform", "--queues=1", "--queue-depth=16"}, flags...)...)
}

// waitForRequests waits until the guest has completed requestCount more requests, without an error.
func (c *testCluster) waitForRequests(vmName string, requestCount uint64) {
	c.t.Helper()
	getCompletedCount := func() uint64 {
		status, err := c.Operator.ControlGuest(c.t.Context(), &apiv1.ControlGuestRequest{Name: vmName})
		require.NoError(c.t, err)
		require.Zero(c.t, status.ErrorCount)
		return status.CompletedCount
	}
	expectedCount := getCompletedCount() + requestCount
	c.waitUntil(vmName+" completes requests", func() bool { return getCompletedCount() >= expectedCount })
}
