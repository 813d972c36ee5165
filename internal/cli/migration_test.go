package cli

import (
	"encoding/json"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"drainless/internal/fault"
	"drainless/internal/localcluster"
	"drainless/internal/localcluster/clustertest"
	"drainless/internal/pki"
)

func TestUnresolvableMigrationIsExplainedAndResolved(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster := clustertest.Start(t, localcluster.Config{Directory: directory, EnableFaults: true})
	runCommand := func(line string) (string, error) {
		arguments := append(strings.Fields(line), "--timeout=1m",
			"--controllers", cluster.Plan.GetControllerAddresses()[0], "--pki-directory", localcluster.GetOperatorDirectory(directory))
		output, err := exec.Command(clustertest.Build(t), arguments...).CombinedOutput()
		t.Logf("drainless %s\n%s", line, output)
		return string(output), err
	}
	requireOutput := func(line, pattern string) string {
		output, err := runCommand(line)
		require.NoError(t, err)
		require.Regexp(t, pattern, output)
		return output
	}
	requireOutput("vm create db --host host-0 --memory 16MiB --disk-size 1MiB", "running on host-0")

	// The destination loses its memory after the source has released the VM. A
	// random half of the attempts report that instant; the others complete.
	var hasFired atomic.Bool
	for _, host := range cluster.GetNodes(pki.RoleHost) {
		require.NoError(t, host.SubscribePhases(t.Context(), []fault.Phase{fault.PhaseCommit}, func(event fault.PhaseEvent) {
			if event.Source == host.Name && !hasFired.Swap(true) {
				destination := cluster.GetNode(event.Destination)
				assert.NoError(t, destination.PowerOff())
				assert.NoError(t, destination.Start(t.Context()))
			}
		}))
	}
	for attemptCount := 0; !hasFired.Load(); attemptCount++ {
		require.Less(t, attemptCount, 64, "no source reported the commit phase")
		_, err := runCommand("vm migrate db --max-pause 30s")
		require.Equal(t, hasFired.Load(), err != nil)
	}

	var migrations []struct{ ID string }
	require.NoError(t, json.Unmarshal([]byte(requireOutput("migration list --state unresolvable --output json", `"id"`)), &migrations))
	id := migrations[0].ID
	requireOutput("vm list", `db +paused`)
	requireOutput("migration show "+id, `(?s)State: +unresolvable.*Reason: .*host-.*Remedy: .*migration resolve`)
	requireOutput("migration resolve --restart "+id, "VM db is running")
	requireOutput("migration show "+id, `State: +abandoned`)
}

func TestControlCharactersStayText(t *testing.T) {
	var rows table
	rows.addRow("a\x1b[2J\tb", "")
	require.Equal(t, table{{`a\x1b[2J\tb`, "-"}}, rows)
}
