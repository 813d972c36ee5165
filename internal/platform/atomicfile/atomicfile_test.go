package atomicfile

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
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
	require.Empty(t, entries)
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

func TestFilesStayTogetherIfOnlyTheFirstIsRenamed(t *testing.T) {
	directory := t.TempDir()
	paths := []string{filepath.Join(directory, "image"), filepath.Join(directory, "manifest")}
	replaceBoth := func(contents string) error {
		return ReplaceFilesDurably(paths, func(files []*os.File) error {
			return errors.Join(WriteBytes([]byte(contents))(files[0]), WriteBytes([]byte(contents))(files[1]))
		})
	}
	requireContents := func(firstPath, expected string) {
		contents, err := ReadMember([]string{firstPath, paths[1]}, 1)
		require.NoError(t, err)
		require.Equal(t, expected, string(contents))
	}
	// A directory fails the second rename, which leaves the state of a crash before it.
	require.NoError(t, os.Mkdir(paths[1], 0o700))
	require.Error(t, replaceBoth("interrupted"))
	require.NoError(t, errors.Join(os.Remove(paths[1]), os.WriteFile(paths[1], []byte("old"), 0o600)))
	requireContents(paths[0], "interrupted")
	linkPath := filepath.Join(t.TempDir(), "latest")
	require.NoError(t, os.Symlink(paths[0], linkPath))
	requireContents(linkPath, "interrupted")

	require.NoError(t, replaceBoth("new"))
	requireContents(paths[0], "new")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, len(paths))
}

func TestNamedTemporaryFileIsCommittedOrRemoved(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "state")
	for _, isCommitted := range []bool{false, true} {
		pending, err := createNamedFile(path)
		require.NoError(t, err)
		if isCommitted {
			require.NoError(t, commitFiles([]string{path}, []*pendingFile{pending}))
		}
		pending.discard()
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.FileExists(t, path)
}

func TestNamedFileOfAKilledWriterIsRemovedByTheNextOne(t *testing.T) {
	directory := t.TempDir()
	createFile := func(name, contents string) *pendingFile {
		pending, err := createNamedFile(filepath.Join(directory, name))
		require.NoError(t, err)
		t.Cleanup(pending.discard)
		require.NoError(t, WriteBytes([]byte(contents))(pending.File))
		return pending
	}
	otherMachinePath := filepath.Join(directory, temporaryPrefix+"partial-00000000-1")
	require.NoError(t, os.WriteFile(otherMachinePath, []byte("partial"), 0o600))
	killed, running, starting := createFile("monday", "partial"), createFile("other", "partial"), createFile("third", "")
	// SIGKILL only closes the file. The third writer has not taken its lock yet.
	require.NoError(t, errors.Join(killed.Close(), starting.Close()))
	require.FileExists(t, killed.temporaryPath)

	createFile("tuesday", "")
	require.NoFileExists(t, killed.temporaryPath)
	for _, path := range []string{running.temporaryPath, starting.temporaryPath, otherMachinePath} {
		require.FileExists(t, path)
	}
}

// requireFileIsKept writes an unlocked file with name in directory, and runs the next writer there.
func requireFileIsKept(t *testing.T, directory, name string) {
	path := filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, []byte("partial"), 0o600))
	next, err := createNamedFile(filepath.Join(directory, "next"))
	require.NoError(t, err)
	next.discard()
	require.FileExists(t, path)
}

func TestUsersCopyOfANamedFileIsKept(t *testing.T) {
	directory := t.TempDir()
	pending, err := createNamedFile(filepath.Join(directory, "export"))
	require.NoError(t, err)
	pending.discard()
	requireFileIsKept(t, directory, filepath.Base(pending.temporaryPath)+".bak")
}

// Two FUSE mounts of one directory have different devices, and do not share their locks.
func TestNamedFileOfAWriterOnAnotherDeviceIsKept(t *testing.T) {
	const otherDirectory = "/dev/shm"
	directory := t.TempDir()
	var status, otherStatus syscall.Stat_t
	require.NoError(t, syscall.Stat(directory, &status))
	pending, err := createNamedFile(otherDirectory + "/export")
	if err == nil {
		pending.discard()
		err = syscall.Stat(otherDirectory, &otherStatus)
	}
	if err != nil || status.Dev == otherStatus.Dev {
		t.Skipf("the test needs a writable %s on another device than %s: %v", otherDirectory, directory, err)
	}
	requireFileIsKept(t, directory, filepath.Base(pending.temporaryPath))
}
