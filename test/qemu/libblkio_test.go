//go:build qemu

package qemu

import (
	"bytes"
	"context"
	"net"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
	"drainless/internal/virtio/vhostuser"
)

func TestLibblkioUsesTheBackEnd(t *testing.T) {
	storage, socketPath := blktest.NewStorage(), filepath.Join(t.TempDir(), "disk.sock")
	device, err := blk.New(blk.Config{
		SizeBytes: 64 << 20, QueueCount: 8, QueueSize: 128, Log: make([]byte, blk.GetLogBytes(8, blk.MaxQueueSize)), Storage: storage,
	})
	require.NoError(t, err)
	listener, err := net.Listen("unix", socketPath)
	require.NoError(t, err)
	backend := vhostuser.NewBackend(device, nil)
	go func() { _ = backend.Serve(listener) }() // After an error qemu-io cannot connect.
	defer backend.Close()

	for _, commands := range [][]string{
		{"write -P 7 512 20M", "write -z 4k 4k", "flush"},
		{"read -P 7 8k 19M", "read -P 0 4k 4k"},
	} {
		arguments := []string{"--image-opts", "driver=virtio-blk-vhost-user,cache.direct=on,path=" + socketPath}
		for _, command := range commands {
			arguments = append(arguments, "-c", command)
		}
		ctx, cancel := context.WithTimeout(t.Context(), *waitTimeout)
		output, err := exec.CommandContext(ctx, filepath.Join(*qemuDirectory, "11.1", "qemu-io"), arguments...).CombinedOutput()
		cancel()
		require.NoError(t, err, string(output))
		require.NotContains(t, string(output), "fail")
	}
	require.Equal(t, bytes.Repeat([]byte{7}, 4096), storage.ReadBytes(19<<20, 4096))
}
