package atomicfile

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Without a journal, nothing but a sync of the file itself saves its link count.
func TestFileSurvivesAPowerLossWithoutAJournal(t *testing.T) {
	mountPoint, imagePath, copyPath := t.TempDir(), filepath.Join(t.TempDir(), "image"), filepath.Join(t.TempDir(), "copy")
	if exec.Command("mkfs.ext4", "-q", "-O", "^has_journal", imagePath, "8M").Run() != nil || exec.Command("mount", "-o", "loop", imagePath, mountPoint).Run() != nil {
		t.Skip("the test needs mkfs.ext4 and a loop mount")
	}
	t.Cleanup(func() { _ = unix.Unmount(mountPoint, unix.MNT_DETACH) })
	for _, expected := range []string{"old", "new"} {
		require.NoError(t, ReplaceDurably(filepath.Join(mountPoint, "state"), WriteBytes([]byte(expected))))
		// The image has only what the kernel has written to the device.
		require.NoError(t, exec.Command("cp", imagePath, copyPath).Run())
		_ = exec.Command("e2fsck", "-fy", copyPath).Run() // It exits with 1 after a repair.
		contents, err := exec.Command("debugfs", "-R", "cat state", copyPath).Output()
		require.NoError(t, err)
		require.Equal(t, expected, string(contents))
	}
}

// The writer is a child process that runs this test in a chroot.
func TestFileIsReplacedWithoutProc(t *testing.T) {
	const rootVariable = "ATOMICFILE_TEST_ROOT_DIRECTORY"
	if root := os.Getenv(rootVariable); root != "" {
		require.NoError(t, syscall.Chroot(root))
		require.NoError(t, ReplaceDurably("/state", WriteBytes([]byte("new"))))
		syscall.Exit(0) // The testing package's own files are outside the chroot.
	}
	if os.Geteuid() != 0 {
		t.Skip("the test needs root for chroot")
	}
	executablePath, err := os.Executable()
	require.NoError(t, err)
	root := t.TempDir()
	writer := exec.CommandContext(t.Context(), executablePath, "-test.run=^"+t.Name()+"$")
	writer.Env = append(os.Environ(), rootVariable+"="+root)
	output, err := writer.CombinedOutput()
	require.NoError(t, err, "%s", output)
	contents, err := os.ReadFile(filepath.Join(root, "state"))
	entries, listErr := os.ReadDir(root)
	require.NoError(t, errors.Join(err, listErr))
	require.Equal(t, "new", string(contents))
	require.Len(t, entries, 1)
}
