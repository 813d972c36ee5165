//go:build testhooks

package simulation

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/storetest"
)

var libvirtSeedCount = flag.Uint64("libvirt-seeds", 15, "seeds with libvirt's order of events")

func drawLibvirtProfile(s *storetest.Scheduler) profile {
	p := drawProfile(s)
	p.hasLibvirtOrder = true
	return p
}

func TestLibvirtOrderKeepsThePromises(t *testing.T) {
	totals := map[string]uint64{}
	for seed := uint64(1); seed <= *libvirtSeedCount; seed++ {
		result := runWithProfile(seed, nil, drawLibvirtProfile)
		require.Nil(t, result.Violation)
		for name, count := range result.Counts {
			totals[name] += count
		}
	}
	for _, name := range []string{"handoff", "outcome.completed", "outcome.rolled_back", "request.forwarded", "libvirt.connection-lost", "libvirt.cancelled-in-pause", "libvirt.resumed-before-handoff"} {
		t.Log(name, totals[name])
		require.Positive(t, totals[name], name)
	}
}

func TestLibvirtWithoutTheLeaseRunsAGuestTwice(t *testing.T) {
	for seed := uint64(1); seed <= 20; seed++ {
		result := runWithProfile(seed, nil, func(s *storetest.Scheduler) profile {
			p := drawLibvirtProfile(s)
			p.ignoresLease = true
			return p
		})
		if result.Violation != nil && result.Violation.Property == SingleRun {
			return
		}
	}
	require.Fail(t, "no seed has violated P4")
}
