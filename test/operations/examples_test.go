package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// debianPython is the interpreter that finds the modules of Debian's packages.
const debianPython = "/usr/bin/python3"

// runInRepository returns the output of a command that must succeed.
func runInRepository(t *testing.T, environment []string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Env = "../..", append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// requireExampleWave runs an example over two hosts, of which one has a VM.
func requireExampleWave(t *testing.T, environment []string, example ...string) {
	directory := t.TempDir()
	started := clustertest.Start(t, cluster.Config{Directory: directory, Size: cluster.Size{HostCount: 2, StoreCount: 3, ControllerCount: 3}})
	environment = append(environment,
		"DRAINLESS_CONTROLLERS="+strings.Join(started.Plan.GetControllerAddresses(), ","), "DRAINLESS_PKI_DIRECTORY="+cluster.GetOperatorDirectory(directory))
	runInRepository(t, environment, clustertest.Build(t), "vm", "create", "database", "--host=host-0", "--memory=16MiB", "--disk-size=8MiB", "--max-pause=30s")
	output := runInRepository(t, environment, append(example, "--patch=echo", "--health-seconds=0.1", "host-0", "host-1")...)
	require.Contains(t, output, "host-0\nhost-1\n2 of 2 hosts are done\n")
}

func TestGoExampleRunsAWave(t *testing.T) {
	t.Parallel()
	requireExampleWave(t, nil, "go", "run", "./examples/go")
}

func TestPythonExampleRunsAWave(t *testing.T) {
	t.Parallel()
	plugin, err := exec.LookPath("grpc_python_plugin")
	if err != nil || exec.Command(debianPython, "-c", "import grpc, google.protobuf").Run() != nil {
		t.Skip("the test needs protobuf-compiler-grpc, python3-grpcio and python3-protobuf")
	}
	outputDirectory := t.TempDir()
	runInRepository(t, nil, "sh", "-c", `protoc --plugin=protoc-gen-grpc="$0" --python_out="$1" --grpc_out="$1" api/v1/*.proto`, plugin, outputDirectory)
	requireExampleWave(t, []string{"PYTHONPATH=" + outputDirectory}, debianPython, filepath.Join("examples", "python", "run_wave.py"))
}
