package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sys/unix"

	"drainless/internal/cli/localcluster"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/vmm/drivers"
)

const (
	scriptWaitTimeout  = time.Minute
	scriptPollInterval = 50 * time.Millisecond
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// TestScripts runs testdata/*.txtar against the real executable, each with its own home directory.
func TestScripts(t *testing.T) {
	binary := clustertest.Build(t)
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(environment *testscript.Env) error {
			directory := filepath.Join(environment.WorkDir, ".local", "state", "drainless", "cluster")
			environment.Setenv("HOME", environment.WorkDir)
			environment.Setenv("CLUSTER", directory)
			environment.Setenv("PATH", filepath.Dir(binary)+string(os.PathListSeparator)+environment.Getenv("PATH"))
			environment.Defer(func() { _ = cluster.StopSupervisor(t.Context(), directory) })
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exitcode":   requireExitCode,
			"capture":    captureVariable,
			"waituntil":  waitUntilOutputMatches,
			"signalnode": signalNode,
			"killguests": killGuests,
		},
	})
}

// requireExitCode is "exitcode CODE PROGRAM ARGUMENT...".
func requireExitCode(script *testscript.TestScript, _ bool, arguments []string) {
	exitError, isExitError := errors.AsType[*exec.ExitError](script.Exec(arguments[1], arguments[2:]...))
	if !isExitError || strconv.Itoa(exitError.ExitCode()) != arguments[0] {
		script.Fatalf("command ended with %v, expected exit status %s", exitError, arguments[0])
	}
}

// captureVariable is "capture NAME PATTERN". It stores the pattern's first group in the last standard output.
func captureVariable(script *testscript.TestScript, _ bool, arguments []string) {
	match := regexp.MustCompile("(?m)" + arguments[1]).FindStringSubmatch(script.ReadFile("stdout"))
	if match == nil {
		script.Fatalf("standard output does not match %q", arguments[1])
	}
	script.Setenv(arguments[0], match[1])
}

// waitUntilOutputMatches is "waituntil PATTERN PROGRAM ARGUMENT...".
func waitUntilOutputMatches(script *testscript.TestScript, _ bool, arguments []string) {
	pattern := regexp.MustCompile("(?m)" + arguments[0])
	for deadline := time.Now().Add(scriptWaitTimeout); time.Now().Before(deadline); time.Sleep(scriptPollInterval) {
		if script.Exec(arguments[1], arguments[2:]...) == nil && pattern.MatchString(script.ReadFile("stdout")) {
			return
		}
	}
	script.Fatalf("standard output did not match %q within %s", arguments[0], scriptWaitTimeout)
}

// signalNode is "signalnode KILL|STOP|CONT NODE", for a node of the script's cluster.
func signalNode(script *testscript.TestScript, _ bool, arguments []string) {
	state, err := localcluster.ReadState(script.Getenv("CLUSTER"))
	script.Check(err)
	state.Nodes = append(state.Nodes, localcluster.NodeState{Name: "supervisor", PID: state.SupervisorPID})
	index := slices.IndexFunc(state.Nodes, func(node localcluster.NodeState) bool { return node.Name == arguments[1] && node.PID > 0 })
	if index < 0 {
		script.Fatalf("node %q is not running", arguments[1])
	}
	if commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", state.Nodes[index].PID)); err == nil {
		if match := regexp.MustCompile("--runtime-directory=([^\x00]+)").FindSubmatch(commandLine); match != nil {
			script.Setenv("RUNTIME_DIRECTORY", string(match[1]))
		}
	}
	script.Check(syscall.Kill(state.Nodes[index].PID, unix.SignalNum("SIG"+arguments[0])))
}

// killGuests is "killguests", for the host of the latest signalnode.
func killGuests(script *testscript.TestScript, _ bool, _ []string) {
	directories, err := filepath.Glob(filepath.Join(script.Getenv("RUNTIME_DIRECTORY"), "copies", "*"))
	script.Check(err)
	for _, directory := range directories {
		script.Check(drivers.New(drivers.Config{}).Destroy(directory))
	}
}
