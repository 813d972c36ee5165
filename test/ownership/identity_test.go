package ownership

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// extraProcess is a daemon that has the certificate of one of the cluster's nodes.
type extraProcess struct {
	*testCluster
	logPath string
}

func findFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func (c *testCluster) startExtraProcess(name string, flags ...string) extraProcess {
	node := c.GetNode(name)
	arguments := []string{string(node.Role), "run", "--pki-directory", node.CredentialsDirectory, "--machine-id", name, "--listen", findFreeAddress(c.T)}
	if node.Role != pki.RoleController {
		arguments = append(arguments, "--controllers", strings.Join(c.Plan.GetControllerAddresses(), ","))
	}
	log, err := os.Create(filepath.Join(c.T.TempDir(), "log"))
	require.NoError(c.T, err)
	defer log.Close()
	command := exec.CommandContext(c.T.Context(), clustertest.Build(c.T), append(arguments, flags...)...)
	command.Stderr = log
	require.NoError(c.T, command.Start())
	c.T.Cleanup(func() {
		if err := command.Wait(); c.T.Failed() {
			c.T.Logf("the extra process of %s (%v):\n%s", name, err, cluster.ReadLogTail(log.Name()))
		}
	})
	return extraProcess{c, log.Name()}
}

func (c *testCluster) waitForLog(path, pattern string) {
	c.T.Helper()
	c.WaitUntil("the log matches "+pattern, func() bool { return regexp.MustCompile(pattern).MatchString(c.readFile(path)) })
}

func (p extraProcess) waitForCause(pattern string) {
	p.T.Helper()
	p.waitForLog(p.logPath, pattern)
}

// getSpareRuntimeDirectory is removed with the cluster, as are any guests in it.
func (c *testCluster) getSpareRuntimeDirectory() string {
	return filepath.Join(c.RuntimeDirectory, "spare")
}

func (c *testCluster) copyDirectory(source, destination string) {
	output, err := exec.Command("cp", "-a", source, destination).CombinedOutput()
	require.NoError(c.T, err, string(output))
}

func TestSecondAgentIsRefusedUntilNothingIsLeftOfTheFirst(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	first, guests := c.GetNode("host-0"), c.listGuestPIDs()
	second := c.startExtraProcess("host-0", "--runtime-directory", c.getSpareRuntimeDirectory())
	c.runLine("host cordon host-0")
	requireRefusal := func(cause string, expectedState apiv1.VmState) {
		t.Helper()
		second.waitForCause(cause)
		require.Regexp(t, "Refused process: .*"+cause, c.runLine("host show host-0"))
		require.False(t, c.GetHost("host-0").IsSafeToReboot)
		c.waitForState("db", expectedState)
	}
	requireRefusal("already connected from another process", stateRunning)

	require.NoError(t, first.Signal(syscall.SIGSTOP))
	requireRefusal("its earlier boot still has guest process", stateUnreachable)
	c.requireFailure("vm start db --timeout 3s", "--timeout 3s has passed")
	require.Equal(t, guests, c.listGuestPIDs())

	require.NoError(t, first.Signal(syscall.SIGCONT))
	require.Equal(t, "host-0", c.waitForState("db", stateRunning).Host)
	c.requireProgress("db")
	require.Equal(t, guests, c.listGuestPIDs())

	c.runLine("vm migrate db" + longPauseFlag)
	c.WaitUntil("the source's guest has exited", func() bool { return len(c.listGuestPIDs()) == 1 })
	require.NoError(t, first.Signal(syscall.SIGSTOP))
	second.waitForCause("its earlier boot still has agent process")
	require.NoError(t, first.PowerOff())
	c.waitForConnection("host-0", true)
}

func TestAgentIsRefusedWhileGuestsOfItsDeletedRuntimeDirectoryRun(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	host := c.GetNode("host-0")
	guest, err := os.FindProcess(c.listGuestPIDs()[0])
	require.NoError(t, err)
	defer guest.Kill() //nolint:errcheck // It has exited unless the test has failed.
	host.Kill()
	require.NoError(t, os.RemoveAll(host.RuntimeDirectory))
	c.startNode("host-0")
	c.waitForLog(host.LogPath, "its earlier boot still has guest process")
	c.waitForState("db", stateUnreachable)
	c.requireFailure("host confirm-down host-0", "host host-0 is not down")

	require.NoError(t, guest.Kill())
	c.waitForState("db", stateLost)
}

// host-1 has no VM, so no confirmation waits for the store nodes to report its silence.
func TestRevokedAgentIsNotConfirmedDown(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.waitForConnection("host-1", true)
	c.runLine("pki revoke host host-1")
	c.waitForConnection("host-1", false)
	c.WaitUntil("the controller refuses the host", func() bool { return c.GetStatus().RefusedNodeCount == 1 })
	c.requireFailure("host confirm-down host-1", "its agent answers at .*, with a revoked certificate")

	c.powerOffHost("host-1")
	c.runLine("host confirm-down host-1")
}

func TestAgentOnAnotherMachineNeedsAnOperator(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.powerOffHost("host-0")
	// A new leader knows the first machine only from its records.
	c.restartController()
	second := c.startExtraProcess("host-0", "--runtime-directory", c.getSpareRuntimeDirectory(), "--machine-id", "other")
	second.waitForCause("on machine .*other.* instead of .*host confirm-down host-0")
	c.waitForState("db", stateUnreachable)

	c.runLine("host confirm-down host-0")
	c.waitForConnection("host-0", true)
	require.Equal(t, "other", c.GetHost("host-0").MachineId)
	c.runLine("vm start db --host host-0")
	c.requireProgress("db")
}

func TestCopiedOrRenamedRuntimeDirectoryIsRefused(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	host, guests := c.GetNode("host-0"), c.listGuestPIDs()
	host.Kill()
	c.copyDirectory(host.RuntimeDirectory, c.getSpareRuntimeDirectory())
	c.startExtraProcess("host-0", "--runtime-directory", c.getSpareRuntimeDirectory()).waitForCause("it is a copy of a runtime directory")
	renamed := c.startExtraProcess("host-1", "--runtime-directory", host.RuntimeDirectory)
	renamed.waitForCause(`it belongs to host "host-0", but the certificate names "host-1"`)

	c.startNode("host-0")
	c.requireProgress("db")
	require.Equal(t, guests, c.listGuestPIDs())
}

func TestSecondStoreProcessIsRefused(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	store := c.GetNode("store-0")
	require.NoError(t, store.SnapshotData())
	for _, directory := range []string{t.TempDir(), store.DataDirectory + ".snapshot"} {
		c.startExtraProcess("store-0", "--data-directory", directory).waitForCause("store store-0 is already connected from another process")
	}
	// Every quorum now needs the first process.
	c.GetNode("store-1").Kill()
	c.runLine("vm migrate db" + longPauseFlag)
	c.requireProgress("db")
	require.Contains(t, c.runLine("store list --output json"), store.Address)
}

func TestSecondOrRenamedControllerIsRefused(t *testing.T) {
	c := startCluster(t, cluster.Config{Size: cluster.Size{HostCount: 2, StoreCount: 3, ControllerCount: 3}})
	controllers := c.GetNodes(pki.RoleController)
	var members []string
	for _, controller := range controllers {
		members = append(members, controller.Name+"="+controller.EtcdPeerAddress)
		c.waitForLog(controller.LogPath, "controller started")
	}
	startSecond := func(directory string) extraProcess {
		return c.startExtraProcess("controller-0", "--data-directory", directory, "--etcd-peer-listen", findFreeAddress(t), "--etcd-cluster", strings.Join(members, ","))
	}
	require.NoError(t, controllers[0].SnapshotData())
	for _, directory := range []string{t.TempDir(), controllers[0].DataDirectory + ".snapshot"} {
		startSecond(directory).waitForCause("controller controller-0 is already running in another process")
	}
	startSecond(controllers[0].DataDirectory).waitForCause("another node is using it")

	// Every quorum now needs the first process.
	controllers[1].Kill()
	startSecond(controllers[1].DataDirectory).waitForCause(`it belongs to node "controller-1"`)
	c.runLine("host cordon host-1")
	require.Zero(t, controllers[0].GetCrashCount())
}
