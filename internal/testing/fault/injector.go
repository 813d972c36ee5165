// Package fault injects link faults and storage latency into a daemon, and
// lets a benchmark act at chosen phases of a handoff. A daemon has an Injector
// only if it was started with --fault-listen.
package fault

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Injector holds the faults of one daemon. It is safe for concurrent use, and a
// nil *Injector is valid and injects nothing.
type Injector struct {
	nodeName   string
	state      atomic.Pointer[state]
	drawCount  atomic.Uint64
	subscriber atomic.Pointer[phaseSubscriber]
	// heldPhases is a set of attemptPhase.
	heldPhases sync.Map

	// mutex orders the calls of Apply and guards storageCallbacks.
	mutex            sync.Mutex
	storageCallbacks map[*func()]struct{}
}

// state is one immutable version of the settings.
type state struct {
	seed    uint64
	storage StorageLatency
	links   map[string]LinkFault
	// replaced is closed once a newer state is current.
	replaced chan struct{}
}

// NewInjector returns an Injector with no fault set.
func NewInjector(nodeName string) *Injector {
	injector := &Injector{nodeName: nodeName, storageCallbacks: map[*func()]struct{}{}}
	injector.state.Store(&state{replaced: make(chan struct{})})
	return injector
}

// Apply replaces all settings. The receiver must not be nil.
func (i *Injector) Apply(settings Settings) error {
	if err := settings.Validate(); err != nil {
		return err
	}
	next := &state{
		seed:     settings.Seed ^ xxhash.Sum64String(i.nodeName),
		storage:  settings.Storage,
		links:    map[string]LinkFault{},
		replaced: make(chan struct{}),
	}
	for _, link := range settings.Links {
		merged := next.links[link.Peer]
		merged.Delay = max(merged.Delay, link.Delay)
		merged.IsPartitioned = merged.IsPartitioned || link.IsPartitioned
		next.links[link.Peer] = merged
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	previous := i.state.Swap(next)
	close(previous.replaced)
	if previous.storage != next.storage {
		for callback := range i.storageCallbacks {
			(*callback)()
		}
	}
	return nil
}

// GetStorageLatency returns the current storage latency.
func (i *Injector) GetStorageLatency() StorageLatency {
	if i == nil {
		return StorageLatency{}
	}
	return i.state.Load().storage
}

// NotifyStorageChange calls callback after each change or removal of the
// storage latency, until cancel returns. callback must not call Apply or cancel.
func (i *Injector) NotifyStorageChange(callback func()) (cancel func()) {
	if i == nil {
		return func() {}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.storageCallbacks[&callback] = struct{}{}
	return func() {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		delete(i.storageCallbacks, &callback)
	}
}

// DrawStorageDelay returns the delay of one request. It takes no lock, and the
// nth draw depends only on the settings, the node's name and n.
func (i *Injector) DrawStorageDelay() time.Duration {
	if i == nil {
		return 0
	}
	current := i.state.Load()
	storage := &current.storage
	if storage.TailProbability == 0 {
		return storage.Latency
	}
	// Multiplying by an odd constant spreads consecutive counts over the state space.
	source := rand.NewPCG(current.seed, i.drawCount.Add(1)*0x9e3779b97f4a7c15)
	uniform := float64(source.Uint64()>>11) / (1 << 53)
	if uniform >= storage.TailProbability {
		return storage.Latency
	}
	// Below the probability, the quotient is uniform in [0, 1) again.
	tailFraction := uniform / storage.TailProbability
	return storage.Latency + storage.TailMin + time.Duration(tailFraction*float64(storage.TailMax-storage.TailMin))
}
