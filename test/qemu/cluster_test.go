//go:build qemu

package qemu

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

var (
	guestDirectory = flag.String("guest-directory", "../../bin/qemu-guest", "output of guest/build.sh")
	qemuDirectory  = flag.String("qemu-directory", "../../bin/qemu", "has an output of install.sh for each version")
	qemuVersions   = flag.String("qemu-versions", "7.2,10.0,11.1", "versions on which to run the tests that need only one")
	accelerator    = flag.String("accelerator", "tcg", "kvm or tcg")
	waitTimeout    = flag.Duration("wait-timeout", 3*time.Minute, "limit on each wait")
)

const (
	pollInterval = 20 * time.Millisecond
	// maxAttemptCount bounds the attempts of one migration. On a loaded machine some
	// exceed the default pause deadline.
	maxAttemptCount = 10
	// wrapperScript gives the tests their own monitor and two more serial ports, in
	// QEMU's working directory: the guest's shell, and its heartbeat. It runs the QEMU
	// that setQEMU has selected.
	wrapperScript = `#!/bin/sh
runtime_directory=${PWD%/copies/*}
runtime_directory=${runtime_directory%/probe/*}
for program in "$0-${runtime_directory##*/}" "$0-default" qemu-system-x86_64; do [ ! -e "$program" ] || break; done
exec "$program" "$@" -qmp unix:test.sock,server=on,wait=off \
  -serial unix:shell.sock,server=on,wait=off -serial unix:heartbeat.sock,server=on,wait=off
`
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// selectSize returns the value for the short or the full form.
func selectSize[T any](short, full T) T {
	if testing.Short() {
		return short
	}
	return full
}

// testCluster has two hosts and three store nodes.
type testCluster struct {
	*cluster.Cluster
	t         *testing.T
	directory string
	// binary is the operator's command.
	binary string
	// qemuVersion is empty for the QEMU in PATH.
	qemuVersion string
}

func startCluster(t *testing.T, adjustments ...func(*cluster.Config)) *testCluster {
	directory := t.TempDir()
	wrapperPath := filepath.Join(directory, "qemu")
	require.NoError(t, os.WriteFile(wrapperPath, []byte(wrapperScript), 0o755))
	imageDirectory, err := filepath.Abs(*guestDirectory)
	require.NoError(t, err)
	installationDirectory, err := filepath.Abs(*qemuDirectory)
	require.NoError(t, err)
	storeDirectory, err := os.MkdirTemp("/dev/shm", "drainless-qemu-") //nolint:usetesting // The store must be on tmpfs.
	require.NoError(t, err)
	config := cluster.Config{
		Directory: directory, StoreDirectory: storeDirectory, TemporaryDirectories: []string{storeDirectory}, EnableFaults: true,
		VMMPaths: []string{installationDirectory},
		Flags: map[pki.Role][]string{pki.RoleHost: {
			"--qemu-binary=" + wrapperPath, "--image-directory=" + imageDirectory,
		}},
	}
	for _, adjust := range adjustments {
		adjust(&config)
	}
	return &testCluster{Cluster: clustertest.Start(t, config), t: t, directory: directory, binary: clustertest.Build(t)}
}

// runOnEachVersion runs test in parallel on a cluster of each QEMU version.
func runOnEachVersion(t *testing.T, test func(*testing.T, *testCluster), adjustments ...func(*cluster.Config)) {
	t.Parallel()
	for version := range strings.SplitSeq(*qemuVersions, ",") {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, adjustments...)
			c.qemuVersion = version
			c.setQEMU("default", version, "")
			test(t, c)
		})
	}
}

func (c *testCluster) skipOlderVersionIfShort() {
	if testing.Short() && !strings.HasSuffix(*qemuVersions, c.qemuVersion) {
		c.t.Skip("the short form uses only the last version")
	}
}

// setQEMU replaces the QEMU of host, or of "default", as a patch would.
func (c *testCluster) setQEMU(host, version, extraOptions string) {
	program, err := filepath.Abs(filepath.Join(*qemuDirectory, version, "qemu-system-x86_64"))
	require.NoError(c.t, err)
	require.FileExists(c.t, program, "make test-qemu unpacks it")
	script := fmt.Sprintf("#!/bin/sh\nexec '%s' %s \"$@\"\n", program, extraOptions)
	require.NoError(c.t, os.WriteFile(filepath.Join(c.directory, "qemu-"+host), []byte(script), 0o755))
}

func (c *testCluster) getContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), *waitTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(*waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// tryCommand runs the drainless command as an operator would.
func (c *testCluster) tryCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(c.getContext(), c.binary, arguments...)
	command.Env = append(os.Environ(),
		"DRAINLESS_CONTROLLERS="+strings.Join(c.Plan.GetControllerAddresses(), ","),
		"DRAINLESS_PKI_DIRECTORY="+cluster.GetOperatorDirectory(c.directory))
	output, err := command.CombinedOutput()
	return string(output), err
}

func (c *testCluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.tryCommand(arguments...)
	require.NoError(c.t, err, output)
	return output
}

func (c *testCluster) setStorageLatency(latency fault.StorageLatency) {
	for _, store := range c.GetNodes(pki.RoleStore) {
		require.NoError(c.t, store.UpdateFaults(c.getContext(), func(settings *fault.Settings) { settings.Storage = latency }))
	}
}

func (c *testCluster) countStaleWrites() (count uint64) {
	stores, err := c.Operator.ListAllStores(c.getContext(), &apiv1.ListStoresRequest{})
	require.NoError(c.t, err)
	for _, store := range stores {
		count += store.StaleWriteCount
	}
	return count
}

func (c *testCluster) waitForProcessCount(expectedCount int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("%d VMM processes remain", expectedCount), func() bool {
		pids, err := c.ListGuestPIDs()
		require.NoError(c.t, err)
		return len(pids) == expectedCount
	})
}

// listCopyDirectories returns the directories of the copies on host, which may be a glob pattern.
func (c *testCluster) listCopyDirectories(host string) []string {
	directories, _ := filepath.Glob(filepath.Join(c.RuntimeDirectory, host, "copies", "*")) // The pattern is valid.
	return directories
}

func getOtherHost(host string) string {
	if host == "host-0" {
		return "host-1"
	}
	return "host-0"
}
