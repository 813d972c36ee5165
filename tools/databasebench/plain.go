package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/testing/bench"
	"drainless/internal/testing/bench/realguest"
	"drainless/internal/testing/scenario"
	"drainless/internal/testing/testnetwork"
)

const (
	pollInterval = 20 * time.Millisecond
	// stageTimeout bounds the guest's setup, one migration, and the guest's checks.
	stageTimeout = 10 * time.Minute
	// QEMU's default downtime-limit of 300 ms would alone time a client out. The limit
	// doubles with each round after the first initialRoundCount, so that a busy guest converges.
	initialDowntimeLimit = 10 * time.Millisecond
	initialRoundCount    = 5
)

var hostNames = []string{"host-0", "host-1"}

type object = map[string]any

// plainRun moves one guest between two QEMUs, which use their own virtio-blk.
type plainRun struct {
	bench.Options
	vm        scenario.VM
	network   *testnetwork.Network
	directory string
}

// runPlainQEMU has the signature of bench.Run. Its report has only the verdict and the clients' figures.
func runPlainQEMU(ctx context.Context, options bench.Options) (_ *bench.Report, err error) {
	// QEMU's parent-death signal follows the thread that starts it.
	runtime.LockOSThread()
	run := &plainRun{Options: options, vm: options.Scenario.BuildVMs()[0]}
	if run.network, err = testnetwork.Create(hostNames...); err != nil {
		return nil, err
	}
	if run.directory, err = os.MkdirTemp(options.StoreDirectory, "drainless-plain-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(run.directory)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(stageTimeout, func() { cancel(fmt.Errorf("no progress for %s", stageTimeout)) })
	defer watchdog.Stop()
	result, err := run.runStages(ctx, func() { watchdog.Reset(stageTimeout) })
	if err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	fmt.Fprintln(options.Progress, result.Checks.Example)
	return &bench.Report{
		Version: bench.ReportVersion, Scenario: options.Name, Seed: options.Scenario.Seed, Handoff: systemPlain, IsValid: true,
		Violations: result.Checks.GetViolations(), CheckedRequestCount: result.Checks.CheckedCount, GuestIOErrorCount: result.Checks.IOErrorCount,
		ClientFigures: realguest.ComputeFigures(result.Measurement),
	}, nil
}

func (run *plainRun) runStages(ctx context.Context, markProgress func()) (*realguest.Result, error) {
	disks, err := createDisks(ctx, run.directory, filepath.Join(run.GuestDirectory, scenario.RootImageName), run.vm.Spec.Disks, run.Scenario)
	if err != nil {
		return nil, err
	}
	current, err := run.startQEMU(ctx, 0, disks.fastArguments)
	if err != nil {
		return nil, err
	}
	defer func() { current.kill() }()
	// A migration is also the means to apply and to lift the storage latency.
	moveGuest := func(diskArguments []string) error {
		destination, err := run.startQEMU(ctx, current.index+1, append(slices.Clone(diskArguments), "-incoming", "unix:migration.sock"))
		if err != nil {
			return err
		}
		source := current
		defer source.kill()
		current = destination
		markProgress()
		return source.migrateGuest(ctx, destination)
	}
	session := realguest.NewSession(realguest.NewConfig(run.Scenario, run.vm, run.network.RunInClient))
	defer session.Close()
	if err := session.Prepare(ctx); err != nil {
		return nil, err
	}
	if err := moveGuest(disks.slowArguments); err != nil {
		return nil, err
	}
	if err := session.Start(ctx); err != nil {
		return nil, err
	}
	var migrations []realguest.Interval
	for delay := run.Scenario.Wave.Warmup; len(migrations) < run.Scenario.Wave.RoundCount; delay = run.Scenario.Wave.Interval {
		if err := clock.Sleep(ctx, delay); err != nil {
			return nil, err
		}
		start := time.Now()
		if err := moveGuest(disks.slowArguments); err != nil {
			return nil, fmt.Errorf("migration %d: %w", len(migrations)+1, err)
		}
		migrations = append(migrations, realguest.Interval{Start: start, End: time.Now()})
	}
	if err := clock.Sleep(ctx, realguest.SettleTime); err != nil {
		return nil, err
	}
	measured := realguest.Interval{Start: migrations[0].Start, End: time.Now()}
	// A database's check writes. The other guests only read, and their clients would count this migration's lost frames.
	if run.vm.RootDiskName != "" {
		if err := moveGuest(disks.fastArguments); err != nil {
			return nil, err
		}
	}
	return session.Finish(ctx, measured, realguest.ListMigrationWindows(migrations))
}

// qemuProcess is one QEMU and its monitor.
type qemuProcess struct {
	// index counts the QEMUs of a run.
	index   int
	command *exec.Cmd
	encoder *json.Encoder
	decoder *json.Decoder
}

// startQEMU gives the guest the CPU, memory and NIC that an agent would.
func (run *plainRun) startQEMU(ctx context.Context, index int, extraArguments []string) (*qemuProcess, error) {
	spec, tapName := run.vm.Spec, fmt.Sprint("tap", index)
	accelerator := "tcg,tb-size=128 -cpu Westmere"
	if spec.GetQemu().Accelerator == apiv1.Accelerator_ACCELERATOR_KVM {
		accelerator = "kvm -cpu Haswell-v4"
	}
	arguments := strings.Fields(fmt.Sprintf(`-nodefaults -no-user-config -display none -qmp stdio -serial null -accel %s -smp %d -m %[3]dB
		-machine q35,memory-backend=memory,sata=off,smbus=off,smm=off,vmport=off,suppress-vmdesc=on
		-object memory-backend-memfd,id=memory,size=%[3]d,share=on,prealloc=on
		-netdev tap,id=tap,ifname=%s,script=no,downscript=no -device virtio-net-pci,netdev=tap,mac=%s,romfile=,rx_queue_size=1024`,
		accelerator, spec.VcpuCount, spec.MemoryBytes, tapName, spec.Nics[0].MacAddress))
	arguments = append(arguments, "-kernel", filepath.Join(run.GuestDirectory, spec.GetQemu().Kernel),
		"-initrd", filepath.Join(run.GuestDirectory, spec.GetQemu().Initrd), "-append", spec.GetQemu().KernelCommandLine)
	command := exec.CommandContext(ctx, run.QEMUBinary, append(arguments, extraArguments...)...)
	command.Dir, command.Stderr, command.SysProcAttr = run.directory, os.Stderr, &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	process := &qemuProcess{index, command, json.NewEncoder(input), json.NewDecoder(output)}
	err := process.executeCommand("qmp_capabilities", object{}, nil)
	if err == nil {
		err = attachTap(tapName, run.network.GetBridgeName(hostNames[index%len(hostNames)]))
	}
	if err != nil {
		process.kill()
		return nil, fmt.Errorf("start QEMU: %w", err)
	}
	return process, nil
}

func attachTap(tapName, bridgeName string) error {
	tap, tapErr := netlink.LinkByName(tapName)
	bridge, bridgeErr := netlink.LinkByName(bridgeName)
	if err := errors.Join(tapErr, bridgeErr); err != nil {
		return err
	}
	return errors.Join(netlink.LinkSetMaster(tap, bridge), netlink.LinkSetUp(tap))
}

func (process *qemuProcess) kill() {
	_ = process.command.Process.Kill() // It fails if QEMU has exited.
	_ = process.command.Wait()         // It reports the signal.
}

// executeCommand decodes the reply into result, which may be nil.
func (process *qemuProcess) executeCommand(name string, arguments object, result any) error {
	err := process.encoder.Encode(object{"execute": name, "arguments": arguments})
	for err == nil {
		var message struct{ Return, Error json.RawMessage }
		if err = process.decoder.Decode(&message); message.Error != nil {
			err = errors.New(string(message.Error))
		} else if message.Return != nil {
			return json.Unmarshal(message.Return, &result)
		}
	}
	return fmt.Errorf("QMP command %s: %w", name, err)
}

// migrateGuest returns once the guest runs on destination.
func (process *qemuProcess) migrateGuest(ctx context.Context, destination *qemuProcess) error {
	setLimit := func(roundCount int) error {
		limit := initialDowntimeLimit << min(max(0, roundCount-initialRoundCount), 10)
		return process.executeCommand("migrate-set-parameters", object{"downtime-limit": limit.Milliseconds(), "max-bandwidth": 1 << 40}, nil)
	}
	if err := cmp.Or(setLimit(0), process.executeCommand("migrate", object{"uri": "unix:migration.sock"}, nil)); err != nil {
		return err
	}
	var migration struct {
		Status string
		RAM    struct {
			RoundCount int `json:"dirty-sync-count"`
		}
	}
	for migration.Status != "completed" {
		if err := cmp.Or(clock.Sleep(ctx, pollInterval), process.executeCommand("query-migrate", object{}, &migration)); err != nil {
			return err
		}
		if migration.Status == "failed" {
			return errors.New("QEMU reports that the migration has failed")
		}
		if err := setLimit(migration.RAM.RoundCount); err != nil {
			return err
		}
	}
	for status := (struct{ Running bool }{}); !status.Running; {
		if err := cmp.Or(clock.Sleep(ctx, pollInterval), destination.executeCommand("query-status", object{}, &status)); err != nil {
			return err
		}
	}
	return nil
}
