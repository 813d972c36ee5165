package storage

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImageForLargerSectorsCreatesNoDiskWithoutRaw(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	path, contents := c.createImage(1)
	clear(contents[:4096])
	copy(contents[4096:], "EFI PART")
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	output, err := c.tryCommand("disk", "import", "root", path)
	require.Error(t, err)
	require.Contains(t, output, "sector size of 4096 bytes")
	require.Empty(t, c.getDisk("root").Name)
	c.runCommand("disk", "import", "root", path, "--raw")
	c.requireContents("root", contents)
}
