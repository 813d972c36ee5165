package admission_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/admission"
	"drainless/internal/controller/core/placement"
)

// smallFleet is one pool, small enough for an exhaustive search.
type smallFleet struct {
	capacities []uint64
	// The first waveHostCount hosts are in the wave.
	waveHostCount int
	// These are by VM. Group 0 is none.
	sizes       []uint64
	groups      []int
	hostIndexes []byte
}

func newSmallFleet(random *rand.Rand) *smallFleet {
	f := &smallFleet{}
	var totalCapacity, usedCapacity uint64
	capacityCount := 1 + random.IntN(4)
	for range 3 + random.IntN(3) {
		f.capacities = append(f.capacities, []uint64{16, 24, 32, 12}[random.IntN(capacityCount)])
		totalCapacity += f.capacities[len(f.capacities)-1]
	}
	f.waveHostCount = len(f.capacities) - random.IntN(2)*random.IntN(len(f.capacities))
	limit := uint64(float64(totalCapacity) * (0.55 + 0.3*random.Float64()))
	for range 60 {
		size, group, hostIndex := []uint64{2, 3, 4, 6, 8, 10, 14}[random.IntN(7)], max(0, random.IntN(6)-3), random.IntN(len(f.capacities))
		if usedCapacity+size <= limit && len(f.sizes) < 13 && f.canHold(hostIndex, size, group) {
			f.sizes, f.groups, f.hostIndexes = append(f.sizes, size), append(f.groups, group), append(f.hostIndexes, byte(hostIndex))
			usedCapacity += size
		}
	}
	return f
}

func (f *smallFleet) canHold(hostIndex int, size uint64, group int) bool {
	for index, other := range f.hostIndexes {
		if int(other) == hostIndex {
			if size += f.sizes[index]; group != 0 && f.groups[index] == group {
				return false
			}
		}
	}
	return size <= f.capacities[hostIndex]
}

// isWavePossible tries every order of the hosts outside patchedMask, with every destination for each of their VMs.
func (f *smallFleet) isWavePossible(patchedMask int, visited map[string]bool) bool {
	state := fmt.Sprint(patchedMask) + "/" + string(f.hostIndexes)
	if patchedMask == 1<<f.waveHostCount-1 || visited[state] {
		return !visited[state]
	}
	visited[state] = true
	for source := range f.waveHostCount {
		if patchedMask&(1<<source) == 0 && f.canEmpty(source, func() bool { return f.isWavePossible(patchedMask|1<<source, visited) }) {
			return true
		}
	}
	return false
}

func (f *smallFleet) canEmpty(source int, canContinue func() bool) bool {
	index := slices.Index(f.hostIndexes, byte(source))
	if index < 0 {
		return canContinue()
	}
	for destination := range f.capacities {
		if destination != source && f.canHold(destination, f.sizes[index], f.groups[index]) {
			f.hostIndexes[index] = byte(destination)
			isPossible := f.canEmpty(source, canContinue)
			if f.hostIndexes[index] = byte(source); isPossible {
				return true
			}
		}
	}
	return false
}

func (f *smallFleet) isPlanAccepted(t *testing.T, maxHosts int) bool {
	fleet := placement.NewFleet(func(*placement.VM) placement.Restrictions { return placement.Restrictions{} })
	var candidates []*admission.Candidate
	for index, capacity := range f.capacities {
		candidates = append(candidates, &admission.Candidate{Host: &placement.Host{}})
		fleet.UpdateHost(candidates[index].Host, placement.Properties{Name: fmt.Sprint("host-", index), MemoryBytes: capacity, IsConnected: true})
	}
	groups := []*placement.Group{nil, {}, {}}
	for index, size := range f.sizes {
		v := &placement.VM{Spec: &apiv1.VmSpec{Name: fmt.Sprint("vm-", index), MemoryBytes: size}, Group: groups[f.groups[index]]}
		if v.Group != nil {
			v.Group.VMs = append(v.Group.VMs, v)
		}
		fleet.SetBoot(v, true, nil)
		fleet.Bind(v, candidates[f.hostIndexes[index]].Host)
	}
	describeFleet := func() (description string) {
		for _, c := range candidates {
			description += fmt.Sprintln(c.Properties, c.GetFreeBytes(), c.ListVMs(), c.HasIncomingVMs())
		}
		return description + fmt.Sprint(fleet.GetFreeBytes(""))
	}
	before := describeFleet()
	var sources []*placement.Host
	restrictions := map[*placement.VM]placement.Restrictions{}
	for _, c := range candidates[:f.waveHostCount] {
		sources = append(sources, c.Host)
		fleet.CopyRestrictions(c.Host, restrictions)
	}
	clone, sources := fleet.Clone(sources, restrictions)
	var planned []*admission.Candidate
	for index, source := range sources {
		planned = append(planned, &admission.Candidate{Host: source, StaysCordoned: candidates[index].StaysCordoned})
	}
	_, blocked := admission.Plan(clone, planned, admission.Limits{MaxHosts: maxHosts, MaxHostsPerDomain: maxHosts}, 1, 0)
	require.Equal(t, before, describeFleet(), "the plan has changed the fleet")
	for _, c := range blocked {
		require.Error(t, c.Cause)
	}
	return len(blocked) == 0
}

// comparePlans returns the seeds of the possible waves that the plan rejects, and the counts of possible and impossible waves.
func comparePlans(t *testing.T) (rejectedSeeds []uint64, possibleCount, impossibleCount int) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newSmallFleet(random)
		isAccepted := f.isPlanAccepted(t, 1+random.IntN(3))
		if !f.isWavePossible(0, map[string]bool{}) {
			require.False(t, isAccepted, "the plan accepts the impossible wave of seed %d", seed)
			impossibleCount++
		} else if possibleCount++; !isAccepted {
			rejectedSeeds = append(rejectedSeeds, seed)
		}
	}
	return rejectedSeeds, possibleCount, impossibleCount
}

func TestPlanAcceptsNearlyEveryPossibleWave(t *testing.T) {
	rejectedSeeds, possibleCount, impossibleCount := comparePlans(t)
	t.Logf("%d possible waves, of which the plan rejects %d; %d impossible ones", possibleCount, len(rejectedSeeds), impossibleCount)
	require.Greater(t, min(possibleCount, impossibleCount), 1000, "the fleets must be near the limit")
	require.LessOrEqual(t, 50*len(rejectedSeeds), possibleCount, "rejected seeds: %v", rejectedSeeds)
}
