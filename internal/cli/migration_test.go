package cli

import (
	"encoding/json"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
)

func TestUnresolvableMigrationIsExplainedAndResolved(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	started := clustertest.Start(t, cluster.Config{Directory: directory, EnableFaults: true})
	runCommand := func(line string) (string, error) {
		arguments := append(strings.Fields(line), "--timeout=1m",
			"--controllers", started.Plan.GetControllerAddresses()[0], "--pki-directory", cluster.GetOperatorDirectory(directory))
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
	for _, host := range started.GetNodes(pki.RoleHost) {
		require.NoError(t, host.SubscribePhases(t.Context(), []fault.Phase{fault.PhaseCommit}, func(event fault.PhaseEvent) {
			if event.Source == host.Name && !hasFired.Swap(true) {
				destination := started.GetNode(event.Destination)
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

func TestCancellationOfAnAbandonedAttemptFailsUnlessTheVMStayed(t *testing.T) {
	migration := &apiv1.Migration{State: apiv1.MigrationState_MIGRATION_STATE_ABANDONED, Source: "host-0"}
	checkWithVM := func(host string, state apiv1.VmState) error {
		return checkCancellation(migration, func() (*apiv1.Vm, error) { return &apiv1.Vm{Host: host, State: state}, nil })
	}
	require.NoError(t, checkWithVM("host-0", apiv1.VmState_VM_STATE_RUNNING))
	require.ErrorContains(t, checkWithVM("host-1", apiv1.VmState_VM_STATE_RUNNING), "ended before it was cancelled")
	require.Error(t, checkWithVM("host-0", apiv1.VmState_VM_STATE_LOST))
	migration.Result = &apiv1.AttemptResult{Outcome: apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED}
	require.Error(t, checkWithVM("host-0", apiv1.VmState_VM_STATE_RUNNING), "a later attempt has moved the VM back")
}
