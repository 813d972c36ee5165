package qemu

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/vmm"
)

func TestOnlyATraceThatEndsWithTheLoadProvesThatTheGuestNeverRan(t *testing.T) {
	const (
		loadLine   = "runstate_set current_run_state 1 (inmigrate) new_state 4 (paused)\n"
		resumeLine = "runstate_set current_run_state 4 (paused) new_state 9 (running)\n"
		startLine  = "vhost_dev_start 0x1000:virtio-blk vrings:1\n"
	)
	for trace, isProof := range map[string]bool{
		loadLine: true, "1@1700000000.000001:" + loadLine: true,
		"": false, loadLine + resumeLine: false, loadLine + startLine: false, startLine + loadLine: false, loadLine + "r": false,
		strings.Repeat(" ", maxStepProofBytes-len(loadLine)) + loadLine + resumeLine: false,
	} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, stepTraceFileName), []byte(trace), 0o600))
		t.Chdir(directory) // A socket path has at most 107 bytes.
		_, err := New(Config{}).Adopt(t.Context(), vmm.Config{Directory: "."})
		require.ErrorIs(t, err, vmm.ErrNotRunning)
		require.Equal(t, isProof, errors.Is(err, vmm.ErrNeverRan), trace)
	}
}
