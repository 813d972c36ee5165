package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
	"drainless/internal/vmm/compatibility"
	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/sandbox"
)

// maxInheritedDescriptorCount is within the usual limit of 1,024.
const maxInheritedDescriptorCount = 1000

// launchPlan has everything that determines a QEMU process.
type launchPlan struct {
	vmm.Config
	binary  string
	version version
	machine *apiv1.QemuMachine
	// disabledCPUFeatures are those that the CPU model has here, and did not have at the guest's boot.
	disabledCPUFeatures []string
}

// Launch implements vmm.Driver. After an error no process is left.
func (m *monitor) Launch(ctx context.Context, config vmm.Config) (vmm.Instance, error) {
	if err := cmp.Or(ValidateSpec(config.Spec), checkDescriptorLimit(config.Spec, 0)); err != nil {
		return nil, err
	}
	// An open FIFO keeps the messages of a QEMU that exits at once.
	output, err := openOutputLog(config.Directory)
	if err != nil {
		return nil, err
	}
	defer output.fifo.Close()
	guest, err := m.launchMachine(ctx, config)
	if err == nil {
		if err = guest.prepareLaunch(ctx, config); err == nil {
			return guest, nil
		}
		_ = guest.Close()
	}
	return nil, errors.Join(addOutput(fmt.Errorf("launch QEMU: %w", err), output), m.Destroy(config.Directory))
}

// launchMachine returns a QEMU that provides the guest's machine. After an error the
// process may exist.
func (m *monitor) launchMachine(ctx context.Context, config vmm.Config) (guest *instance, err error) {
	plan := launchPlan{Config: config}
	if plan.binary, plan.version, err = m.findBinary(ctx, config.Directory); err != nil {
		return nil, err
	}
	if plan.machine, err = planMachine(config, plan.version); err != nil {
		return nil, err
	}
	if err := checkSupport(plan.getRequirements(), m.newSupport(plan.version)); err != nil {
		return nil, err
	}
	if guest, err = m.launchAndCheck(ctx, plan); err != nil || len(plan.machine.CpuFeatures) == 0 {
		return guest, err
	}
	// Only a running QEMU can tell what a model such as "host" means here.
	if plan.disabledCPUFeatures = compatibility.SubtractNames(guest.machine.CpuFeatures, plan.machine.CpuFeatures); len(plan.disabledCPUFeatures) == 0 {
		return guest, nil
	}
	if err := errors.Join(guest.Close(), m.Destroy(config.Directory)); err != nil {
		return nil, err
	}
	return m.launchAndCheck(ctx, plan)
}

func (m *monitor) launchAndCheck(ctx context.Context, plan launchPlan) (*instance, error) {
	// A destroyed QEMU of this instance may have left them.
	for _, name := range []string{socketFileName, pidFileName} {
		if err := os.RemoveAll(filepath.Join(plan.Directory, name)); err != nil {
			return nil, err
		}
	}
	if plan.machine.HasPanicDevice {
		input, err := createEventFIFOs(plan.Directory)
		if err != nil {
			return nil, err
		}
		defer input.Close()
	}
	if err := createSerialFIFOs(plan.Directory); err != nil {
		return nil, err
	}
	if err := m.startProcess(ctx, plan); err != nil {
		return nil, err
	}
	guest, err := connectInstance(ctx, plan.Directory)
	if err != nil {
		return nil, err
	}
	guest.version, guest.ejections.diskIDs = plan.version, plan.machine.EjectedDisks
	unavailableFeatures, err := guest.inspectMachine(ctx, plan.Spec)
	if err == nil {
		err = cmp.Or(m.checkMachine(plan, guest.machine, unavailableFeatures), guest.inspectRingSizes(ctx, plan))
	}
	if err != nil {
		_ = guest.Close()
		return nil, err
	}
	// The load gives the vCPUs the TSC frequency of the guest's boot.
	guest.machine.Cpu = cmp.Or(plan.machine.Cpu, guest.machine.Cpu)
	return guest, nil
}

// createFirmwarePlaceholder returns a file of zeros, or nil for a size of zero. The
// migration replaces its contents for good, and fails if the size differs.
func createFirmwarePlaceholder(sizeBytes uint64) (*os.File, error) {
	if sizeBytes == 0 {
		return nil, nil
	}
	descriptor, err := unix.MemfdCreate("firmware", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the firmware's file: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "firmware")
	if err := file.Truncate(int64(sizeBytes)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// openImage opens a regular file in imageDirectory, and follows no symbolic link
// out of it. An empty name gives a nil file.
func openImage(imageDirectory, name string) (*os.File, error) {
	if name == "" {
		return nil, nil
	}
	if imageDirectory == "" {
		return nil, fmt.Errorf("the VM needs the image %q, and this host has no --image-directory", name)
	}
	root, err := os.OpenRoot(imageDirectory)
	if err != nil {
		return nil, fmt.Errorf("--image-directory: %w", err)
	}
	defer root.Close()
	// O_NONBLOCK keeps a FIFO from blocking the open.
	file, err := root.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("--image-directory %s: %w", imageDirectory, err)
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil, errors.Join(fmt.Errorf("image %q in %s is not a regular file", name, imageDirectory), err, file.Close())
	}
	return file, nil
}

// getDescriptorCount returns an upper estimate of QEMU's open descriptors.
func getDescriptorCount(spec *apiv1.VmSpec) int {
	const baseCount, countPerQueue = 128, 4
	count := baseCount + int(spec.VcpuCount)
	for _, disk := range spec.Disks {
		count += countPerQueue * int(disk.QueueCount)
	}
	return count
}

// checkDescriptorLimit refuses a QEMU that would run out of descriptors only when its guest starts the disks.
// pid is that of a running QEMU, which keeps the limit of its launch, or zero.
func checkDescriptorLimit(spec *apiv1.VmSpec, pid int) error {
	limit, err := getDescriptorLimit(pid)
	if count := getDescriptorCount(spec); err == nil && uint64(count) > limit {
		return fmt.Errorf("%w: QEMU needs %d file descriptors, and the agent's hard limit is %d at its launch; raise it with LimitNOFILE or 'ulimit -Hn', and then start or migrate the VM",
			vmm.ErrIncompatible, count, limit)
	}
	return err
}

// getDescriptorLimit returns the limit that a new QEMU would get if pid is zero.
func getDescriptorLimit(pid int) (uint64, error) {
	if pid == 0 {
		var limit unix.Rlimit
		err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
		return limit.Max, err
	}
	running, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	limits, err := running.Limits()
	return limits.OpenFiles, err
}

// startProcess starts QEMU in its own session. The QMP socket already listens,
// so a connection succeeds exactly as long as QEMU exists.
func (m *monitor) startProcess(ctx context.Context, plan launchPlan) error {
	spec := plan.Spec.GetQemu()
	openers := []process.Opener{
		0:                   func() (*os.File, error) { return os.Open(os.DevNull) },
		1:                   func() (*os.File, error) { return os.OpenFile(os.DevNull, os.O_WRONLY, 0) },
		2:                   func() (*os.File, error) { return openFIFO(filepath.Join(plan.Directory, outputFileName)) },
		listenerDescriptor:  func() (*os.File, error) { return process.Listen(plan.Directory, socketFileName, unix.SOCK_STREAM) },
		kernelDescriptor:    func() (*os.File, error) { return openImage(m.config.ImageDirectory, spec.Kernel) },
		initrdDescriptor:    func() (*os.File, error) { return openImage(m.config.ImageDirectory, spec.Initrd) },
		firmwareDescriptor:  func() (*os.File, error) { return m.openFirmware(plan) },
		variablesDescriptor: func() (*os.File, error) { return m.createVariablesFile(plan) },
		stepTraceDescriptor: func() (*os.File, error) { return createStepTraceFile(plan) },
		memoryDescriptor:    func() (*os.File, error) { return createMemoryFile(plan.getMemoryBytes()) },
		wakeTableDescriptor: createWakeTableFile,
	}
	// A high descriptor makes the kernel size QEMU's table now. QEMU would otherwise
	// grow it when it starts its queues, and wait in the pause for an RCU grace period.
	openers = append(openers, make([]process.Opener, min(getDescriptorCount(plan.Spec), maxInheritedDescriptorCount)-len(openers))...)
	openers[len(openers)-1] = openers[0]
	copy(openers[firstTapDescriptor:], listTapOpeners(plan.Taps))
	return sandbox.Start(ctx, m.newCommand(plan.Directory, plan.binary, buildArguments(plan)...), openers)
}
