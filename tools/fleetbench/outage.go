package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/simhost"
)

const (
	// verifiedReplicasPerSecond is the assumed rate at which a store node catches up after a power cut.
	verifiedReplicasPerSecond = 100
	// rebuildTime is how long the rebuild of a third of the store nodes is watched.
	rebuildTime = time.Minute
	// An upgrade restarts one agent per agentRestartInterval, and the store nodes of restartedDomainCount failure domains.
	agentRestartInterval = time.Millisecond
	restartedDomainCount = 6
)

// listEndedTerms returns the causes that the controllers have logged. One that is killed or restarted logs none.
func (b *benchmark) listEndedTerms() (causes []string, err error) {
	for _, node := range b.cluster.GetNodes(pki.RoleController) {
		contents, readErr := os.ReadFile(filepath.Join(b.directory, "logs", node.Name+".log"))
		err = errors.Join(err, readErr)
		for line := range strings.Lines(string(contents)) {
			if strings.Contains(line, "no longer the leader") {
				causes = append(causes, strings.TrimSpace(line))
			}
		}
	}
	return causes, err
}

// watchTerms runs work, during which expectedCount leaders must give up their terms.
func (b *benchmark) watchTerms(ctx context.Context, expectedCount int, work func(context.Context) error) error {
	earlierCauses, err := b.listEndedTerms()
	if err != nil {
		return err
	}
	start, workErr := time.Now(), work(ctx)
	causes, err := b.listEndedTerms()
	causes = slices.DeleteFunc(causes, func(cause string) bool { return slices.Contains(earlierCauses, cause) })
	b.printTarget(len(causes) == expectedCount, "terms that ended", "%d in %.0f s, expected %d %.600q", len(causes), time.Since(start).Seconds(), expectedCount, causes)
	if err = cmp.Or(workErr, err); err != nil {
		return err
	}
	return b.printResources(ctx)
}

// timeCalls runs work, and prints the slowest `cluster status` meanwhile.
func (b *benchmark) timeCalls(ctx context.Context, work func() error) error {
	workCtx, endWork := context.WithCancel(ctx)
	statusProbe := &probe{run: func(ctx context.Context) error { return getError(b.getStatus(ctx)) }}
	var prober errgroup.Group
	prober.Go(func() error { return b.runProbes(workCtx, []*probe{statusProbe}) })
	err := work()
	endWork()
	err = cmp.Or(err, prober.Wait())
	printFigure("slowest API answer meanwhile", "%.0f ms", slices.Max(append(statusProbe.latencies, 0)))
	return err
}

func (b *benchmark) takeBackup(ctx context.Context) error {
	fmt.Println("A backup of the controllers")
	return b.watchTerms(ctx, 0, func(ctx context.Context) error {
		path := filepath.Join(b.directory, "controllers.backup")
		defer os.Remove(path)
		return b.timeCalls(ctx, func() error { return getError(b.runCommand(ctx, "controller", "backup", path)) })
	})
}

func (b *benchmark) listStores(world *simhost.World) (stores []*simhost.Store) {
	for index := range b.getStoreCount() {
		stores = append(stores, world.GetStore(formatStoreName(index)))
	}
	return stores
}

// scheduleAgentRestarts returns when the last agent runs again.
func scheduleAgentRestarts(world *simhost.World, hostCount int) time.Time {
	for index := range hostCount {
		h := world.GetHost(formatHostName(index))
		world.Schedule(time.Duration(index)*agentRestartInterval, func() {
			h.Kill()
			world.Schedule(rebootTime, h.Start)
		})
	}
	return world.Now().Add(time.Duration(hostCount)*agentRestartInterval + rebootTime)
}

// restartDomain restarts the store nodes that run in the failure domain of stores[index].
func restartDomain(stores []*simhost.Store, index int) {
	for _, s := range stores {
		if s.IsUp() && s.FailureDomain == stores[index].FailureDomain {
			s.Kill()
			s.Start()
		}
	}
}

// restartAllNodes follows the procedure of an upgrade, with the same build.
func (b *benchmark) restartAllNodes(ctx context.Context) error {
	fmt.Println("A rolling restart of the controllers, some failure domains of store nodes, and all agents")
	return b.watchTerms(ctx, 0, func(ctx context.Context) error {
		for _, node := range b.cluster.GetNodes(pki.RoleController) {
			if err := node.Restart(ctx, cluster.Program{Binary: b.binary}); err != nil {
				return err
			}
			if err := cmp.Or(clock.Sleep(ctx, time.Second), b.waitForAllNodes(ctx)); err != nil {
				return err
			}
		}
		return b.timeCalls(ctx, func() error {
			for index := range restartedDomainCount {
				b.fleet.Update(func(world *simhost.World) { restartDomain(b.listStores(world), index) })
				if err := cmp.Or(clock.Sleep(ctx, time.Second), b.waitForAllNodes(ctx)); err != nil {
					return err
				}
			}
			var endTime time.Time
			b.fleet.Update(func(world *simhost.World) { endTime = scheduleAgentRestarts(world, b.hostCount) })
			return cmp.Or(clock.Sleep(ctx, time.Until(endTime)), b.waitForAllNodes(ctx))
		})
	})
}

func (b *benchmark) listWitnessNames(ctx context.Context) (names []string, err error) {
	status, err := b.getStatus(ctx)
	for _, witness := range status.GetReconciliation().GetWitnesses() {
		names = append(names, witness.Name)
	}
	return names, err
}

// killThirdOfStores spares the witnesses, without which nothing is rebuilt. The nodes return at its end.
func (b *benchmark) killThirdOfStores(ctx context.Context) error {
	fmt.Println("A third of the store nodes is dead")
	witnessNames, err := b.listWitnessNames(ctx)
	if err != nil {
		return err
	}
	return b.watchTerms(ctx, 0, func(ctx context.Context) error {
		var killed []*simhost.Store
		b.fleet.Update(func(world *simhost.World) {
			stores := slices.DeleteFunc(b.listStores(world), func(s *simhost.Store) bool { return !s.IsUp() || slices.Contains(witnessNames, s.Name) })
			for _, index := range world.Random.Perm(len(stores))[:b.getStoreCount()/3] {
				stores[index].Kill()
				killed = append(killed, stores[index])
			}
		})
		return b.timeCalls(ctx, func() error {
			var progress rebuildProgress
			endTime := time.Now().Add(b.storeDeadAfter + rebuildTime)
			err := b.waitForStatus(ctx, "the rebuild", func(status *apiv1.ClusterStatus) bool {
				progress.addStatus(status)
				return time.Now().After(endTime)
			})
			b.printTarget(progress.lastCount < progress.maxCount, "segments rebuilt in the first minute", "%d of %d", progress.maxCount-progress.lastCount, progress.maxCount)
			b.fleet.Update(func(*simhost.World) {
				for _, s := range killed {
					s.Start()
				}
			})
			return cmp.Or(err, b.waitForAllNodes(ctx))
		})
	})
}

// rebuildProgress has counts of degraded segments.
type rebuildProgress struct{ maxCount, lastCount uint64 }

func (p *rebuildProgress) addStatus(status *apiv1.ClusterStatus) {
	p.lastCount = uint64(status.DegradedSegmentCount)
	p.maxCount = max(p.maxCount, p.lastCount)
}

// cutPower restarts the controllers and every simulated node but one witness, so the records need a confirmation.
func (b *benchmark) cutPower(ctx context.Context) error {
	fmt.Println("A power cut, a confirmation, and `vm start-lost --all --unknown`")
	witnessNames, err := b.listWitnessNames(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(witnessNames, func(name string) bool { return b.cluster.GetNode(name) == nil })
	if index < 0 {
		return fmt.Errorf("no simulated store node is among the witnesses %v", witnessNames)
	}
	absentName := witnessNames[index]
	return b.watchTerms(ctx, 1, func(ctx context.Context) error {
		status, err := b.getStatus(ctx)
		if err != nil {
			return err
		}
		b.cluster.GetNode(status.Leader).Kill() // It would replace the witnesses whose gateway dies first.
		for _, node := range b.cluster.GetNodes(pki.RoleController) {
			node.Kill()
		}
		b.fleet.Update(func(world *simhost.World) {
			for index := range b.hostCount {
				world.GetHost(formatHostName(index)).Reboot(rebootTime)
			}
			world.GetStore(absentName).Kill()
			for _, s := range b.listStores(world) {
				if s.IsUp() {
					s.RestartUnverified(verifiedReplicasPerSecond)
				}
			}
		})
		b.failedStoreCount++
		b.expectedConfirmationCount++
		start := time.Now()
		for _, node := range b.cluster.GetNodes(pki.RoleController) {
			err = errors.Join(err, node.Start(ctx))
		}
		confirmCtx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		if err := cmp.Or(err, b.cluster.ConfirmRecords(confirmCtx)); err != nil {
			return err
		}
		printFigure("until the records are confirmed", "%.0f s", time.Since(start).Seconds())
		if err := b.waitForAllNodes(ctx); err != nil {
			return err
		}
		printFigure("until every node is connected", "%.0f s", time.Since(start).Seconds())
		return b.timeCalls(ctx, func() error { return b.startLostVMs(ctx, absentName) })
	})
}

func (b *benchmark) startLostVMs(ctx context.Context, absentStore string) error {
	if _, err := b.runCommand(ctx, "store", "confirm-down", absentStore); err != nil {
		return err
	}
	start := time.Now()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return getError(b.runCommand(groupCtx, "vm", "start-lost", "--all", "--unknown", "--no-wait"))
	})
	group.Go(func() error {
		return b.waitForStatus(groupCtx, "the VMs", func(status *apiv1.ClusterStatus) bool { return status.RunningVmCount == status.VmCount })
	})
	err := group.Wait()
	printFigure("from the command until every VM runs", "%.0f s", time.Since(start).Seconds())
	return err
}
