package main

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"drainless/internal/controller"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/replica"
	"drainless/internal/testing/simhost"
)

// placementStudy runs package segments against the simulated store nodes in virtual time, without
// sockets, etcd or hosts. It is the segments.Environment of a leader that has loaded the seeder's records.
type placementStudy struct {
	*storageSeeder
	links []*simhost.Link[nodepb.StoreMessage]
}

func (p *placementStudy) Schedule(deadline time.Time, callback func()) {
	p.world.Schedule(max(deadline.Sub(p.world.Now()), 0), func() {
		for callback(); p.manager.ReconcileNext(); {
			continue
		}
	})
}

func (p *placementStudy) Send(session uint64, command *nodepb.StoreCommand) {
	p.world.Schedule(10*time.Millisecond, func() { p.stores[session-1].HandleCommand(p.links[session-1], command) })
}

func (p *placementStudy) connectStores() {
	for index := len(p.links); index < len(p.stores); index++ {
		p.links = append(p.links, &simhost.Link[nodepb.StoreMessage]{
			Send:    func(message *nodepb.StoreMessage) { p.Schedule(time.Time{}, func() { p.applyMessage(index, message) }) },
			OnClose: func() { p.Schedule(time.Time{}, func() { p.manager.DisconnectStore(p.stores[index].Name) }) },
		})
		p.stores[index].Connect(p.links[index])
	}
}

func (p *placementStudy) runUntil(isDone func() bool) (time.Duration, error) {
	const heartbeatInterval, timeout = 2 * time.Second, 48 * time.Hour
	for start := p.world.Now(); p.world.Now().Sub(start) < timeout; {
		for _, store := range p.stores {
			store.SendHeartbeat()
		}
		if p.world.RunUntil(p.world.Now().Add(heartbeatInterval)); isDone() {
			return p.world.Now().Sub(start), nil
		}
	}
	return 0, fmt.Errorf("the moves did not end within %s of virtual time", timeout)
}

func runPlacementStudy(s settings) error {
	world := simhost.NewWorld(simhost.Config{
		Seed: s.seed, Verifier: verifyInsecurely, GetDataBytes: getDataBytes, RepairBytesPerSecond: replica.DefaultRepairBytesPerSecond,
	}, time.Unix(0, 0))
	p := &placementStudy{storageSeeder: newStorageSeeder(world, s)}
	disks := make([]*record.Disk, s.hostCount*vmsPerHost*disksPerVM)
	for index := range disks {
		var err error
		if disks[index], err = p.addDisk(fmt.Sprint(index), formatHostName(index/(vmsPerHost*disksPerVM))); err != nil {
			return err
		}
	}
	world.IndexSegments()
	var storeRecords []*record.Store
	var groups []*record.Group
	for _, store := range p.manager.GetStores().Values() {
		storeRecords = append(storeRecords, store.Store)
	}
	for value := range p.saved {
		if group, isGroup := value.(*record.Group); isGroup {
			groups = append(groups, group)
		}
	}
	slices.SortFunc(groups, func(a, b *record.Group) int { return int(a.Id) - int(b.Id) })
	p.printSpread(disks, groups)
	p.printFill()

	p.manager = segments.New(segments.Config{
		Environment: p, Random: world.Random, Signer: signInsecurely, Verifier: verifyInsecurely, Logger: slog.New(slog.DiscardHandler),
		DeadAfter: controller.DefaultStoreDeadAfter, MaxRebuilds: controller.DefaultMaxRebuilds, MaxRebalanceMoves: controller.DefaultMaxRebalanceMoves,
		CellSize: s.cellSize, GroupsPerStore: s.groupsPerStore,
	}, storeRecords)
	loaded := make([]*segments.Disk, len(disks))
	for index, disk := range disks {
		loaded[index] = p.manager.NewDisk(disk)
	}
	if err := p.manager.LoadDisks(groups, loaded); err != nil {
		return err
	}
	p.connectStores()
	return p.measureMoves()
}

func (p *placementStudy) measureMoves() error {
	isRedundant := func() bool { return p.manager.GetCounts().DegradedSegments == 0 }
	if _, err := p.runUntil(isRedundant); err != nil {
		return err
	}
	for _, lost := range [][]*simhost.Store{p.stores[storesPerRack:][:1], p.stores[2*storesPerRack:][:1], p.stores[3*storesPerRack:][:1], p.stores[:storesPerRack]} {
		for _, store := range lost {
			store.Kill()
		}
		duration, err := p.runUntil(isRedundant)
		if err != nil {
			return err
		}
		printFigure(fmt.Sprintf("from the loss of %d nodes to three replicas", len(lost)), "%.0f minutes", duration.Minutes())
	}
	p.printFill()
	// The rebalance takes about a day of virtual time, which is too many heartbeats for more than one cell.
	if len(p.stores) <= segments.DefaultCellSize {
		for range storesPerRack {
			p.addStore()
		}
		p.connectStores()
		var repairedBytes uint64
		changeTime := p.world.Now()
		duration, err := p.runUntil(func() bool {
			if total := sumOverStores(p.stores, func(store *simhost.Store) uint64 { return store.RepairedBytes }); total != repairedBytes {
				repairedBytes, changeTime = total, p.world.Now()
			}
			return p.world.Now().Sub(changeTime) > time.Hour
		})
		if err != nil {
			return err
		}
		printFigure("rebalance onto a new rack", "%.1f hours", (duration - time.Hour).Hours())
		p.printFill()
	}
	if len(p.world.Violations) > 0 {
		return errors.New(p.world.Violations[0])
	}
	return nil
}

func sumOverStores(stores []*simhost.Store, getValue func(*simhost.Store) uint64) (sum uint64) {
	for _, store := range stores {
		sum += getValue(store)
	}
	return sum
}

func printRange(name, format string, values []float64) {
	sum := 0.0
	for _, value := range values {
		sum += value
	}
	printFigure(name+": least, mean, most", format+", "+format+", "+format, slices.Min(values), sum/float64(len(values)), slices.Max(values))
}

func (p *placementStudy) printFill() {
	var fills, groupCounts []float64
	for _, store := range p.stores {
		if managed, _ := p.manager.GetStores().Get(store.Name); store.IsUp() {
			fills = append(fills, 100*float64(store.GetDataBytes())/storeCapacityBytes)
			groupCounts = append(groupCounts, float64(p.manager.BuildStoreView(managed).GroupCount))
		}
	}
	printRange("fill", "%.1f%%", fills)
	printRange("groups of a node", "%.0f", groupCounts)
	printFigure("copied so far", "%.0f TB", float64(sumOverStores(p.stores, func(store *simhost.Store) uint64 { return store.RepairedBytes }))/1e12)
}

// printSpread takes the disks in the order of their hosts, and the groups in the order of their consecutive ids.
func (p *placementStudy) printSpread(disks []*record.Disk, groups []*record.Group) {
	storeIndexes, triples := map[string]int{}, map[[vdisk.ReplicaCount]int]bool{}
	for index, store := range p.stores {
		storeIndexes[store.Name] = index
	}
	members := make([][vdisk.ReplicaCount]int, len(groups)+1)
	for _, group := range groups {
		for slot, member := range group.Members {
			members[group.Id][slot] = storeIndexes[member.Store]
		}
		slices.Sort(members[group.Id][:])
		triples[members[group.Id]] = true
	}
	var hostLinkCounts []float64
	linkCounts, peerCounts, groupBytes, segmentCount := make([]float64, len(p.stores)), make([]float64, len(p.stores)), make([]float64, len(members)), 0
	for hostDisks := range slices.Chunk(disks, vmsPerHost*disksPerVM) {
		var linked []int
		for _, disk := range hostDisks {
			for _, id := range disk.GroupIds {
				linked = append(linked, members[id][:]...)
				groupBytes[id] += float64(getDataBytes(vdisk.ID(disk.Id), disk.SizeBytes)) / float64(len(disk.GroupIds))
				segmentCount++
			}
		}
		slices.Sort(linked)
		linked = slices.Compact(linked)
		for _, index := range linked {
			linkCounts[index]++
		}
		hostLinkCounts = append(hostLinkCounts, float64(len(linked)))
	}
	sharedBytes := map[[2]int]float64{}
	for _, group := range groups {
		triple := members[group.Id]
		for _, pair := range [][2]int{{triple[0], triple[1]}, {triple[0], triple[2]}, {triple[1], triple[2]}} {
			sharedBytes[pair] += groupBytes[group.Id]
		}
	}
	sourceMinutes := make([]float64, len(p.stores))
	for pair, byteCount := range sharedBytes {
		for _, index := range pair {
			peerCounts[index], linkCounts[index] = peerCounts[index]+1, linkCounts[index]+2
			sourceMinutes[index] = max(sourceMinutes[index], byteCount/2/replica.DefaultRepairBytesPerSecond/60)
		}
	}
	storeCount := float64(len(p.stores))
	printFigure("segments, groups", "%d, %d", segmentCount, len(groups))
	printRange("links of a node", "%.0f", linkCounts)
	printRange("links of a host", "%.0f", hostLinkCounts)
	printRange("rebuild sources", "%.0f", peerCounts)
	printRange("minutes of the busiest source", "%.0f", sourceMinutes)
	printFigure("two nodes fail: some disk loses its quorum", "%.2f%%, for %.0f segments",
		200*float64(len(sharedBytes))/storeCount/(storeCount-1), 3*float64(segmentCount)/float64(len(sharedBytes)))
	printFigure("three nodes fail: some segment has no replica", "1 in %.0f", storeCount*(storeCount-1)*(storeCount-2)/6/float64(len(triples)))
}
