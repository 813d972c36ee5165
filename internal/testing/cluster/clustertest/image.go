package clustertest

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// CreateImage writes a file of random data.
func (c *Fixture) CreateImage(sizeMiB int) (path string, contents []byte) {
	path, contents = filepath.Join(c.T.TempDir(), "image"), make([]byte, sizeMiB<<20)
	var seed [32]byte
	copy(seed[:], filepath.Base(filepath.Dir(path)))
	_, _ = rand.NewChaCha8(seed).Read(contents)
	require.NoError(c.T, os.WriteFile(path, contents, 0o600))
	return path, contents
}

// ExportDisk returns the contents of a disk.
func (c *Fixture) ExportDisk(name string) []byte {
	c.T.Helper()
	path := filepath.Join(c.T.TempDir(), "export")
	c.RunCommand("disk", "export", name, path)
	contents, err := os.ReadFile(path)
	require.NoError(c.T, err)
	return contents
}

// RequireContents compares a disk's export with expected.
func (c *Fixture) RequireContents(name string, expected []byte) {
	c.T.Helper()
	require.True(c.T, bytes.Equal(expected, c.ExportDisk(name)), "the export of %s differs", name)
}
