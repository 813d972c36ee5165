//go:build qemu

package qemu

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/knownissue"
)

func TestReadCompletesWhileTheAgentIsDown(t *testing.T) {
	t.Parallel()
	v := startCluster(t).createLinuxVM(1, "")
	v.waitForBootCount(1)
	var violation error
	v.restartAgent(func() {
		v.startCommand("sleep 1; dd if=/dev/vdb of=/dev/null count=1; echo done >/dev/ttyS1")
		shell, err := dialSocket(v.getDirectory(), "shell.sock")
		require.NoError(t, err)
		defer shell.Close()
		require.NoError(t, shell.SetReadDeadline(time.Now().Add(5*time.Second)))
		_, violation = shell.Read(make([]byte, 1))
	})
	knownissue.ExpectFailure(t, "requests-wait-for-agent", violation)
}
