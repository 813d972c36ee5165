package cluster

import (
	"cmp"
	"fmt"
	"maps"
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

// listChildren includes those that are exiting, until they are reaped.
func listChildren(parentPID int) (pids []int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parentPID)) // The pattern is valid.
	for _, path := range paths {
		children, _ := os.ReadFile(path) // It fails for a thread that has just exited.
		for child := range strings.FieldsSeq(string(children)) {
			pid, _ := strconv.Atoi(child) // The kernel lists only numbers.
			pids = append(pids, pid)
		}
	}
	return pids
}

// readLauncherCPUTime returns the time of a node's child, which starts and reaps
// the guests of a host.
func readLauncherCPUTime(nodePID int) (total processCPUTime) {
	for _, pid := range listChildren(nodePID) {
		total = total.add(readCPUTime(pid))
	}
	return total
}

// readGuestCPUTimes is readLauncherCPUTime, and also returns the time of each guest that
// is not part of that. It repeats if a guest was reaped in between.
func readGuestCPUTimes(nodePID int) (launcherTime processCPUTime, guestTimes map[int]time.Duration) {
	for {
		launcherTime, guestTimes = readLauncherCPUTime(nodePID), map[int]time.Duration{}
		for _, launcherPID := range listChildren(nodePID) {
			for _, pid := range listChildren(launcherPID) {
				guestTimes[pid] = readCPUTime(pid).own
			}
		}
		if readLauncherCPUTime(nodePID).reapedChildren == launcherTime.reapedChildren {
			return launcherTime, guestTimes
		}
	}
}

// GetCPUTime returns the CPU time per role.
func (c *Cluster) GetCPUTime() (CPUTime, error) {
	var total CPUTime
	guestTimes := map[int]time.Duration{}
	roleTotals := map[pki.Role]*time.Duration{pki.RoleHost: &total.Hosts, pki.RoleStore: &total.Stores, pki.RoleController: &total.Controllers}
	for _, node := range c.Nodes {
		node.mutex.Lock()
		used := node.exitedCPUTime
		if node.process != nil {
			pid := node.process.command.Process.Pid
			launcherTime, launchedTimes := readGuestCPUTimes(pid)
			maps.Copy(guestTimes, launchedTimes)
			used = used.add(readCPUTime(pid)).add(cmp.Or(node.process.lastLauncherCPUTime, launcherTime))
		}
		node.mutex.Unlock()
		*roleTotals[node.Role] += used.own
		total.Guests += used.reapedChildren
	}
	guestPIDs, err := c.ListGuestPIDs()
	for _, pid := range guestPIDs {
		guestTimes[pid] = cmp.Or(guestTimes[pid], readCPUTime(pid).own)
	}
	for _, guestTime := range guestTimes {
		total.Guests += guestTime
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
