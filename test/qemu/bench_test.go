//go:build qemu

package qemu

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/bench"
	"drainless/internal/testing/bench/benchtest"
	"drainless/internal/testing/cluster/clustertest"
)

// benchScenario has storage so slow that no busy machine can be mistaken for a wait for it.
const benchScenario = `cluster: {hosts: 2}
vms:
  - {name: linux, vmm: qemu, hosts: [0], memory: 192MiB, dirty_rate: 256KiB, queues: 2, queue_depth: 64, read_ratio: 0,
     client: {connections: 8, requests: 50, datagrams: 50, heartbeat: 10ms}}
%s
storage: {latency: 4s}
wave: {warmup: 1s, rounds: 2, max_pause: 1m}
`

func writeBenchScenario(t *testing.T, extraGroup string) (path string) {
	if os.Geteuid() != 0 {
		t.Skip("the test needs root")
	}
	t.Parallel()
	path = filepath.Join(t.TempDir(), "slow.yaml")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, benchScenario, extraGroup), 0o600))
	return path
}

func TestGuestGapIsIndependentOfStorageLatency(t *testing.T) {
	path := writeBenchScenario(t, "  - {name: standin, hosts: [0], memory: 8MiB, disk_size: 4MiB, queues: 1, queue_depth: 8}")
	process := benchtest.Start(t, clustertest.Build(t), nil, "bench", path, "--output=json",
		"--guest-directory="+*guestDirectory, "--qemu-binary="+filepath.Join(*qemuDirectory, "11.1/qemu-system-x86_64"))
	require.Zero(t, process.Wait())
	var report bench.Report
	require.NoError(t, json.Unmarshal([]byte(process.Stdout.String()), &report))
	benchtest.RequireCorrect(t, &report)
	linux := report.Groups["linux"]
	require.EqualValues(t, 128, linux.CarriedRequests.Max)
	require.EqualValues(t, 2, linux.GuestGap.Count)
	require.Less(t, linux.GuestGap.Max, 2000.0, "half of the storage latency")
	require.Positive(t, linux.DatagramCount)
	require.Zero(t, linux.LostDatagramCount+linux.ResetCount)
	require.Equal(t, linux.ClientFigures, report.ClientFigures)
	require.EqualValues(t, 4, report.Pause.Count)
}

// This is the control of the test above: the same clients see a migration that drains.
func TestPlainQEMUWaitsForStorage(t *testing.T) {
	directory := filepath.Dir(writeBenchScenario(t, ""))
	output, err := exec.CommandContext(t.Context(), "go", "run", "drainless/tools/databasebench", "--systems=plain", "--scenario-directory="+directory,
		"--output-directory="+directory, "--bin-directory="+filepath.Dir(*guestDirectory)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `slow plain +2 +[12] `, string(output))
	data, err := os.ReadFile(filepath.Join(directory, "slow.plain.1.json"))
	require.NoError(t, err)
	var report bench.Report
	require.NoError(t, json.Unmarshal(data, &report))
	require.Positive(t, report.CheckedRequestCount)
	require.Positive(t, report.LostDatagramCount)
}
