// Package diskplan places the disks of a large fleet with the controller's own code, for the records of benchmarks.
package diskplan

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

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

func (e environment) GetTime() time.Time                   { return e.now }
func (environment) Schedule(time.Time, func())             {}
func (environment) Send(uint64, *nodepb.StoreCommand)      {}
func (environment) EndWrite()                              {}
func (environment) IsFeatureEnabled(feature.Feature) bool  { return true }
func (environment) NotifyDisk(uint64, bool)                {}
func (environment) NotifyStore(*segments.Store)            {}
func (environment) EndOverdueGrant(uint64)                 {}
func (environment) RecordRefusal(string, string)           {}
func (environment) HasGrantEnded(uint64, uint32) bool      { return false }
func (environment) IsDiskUnusedSince(uint64, uint32) bool  { return false }
func (environment) IsDiskDeleted(uint64) bool              { return false }
func (environment) IsStoreRebooting(string) bool           { return false }
func (environment) CountHosts() int                        { return 0 }
func (environment) GetDiskUser(uint64) (string, cells.Key) { return "", 0 }
func (environment) IsStoreDown(string) bool                { return false }

// Planner has the store nodes of one cell, and the disks that it has placed on them.
type Planner struct {
	manager *segments.Manager
	random  *rand.Rand
}

// New returns a Planner without store nodes. Only SignConfigurations needs signer.
func New(random *rand.Rand, signer vdisk.Signer) *Planner {
	env := environment{now: time.Now()}
	config := segments.Config{Environment: env, Writes: writes.NewGroup(env), Random: random, Signer: signer, Logger: slog.New(slog.DiscardHandler)}
	return &Planner{manager: segments.New(config, nil), random: random}
}

// AddStore returns the record of an empty store node.
func (p *Planner) AddStore(name, address, failureDomain string, incarnation uint64) *record.Store {
	position := &nodepb.StorePosition{Incarnation: incarnation}
	p.manager.ConnectStore(name, 1, &nodepb.StoreHello{Address: address, FailureDomain: failureDomain, Position: position})
	p.manager.HandleHeartbeat(name, &nodepb.StoreHeartbeat{Position: position, CapacityBytes: StoreCapacityBytes})
	return &record.Store{Name: name, Address: address, FailureDomain: failureDomain}
}

// AddDisk returns a disk that has had no grant outside the records.
func (p *Planner) AddDisk(name string, sizeBytes uint64) (*segments.Disk, error) {
	disk := &record.Disk{Id: p.random.Uint64(), Name: name, SizeBytes: sizeBytes, CreateUnixNs: time.Now().UnixNano(), HasAllGrants: true}
	if err := p.manager.PlaceSegments(disk, 0, 0); err != nil {
		return nil, err
	}
	return p.manager.LoadDisk(disk), nil
}

// SignConfigurations returns a token for each segment of a result of AddDisk.
func (p *Planner) SignConfigurations(disk *segments.Disk) [][]byte {
	return p.manager.SignConfigurations(disk, 0)
}
