package storage

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/cluster"
)

func (c *testCluster) listSnapshots() []*apiv1.Snapshot {
	snapshots, err := c.Operator.ListAllSnapshots(c.T.Context(), nil)
	require.NoError(c.T, err)
	return snapshots
}

func (c *testCluster) requireFailure(expectedText string, arguments ...string) {
	c.T.Helper()
	output, err := c.TryCommand(arguments...)
	require.Error(c.T, err, output)
	require.Contains(c.T, output, expectedText)
}

func (c *testCluster) requireFile(path string, expected []byte) {
	c.T.Helper()
	contents, err := os.ReadFile(path)
	require.NoError(c.T, err)
	require.True(c.T, bytes.Equal(expected, contents), "%s has other contents", path)
}

func (c *testCluster) requireSnapshot(diskName, snapshotName string, expected []byte) {
	c.T.Helper()
	path := filepath.Join(c.T.TempDir(), "image")
	c.RunCommand("disk", "export", diskName, path, "--snapshot", snapshotName)
	c.requireFile(path, expected)
}

// runWrites starts a stopped VM for requestCount requests.
func (c *testCluster) runWrites(vmName string, requestCount uint64) {
	c.RunCommand("vm", "start", vmName)
	c.WaitForRequests(vmName, requestCount)
	c.RunCommand("vm", "stop", vmName)
}

func (c *testCluster) createStoppedWriter(vmName, diskName string) {
	c.createVM(vmName, "--attach="+diskName, "--read-ratio=0", "--block-sizes=4KiB", "--iops=500")
	c.RunCommand("vm", "stop", vmName)
}

func TestSnapshotKeepsItsContentsUntilItIsDeleted(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	first := c.importDisk("data", 4)
	c.RunCommand("snapshot", "create", "first", "--disk=data")
	second := c.importDisk("data", 4, "--overwrite")
	c.RunCommand("snapshot", "create", "second", "--disk=data")
	c.RunCommand("disk", "resize", "data", "--size=6MiB")
	c.createVM("vm", "--attach=data", "--read-ratio=0")
	c.WaitForRequests("vm", 100)
	c.RunCommand("snapshot", "create", "running", "--vm=vm")
	c.requireSnapshot("data", "first", first)
	c.WaitUntil("the list shows the space", func() bool { return c.listSnapshots()[0].HeldBytes >= 4<<20 && c.listSnapshots()[0].ReplicaCount == 3 })
	require.Regexp(t, `running +ready +vm +data`, c.RunCommand("snapshot", "list"))

	c.requireFailure("already exists", "snapshot", "create", "first", "--vm=vm")
	c.requireFailure("either --vm or --disk", "snapshot", "create", "third")
	c.requireFailure(`"missing"`, "snapshot", "create", "third", "--disk=missing")
	c.requireFailure("has snapshots", "vm", "delete", "vm", "--force", "--delete-disks")
	c.RunCommand("vm", "delete", "vm", "--force")
	c.requireFailure("has snapshots", "disk", "delete", "data")

	c.killStores(c.stores[0])
	c.RunCommand("snapshot", "delete", "first")
	c.requireFailure(`"first"`, "disk", "export", "data", filepath.Join(t.TempDir(), "image"), "--snapshot=first")
	c.killStores(c.stores[1])
	c.startStores(c.stores[0])
	c.requireSnapshot("data", "second", second)
	c.startStores(c.stores[1])
	c.RunCommand("snapshot", "delete", "second")
	c.RunCommand("snapshot", "delete", "running")
	require.Empty(t, c.listSnapshots())
	c.RunCommand("disk", "delete", "data")
}

func TestDiskHasAtMost32Snapshots(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.createVM("vm", "--disk-size=4MiB", "--iops=100")
	for index := range vdisk.MaxSnapshotCount {
		_, err := c.Operator.CreateSnapshot(t.Context(), &apiv1.CreateSnapshotRequest{Name: fmt.Sprint("s", index), VmName: "vm"})
		require.NoError(t, err)
	}
	c.requireFailure("maximum", "snapshot", "create", "last", "--vm=vm")
	c.RunCommand("snapshot", "delete", "s7")
	c.RunCommand("snapshot", "create", "last", "--vm=vm")
	c.WaitForRequests("vm", 20)
}

func TestIncrementalExportsRestoreEverySnapshot(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	directory := t.TempDir()
	getPath := func(index int) string { return filepath.Join(directory, fmt.Sprint("backup:", index)) }
	c.importDisk("data", 8, "--size=12MiB")
	c.createStoppedWriter("vm", "data")
	var expected [][]byte
	for index := range 4 {
		if c.runWrites("vm", 50); index == 2 {
			c.importDisk("data", 1, "--overwrite") // It zeroes the rest.
		} else if index == 3 {
			c.RunCommand("disk", "resize", "data", "--size=20MiB")
			c.importDisk("data", 16, "--overwrite")
		}
		expected = append(expected, c.ExportDisk("data"))
		c.RunCommand("snapshot", "create", "nightly", "--vm=vm")
		arguments := []string{"disk", "export", "data", getPath(index), "--snapshot=nightly"}
		if index > 0 {
			arguments = append(arguments, "--since", getPath(index-1))
		}
		c.RunCommand(arguments...)
		c.RunCommand("snapshot", "delete", "nightly")
	}
	c.requireFile(getPath(0), expected[0])
	for index := range expected {
		c.RunCommand("disk", "restore", fmt.Sprint("restored-", index), getPath(index))
		c.RequireContents(fmt.Sprint("restored-", index), expected[index])
	}
	if _, err := exec.LookPath("qemu-img"); err == nil {
		flat := filepath.Join(directory, "flat")
		for _, arguments := range [][]string{{"check", getPath(2)}, {"check", getPath(3)}, {"convert", "-O", "raw", getPath(3), flat}} {
			output, err := exec.Command("qemu-img", arguments...).CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		c.requireFile(flat, expected[3])
	}

	c.RunCommand("snapshot", "create", "unchanged", "--disk=data")
	require.Contains(t, c.RunCommand("disk", "export", "data", getPath(4), "--snapshot=unchanged", "--since", getPath(3)), "with 0")
	c.requireFailure("cannot replace", "disk", "export", "data", getPath(1), "--snapshot=unchanged", "--since", getPath(3), "--overwrite")
	c.requireFailure("cannot replace", "disk", "export", "data", getPath(1)+".json", "--snapshot=unchanged", "--since", getPath(3), "--overwrite")
	c.RunCommand("snapshot", "create", "later", "--disk=data")
	c.RunCommand("disk", "export", "data", getPath(5), "--snapshot=later")
	c.requireFailure("is later than", "disk", "export", "data", getPath(6), "--snapshot=unchanged", "--since", getPath(5))
	c.RunCommand("snapshot", "create", "other", "--disk=restored-0")
	c.requireFailure("is an export of disk data", "disk", "export", "restored-0", getPath(6), "--snapshot=other", "--since", getPath(0))

	c.requireFailure("delete that manifest first", "disk", "export", "data", getPath(0), "--overwrite")
	manifest, err := os.ReadFile(getPath(0) + ".json")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(getPath(0)+".json", append([]byte("\ufeff"), manifest...), 0o600))
	expected[0][100]++
	require.NoError(t, os.WriteFile(getPath(0), expected[0], 0o600))
	c.requireFailure("it is damaged", "disk", "restore", "bad", getPath(3))
	c.RunCommand("disk", "export", "data", getPath(0), "--snapshot=later", "--overwrite")
	c.requireFailure("is not the export on which", "disk", "restore", "bad", getPath(3))
	require.NotContains(t, c.RunCommand("disk", "list"), "bad")
}

func TestSnapshotOfStripedDiskSurvivesTheReplacementOfEveryReplica(t *testing.T) {
	c := startCluster(t, clusterOptions{storeCount: 6})
	c.killStores(c.stores[3:]...)
	first := c.importDisk("data", 12, "--size=1TiB")
	c.RunCommand("snapshot", "create", "first", "--disk=data")
	c.createVM("vm", "--attach=data", "--read-ratio=0", "--iops=100")
	c.RunCommand("snapshot", "create", "second", "--vm=vm")
	c.startStores(c.stores[3:]...)
	for _, node := range c.stores[:3] {
		c.RunCommand("store", "remove", node.Name)
	}
	c.killStores(c.stores[:3]...)
	c.RunCommand("disk", "clone", "data", "copy", "--snapshot=first")
	c.RunCommand("snapshot", "create", "copied", "--disk=copy")
	for diskName, snapshotName := range map[string]string{"data": "first", "copy": "copied"} {
		path := filepath.Join(t.TempDir(), "image")
		require.Contains(t, c.RunCommand("disk", "export", diskName, path, "--snapshot", snapshotName, "-o=json"), fmt.Sprint(len(first)))
		require.NoError(t, os.Truncate(path, int64(len(first))))
		c.requireFile(path, first)
	}
}

func TestCloneSurvivesTheLossOfItsWorkerAndOfTheLeader(t *testing.T) {
	c := startCluster(t, clusterOptions{storeCount: 4, controllerCount: 3, storageLatency: 300 * time.Millisecond})
	expected := c.importDisk("data", 8)
	c.RunCommand("snapshot", "create", "base", "--disk=data")
	c.createVM("vm", "--attach=data", "--read-ratio=0")
	clone, err := c.Operator.CloneDisk(t.Context(), &apiv1.CloneDiskRequest{Name: "copy", SourceDiskName: "data", SnapshotName: "base"})
	require.NoError(t, err)
	c.GetNode(clone.Store).Kill()
	leader, err := c.Operator.GetLeader(t.Context(), &apiv1.GetLeaderRequest{})
	require.NoError(t, err)
	c.GetNode(leader.Name).Kill()
	c.waitForClone()
	c.RunCommand("snapshot", "delete", "base")
	c.RequireContents("copy", expected)
	c.createVM("second", "--attach=copy")
}

func TestDeletingIncompleteCloneReleasesItsSnapshot(t *testing.T) {
	c := startCluster(t, clusterOptions{storageLatency: time.Second})
	c.RunCommand("disk", "create", "data", "--size=4MiB")
	c.createVM("vm", "--attach=data")
	c.RunCommand("snapshot", "create", "base", "--disk=data")
	c.startClone()
	c.killStores(c.stores[1:]...)
	c.requireFailure("is being cloned", "snapshot", "delete", "base")
	c.requireFailure("has not completed", "snapshot", "create", "early", "--disk=copy")
	c.RunCommand("disk", "delete", "copy")
	c.RunCommand("snapshot", "delete", "base")
}

// retryWhileFull is for a command after an import. The import's unsettled writes count three times, so a
// small node may refuse some for a moment. It then reports itself as full, up to 1 s later and for 5 s.
func (c *testCluster) retryWhileFull(arguments ...string) {
	c.T.Helper()
	c.WaitUntil("no store node is full", func() bool {
		output, err := c.TryCommand(arguments...)
		if err != nil {
			require.Regexp(c.T, "is full|would fill", output)
		}
		return err == nil
	})
}

// The data is 20 MiB before the guest writes, and 36 MiB afterwards.
func TestDeletingSnapshotsUnblocksFullStore(t *testing.T) {
	c := startCluster(t, clusterOptions{capacitiesMiB: []int{40, 40, 40}})
	basePath, nextPath := filepath.Join(t.TempDir(), "base"), filepath.Join(t.TempDir(), "next")
	c.RunCommand("disk", "create", "spare", "--size=1MiB")
	c.createVM("stopped", "--disk-size=1MiB", "--read-ratio=1")
	c.RunCommand("vm", "stop", "stopped")
	expected := c.importDisk("data", 16)
	c.retryWhileFull("snapshot", "create", "first", "--disk=data")
	secondPath, second := c.CreateImage(4)
	second = append(second, make([]byte, 12<<20)...)
	c.retryWhileFull("disk", "import", "data", secondPath, "--overwrite")
	c.retryWhileFull("snapshot", "create", "second", "--disk=data")
	c.createVM("vm", "--attach=data", "--read-ratio=0", "--iops=0")
	c.WaitUntil("the store is full", func() bool {
		isFilled := func(node *cluster.Node) bool { s := c.GetStore(node); return 100*s.UsedBytes > 80*s.CapacityBytes }
		return strings.Contains(c.RunCommand("vm", "show", "vm"), "is full") && slices.ContainsFunc(c.stores, isFilled)
	})

	c.requireFailure("delete snapshots or add space", "snapshot", "create", "third", "--vm=vm")
	c.requireFailure("space", "disk", "clone", "data", "copy", "--snapshot=first")
	c.RunCommand("disk", "export", "data", basePath, "--snapshot=first")
	c.requireFile(basePath, expected)
	c.RunCommand("disk", "export", "data", nextPath, "--snapshot=second", "--since", basePath)
	c.requireFailure("space", "disk", "restore", "restored", nextPath)
	require.NotRegexp(t, "restored|copy", c.RunCommand("disk", "list"))
	c.RunCommand("disk", "update", "data", "--max-iops=100000")
	c.RunCommand("vm", "attach", "stopped", "spare", "--overwrite")
	c.RunCommand("vm", "detach", "stopped", "spare")
	// A compaction can give the disk a quorum for a moment.
	if output, err := c.TryCommand("disk", "resize", "spare", "--size=2MiB"); err != nil {
		require.Contains(t, output, "is full")
	} else {
		require.Equal(t, uint64(2<<20), c.GetDisk("spare").SizeBytes)
	}

	c.RunCommand("snapshot", "delete", "first")
	c.WaitForRequests("vm", 10000)
	c.requireSnapshot("data", "second", second)
	require.Zero(t, c.GetGuestStatus("vm").ErrorCount)
}

func TestRestoredControllerAdoptsLaterSnapshotsAndDeletesNone(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	expected := c.importDisk("data", 1)
	c.RunCommand("snapshot", "create", "known", "--disk=data")
	c.RunCommand("snapshot", "create", "deleted", "--disk=data")
	restore := c.backUpController()
	c.RunCommand("snapshot", "delete", "deleted")
	c.RunCommand("snapshot", "create", "later", "--disk=data")
	c.WaitUntil("every replica has applied the deletion", func() bool { return c.listSnapshots()[1].ReplicaCount == 3 })
	restore()
	c.WaitUntil("all are listed", func() bool {
		snapshots, err := c.Operator.ListAllSnapshots(t.Context(), nil)
		return err == nil && len(snapshots) == 3 && snapshots[2].Name == "later" && snapshots[2].ReplicaCount == uint32(len(c.GetNodes(pki.RoleStore)))
	})
	c.requireFailure("may have been deleted after the backup", "disk", "clone", "data", "copy", "--snapshot=deleted")
	c.RunCommand("snapshot", "delete", "deleted")
	require.Equal(t, apiv1.SnapshotState_SNAPSHOT_STATE_READY, c.listSnapshots()[1].State)
	c.requireSnapshot("data", "later", expected)
	c.RunCommand("snapshot", "delete", "later")
	c.requireSnapshot("data", "known", expected)
	require.Len(t, c.listSnapshots(), 1)
}

func TestRecoveryMarksSnapshotsAsDamagedAndEndsTheChain(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	expected, basePath, path := c.importDisk("data", 2), filepath.Join(t.TempDir(), "base"), filepath.Join(t.TempDir(), "next")
	c.RunCommand("snapshot", "create", "before", "--disk=data")
	c.RunCommand("disk", "export", "data", basePath, "--snapshot=before")
	c.killStores(c.stores...)
	for _, node := range c.stores[1:] {
		require.NoError(t, node.WipeData())
	}
	c.startStores(c.stores...)
	c.WaitUntil("two replicas are lost", func() bool { return strings.Count(c.GetDisk("data").Problem, "has lost its replica") == 2 })
	plan, err := c.Operator.RecoverDisk(t.Context(), &apiv1.RecoverDiskRequest{Name: "data"})
	require.NoError(t, err)
	_, err = c.Operator.RecoverDisk(t.Context(), &apiv1.RecoverDiskRequest{Name: "data", ConfirmationCode: plan.ConfirmationCode})
	require.NoError(t, err)

	require.Equal(t, apiv1.SnapshotState_SNAPSHOT_STATE_DAMAGED, c.listSnapshots()[0].State)
	c.requireFailure("has discarded the snapshots", "disk", "clone", "data", "copy", "--snapshot=before")
	c.RunCommand("snapshot", "create", "after", "--disk=data")
	c.requireFailure("start with a full export", "disk", "export", "data", path, "--snapshot=after", "--since", basePath)
	c.RunCommand("snapshot", "delete", "before")
	c.requireSnapshot("data", "after", expected)
}
