package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
)

func TestImportOfAChangingImageFails(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.importDisk("data", 1)
	path, _ := c.CreateImage(1)
	renewal := &apiv1.RenewDiskGrantRequest{DiskId: c.GetDisk("data").Id, GrantNumber: 2}
	signalStores := func(signal unix.Signal) {
		for _, store := range c.stores[1:] { // The first witnesses the grant, and is no quorum.
			require.NoError(t, store.Signal(signal))
		}
	}
	signalStores(unix.SIGSTOP)
	outputs := make(chan string, 1)
	go func() {
		output, _ := c.TryCommand("disk", "import", "data", path, "--overwrite")
		outputs <- output
	}()
	c.WaitUntil("the import has its grant", func() bool {
		_, err := c.Operator.RenewDiskGrant(t.Context(), renewal)
		return err == nil
	})
	require.NoError(t, os.WriteFile(path, make([]byte, 1<<20), 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Hour)))
	signalStores(unix.SIGCONT)
	require.Contains(t, <-outputs, "the image has changed")
	require.True(t, c.GetDisk("data").IsIncomplete)
}

func TestExportOfAnIncompleteDiskReplacesNoFile(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	path, expected := c.CreateImage(1)
	_, err := c.Operator.CreateDisk(t.Context(), &apiv1.CreateDiskRequest{Name: "data", SizeBytes: 1 << 20, ImportDataBytes: new(uint64(0))})
	require.NoError(t, err)
	output, err := c.TryCommand("disk", "export", "data", path, "--overwrite")
	require.Error(t, err)
	require.Contains(t, output, "is not replaced")
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))

	output, err = c.TryCommand("disk", "export", "data", path+".new")
	require.Error(t, err)
	require.Contains(t, output, "only a part of its image")
	require.FileExists(t, path+".new")
}

func TestBackupRefusesAnythingButARegularFile(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	directory := t.TempDir()
	link, fifo := filepath.Join(directory, "link"), filepath.Join(directory, "fifo")
	require.NoError(t, os.Symlink("target", link))
	require.NoError(t, unix.Mkfifo(fifo, 0o600))
	for _, path := range []string{link, fifo} {
		output, err := c.TryCommand("controller", "backup", path)
		require.Error(t, err)
		require.Contains(t, output, "is not a regular file")
	}
}
