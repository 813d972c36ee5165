//go:build qemu

package qemu

import (
	"flag"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/testnetwork"
)

// benchguestPort is CONTROL_PORT of guest/benchguest.
const benchguestPort = 9

var kvmLoadDuration = flag.Duration("kvm-load-duration", 0, "time in which TestBenchmarkLoadUnderKVM migrates its guest; 0 skips the test")

// The guest checks every read, and at the end its memory and every block that it has written.
func TestBenchmarkLoadUnderKVM(t *testing.T) {
	if *testHostDirectory == "" || *kvmLoadDuration == 0 {
		t.Skip("it needs -kvm-host-directory and -kvm-load-duration")
	}
	network := createIsolatedNetwork(t)
	if network == nil {
		return
	}
	const vcpuCount, queueDepth, iops, readRatio, dirtyBytesPerSecond = 2, 64, 100, 0.5, 256 << 10
	versions := strings.Split(*qemuVersions, ",")
	v, _ := startLinuxUnderKVM(t, versions[len(versions)-1], network, vcpuCount, "benchguest", 140*time.Millisecond)
	v.waitForBootCount(1)
	callBenchguest(t, network, "fill-memory")
	callBenchguest(t, network, fmt.Sprint("start-memory-writes ", dirtyBytesPerSecond))
	callBenchguest(t, network, fmt.Sprintf("start-disk-load 1 %d %d %d %g 1", vcpuCount, queueDepth, iops, readRatio))
	var migrationCount, carriedCount uint32
	for deadline := time.Now().Add(*kvmLoadDuration); time.Now().Before(deadline); migrationCount++ {
		carriedCount += v.attemptUntilPaused(time.Duration(heldPauseOptions.MaxPauseNs), apiv1.MigrationState_MIGRATION_STATE_COMPLETED).CarriedRequestCount
	}
	report := callBenchguest(t, network, "finish-load")
	t.Logf("%d migrations have carried %d requests: %s", migrationCount, carriedCount, report)
	require.Contains(t, report, `"io_errors":0,"stale_reads":0,"lost_writes":0,"missing_completions":0,"example":"","memory_mismatches":0,`)
	require.NotContains(t, report, `"requests_checked":0,`)
	require.Positive(t, carriedCount)
}

func callBenchguest(t *testing.T, network *testnetwork.Network, command string) string {
	t.Helper()
	var connection net.Conn
	waitUntil(t, "benchguest listens", func() bool {
		return network.RunInClient(func() (err error) {
			connection, err = net.DialTimeout("tcp", netip.AddrPortFrom(echoAddress.Addr(), benchguestPort).String(), *waitTimeout)
			return err
		}) == nil
	})
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(*waitTimeout)))
	_, err := fmt.Fprintln(connection, command)
	require.NoError(t, err)
	reply, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Regexp(t, `^\{`, string(reply))
	return string(reply)
}
