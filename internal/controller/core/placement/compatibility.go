package placement

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/parallel"
	"drainless/internal/vmm/compatibility"
)

const (
	// maxCacheSize bounds each table whose keys come from hosts. A full one is cleared, which costs only time.
	maxCacheSize = 4096
	// tscStepHz rounds the TSC frequencies, which equal CPUs measure differently, to a fifth of KVM's tolerance.
	tscStepHz = 100_000
)

// Offer is a comparable compatibility.Host.
type Offer struct {
	Networks NetworkSet
	// QEMU is a result of Fleet.InternQEMU, or nil if it is unknown.
	QEMU         *apiv1.QemuSupport
	LacksStandin bool
	HasLibvirt   bool
}

// NetworkSet is a comparable set of networks with their MTUs. Its zero value is empty.
type NetworkSet struct{ joinedEntries string }

// brokenSuffix follows the entry of a broken network.
const brokenSuffix = "!"

// NewNetworkSet returns the set of names, with what statuses report of them.
func NewNetworkSet(names []string, statuses ...*apiv1.NetworkStatus) NetworkSet {
	var entries []string
	for _, name := range names {
		var status *apiv1.NetworkStatus
		if index := slices.IndexFunc(statuses, func(other *apiv1.NetworkStatus) bool { return other.Name == name }); index >= 0 {
			status = statuses[index]
		}
		entry := fmt.Sprint(name, "=", status.GetMtu())
		if status.GetState() == apiv1.NetworkState_NETWORK_STATE_BROKEN {
			entry += brokenSuffix
		}
		entries = append(entries, entry)
	}
	return NetworkSet{strings.Join(entries, ",")}
}

func (s NetworkSet) listNetworks() (networks []compatibility.Network) {
	for entry := range strings.SplitSeq(s.joinedEntries, ",") {
		if name, mtuText, isEntry := strings.Cut(entry, "="); isEntry {
			mtuText, isBroken := strings.CutSuffix(mtuText, brokenSuffix)
			mtu, _ := strconv.ParseUint(mtuText, 10, 32) // NewNetworkSet has formatted it.
			networks = append(networks, compatibility.Network{Name: name, MTU: uint32(mtu), IsBroken: isBroken})
		}
	}
	return networks
}

// requirement is what equal VMs require of a host. It caches the results of compatibility.Check.
type requirement struct {
	compatibility.VM
	results map[route]error
	// key is zero until the first getKey.
	key uint64
}

type route struct {
	sourceNetworks NetworkSet
	destination    Offer
}

type requirementKey struct {
	compatibility.SpecKey
	pool      string
	isRunning bool
	machine   *apiv1.QemuMachine
}

// profiles interns what hosts offer and VMs require, so that a fleet needs few calls of compatibility.Check.
type profiles struct {
	// qemus and machines are keyed by their encodings.
	qemus        map[string]*apiv1.QemuSupport
	machines     map[string]*apiv1.QemuMachine
	requirements map[requirementKey]*requirement
	// runningRequirements has those that a running VM has had, by pool.
	runningRequirements map[string][]*requirement
	classes             map[classKey]Class
	classVersion        int
}

type classKey struct {
	pool  string
	offer Offer
}

// Class is equal for the hosts of a pool that can run the same of its running VMs.
type Class string

func putBounded[K comparable, V any](cache *map[K]V, key K, value V) V {
	if *cache == nil || len(*cache) >= maxCacheSize {
		*cache = map[K]V{}
	}
	(*cache)[key] = value
	return value
}

// internMessage returns the first message that was equal to message.
func internMessage[M proto.Message](cache *map[string]M, message M) M {
	encoded, _ := proto.Marshal(message) // It has been decoded, so its strings are valid.
	if interned, isFound := (*cache)[string(encoded)]; isFound {
		return interned
	}
	return putBounded(cache, string(encoded), message)
}

func roundTSCFrequency(cpu *apiv1.QemuCpu) {
	if cpu != nil {
		cpu.TscFrequencyHz = (cpu.TscFrequencyHz + tscStepHz/2) / tscStepHz * tscStepHz
	}
}

// InternQEMU returns one read-only value for all equivalent reports.
func (f *Fleet) InternQEMU(report *apiv1.QemuSupport) *apiv1.QemuSupport {
	report = proto.CloneOf(report)
	roundTSCFrequency(report.GetKvm().GetCpu())
	return internMessage(&f.qemus, report)
}

// decodeMachine returns nil for an empty or invalid encoding.
func (p *profiles) decodeMachine(encoded []byte) *apiv1.QemuMachine {
	if machine, isFound := p.machines[string(encoded)]; isFound || len(encoded) == 0 {
		return machine
	}
	machine := &apiv1.QemuMachine{}
	if proto.Unmarshal(encoded, machine) != nil {
		return nil
	}
	roundTSCFrequency(machine.Cpu)
	return putBounded(&p.machines, string(encoded), internMessage(&p.machines, machine))
}

// SetBoot records whether v runs, and the encoded apiv1.QemuMachine of that boot. An empty one keeps what is
// known of a running VM. It must precede any other use of v, and follow each change of v.Spec.
func (f *Fleet) SetBoot(v *VM, isRunning bool, encodedMachine []byte) {
	key := newRequirementKey(v.Spec, isRunning)
	if isRunning {
		if key.machine = f.decodeMachine(encodedMachine); key.machine == nil && v.requirement != nil {
			key.machine = v.requirement.Machine
		}
	}
	if v.requirement = f.requirements[key]; v.requirement != nil {
		return
	}
	v.requirement = putBounded(&f.requirements, key, &requirement{VM: compatibility.VM{Spec: proto.CloneOf(v.Spec), IsRunning: isRunning, Machine: key.machine}})
	if others := f.runningRequirements[key.pool]; isRunning && len(others) < maxCacheSize {
		f.runningRequirements[key.pool], f.classes = append(others, v.requirement), nil
		f.classVersion++
	}
}

// SetUnreportedBoots is SetBoot, in parallel, for new and running VMs without a machine. It returns the indexes of some, among which is each SpecKey.
func (f *Fleet) SetUnreportedBoots(vms []*VM) (exampleIndexes []int) {
	// firstIndexes has for each VM the first of its part that has the same requirement.
	firstIndexes, partCount := make([]int, len(vms)), parallel.CountParts(len(vms))
	parallel.RunParts(partCount, func(part int) {
		byKey := map[requirementKey]int{}
		for index, end := parallel.GetRange(part, partCount, len(vms)); index < end; index++ {
			key := newRequirementKey(vms[index].Spec, true)
			firstIndex, exists := byKey[key]
			if !exists {
				firstIndex, byKey[key] = index, index
			}
			firstIndexes[index] = firstIndex
		}
	})
	for index, firstIndex := range firstIndexes {
		if index == firstIndex {
			f.SetBoot(vms[index], true, nil)
			exampleIndexes = append(exampleIndexes, index)
		}
	}
	parallel.RunParts(partCount, func(part int) {
		for index, end := parallel.GetRange(part, partCount, len(vms)); index < end; index++ {
			vms[index].requirement = vms[firstIndexes[index]].requirement
		}
	})
	return exampleIndexes
}

func newRequirementKey(spec *apiv1.VmSpec, isRunning bool) requirementKey {
	return requirementKey{SpecKey: compatibility.GetSpecKey(spec), pool: spec.Pool, isRunning: isRunning}
}

func (r *requirement) checkOffer(sourceNetworks NetworkSet, destination Offer) error {
	if len(r.Spec.Nics) == 0 {
		sourceNetworks, destination.Networks = NetworkSet{}, NetworkSet{}
	}
	key := route{sourceNetworks, destination}
	if err, isFound := r.results[key]; isFound {
		return err
	}
	vm := r.VM
	vm.SourceNetworks = sourceNetworks.listNetworks()
	host := compatibility.Host{Networks: destination.Networks.listNetworks(), QEMU: destination.QEMU, LacksStandin: destination.LacksStandin, HasLibvirt: destination.HasLibvirt}
	return putBounded(&r.results, key, compatibility.Check(vm, host))
}

// CheckOffer returns a *compatibility.Error if a host with offer cannot run v.
func (v *VM) CheckOffer(offer Offer) error {
	var sourceNetworks NetworkSet
	if len(v.boundHosts) > 0 {
		sourceNetworks = v.boundHosts[0].Networks
	}
	return v.requirement.checkOffer(sourceNetworks, offer)
}

// GetClass returns the class of h.
func (f *Fleet) GetClass(h *Host) Class {
	key := classKey{h.Pool, h.Offer}
	if class, isFound := f.classes[key]; isFound {
		return class
	}
	var class []byte
	networks := h.Networks.listNetworks()
	for index, r := range f.runningRequirements[h.Pool] {
		if r.checkOffer(NetworkSet{}, h.Offer) != nil {
			continue
		}
		class = fmt.Append(class, " ", index)
		for _, nic := range r.Spec.Nics {
			network, _ := compatibility.FindNetwork(networks, nic.Network)
			class = fmt.Append(class, "/", network.MTU)
		}
	}
	return putBounded(&f.classes, key, Class(class))
}

// GetClassVersion returns a number that changes whenever the class of an uncordoned host may have changed.
func (f *Fleet) GetClassVersion() int { return f.classVersion }
