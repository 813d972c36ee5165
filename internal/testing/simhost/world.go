// Package simhost simulates hosts and store nodes for the controller's tests
// and benchmarks. A simulated host runs the agent's real handoff.Machine; its
// guests, memory transfers, disks and links to other hosts exist only as events.
//
// A World is deterministic and single-threaded, with a virtual clock. A Fleet
// runs one in real time, and connects its nodes to controllers over real sockets.
package simhost

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// Config describes a World. Every duration may be zero.
type Config struct {
	Seed     uint64
	Verifier vdisk.Verifier
	// Signer is the controllers'. Only FoundSegment needs it.
	Signer vdisk.Signer
	// LinkLatency is the delay of a message between two hosts.
	LinkLatency time.Duration
	// StorageLatency is the time to register a grant, and to hold a disk.
	StorageLatency time.Duration
	// RebuildTime is how long a new member of a segment takes to vote.
	RebuildTime time.Duration
	// RebuildBytesPerSecond, unless it is zero, adds the time in which a node copies its new replicas one after the other.
	RebuildBytesPerSecond float64
	// GetTransferTime returns the duration of one pre-copy. Nil is zero.
	GetTransferTime func(random *rand.Rand, spec *apiv1.VmSpec) time.Duration
}

// World is a set of simulated nodes. It is not safe for concurrent use.
type World struct {
	// IncompatibleLaunches describes each copy that a host has refused for its Host.QEMU or its networks.
	IncompatibleLaunches []string
	// machines has that of the latest boot on a host with QEMU, by VM id.
	machines map[uint64]*apiv1.QemuMachine
	// Random is the source of every random choice.
	Random *rand.Rand
	// Violations lists the rules that the controller was seen to break.
	Violations []string
	// OnGuestBooted, if set, is called when a host gets a copy for a cold start.
	OnGuestBooted func(vmID uint64)
	// OnGuestKilled, if set, is called when a host destroys a copy whose guest runs.
	OnGuestKilled func(*Host, *nodepb.Assignment)
	// OnTransferStarted, if set, is called when a source begins an attempt.
	OnTransferStarted func(*nodepb.StartAttempt)

	config     Config
	now        time.Time
	events     *btree.BTreeG[event]
	eventCount uint64

	hosts  map[string]*Host
	stores map[string]*Store
	disks  map[uint64]*diskState
	// segments has the latest configuration that any store has received.
	segments map[segmentKey]*signedConfig
	// cuts is keyed by disk id. Each replica has those that its node has not deleted.
	cuts map[uint64][]uint64
	// seededCuts replaces cuts unless it is nil.
	seededCuts map[uint64]*seededCuts
	// runningCopies is keyed by VM id.
	runningCopies map[uint64][]*simulatedCopy
	// hostsByVM has every host that has ever heard of a VM.
	hostsByVM map[uint64][]*Host
}

type event struct {
	time   time.Time
	number uint64
	run    func()
}

// diskState is what a quorum of a disk's replicas knows about its owners.
type diskState struct {
	// grants rise in number, from the fence upward.
	grants []vdisk.Grant
	fence  vdisk.Epoch
	// segmentCount covers every segment that a store node has had.
	segmentCount uint32
}

func (d *diskState) getHighestGrantNumber() uint32 {
	if len(d.grants) == 0 {
		return 0
	}
	return d.grants[len(d.grants)-1].Number
}

func (d *diskState) raiseFence(fence vdisk.Epoch) {
	d.fence = fence
	d.grants = slices.DeleteFunc(d.grants, func(known vdisk.Grant) bool { return known.Number < fence.GrantNumber() })
}

// RegisterGrant adds a grant to those that the replicas report, and leaves the fence unchanged.
func (w *World) RegisterGrant(grant vdisk.Grant) {
	disk := w.getDisk(uint64(grant.Disk))
	disk.grants = append(disk.grants, grant)
}

// FenceDisk registers a grant and starts it startCount times, as an import or export does.
func (w *World) FenceDisk(grant vdisk.Grant, startCount uint32) {
	w.RegisterGrant(grant)
	w.getDisk(uint64(grant.Disk)).raiseFence(vdisk.NewEpoch(grant.Number, startCount))
}

// NewWorld returns an empty World whose clock starts at now.
func NewWorld(config Config, now time.Time) *World {
	isEarlier := func(a, b event) bool { return cmp.Or(a.time.Compare(b.time), cmp.Compare(a.number, b.number)) < 0 }
	return &World{
		Random: rand.New(rand.NewPCG(config.Seed, 0)), config: config, now: now,
		events: btree.NewBTreeGOptions(isEarlier, btree.Options{NoLocks: true}),
		hosts:  map[string]*Host{}, stores: map[string]*Store{}, disks: map[uint64]*diskState{},
		segments: map[segmentKey]*signedConfig{}, machines: map[uint64]*apiv1.QemuMachine{}, runningCopies: map[uint64][]*simulatedCopy{}, hostsByVM: map[uint64][]*Host{},
	}
}

// SetTransferTime replaces Config.GetTransferTime.
func (w *World) SetTransferTime(getTransferTime func(*rand.Rand, *apiv1.VmSpec) time.Duration) {
	w.config.GetTransferTime = getTransferTime
}

// Now returns the World's time.
func (w *World) Now() time.Time { return w.now }

// Schedule runs callback after delay. Callbacks with equal times run in this order.
func (w *World) Schedule(delay time.Duration, callback func()) {
	w.eventCount++
	w.events.Set(event{time: w.now.Add(max(delay, 0)), number: w.eventCount, run: callback})
}

// RunUntil runs every event up to deadline, and sets the clock to it.
func (w *World) RunUntil(deadline time.Time) {
	for next, ok := w.events.Min(); ok && !next.time.After(deadline); next, ok = w.events.Min() {
		w.events.PopMin()
		w.now = next.time
		next.run()
	}
	w.now = deadline
}

// GetHost returns the host with name, or nil.
func (w *World) GetHost(name string) *Host { return w.hosts[name] }

// GetStore returns the store node with name, or nil.
func (w *World) GetStore(name string) *Store { return w.stores[name] }

// ListRunningHosts returns the hosts on which the VM's guest executes now.
func (w *World) ListRunningHosts(vmID uint64) []string {
	var names []string
	for _, running := range w.runningCopies[vmID] {
		names = append(names, running.vm.host.Name)
	}
	return names
}

func (w *World) addViolation(format string, arguments ...any) {
	w.Violations = append(w.Violations, fmt.Sprintf(format, arguments...))
}

func (w *World) getDisk(id uint64) *diskState {
	if w.disks[id] == nil {
		w.disks[id] = &diskState{}
	}
	return w.disks[id]
}
