package cluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"drainless/internal/rpc/pki"
)

// clockTick is the unit of the times in /proc/PID/stat.
const clockTick = 10 * time.Millisecond

// CPUTime is the user and system time of the local processes since Start,
// including those that have exited. It omits exited guests whose agent has
// crashed, or exited before them.
type CPUTime struct {
	Hosts       time.Duration
	Stores      time.Duration
	Controllers time.Duration
	Guests      time.Duration
}

type processCPUTime struct{ own, reapedChildren time.Duration }

func (t processCPUTime) add(other processCPUTime) processCPUTime {
	return processCPUTime{t.own + other.own, t.reapedChildren + other.reapedChildren}
}

// readCPUTime returns zero for a process that no longer exists.
func readCPUTime(pid int) processCPUTime {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return processCPUTime{}
	}
	stat, err := process.Stat()
	if err != nil {
		return processCPUTime{}
	}
	return processCPUTime{time.Duration(stat.UTime+stat.STime) * clockTick, time.Duration(stat.CUTime+stat.CSTime) * clockTick}
}

// readLauncherCPUTime returns the time of a node's child, which starts and reaps
// the guests of a host.
func readLauncherCPUTime(nodePID int) (total processCPUTime) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", nodePID)) // The pattern is valid.
	for _, path := range paths {
		children, _ := os.ReadFile(path) // It fails for a thread that has just exited.
		for child := range strings.FieldsSeq(string(children)) {
			pid, _ := strconv.Atoi(child) // The kernel lists only numbers.
			total = total.add(readCPUTime(pid))
		}
	}
	return total
}

// GetCPUTime returns the CPU time per role.
func (c *Cluster) GetCPUTime() (CPUTime, error) {
	var total CPUTime
	roleTotals := map[pki.Role]*time.Duration{pki.RoleHost: &total.Hosts, pki.RoleStore: &total.Stores, pki.RoleController: &total.Controllers}
	for _, node := range c.Nodes {
		node.mutex.Lock()
		used := node.exitedCPUTime
		if node.process != nil {
			pid := node.process.command.Process.Pid
			used = used.add(readCPUTime(pid)).add(cmp.Or(node.process.lastLauncherCPUTime, readLauncherCPUTime(pid)))
		}
		node.mutex.Unlock()
		*roleTotals[node.Role] += used.own
		total.Guests += used.reapedChildren
	}
	guestPIDs, err := c.ListGuestPIDs()
	for _, pid := range guestPIDs {
		total.Guests += readCPUTime(pid).own
	}
	return total, err
}

// ListGuestPIDs returns the ids of the guest processes of the local hosts.
func (c *Cluster) ListGuestPIDs() ([]int, error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, err
	}
	var pids []int
	for _, process := range processes {
		arguments, _ := process.CmdLine() // It fails for a process that has just exited.
		if slices.ContainsFunc(arguments, func(argument string) bool {
			return strings.Contains(argument, c.RuntimeDirectory+"/") && strings.Contains(argument, "/"+copiesDirectoryName+"/")
		}) {
			pids = append(pids, process.PID)
		}
	}
	return pids, nil
}

// splitCPUs returns the CPU sets of the store nodes and of all other nodes.
func splitCPUs(storeCPUs []int) (stores, others unix.CPUSet, err error) {
	var available unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &available); err != nil {
		return stores, others, os.NewSyscallError("sched_getaffinity", err)
	}
	if len(storeCPUs) == 0 {
		return available, available, nil
	}
	others = available
	for _, cpu := range storeCPUs {
		if cpu < 0 || !available.IsSet(cpu) {
			return stores, others, fmt.Errorf("store CPU %d is not available to this process", cpu)
		}
		stores.Set(cpu)
		others.Clear(cpu)
	}
	if others.Count() == 0 {
		return stores, others, fmt.Errorf("store CPUs %v leave no CPU for the other nodes", storeCPUs)
	}
	return stores, others, nil
}

func (c *Cluster) getCPUSet(role pki.Role) *unix.CPUSet {
	if role == pki.RoleStore {
		return &c.storeCPUs
	}
	return &c.otherCPUs
}
