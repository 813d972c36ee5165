package storage

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/image"
	"drainless/internal/store/pool"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

const imageDiskBytes = 130 << 20

func attachImageDisk(t *testing.T, cluster *cluster.Cluster, grant *apiv1.GrantDiskResponse) (*image.Disk, error) {
	storePool := pool.New(pool.Config{Transport: cluster.Transport, Verifier: cluster.Transport.GrantVerifier()})
	t.Cleanup(storePool.Close)
	return image.Attach(t.Context(), storePool, grant)
}

// createImage returns a sparse file with random data at offsets, and its contents.
func createImage(t *testing.T, dataBytes int, offsets ...int64) (*os.File, []byte) {
	image, err := os.Create(filepath.Join(t.TempDir(), "image"))
	require.NoError(t, err)
	t.Cleanup(func() { image.Close() })
	for _, offset := range offsets {
		data := make([]byte, dataBytes)
		_, _ = rand.Read(data)
		_, err = image.WriteAt(data, offset)
		require.NoError(t, err)
	}
	contents, err := os.ReadFile(image.Name())
	require.NoError(t, err)
	return image, contents
}

func TestImagesAreCopiedUnderTheFence(t *testing.T) {
	cluster := clustertest.Start(t, cluster.Config{})
	_, err := cluster.Operator.CreateDisk(t.Context(), &apiv1.CreateDiskRequest{Name: "image", SizeBytes: imageDiskBytes})
	require.NoError(t, err)
	requestGrant := func() *apiv1.GrantDiskResponse {
		grant, err := cluster.Operator.GrantDisk(t.Context(), &apiv1.GrantDiskRequest{Name: "image"})
		require.NoError(t, err)
		return grant
	}
	attachDisk := func() *image.Disk {
		disk, err := attachImageDisk(t, cluster, requestGrant())
		require.NoError(t, err)
		return disk
	}
	// The second image is shorter, ends inside a block, and crosses a segment boundary.
	first, firstContents := createImage(t, 2<<20, 0, 10<<20, 128<<20)
	second, expected := createImage(t, 1<<20+1000, 1<<20+5, 63<<20+512)
	deposed := attachDisk()
	require.NoError(t, deposed.Import(first, int64(len(firstContents)), &image.Progress{}))
	var progress image.Progress
	require.NoError(t, attachDisk().Import(second, int64(len(expected)), &progress))
	require.EqualValues(t, imageDiskBytes, progress.DoneBytes.Load())
	require.EqualValues(t, 2*(1<<20+4096), progress.DataBytes.Load())
	require.ErrorContains(t, deposed.Import(first, int64(len(firstContents)), &progress), "has taken over the disk")

	unused := requestGrant()
	exported, _ := createImage(t, 0)
	exporter := attachDisk()
	require.NoError(t, exporter.Export(exported, &progress))
	actual, err := os.ReadFile(exported.Name())
	require.NoError(t, err)
	require.True(t, bytes.Equal(append(expected, make([]byte, imageDiskBytes-len(expected))...), actual), "the export differs from the import")
	info, err := exported.Stat()
	require.NoError(t, err)
	require.Less(t, 512*info.Sys().(*syscall.Stat_t).Blocks, int64(imageDiskBytes/4))
	_, err = attachImageDisk(t, cluster, unused)
	require.ErrorContains(t, err, "may be in use")

	release := &apiv1.ReleaseDiskRequest{DiskId: unused.Disk.Id, StoreState: make([]byte, 16<<10+1)}
	_, err = cluster.Operator.ReleaseDisk(t.Context(), release)
	require.ErrorContains(t, err, "expected 1 to 16384")
	release.StoreState = exporter.ExportState()
	_, err = cluster.Operator.ReleaseDisk(t.Context(), release)
	require.NoError(t, err)
	stored, _, err := client.ExtractConfigVersions(vdisk.ID(unused.Disk.Id), int(unused.Disk.SegmentCount), release.StoreState)
	require.NoError(t, err)
	require.Equal(t, stored, requestGrant().MergedStoreState)

	// A VM's start waits for no operator, and fences it.
	_, err = cluster.Operator.CreateVm(t.Context(), &apiv1.CreateVmRequest{Wait: true, Spec: &apiv1.VmSpec{
		Name: clustertest.VMName, MemoryBytes: 16 << 20, Disks: []*apiv1.DiskSpec{{Name: "image"}},
		Vmm: &apiv1.VmSpec_Standin{Standin: &apiv1.StandinSpec{Iops: 100}},
	}})
	require.NoError(t, err)
	_, err = cluster.Operator.GrantDisk(t.Context(), &apiv1.GrantDiskRequest{Name: "image"})
	require.ErrorContains(t, err, `is in use by VM "database"`)
	require.Eventually(t, func() bool { return exporter.Export(exported, &progress) != nil }, clustertest.WaitTimeout, clustertest.PollInterval)
}
