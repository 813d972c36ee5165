package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/client"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

func TestPublicClientFollowsTheLeader(t *testing.T) {
	directory := t.TempDir()
	started := clustertest.Start(t, cluster.Config{Directory: directory, Size: cluster.Size{HostCount: 1, StoreCount: 3, ControllerCount: 3}})
	operator, err := client.New(started.Plan.GetControllerAddresses(), cluster.GetOperatorDirectory(directory))
	require.NoError(t, err)
	defer operator.Close()
	_, err = operator.CordonHosts(t.Context(), &apiv1.CordonHostsRequest{Names: []string{"host-0"}})
	require.NoError(t, err)
	before, err := operator.GetClusterStatus(t.Context(), &apiv1.GetClusterStatusRequest{})
	require.NoError(t, err)

	started.GetNode(before.Leader).Kill()
	after, err := operator.GetClusterStatus(t.Context(), &apiv1.GetClusterStatusRequest{})
	require.NoError(t, err)
	require.NotEqual(t, before.Leader, after.Leader)
	require.EqualValues(t, 1, after.CordonedHostCount)
}

func TestPythonExampleRunsAWave(t *testing.T) {
	pluginPath, err := exec.LookPath("grpc_python_plugin")
	if err != nil {
		t.Skip("the packages that examples/python/run_wave.py names are not installed")
	}
	directory, moduleDirectory := t.TempDir(), t.TempDir()
	started := clustertest.Start(t, cluster.Config{Directory: directory, Size: cluster.Size{HostCount: 2, StoreCount: 3, ControllerCount: 3}})
	output, err := clustertest.NewOperatorCommand(t.Context(), t, started, "vm", "create", "database", "--host", "host-0", "--memory", "8MiB", "--iops", "50").CombinedOutput()
	require.NoError(t, err, "%s", output)
	patchPath := filepath.Join(moduleDirectory, "patch")
	require.NoError(t, os.WriteFile(patchPath, []byte("#!/bin/sh\necho \"$1\" >> \"$0.log\"\n"), 0o700))

	script := exec.CommandContext(t.Context(), "sh", "-ec", fmt.Sprintf(`
		protoc --python_out %[1]s --grpc_out %[1]s --plugin protoc-gen-grpc=%[2]s api/v1/*.proto
		PYTHONPATH=%[1]s examples/python/run_wave.py --controllers %[3]s --pki-directory %[4]s --command %[5]s --health-period 0.5 host-0`,
		moduleDirectory, pluginPath, strings.Join(started.Plan.GetControllerAddresses(), ","), cluster.GetOperatorDirectory(directory), patchPath))
	script.Dir = "../.."
	output, err = script.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "WAVE_STATE_FINISHED: 1 of 1 hosts done, 0 VMs lost")
	patchedHosts, err := os.ReadFile(patchPath + ".log")
	require.NoError(t, err)
	require.Equal(t, "host-0\n", string(patchedHosts))
	output, err = clustertest.NewOperatorCommand(t.Context(), t, started, "vm", "list").CombinedOutput()
	require.NoError(t, err)
	require.Contains(t, string(output), "host-1")
}
