// Package diskplan places the disks of a large fleet with the controller's own code, for the records of benchmarks.
package diskplan

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/cells"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// The proportions of the target fleet, which has 40,000 hosts, 600,000 VMs and 5,000 store nodes.
const (
	HostsPerStore      = 8
	StoresPerRack      = 20
	DisksPerVM         = 2
	StoreCapacityBytes = 30e12

	minDiskBytes, maxDiskBytes = 100 << 30, 4 << 40
)

// DrawDiskBytes returns a size from 100 GiB to 4 TiB, whose logarithm is uniform.
func DrawDiskBytes(random *rand.Rand) uint64 {
	return uint64(minDiskBytes*math.Pow(float64(maxDiskBytes)/minDiskBytes, random.Float64())) &^ (1<<30 - 1)
}

// FormatRack returns the failure domain of one of storeCount store nodes. A small cluster has smaller racks.
func FormatRack(storeIndex, storeCount int) string {
	return fmt.Sprint("store-rack-", storeIndex%max(storeCount/StoresPerRack, min(storeCount, 2*vdisk.ReplicaCount)))
}

// environment is a controller in which no time passes, and nobody receives a command.
type environment struct {
	writes.Sink
	now time.Time
}

func (e environment) GetTime() time.Time                     { return e.now }
func (environment) Schedule(time.Time, func())               {}
func (environment) Send(uint64, *nodepb.StoreCommand)        {}
func (environment) Write([]record.Change)                    {}
func (environment) EndWrite()                                {}
func (environment) NotifyDisk(uint64, bool)                  {}
func (environment) NotifyStore(*segments.Store)              {}
func (environment) EndOverdueGrant(uint64)                   {}
func (environment) RecordRefusal(string, string)             {}
func (environment) HasGrantEnded(uint64, uint32) bool        { return false }
func (environment) IsDiskUnusedSince(uint64, uint32) bool    { return false }
func (environment) GetSupersededGrant(uint64) (uint32, bool) { return 0, false }
func (environment) IsDiskDeleted(uint64) bool                { return false }
func (environment) IsFeatureEnabled(feature.Feature) bool    { return true }
func (environment) IsDeletionRestored(uint64) bool           { return false }
func (environment) WithdrawDeletion(uint64)                  {}
func (environment) IsStoreRebooting(string) bool             { return false }
func (environment) CountHosts() int                          { return 0 }
func (environment) GetDiskUser(uint64) (string, cells.Key)   { return "", 0 }
func (environment) NotifyTopic(apicall.Topic)                {}
func (environment) IsStoreDown(string) bool                  { return false }

// Planner has the store nodes of one cell, and the disks that it has placed on them.
type Planner struct {
	manager *segments.Manager
	writes  *writes.Group
	random  *rand.Rand
}

// New returns a Planner without store nodes.
func New(random *rand.Rand) *Planner {
	env := environment{now: time.Now()}
	config := segments.Config{Environment: env, Writes: writes.NewGroup(env), Random: random, Logger: slog.New(slog.DiscardHandler)}
	return &Planner{manager: segments.NewIndex(config.Writes).NewManager(config, nil), writes: config.Writes, random: random}
}

// AddStore returns the record of an empty store node.
func (p *Planner) AddStore(name, address, failureDomain string, incarnation uint64) *record.Store {
	position := &nodepb.StorePosition{Incarnation: incarnation}
	p.manager.ConnectStore(name, 1, &nodepb.StoreHello{Address: address, FailureDomain: failureDomain, Position: position})
	p.manager.HandleHeartbeat(name, &nodepb.StoreHeartbeat{Position: position, CapacityBytes: StoreCapacityBytes})
	return &record.Store{Name: name, Address: address, FailureDomain: failureDomain, Features: feature.ListNames()}
}

// AddDisk returns a disk that has had no grant outside the records.
func (p *Planner) AddDisk(name string, sizeBytes uint64) (*segments.Disk, error) {
	disk := &record.Disk{Id: p.random.Uint64(), Name: name, SizeBytes: sizeBytes, CreateUnixNs: time.Now().UnixNano(), HasAllGrants: true}
	if err := p.manager.PlaceSegments(disk, segments.ImportSize{}, 0); err != nil {
		return nil, err
	}
	return p.manager.LoadDisk(disk), nil
}

// RecordStop gives a result of AddDisk what the stop of its first holder leaves in its record.
func (p *Planner) RecordStop(disk *segments.Disk, hostName string, bootID uint64) error {
	const stateFormatVersion, sealWordCount = 2, 4
	words := []uint64{stateFormatVersion, disk.Id, uint64(vdisk.NewEpoch(1, 1)), 1}
	for _, segment := range disk.Segments {
		words = append(words, make([]uint64, sealWordCount)...)
		for _, member := range segment.Members {
			words = append(words, member.Incarnation, p.random.Uint64(), 1+p.random.Uint64N(1<<40))
		}
	}
	for range vdisk.ReplicaCount * len(disk.Segments) {
		words = append(words, p.random.Uint64()) // The tag of a position.
	}
	state, err := binary.Append(nil, binary.LittleEndian, words)
	if err != nil {
		return err
	}
	defer p.writes.Flush()
	disk.EndedGrants = []*nodepb.EndedGrants{{Host: hostName, BootId: bootID, LastNumber: 1}}
	return p.manager.MergeStoreState(disk, state, 1)
}
