// Command copybench moves the first VM of a scenario between two hosts of a real local
// cluster, and prints the rate, the CPU time of each agent and the pause of every migration.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/platform/hugepage"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/history/check"
	"drainless/internal/testing/scenario"
)

// settleTime follows each migration, so that the source's CPU time includes freeing the memory.
const settleTime = 300 * time.Millisecond

func main() {
	binary := flag.String("binary", "bin/drainless", "the drainless executable")
	migrationCount := flag.Int("migrations", 4, "number of migrations; each but the first follows a warm-up of the free memory")
	flag.Parse()
	if log.SetFlags(0); flag.NArg() != 1 {
		log.Fatal("usage: copybench [flags] SCENARIO.yaml")
	}
	if err := runBenchmark(*binary, flag.Arg(0), *migrationCount); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(binary, scenarioPath string, migrationCount int) error {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt)
	defer cancel()
	loaded, err := scenario.Load(scenarioPath)
	if err != nil {
		return err
	}
	if binary, err = filepath.Abs(binary); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("/dev/shm", "copybench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	historyDirectory := filepath.Join(directory, "history")
	local, err := cluster.Start(cluster.Config{
		Size: cluster.Size{HostCount: 2, StoreCount: 3, ControllerCount: 1}, Binary: binary,
		Directory: directory, HistoryDirectory: historyDirectory, OmitReplicaRecords: true,
	})
	if err != nil {
		return err
	}
	if err := errors.Join(runMigrations(ctx, local, loaded.BuildVMs()[0].Spec, migrationCount), local.Stop()); err != nil {
		return err
	}
	report, err := check.Run(historyDirectory)
	if err == nil && !report.IsClean() {
		return errors.Join(errors.New("the history has violations"), report.WriteText(os.Stdout))
	}
	return err
}

func runMigrations(ctx context.Context, local *cluster.Cluster, spec *apiv1.VmSpec, migrationCount int) error {
	if spec.GetStandin() == nil {
		return errors.New("the scenario's first VM is a real guest, expected a stand-in")
	}
	if err := local.WaitUntilReady(ctx); err != nil {
		return err
	}
	hosts := local.GetNodes(pki.RoleHost)
	spec.GetStandin().WaitForStart = false
	if _, err := local.Operator.CreateVm(ctx, &apiv1.CreateVmRequest{Spec: spec, Host: hosts[0].Name, Wait: true}); err != nil {
		return err
	}
	if err := waitForPhase(ctx, local, spec, apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED, apiv1.GuestPhase_GUEST_PHASE_RUNNING); err != nil {
		return err
	}
	fmt.Println("seconds GiB/s round1 CPU/GiB:out,in pause_ms pause_KiB rounds sent throttle")
	for index := range migrationCount {
		if index > 0 {
			if err := warmFreeMemory(int(spec.MemoryBytes - spec.GetStandin().UnusedMemoryBytes)); err != nil {
				return fmt.Errorf("warm the free memory: %w", err)
			}
		}
		if err := measureMigration(ctx, local, spec, hosts[index%2], hosts[1-index%2]); err != nil {
			return err
		}
	}
	return waitForPhase(ctx, local, spec, apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD, apiv1.GuestPhase_GUEST_PHASE_FINISHED)
}

// warmFreeMemory allocates and frees sizeBytes. A hypervisor may take free memory away
// from this machine, and its first use then costs several times more than the copy.
func warmFreeMemory(sizeBytes int) error {
	descriptor, err := unix.MemfdCreate("warm-up", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := unix.Ftruncate(descriptor, int64(sizeBytes)); err != nil {
		return err
	}
	mapping, err := hugepage.Map(descriptor, sizeBytes)
	if err != nil {
		return err
	}
	allocator := hugepage.StartAllocator(mapping)
	err = allocator.EnsureRange(0, sizeBytes)
	allocator.Stop()
	return errors.Join(err, hugepage.Unmap(mapping))
}

func waitForPhase(ctx context.Context, local *cluster.Cluster, spec *apiv1.VmSpec, action apiv1.GuestAction, phase apiv1.GuestPhase) error {
	for {
		status, err := local.Operator.ControlGuest(ctx, &apiv1.ControlGuestRequest{Name: spec.Name, Action: action})
		if err := errors.Join(err, clock.Sleep(ctx, settleTime)); err != nil || status.Phase == phase {
			return err
		}
	}
}

func measureMigration(ctx context.Context, local *cluster.Cluster, spec *apiv1.VmSpec, source, destination *cluster.Node) error {
	sourceSeconds, destinationSeconds, startTime := getCPUSeconds(source), getCPUSeconds(destination), time.Now()
	response, err := local.Operator.MigrateVm(ctx, &apiv1.MigrateVmRequest{Name: spec.Name, Destination: destination.Name, MaxAttemptCount: 1, Wait: true})
	if err != nil {
		return err
	}
	seconds, attempt := time.Since(startTime).Seconds(), response.Attempts[0]
	if attempt.State != apiv1.MigrationState_MIGRATION_STATE_COMPLETED {
		return fmt.Errorf("the migration is %s: %s", attempt.State, attempt.Reason)
	}
	time.Sleep(settleTime)
	metrics, gibibytes := attempt.Result.Metrics, float64(spec.MemoryBytes)/(1<<30)
	fmt.Printf("%7.2f %5.1f %6.1f %9.2f %4.2f %8.2f %9d %6d %4.2f %8.2f\n",
		seconds, gibibytes/seconds, gibibytes/time.Duration(metrics.FirstRoundNs).Seconds(),
		(getCPUSeconds(source)-sourceSeconds)/gibibytes, (getCPUSeconds(destination)-destinationSeconds)/gibibytes,
		float64(metrics.PauseNs)/1e6, metrics.PauseSentBytes>>10, metrics.PrecopyRoundCount, float64(metrics.SentBytes)/float64(spec.MemoryBytes), metrics.MaxThrottle)
	return nil
}

// getCPUSeconds returns NaN for a node that has exited.
func getCPUSeconds(node *cluster.Node) float64 {
	if process, err := procfs.NewProc(node.GetPID()); err == nil {
		if stat, err := process.Stat(); err == nil {
			return stat.CPUTime()
		}
	}
	return math.NaN()
}
