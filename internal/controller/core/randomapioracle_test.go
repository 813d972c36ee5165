package core_test

import (
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/simhost"
)

// oracle has what the generator knows beyond the records. Package coretest checks each write, and simhost that no guest runs twice.
type oracle struct {
	// bootTimes and endOrderTimes are keyed by VM id. A guest may end only if an order is later than its boot.
	bootTimes, endOrderTimes map[uint64]time.Time
	// diskSizes has the largest confirmed size, by disk id.
	diskSizes map[uint64]uint64
	// readySnapshots has the records of those that were reported ready, and that no call has tried to delete.
	readySnapshots []*record.Snapshot
	// unwrittenClones has the disks of the clones that no copy or import has completed.
	unwrittenClones map[uint64]bool
	removedHosts    []string
	// hasLostDestination reports, by attempt id, whether the destination's boot has ended since the attempt began.
	hasLostDestination map[uint64]func() bool
	// warnings has the log of each term after the first.
	warnings strings.Builder
}

func (g *generator) startOracle() {
	g.oracle = oracle{bootTimes: map[uint64]time.Time{}, endOrderTimes: map[uint64]time.Time{}, diskSizes: map[uint64]uint64{}, unwrittenClones: map[uint64]bool{}}
	g.Config.Logger = slog.New(slog.NewTextHandler(&g.warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	g.World.OnGuestBooted = func(vmID uint64) { g.bootTimes[vmID] = g.World.Now() }
	g.hasLostDestination = map[uint64]func() bool{}
	g.World.OnTransferStarted = func(command *nodepb.StartAttempt) {
		destination := g.World.GetHost(command.Destination)
		bootID := destination.GetBootID()
		g.hasLostDestination[command.Assignment.AttemptId] = func() bool { return destination.GetBootID() != bootID }
	}
	g.World.OnGuestKilled = func(h *simhost.Host, assignment *nodepb.Assignment) {
		// The command to boot may have been on its way.
		if vmID := assignment.Spec.Id; !h.MayBeSuperseded && g.endOrderTimes[vmID].Add(100*time.Millisecond).Before(g.bootTimes[vmID]) {
			g.T.Errorf("%s: %s has killed %s under grant %d without an order", g.World.Now().UTC().Format("04:05.000"), h.Name, assignment.Spec.Name, assignment.GrantNumber)
		}
	}
	g.Repeat(coretest.TickInterval, func() {
		if !g.T.Failed() {
			require.NoError(g.T, g.World.CheckDisksInUse(), g.World.Now().UTC())
		}
	})
}

func (g *generator) permitEnd(v *apiv1.Vm) { g.endOrderTimes[v.Spec.Id] = g.World.Now() }

// recordWrongConfirmation exempts the host's copies from the assertions for the rest of its boot.
func (g *generator) recordWrongConfirmation(h *simhost.Host) { h.MayBeSuperseded = true }

func (g *generator) recordDiskSize(d *apiv1.Disk) {
	g.diskSizes[d.Id] = max(g.diskSizes[d.Id], d.SizeBytes)
}

// newSnapshotCheck precedes the request of a snapshot, which must have every growth that is confirmed by then.
func (g *generator) newSnapshotCheck() func(*apiv1.Snapshot) {
	sizes := maps.Clone(g.diskSizes)
	return func(created *apiv1.Snapshot) {
		key := (&record.Snapshot{Name: created.Name}).GetKey()
		value, err := record.Decode(key, g.Term.WrittenValues[key])
		require.NoError(g.T, err)
		require.NotEmpty(g.T, value.(*record.Snapshot).Disks)
		for _, saved := range value.(*record.Snapshot).Disks {
			require.GreaterOrEqual(g.T, saved.SizeBytes, sizes[saved.Id], "snapshot %s truncates disk %s", created.Name, saved.Name)
		}
		g.readySnapshots = append(g.readySnapshots, value.(*record.Snapshot))
	}
}

// forgetSnapshot also takes the name that a snapshot has while its cut is unknown.
func (g *generator) forgetSnapshot(name string) {
	g.readySnapshots = slices.DeleteFunc(g.readySnapshots, func(s *record.Snapshot) bool {
		return s.Name == name || strings.HasSuffix(name, vdisk.SnapshotID(s.CutId).String())
	})
}

func (g *generator) checkGrantedDisk(d *apiv1.Disk) {
	require.GreaterOrEqual(g.T, d.SizeBytes, g.diskSizes[d.Id], "a grant truncates disk %s", d.Name)
	require.False(g.T, g.unwrittenClones[d.Id] && !d.IsIncomplete, "the clone %s is complete without its data", d.Name)
}

// checkSnapshots requires that each ready snapshot has the cut and the size of its creation, on every disk that has a record.
func (g *generator) checkSnapshots() {
	disks := slices.DeleteFunc(g.listDisks(), func(d *apiv1.Disk) bool { return strings.Contains(d.Problem, "was deleted") })
	for _, d := range disks {
		g.checkGrantedDisk(d)
	}
	for _, s := range g.readySnapshots {
		for _, saved := range s.Disks {
			index := slices.IndexFunc(disks, func(d *apiv1.Disk) bool { return d.Id == saved.Id })
			if index < 0 {
				continue // An orphan, or the UEFI variables of a deleted VM.
			}
			response, err := g.Term.Core.Snapshots.GrantSnapshot(&apiv1.GrantSnapshotRequest{Name: s.Name, DiskName: disks[index].Name}, "operator")
			require.NoError(g.T, err)
			grant, err := vdisk.VerifyToken[vdisk.Grant](coretest.VerifyInsecurely, response.Grant)
			require.NoError(g.T, err)
			require.Equal(g.T, []uint64{s.CutId, saved.SizeBytes}, []uint64{uint64(grant.Snapshot), response.SizeBytes}, s.Name)
		}
	}
}

// listRunningSpecs ignores the copies that may be superseded.
func (g *generator) listRunningSpecs(vmID uint64) (specs []*apiv1.VmSpec) {
	for _, name := range g.World.ListRunningHosts(vmID) {
		if h := g.World.GetHost(name); !h.MayBeSuperseded && h.IsUp() {
			specs = append(specs, h.GetAssignment(vmID).GetSpec())
		}
	}
	return specs
}

func (g *generator) checkDiskReleased(vmID uint64, d *apiv1.DiskSpec) {
	for _, spec := range g.listRunningSpecs(vmID) {
		require.Negative(g.T, spec.FindDisk(d.Id), "the detachment of %s has succeeded, and the guest has it", d.Name)
	}
}

var conflictPattern = regexp.MustCompile(`to VM \\"([^"]+)\\"; delete that VM and keep its disks`)

// applyRemedies does what the leader's log or an unresolvable migration asks of the operator, and reports whether that was anything.
func (g *generator) applyRemedies() (hasActed bool) {
	matches := conflictPattern.FindAllStringSubmatch(g.warnings.String(), -1)
	g.warnings.Reset()
	for _, match := range matches {
		if v, err := g.Term.Core.GetVM(&apiv1.GetVmRequest{Name: match[1]}); err == nil && len(g.World.ListRunningHosts(v.Spec.Id)) == 0 {
			hasActed = startCall(g, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: match[1], Force: true}, nil) || hasActed
		}
	}
	for _, migration := range g.ListMigrations(&apiv1.ListMigrationsRequest{OnlyOpen: true}) {
		hasLostDestination := g.hasLostDestination[migration.Id]
		if migration.State == apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE && hasLostDestination != nil && hasLostDestination() {
			g.endOrderTimes[migration.VmId] = g.World.Now()
			hasActed = startCall(g, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: migration.Id, Restart: true}, nil) || hasActed
		}
	}
	return hasActed
}

// checkFinalState lets every node return. The records must then describe each running guest, and no call may still wait.
func (g *generator) checkFinalState() {
	g.Sleep(30 * time.Second)
	for _, name := range g.removedHosts {
		startCall(g, (*core.Core).ConfirmHostDown, &apiv1.ConfirmHostDownRequest{Name: name}, nil)
	}
	g.Sleep(10 * time.Second)
	for range 5 {
		if g.applyRemedies() {
			g.Sleep(10 * time.Second)
		}
	}
	g.Sleep(35 * time.Second)
	for _, call := range g.pendingCalls {
		g.Term.Apply(func(*core.Core) {
			g.T.Errorf("%s still waits, and is ready without a notification: %t\n%v", call.description, call.poll(), g.describeVMs())
		})
	}
	views := g.ListVMs()
	for _, vmID := range slices.Sorted(maps.Keys(g.bootTimes)) {
		index := slices.IndexFunc(views, func(v *apiv1.Vm) bool { return v.Spec.Id == vmID })
		for _, spec := range g.listRunningSpecs(vmID) {
			require.GreaterOrEqual(g.T, index, 0, "%s runs without a record: %s", spec.Name, g.describeVMs())
			require.Equal(g.T, coretest.StateRunning, views[index].State, "%s runs: %s", spec.Name, g.describeVMs())
			require.Equal(g.T, describeHardware(spec), describeHardware(views[index].Spec), "%s has other hardware than its record: %s", spec.Name, g.describeVMs())
		}
		if index >= 0 && views[index].State == coretest.StateRunning {
			require.Equal(g.T, []string{views[index].Host}, g.World.ListRunningHosts(vmID), "the record calls %s running", views[index].Spec.Name)
		}
	}
	g.checkHostMemory(views)
	g.checkSnapshots()
}

func (g *generator) checkHostMemory(views []*apiv1.Vm) {
	for _, h := range g.Hosts {
		var expectedBytes uint64
		for _, v := range views {
			if v.Host == h.Name && v.State == coretest.StateRunning {
				expectedBytes += v.Spec.MemoryBytes
			}
		}
		require.Equal(g.T, expectedBytes, g.GetHost(h.Name).UsedMemoryBytes, "the used memory of %s: %s", h.Name, g.describeVMs())
	}
}

func describeHardware(spec *apiv1.VmSpec) string {
	description := fmt.Sprint(spec.MemoryBytes, spec.VcpuCount)
	for _, d := range spec.ListStoreDisks() {
		description += fmt.Sprintf(" [%016x queues %d slot %d iops %d]", d.Id, d.QueueCount, d.BridgeSlot, d.MaxIops)
	}
	return description
}

func (g *generator) describeVMs() (description string) {
	for _, v := range g.ListVMs() {
		description += fmt.Sprintf("\n%s is %s on %q with grant %d: %s", v.Spec.Name, v.State, v.Host, v.GrantNumber, v.Reason)
	}
	for _, migration := range g.ListMigrations(&apiv1.ListMigrationsRequest{OnlyOpen: true}) {
		description += fmt.Sprintf("\n%v", migration)
	}
	for _, h := range g.Hosts {
		description += fmt.Sprintf("\n%s: %s", h.Name, g.GetHost(h.Name).UnsafeReason)
	}
	return description
}
