package setup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Whatever replaces a hidden directory is visible only through a mount of one of its parents.
func TestDirectoryAboveAHiddenOneIsNotShared(t *testing.T) {
	shared, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	hidden, sibling := filepath.Join(shared, "host", "pki"), filepath.Join(shared, "host", "firmware")
	for _, path := range []string{hidden, sibling} {
		require.NoError(t, os.MkdirAll(path, 0o700))
	}
	l := &entryList{hiddenDirectories: []string{hidden}}
	l.addMount(shared, readOnlyAttributes)
	require.False(t, l.containsPath(hidden))
	require.True(t, l.containsPath(sibling))
}
