package bench_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/testing/bench/benchtest"
	"drainless/internal/testing/cluster/clustertest"
)

// machineSet runs one benchmark as several machines, each on its own loopback address.
type machineSet struct {
	t         *testing.T
	directory string
	arguments []string
	processes []*benchtest.Process
}

func newMachineSet(t *testing.T, text string, roles []string, flags ...string) *machineSet {
	t.Helper()
	set := &machineSet{t: t, directory: t.TempDir(), processes: make([]*benchtest.Process, len(roles))}
	authorityDirectory := filepath.Join(set.directory, "authority")
	require.NoError(t, pki.CreateAuthority(authorityDirectory))
	// A random subnet keeps the fixed ports of concurrent tests apart.
	subnet := fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(256))
	entries := make([]string, len(roles))
	for index, role := range roles {
		entries[index] = fmt.Sprintf("%s.%d=%s", subnet, index+1, role)
	}
	set.arguments = append([]string{
		"bench", writeScenario(t, text), "--output", "json", "--machines", strings.Join(entries, ","), "--authority-directory", authorityDirectory,
	}, flags...)
	return set
}

func (set *machineSet) getDirectory(kind string, index int) string {
	return filepath.Join(set.directory, fmt.Sprintf("%s-%d", kind, index))
}

func (set *machineSet) startMachine(index int, flags ...string) {
	set.processes[index] = benchtest.Start(set.t, clustertest.Build(set.t), nil, slices.Concat(set.arguments, flags, []string{
		"--machine-index", strconv.Itoa(index), "--store-directory", set.getDirectory("store", index), "--history", set.getDirectory("history", index),
	})...)
}

func (set *machineSet) startAll() {
	for index := range set.processes {
		set.startMachine(index)
	}
}

func TestMachinesShareOneRun(t *testing.T) {
	t.Parallel()
	set := newMachineSet(t, lightLoad+`cluster: {hosts: 2}
wave: {max_pause: 1m, warmup: 1s, rounds: 2, concurrency: 1, reboot: 300ms}
faults:
  - {at: 0s, action: rollback, target: store/1, duration: 300ms}
  - {phase: paused, every: 4, action: kill, target: source, duration: 300ms}
  - {phase: precopy, every: 2, action: delay, target: source, peer: store/all, latency: 500ms, duration: 300ms}`,
		[]string{"controller+store", "host+store", "host+store"})
	set.startAll()
	report := waitForReport(t, set.processes[0])
	benchtest.RequireCorrect(t, report)
	require.Equal(t, []string{"store-2", "host-1"}, report.Hardware[2].Nodes)
	require.Positive(t, report.Handoffs.Exempt)
	require.Positive(t, report.CPUSeconds["guest"])
	for index, process := range set.processes {
		require.Equal(t, report.HasPassed(), process.Wait() == 0)
		entries, err := os.ReadDir(set.getDirectory("store", index))
		require.NoError(t, err)
		require.Empty(t, entries)
	}
}

func TestMachineWithAnotherSeedIsRefused(t *testing.T) {
	t.Parallel()
	set := newMachineSet(t, "cluster: {hosts: 2}"+lightLoad, []string{"none", "controller+store+host"})
	set.startMachine(0)
	set.startMachine(1, "--seed", "99")
	require.Contains(t, waitForReport(t, set.processes[0]).InvalidReasons[0], "machine 1 cannot join the run: its scenario, --seed")
	require.Equal(t, 1, set.processes[1].Wait())
}

func TestRunSurvivesThePowerLossOfEachMachine(t *testing.T) {
	t.Parallel()
	// host-0 has all guests during the warmup, and host-2 keeps one that no round moves.
	text := strings.Replace(lightLoad, "name: open, hosts: [0]", "name: open, hosts: [2]", 1) +
		"cluster: {hosts: 3}\nwave: {max_pause: 1m, warmup: 1s, rounds: 2, concurrency: 1, reboot: 4s}"
	for name, test := range map[string]struct {
		machineIndex int
		isWiped      bool
	}{
		"machine 0":           {machineIndex: 0},
		"a host and a store":  {machineIndex: 2},
		"with its store data": {machineIndex: 2, isWiped: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			set := newMachineSet(t, text, []string{"controller+store+host", "store+host", "store+host"}, "--external-faults")
			set.startAll()
			set.processes[0].WaitForProgress("starting the wave")
			set.processes[test.machineIndex].Kill()
			if test.isWiped {
				require.NoError(t, os.RemoveAll(set.getDirectory("store", test.machineIndex)))
			}
			set.startMachine(test.machineIndex)

			report := waitForReport(t, set.processes[0])
			require.True(t, report.HasPassed(), "%v %v", report.InvalidReasons, report.ViolationExamples)
			require.GreaterOrEqual(t, report.Hosts.Emptied, 2)
			require.False(t, report.AreExemptionsKnown)
			if test.machineIndex > 0 {
				require.Positive(t, report.LostGuestCount)
				require.Equal(t, 1, report.Hardware[test.machineIndex].RestartCount)
			} else {
				require.Contains(t, strings.Join(report.Warnings, "\n"), "machine 0 was restarted")
			}
			for _, process := range set.processes {
				require.Zero(t, process.Wait())
			}
		})
	}
}
