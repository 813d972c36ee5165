package storage

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImageForLargerSectorsCreatesNoDiskWithoutRaw(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	path, contents := c.CreateImage(1)
	clear(contents[:4096])
	copy(contents[4096:], "EFI PART")
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	output, err := c.TryCommand("disk", "import", "root", path)
	require.Error(t, err)
	require.Contains(t, output, "sector size of 4096 bytes")
	require.Empty(t, c.GetDisk("root").Name)
	c.RunCommand("disk", "import", "root", path, "--raw")
	c.RequireContents("root", contents)
}
