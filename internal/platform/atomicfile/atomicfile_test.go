package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/knownissue"
)

func TestFailedWriteKeepsTheOldContentsAndLeavesNoOtherFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "state")
	require.NoError(t, ReplaceDurably(path, WriteBytes([]byte("old"))))
	require.ErrorIs(t, ReplaceDurably(path, func(file *os.File) error {
		return errors.Join(WriteBytes([]byte("new"))(file), io.ErrShortWrite)
	}), io.ErrShortWrite)

	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "old", string(contents))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	info, err := entries[0].Info()
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

// `disk export` writes its image with ReplaceDurably. The writer is a child process that runs this test.
func TestKilledWriterLeavesNoTemporaryFile(t *testing.T) {
	const pathVariable = "ATOMICFILE_TEST_OUTPUT_PATH"
	if path := os.Getenv(pathVariable); path != "" {
		t.Fatalf("ReplaceDurably returned %v, expected SIGKILL", ReplaceDurably(path, func(file *os.File) error {
			return errors.Join(WriteBytes([]byte("partial"))(file), syscall.Kill(os.Getpid(), syscall.SIGKILL))
		}))
	}
	executablePath, err := os.Executable()
	require.NoError(t, err)
	directory := t.TempDir()
	path := filepath.Join(directory, "image")
	writer := exec.CommandContext(t.Context(), executablePath, "-test.run=^"+t.Name()+"$")
	writer.Env = append(os.Environ(), pathVariable+"="+path)
	output, err := writer.CombinedOutput()
	require.EqualError(t, err, "signal: killed", "%s", output)
	require.NoFileExists(t, path)

	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	var violation error
	if len(entries) != 0 {
		violation = fmt.Errorf("the directory has %s, expected no file", entries[0].Name())
	}
	knownissue.ExpectFailure(t, "killed-export-leaves-temporary-file", violation)
}

func TestFilesThatBelongTogetherAreReplacedOnlyIfAllAreWritten(t *testing.T) {
	directory := t.TempDir()
	paths := []string{filepath.Join(directory, "image"), filepath.Join(directory, "manifest")}
	replaceBoth := func(contents string, isLastClosed bool) error {
		return ReplaceFilesDurably(paths, func(files []*os.File) error {
			for _, file := range files {
				require.NoError(t, WriteBytes([]byte(contents))(file))
			}
			if isLastClosed { // Its sync then fails, as for a delayed allocation on a full file system.
				require.NoError(t, files[1].Close())
			}
			return nil
		})
	}
	require.NoError(t, replaceBoth("old", false))
	require.Error(t, replaceBoth("new", true))
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "old", string(contents))
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, len(paths))
}
