package core

import (
	"fmt"

	"github.com/tidwall/btree"

	"drainless/internal/controller/record"
)

// schedulerState is the part of Core that places VMs and runs drains and waves.
type schedulerState struct {
	placement hostPlacement
	groups    map[string]*group
	waves     btree.Map[uint64, *wave]
	// fleetLimitedWaves wait for Config.MaxMigrations.
	fleetLimitedWaves []*wave
	waveQueue         workQueue[*wave]
}

func newSchedulerState() schedulerState {
	return schedulerState{
		groups:    map[string]*group{},
		placement: hostPlacement{order: newOrderedSet(isHostPreferred), unplaceableBytes: map[string]uint64{}},
	}
}

// loadWaveHosts follows the loading of waves and hosts.
func (c *Core) loadWaveHosts(records []record.Record) error {
	for _, value := range selectRecords[*record.WaveHost](records) {
		w := c.getWave(value.WaveId)
		if w == nil || w.patch == nil {
			return fmt.Errorf("%w: host %q is in wave %016x, which has no record", ErrInconsistent, value.Host.Name, value.WaveId)
		}
		c.addWaveHost(w, value)
	}
	c.updateRollout()
	return nil
}
