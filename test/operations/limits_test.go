package operations

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/cluster"
)

// memoryCapBytes is the RLIMIT_DATA of each command and of the controller.
const memoryCapBytes = 512 << 20

// TestLimitsRefuseUnderAMemoryCap covers the table of limits in docs/security.md,
// apart from the metrics request, which checkMetrics has, and the limits on a group and a store state.
func TestLimitsRefuseUnderAMemoryCap(t *testing.T) {
	cluster, s := startCluster(t, cluster.Config{})
	controller := cluster.GetNode("controller-0")
	require.NoError(t, unix.Prlimit(controller.GetPID(), unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryCapBytes, Max: memoryCapBytes}, nil))

	aliases := "a0: &a0 [x, x]\n"
	for level := 1; level < 12; level++ {
		aliases += fmt.Sprintf("a%d: &a%[1]d [%s]\n", level, strings.Repeat(fmt.Sprintf("*a%d,", level-1), 10))
	}
	s.writeFile("aliases.yaml", aliases)
	s.writeFile("deep.yaml", "a: "+strings.Repeat("[", 100)+strings.Repeat("]", 100))
	// These two are at their limits, and have as many values as fit.
	s.writeFile("dense.hosts", strings.Repeat("a\n", 8<<20))
	s.writeFile("dense.yaml", "a: ["+strings.Repeat("a,", 1<<19-3)+"a]")
	var backup bytes.Buffer
	compressor := gzip.NewWriter(&backup)
	_, err := compressor.Write(binary.AppendUvarint([]byte("drainless backup 1\n"), 1<<40))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	s.writeFile("large.backup", backup.String())
	s.runScript("drainless vm create database --memory 8MiB --disk-size 4MiB")

	const restore = `controller run --pki-directory "$CLUSTER/pki/controller-0" --data-directory data --dry-run --restore-from `
	for arguments, expected := range map[string]string{
		"host run --config /dev/zero":            "limit of 1048576 bytes",
		"host run --config aliases.yaml":         "limit of 1000000",
		"host run --config deep.yaml":            "limit of 16",
		"bench /dev/zero":                        "limit of 1048576 bytes",
		"bench aliases.yaml":                     "limit of 1000000",
		"bench deep.yaml":                        "limit of 16",
		"wave plan --hosts dense.hosts":          "and 8388598 more lines",
		"bench dense.yaml":                       "line 1",
		"host run --config dense.yaml":           "line 1",
		"wave plan --hosts /dev/zero":            "more than 16MiB",
		restore + "large.backup":                 "67108864",
		restore + "/dev/zero":                    "not from 'drainless controller backup'",
		"vm create '<script>'":                   "1 to 63",
		"disk create " + strings.Repeat("a", 64): "1 to 63",
		"disk create large --size 65TiB":         "70368744177664",
		"vm create large --disks 17":             "16",
		"vm create large --disks 255":            "16",
		"vm create large --vcpus 1025":           "at most 1024",
		"vm migrate database --attempts 101":     "100",
	} {
		s.requireUsageError(fmt.Sprintf("ulimit -d %d; GOMAXPROCS=2 drainless %s", memoryCapBytes>>10, arguments), expected)
	}

	client := apiv1.NewOperatorServiceClient(connectController(t, cluster, cluster.Transport))
	_, err = client.GetVm(t.Context(), &apiv1.GetVmRequest{Name: strings.Repeat("a", transport.MaxMessageBytes)})
	require.ErrorContains(t, err, "larger than max")
	_, err = cluster.Operator.ListVms(t.Context(), &apiv1.ListVmsRequest{Page: &apiv1.Page{Size: 5001}})
	require.ErrorContains(t, err, "5000")
	_, err = cluster.Operator.CreateVm(t.Context(), &apiv1.CreateVmRequest{Spec: &apiv1.VmSpec{
		Name: "large", MemoryBytes: 1 << 20, Disks: []*apiv1.DiskSpec{{Name: strings.Repeat("a", 1<<20)}},
	}})
	require.Contains(t, status.Convert(err).Message(), "at most 16384")

	stream, err := nodepb.NewHostServiceClient(connectController(t, cluster, s.issueTransport(pki.RoleHost))).ConnectHost(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: &nodepb.HostHello{
		BootId: 1, HandoffAddress: "127.0.0.1:1", FailureDomain: strings.Repeat("a", 1<<20),
	}}}))
	for err == nil {
		_, err = stream.Recv()
	}
	require.ErrorContains(t, err, "at most 8192")

	storeStream, err := nodepb.NewStoreServiceClient(connectController(t, cluster, s.issueTransport(pki.RoleStore))).ConnectStore(t.Context())
	require.NoError(t, err)
	require.NoError(t, storeStream.Send(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_Hello{Hello: &nodepb.StoreHello{
		Position: &nodepb.StorePosition{}, Address: "127.0.0.1:1", FailureDomain: strings.Repeat("a", 1<<20),
	}}}))
	for err == nil {
		_, err = storeStream.Recv()
	}
	require.ErrorContains(t, err, "at most 8192")
	require.Zero(t, controller.GetCrashCount())
}
