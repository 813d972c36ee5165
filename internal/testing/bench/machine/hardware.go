package machine

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"drainless/internal/testing/bench/benchpb"
	"drainless/internal/testing/scenario"
)

// describeHardware fills in the constant parts of a status.
func describeHardware(status *benchpb.MachineStatus) error {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return os.NewSyscallError("sysinfo", err)
	}
	var names unix.Utsname
	if err := unix.Uname(&names); err != nil {
		return os.NewSyscallError("uname", err)
	}
	processes, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	cpus, err := processes.CPUInfo()
	if err != nil {
		return err
	}
	if len(cpus) > 0 {
		status.CpuModel = cpus[0].ModelName
	}
	status.CpuCount = uint32(runtime.NumCPU())
	status.MemoryBytes = system.Totalram * uint64(system.Unit)
	status.Kernel = unix.ByteSliceToString(names.Sysname[:]) + " " + unix.ByteSliceToString(names.Release[:])
	return nil
}

// checkMemory refuses a scenario whose guests alone exceed this machine's memory.
func checkMemory(planned *scenario.Scenario) error {
	var status benchpb.MachineStatus
	if err := describeHardware(&status); err != nil {
		return err
	}
	var guestBytes uint64
	for _, group := range planned.Groups {
		guestBytes += uint64(group.Count) * group.MemoryBytes
	}
	if guestBytes > status.MemoryBytes {
		return fmt.Errorf("the scenario's VMs have %s of memory, and this machine has %s; lower count or memory, or use --machines",
			humanize.IBytes(guestBytes), humanize.IBytes(status.MemoryBytes))
	}
	return nil
}

// findFileSystem returns the type of the file system that holds directory.
func findFileSystem(directory string) (string, error) {
	path, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return "", err
	}
	mounts, err := procfs.GetMounts()
	if err != nil {
		return "", err
	}
	// The longest mount point wins, and among equal ones the last mount.
	innermost := &procfs.MountInfo{FSType: "unknown"}
	for _, mount := range mounts {
		if strings.HasPrefix(path+"/", strings.TrimSuffix(mount.MountPoint, "/")+"/") && len(mount.MountPoint) >= len(innermost.MountPoint) {
			innermost = mount
		}
	}
	return innermost.FSType, nil
}

// selectStoreCPUs returns the last count CPUs that this process may use.
func selectStoreCPUs(count int) ([]int, error) {
	var available unix.CPUSet
	if err := unix.SchedGetaffinity(0, &available); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	if count < 0 || count >= available.Count() {
		return nil, fmt.Errorf("--store-cpus is %d, expected 0 to %d on this machine", count, available.Count()-1)
	}
	var cpus []int
	for cpu := 0; len(cpus) < available.Count(); cpu++ {
		if available.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus[len(cpus)-count:], nil
}
