package randomized

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

const (
	maxCommandGap = 800 * time.Millisecond
	// Most commands end before a late signal, and only those that wait get one.
	maxEarlySignalDelay = 60 * time.Millisecond
	maxLateSignalDelay  = 3 * time.Second
	maxPatchTime        = 1500 * time.Millisecond
	hookFlag            = "--hook testdata/hook.sh"
	waveFlags           = hookFlag + " --health-period 500ms --stall-timeout 10s --patch-timeout 30s --failure-budget 1"
)

// commandTemplates has each command as often as its weight. The operators never pass --force to a
// host command and confirm down only a host that is off, since both override a safeguard on purpose.
var commandTemplates = slices.Concat(
	slices.Repeat([]string{"vm migrate {vm}", "host uncordon {host}", "wave start --hosts - " + waveFlags, "vm start {vm}"}, 3),
	slices.Repeat([]string{"vm migrate {vm} --to {host} --bandwidth 4MiB", "wave resume {wave} --retry-failed " + hookFlag, "vm create {scratch} " + vmFlags}, 3),
	[]string{
		"vm stop {scratch}", "vm stop {scratch} --force", "vm stop {scratch} --timeout 1s", "vm start {scratch} --host {host}",
		"vm delete {scratch} --delete-disks", "vm delete {scratch} --force --delete-disks",
		"vm start-lost --all", "vm update {vm} --auto-restart", "migration cancel {migration}",
		"host cordon {host}", "host drain {host}", "host drain {host} {host} --bandwidth 4MiB",
		"wave start --hosts - --max-hosts 2 " + waveFlags, "wave pause {wave}", "wave resume " + hookFlag, "wave abort", "wave abort {wave}",
	},
)

// operator starts commands without waiting for them, as from several terminals.
type operator struct {
	*run
	name   string
	random *rand.Rand
	// commandCtx kills the commands that remain after a failure, and commands waits for them.
	commandCtx context.Context
	commands   *sync.WaitGroup
}

func (o *operator) issueCommands(ctx context.Context) {
	for clock.Sleep(ctx, drawDuration(o.random, maxCommandGap)) == nil {
		arguments := strings.Fields(drawItem(o.random, commandTemplates...))
		for index, word := range arguments {
			arguments[index] = o.expandWord(ctx, word)
		}
		if !slices.Contains(arguments, "") {
			o.startCommand(arguments)
		}
	}
}

// expandWord replaces a placeholder. If there is no such object, it returns "".
func (o *operator) expandWord(ctx context.Context, word string) string {
	var choices []string
	switch word {
	case "{vm}":
		choices = slices.Concat(productionVMs, scratchVMs)
	case "{scratch}":
		choices = scratchVMs
	case "{host}":
		choices = operatedHosts
	case "{wave}":
		response, _ := o.Operator.ListWaves(ctx, &apiv1.ListWavesRequest{})
		for _, wave := range response.GetWaves() {
			if wave.State != apiv1.WaveState_WAVE_STATE_FINISHED && wave.State != apiv1.WaveState_WAVE_STATE_ABORTED {
				choices = append(choices, fmt.Sprintf("%016x", wave.Id))
			}
		}
	case "{migration}":
		response, _ := o.Operator.ListMigrations(ctx, &apiv1.ListMigrationsRequest{OnlyOpen: true})
		for _, migration := range response.GetMigrations() {
			choices = append(choices, fmt.Sprintf("%016x", migration.Id))
		}
	default:
		return word
	}
	if number := o.random.Int(); len(choices) > 0 {
		return choices[number%len(choices)]
	}
	return ""
}

func (o *operator) startCommand(arguments []string) {
	line, random := o.name+": "+strings.Join(arguments, " "), o.random
	command := clustertest.NewOperatorCommand(o.commandCtx, o.t, o.Cluster, arguments...)
	command.Env = append(command.Env, "ORDER_DIRECTORY="+o.orderDirectory, "RUNTIME_DIRECTORY="+o.RuntimeDirectory,
		fmt.Sprint("PATCH_SECONDS=", drawDuration(random, maxPatchTime).Seconds()))
	command.Stdin = strings.NewReader(drawItem(random, operatedHosts...) + "\n" + drawItem(random, operatedHosts...))
	// With a pipe, Wait would also wait for the hooks that outlive the command.
	output, err := os.CreateTemp(o.orderDirectory, "*.output")
	if !assert.NoError(o.t, err) {
		return
	}
	defer output.Close()
	command.Stdout, command.Stderr, command.SysProcAttr = output, output, &syscall.SysProcAttr{Setpgid: true}
	if !assert.NoError(o.t, command.Start()) {
		return
	}
	pid := command.Process.Pid
	o.setCommandOpen(pid, line)
	o.recordEvent("commands", "[%d] %s", pid, line)

	signal := drawItem(random, syscall.SIGINT, syscall.SIGHUP, syscall.SIGTERM, syscall.SIGKILL)
	earlyDelay, lateDelay := drawDuration(random, maxEarlySignalDelay), drawDuration(random, maxLateSignalDelay)
	signalTimer := time.AfterFunc(drawItem(random, earlyDelay, lateDelay, lateDelay, math.MaxInt64, math.MaxInt64), func() {
		if command.Process.Signal(signal) == nil {
			o.recordEvent("signals", "[%d] gets the signal %q", pid, signal)
		}
	})
	o.commands.Go(func() {
		err := command.Wait()
		signalTimer.Stop()
		text := cluster.ReadLogTail(output.Name())
		o.recordEvent(fmt.Sprint("exit code ", command.ProcessState.ExitCode()), "[%d] ends (%v): %s", pid, err, text[strings.LastIndexByte(text, '\n')+1:])
		assert.NotRegexp(o.t, "unknown (flag|command)|goroutine ", text, line)
		o.setCommandOpen(pid, "")
	})
}

// setCommandOpen records the exit of the command if line is empty.
func (r *run) setCommandOpen(pid int, line string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.openCommands[pid] = line; line == "" {
		delete(r.openCommands, pid)
	}
}

func (r *run) listOpenCommands() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.openCommands))
}

// waitForCommands does only what the docs leave to an operator: it resumes paused waves and resolves migrations.
func (r *run) waitForCommands() {
	for deadline := time.Now().Add(endTimeout); len(r.listOpenCommands()) > 0 || r.hasPendingReboots(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			require.FailNow(r.t, "commands have not ended", "%q\n%s", r.listOpenCommands(), r.describeCluster())
		}
		waves, err := r.Operator.ListWaves(r.t.Context(), &apiv1.ListWavesRequest{})
		require.NoError(r.t, err)
		for _, wave := range waves.Waves {
			if wave.State == apiv1.WaveState_WAVE_STATE_PAUSED {
				r.runRemedy(fmt.Sprintf("wave resume %016x --no-wait", wave.Id))
			}
		}
		r.resolveMigrations()
	}
}

func (r *run) resolveMigrations() {
	request := &apiv1.ListMigrationsRequest{States: []apiv1.MigrationState{apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE}}
	response, err := r.Operator.ListMigrations(r.t.Context(), request)
	require.NoError(r.t, err)
	for _, migration := range response.Migrations {
		r.runRemedy(fmt.Sprintf("migration resolve %016x --restart --no-wait", migration.Id))
	}
}

// runRemedy ignores a failure, since the state may have changed since it was read.
func (r *run) runRemedy(line string) {
	r.recordEvent("remedies", "%s: %s", line, r.getOutput(line))
}

func (r *run) getOutput(line string) string {
	output, _ := clustertest.NewOperatorCommand(r.t.Context(), r.t, r.Cluster, strings.Fields(line)...).CombinedOutput() // It has the error.
	return string(output)
}

func (r *run) describeCluster() string {
	return r.getOutput("vm list") + r.getOutput("host list") + r.getOutput("wave list") + r.getOutput("migration list --open")
}
