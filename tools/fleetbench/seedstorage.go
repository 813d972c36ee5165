package main

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/simhost"
)

const (
	storeCapacityBytes = 30e12
	storesPerRack      = 20
	// Disk sizes are log-uniform between these.
	minDiskGibibytes = 100
	maxDiskGibibytes = 4096
	// A disk's data is log-normal with dataSigma, and proportional to the square root of its size.
	// dataFactor fills the store nodes to 63%.
	dataSigma  = 1.5
	dataFactor = 0.277
)

func drawDiskBytes(random *rand.Rand) uint64 {
	return uint64(minDiskGibibytes*math.Pow(float64(maxDiskGibibytes)/minDiskGibibytes, random.Float64())) << 30
}

func getDataBytes(disk vdisk.ID, diskBytes uint64) uint64 {
	gibibytes := dataFactor * math.Exp(dataSigma*rand.New(rand.NewPCG(uint64(disk), 0)).NormFloat64()) * math.Sqrt(float64(diskBytes>>30))
	return min(uint64(gibibytes*(1<<30)), diskBytes)
}

// storageSeeder places disks with the controller's own code, of which it is the segments.Environment.
// No timer runs, so nothing is rebalanced.
type storageSeeder struct {
	world   *simhost.World
	manager *segments.Manager
	stores  []*simhost.Store
	// saved has the records of the store nodes and the replica groups.
	saved     map[record.Record]bool
	diskCount int
}

func (s *storageSeeder) GetTime() time.Time                            { return s.world.Now() }
func (s *storageSeeder) Save(value record.Record)                      { s.saved[value] = true }
func (s *storageSeeder) Schedule(time.Time, func())                    {}
func (s *storageSeeder) Send(uint64, *nodepb.StoreCommand)             {}
func (s *storageSeeder) Delete(value record.Record)                    { delete(s.saved, value) }
func (s *storageSeeder) NotifyHostCells()                              {}
func (s *storageSeeder) HasReplicaGroups() bool                        { return true }
func (s *storageSeeder) EndWrite()                                     {}
func (s *storageSeeder) NotifyDisk(uint64, bool)                       {}
func (s *storageSeeder) RecordRefusal(string, string)                  {}
func (s *storageSeeder) HasGrantEnded(uint64, uint32) bool             { return false }
func (s *storageSeeder) IsDiskDeleted(uint64) bool                     { return false }
func (s *storageSeeder) HasJointConfigurations() bool                  { return true }
func (s *storageSeeder) IsMachineUnderMaintenance(*nodepb.Origin) bool { return false }

func newStorageSeeder(world *simhost.World, fleet settings) *storageSeeder {
	storeCount := fleet.getStoreCount()
	s := &storageSeeder{world: world, saved: map[record.Record]bool{}}
	// The real store nodes get a cell of their own, so that no replica moves between them and the simulated ones.
	var realStores []*record.Store
	for index := range vdisk.ReplicaCount {
		realStores = append(realStores, &record.Store{Name: fmt.Sprint("store-", index), CellId: uint32((storeCount-1)/fleet.cellSize + 2)})
		s.Save(realStores[index])
	}
	s.manager = segments.New(segments.Config{
		Environment: s, Random: world.Random, Signer: signInsecurely, Verifier: verifyInsecurely, Logger: slog.New(slog.DiscardHandler),
		CellSize: fleet.cellSize, GroupsPerStore: fleet.groupsPerStore,
	}, realStores)
	for index := range storeCount {
		s.addStore().Connect(&simhost.Link[nodepb.StoreMessage]{Send: func(message *nodepb.StoreMessage) { s.applyMessage(index, message) }})
	}
	return s
}

func (s *storageSeeder) addStore() *simhost.Store {
	store := s.world.AddStore(fmt.Sprintf("simulated-store-%04d", len(s.stores)), fmt.Sprint("store-rack-", len(s.stores)/storesPerRack))
	store.Health.CapacityBytes = storeCapacityBytes
	s.stores = append(s.stores, store)
	return store
}

func (s *storageSeeder) applyMessage(storeIndex int, message *nodepb.StoreMessage) {
	if hello := message.GetHello(); hello != nil {
		s.manager.ConnectStore(s.stores[storeIndex].Name, uint64(storeIndex+1), hello)
	} else {
		s.manager.HandleHeartbeat(s.stores[storeIndex].Name, message.GetHeartbeat())
	}
}

// addDisk returns the record of a new disk for a VM on host.
func (s *storageSeeder) addDisk(name, host string) (*record.Disk, error) {
	// The placement learns of a disk's data only after its creation.
	if s.diskCount%len(s.stores) == 0 {
		for _, store := range s.stores {
			store.SendHeartbeat()
		}
		s.manager.UpdateCells()
	}
	s.diskCount++
	disk := &record.Disk{Id: s.world.Random.Uint64(), Name: name, SizeBytes: drawDiskBytes(s.world.Random), CreateUnixNs: s.world.Now().UnixNano()}
	if err := s.manager.PlaceSegments(disk, s.manager.GetHostCell(host), 0); err != nil {
		return nil, fmt.Errorf("place disk %s for host %s: %w", name, host, err)
	}
	for index, segment := range disk.Segments {
		config := vdisk.SegmentConfig{Disk: vdisk.ID(disk.Id), Index: uint32(index), DiskBytes: disk.SizeBytes, SegmentBytes: disk.SegmentBytes, StripeBytes: disk.StripeBytes, Version: 1}
		for slot, member := range segment.Members {
			config.Members[slot] = vdisk.Member{Node: member.Store, Address: member.Address, Incarnation: member.Incarnation, JoinedVersion: member.JoinedVersion}
		}
		s.world.AddSegment(config)
	}
	s.manager.PackSegments(disk)
	s.manager.LoadDisk(disk)
	return disk, nil
}
