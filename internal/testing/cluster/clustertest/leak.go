package clustertest

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// exitTimeout is how long a process may outlive the last test.
const exitTimeout = 30 * time.Second

// listProcesses returns the processes whose executable is in directory.
func listProcesses(directory string) procfs.Procs {
	processes, err := procfs.AllProcs()
	if err != nil {
		panic(err)
	}
	return slices.DeleteFunc(processes, func(process procfs.Proc) bool {
		path, _ := process.Executable() // Empty for a process that has exited or is another user's.
		return !strings.HasPrefix(path, directory+"/")
	})
}

// killLeakedProcesses prints and kills each process that still runs an executable of directory after exitTimeout.
func killLeakedProcesses(directory string) (leakCount int) {
	for deadline := time.Now().Add(exitTimeout); len(listProcesses(directory)) > 0 && time.Now().Before(deadline); {
		time.Sleep(PollInterval)
	}
	leaked := listProcesses(directory)
	for _, process := range leaked {
		arguments, _ := process.CmdLine()
		workingDirectory, _ := process.Cwd()
		fmt.Fprintf(os.Stderr, "FAIL: a test has leaked process %d in %s: %q\n", process.PID, workingDirectory, arguments)
		_ = syscall.Kill(process.PID, syscall.SIGKILL)
	}
	return len(leaked)
}
