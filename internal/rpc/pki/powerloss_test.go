package pki

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestIssuedCredentialsSurviveAPowerLoss(t *testing.T) {
	// These are EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH.
	const shutdownRequest, noLogFlush = 0x8004587d, 2
	authority, mountPoint, imagePath := filepath.Join(t.TempDir(), "authority"), t.TempDir(), filepath.Join(t.TempDir(), "image")
	mountImage := func() error { return exec.Command("mount", "-o", "loop", imagePath, mountPoint).Run() }
	if exec.Command("mkfs.ext4", "-q", imagePath, "16M").Run() != nil || mountImage() != nil {
		t.Skip("the test needs mkfs.ext4 and a loop mount")
	}
	t.Cleanup(func() { _ = unix.Unmount(mountPoint, unix.MNT_DETACH) })
	require.NoError(t, CreateAuthority(authority))
	for _, name := range []string{"old", "new"} {
		require.NoError(t, Issue(authority, mountPoint, RoleHost, name))
	}
	root, err := os.Open(mountPoint)
	require.NoError(t, err)
	require.NoError(t, unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, noLogFlush))
	require.NoError(t, root.Close())
	require.NoError(t, unix.Unmount(mountPoint, 0))
	require.NoError(t, mountImage())
	credentials, err := Load(mountPoint)
	require.NoError(t, err)
	require.Equal(t, "new", credentials.Identity().Name)
}
