// Command qemubench moves a QEMU guest with incompressible memory back and forth, with drainless and
// with plain QEMU, and prints the rate and the CPU time of each migration. docs/internals/qemu.md describes it.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

const systemDrainless = "drainless"

type options struct {
	binDirectory, qemuBinary             string
	systems                              []string
	memoryGiB, filledGiB, migrationCount int
	channelCount                         int
}

// result describes one migration.
type result struct {
	duration, sourceCPUTime, destinationCPUTime time.Duration
	detail                                      string
}

// system runs one guest.
type system interface {
	// getPID returns the process that runs the guest.
	getPID() (int, error)
	readConsole(ctx context.Context) ([]byte, error)
	migrateGuest(ctx context.Context) (result, error)
	stop() error
}

func main() {
	var o options
	pflag.StringSliceVar(&o.systems, "systems", []string{systemDrainless, systemPlainNew, systemPlainPreallocated}, "systems to run")
	pflag.IntVar(&o.memoryGiB, "memory-gib", 8, "memory of the guest")
	pflag.IntVar(&o.filledGiB, "filled-gib", 8, "upper limit on the random data in it; the rest is zero")
	pflag.IntVar(&o.migrationCount, "migrations", 4, "migrations of each system; the first may get memory that the machine has never used")
	pflag.IntVar(&o.channelCount, "plain-channels", 16, "multifd channels of plain QEMU")
	pflag.StringVar(&o.binDirectory, "bin-directory", "bin", "output of `make build real-guest`")
	pflag.StringVar(&o.qemuBinary, "qemu-binary", "bin/qemu/11.1/qemu-system-x86_64", "output of test/qemu/install.sh; the plain systems need 9.0 or later")
	pflag.Parse()
	runtime.LockOSThread() // QEMU's parent-death signal follows the thread that starts it.
	if err := o.runSystems(); err != nil {
		fmt.Fprintln(os.Stderr, "qemubench:", err)
		os.Exit(1)
	}
}

func (o *options) runSystems() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if min(o.memoryGiB, o.migrationCount, o.channelCount) < 1 || o.filledGiB < 0 {
		return errors.New("--memory-gib, --migrations and --plain-channels must be positive, and --filled-gib at least 0")
	}
	for _, path := range []*string{&o.binDirectory, &o.qemuBinary} {
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	fmt.Printf("%-19s %6s %6s %s\n", "system", "s", "GiB/s", "CPU-s/GiB: source, destination")
	for _, name := range o.systems {
		if err := o.runSystem(ctx, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (o *options) getGuestDirectory() string { return filepath.Join(o.binDirectory, "qemu-guest") }

func (o *options) runSystem(ctx context.Context, name string) (err error) {
	directory, err := os.MkdirTemp("/dev/shm", "qemubench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var running system
	switch name {
	case systemDrainless:
		running, err = startDrainless(ctx, o, directory)
	case systemPlainNew, systemPlainPreallocated:
		running, err = startPlain(ctx, o, directory, name == systemPlainPreallocated)
	default:
		err = fmt.Errorf("--systems takes %s, %s and %s", systemDrainless, systemPlainNew, systemPlainPreallocated)
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.stop()) }()
	for console := []byte(nil); !bytes.Contains(console, []byte(readyText)); time.Sleep(20 * pollInterval) {
		if console, err = checkConsole(ctx, running); err != nil {
			return err
		}
	}
	filledBytes := min(o.filledGiB, o.memoryGiB) << 30
	if err := fillMemory(running, filledBytes); err != nil {
		return err
	}
	for range o.migrationCount {
		r, err := running.migrateGuest(ctx)
		if err != nil {
			return err
		}
		size := float64(o.memoryGiB)
		fmt.Printf("%-19s %6.2f %6.2f %5.2f %5.2f  %s\n", name, r.duration.Seconds(), size/r.duration.Seconds(),
			r.sourceCPUTime.Seconds()/size, r.destinationCPUTime.Seconds()/size, r.detail)
	}
	_, err = checkConsole(ctx, running)
	return errors.Join(err, verifyMemory(running, filledBytes))
}

func checkConsole(ctx context.Context, running system) (console []byte, err error) {
	if console, err = running.readConsole(ctx); bytes.Contains(console, []byte("Kernel panic")) {
		err = fmt.Errorf("the guest has crashed: %s", console)
	}
	return console, errors.Join(err, ctx.Err())
}
