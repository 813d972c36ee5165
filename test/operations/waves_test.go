package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
)

func TestWavesPage(t *testing.T) {
	cluster, s := startCluster(t, cluster.Config{})
	s.writeFile("patch-and-reboot", "#!/bin/sh\necho \"$1\" > safe-host\n")
	s.runScript("chmod +x patch-and-reboot; echo host-0 > hosts.txt; drainless vm create database --host host-0 --memory 8MiB --iops 50")
	script, outputs := listCodeBlocks(readRepositoryFile(t, "docs/waves.md"), "sh")[0], make(chan string, 1)
	go func() {
		output, _ := s.tryScript(strings.Replace(script, "wave start", "wave start --health-period 1s", 1) + "echo succeeded")
		outputs <- output
	}()
	s.waitForOutput("cat safe-host", "^host-0$")
	host := cluster.GetNode("host-0")
	require.NoError(t, host.PowerOff())
	require.NoError(t, host.Start(t.Context()))
	require.Contains(t, <-outputs, "succeeded")
	s.requireGuestProgress()
}
