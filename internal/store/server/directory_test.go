package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
)

func TestMountPointRevealsMissingMount(t *testing.T) {
	const path = "/var/lib/store/log"
	root := &mountinfo.Info{Minor: 1, Root: "/", Mountpoint: "/"}
	for name, test := range map[string]struct {
		mounts   []*mountinfo.Info
		expected string
	}{
		"missing":               {[]*mountinfo.Info{root, {Minor: 2, Root: "/", Mountpoint: "/var/lib/stor"}}, "/"},
		"device":                {[]*mountinfo.Info{{Minor: 2, Root: "/", Mountpoint: "/var/lib"}, root}, "/var/lib"},
		"bind mount":            {[]*mountinfo.Info{root, {Minor: 1, Root: "/data", Mountpoint: "/var/lib/store"}}, "/var/lib/store"},
		"missing under systemd": {[]*mountinfo.Info{root, {Minor: 1, Root: "/var/lib/store", Mountpoint: "/var/lib/store"}}, "/"},
		"device under systemd": {[]*mountinfo.Info{
			root, {Minor: 2, Root: "/", Mountpoint: "/var/lib"}, {Minor: 2, Root: "/store", Mountpoint: "/var/lib/store"},
		}, "/var/lib"},
	} {
		require.Equal(t, test.expected, selectMountPoint(test.mounts, path), name)
	}
}

func TestFlippedBitInNodeNameIsCorrected(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[0]
	c.startNodes(n)
	n.stop()
	namePath := filepath.Join(n.config.DataDirectory, "node-name")
	require.NoError(t, os.WriteFile(namePath, []byte("store-1\n"), 0o600))
	c.startNodes(n)
	name, err := os.ReadFile(namePath)
	require.NoError(t, err)
	require.Equal(t, "store-0\n", string(name))
}

func TestTwoNodesCannotShareLog(t *testing.T) {
	c := newTestCluster(t)
	c.startNodes(c.nodes[0])
	config := c.nodes[1].config
	config.DataDirectory = t.TempDir()
	require.NoError(t, os.Symlink(filepath.Join(c.nodes[0].config.DataDirectory, logDirectoryName), filepath.Join(config.DataDirectory, logDirectoryName)))
	require.ErrorContains(t, Run(t.Context(), config), "another node is using it")
}

// A mount that returns under a running node has the same effect as this rename.
func TestNodeNeverWritesToDirectoryThatReplacesItsOwn(t *testing.T) {
	c := startTestCluster(t)
	logPath := filepath.Join(c.nodes[0].config.DataDirectory, logDirectoryName)
	require.NoError(t, os.Rename(logPath, logPath+".hidden"))
	require.NoError(t, os.Mkdir(logPath, 0o700))
	disk := newTestDisk(c, 1)
	disk.attach(c.startHost("host-0"), 1)
	c.nodes[1].stop()
	for range 10 {
		disk.writeBlocks(400)
	}
	entries, err := os.ReadDir(logPath)
	require.NoError(t, err)
	require.Empty(t, entries)
}
