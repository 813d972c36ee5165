package segments

import (
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tidwall/btree"

	"drainless/internal/rpc/vdisk"
)

// DefaultCellSize keeps a store node below 5,000 links in a fleet with eight hosts per store node.
const DefaultCellSize = 500

// CellID numbers the cells from 1. Zero means no particular cell.
type CellID = uint32

// cell is a set of stores that share replica groups only with each other, as far as space and failure domains allow.
type cell struct {
	id     CellID
	stores []*Store
	// order has the stores that can take a new segment, the next one first.
	order *btree.BTreeG[*Store]
	// virtualTime is the highest at which a store was first in order.
	virtualTime float64
	// The sums over the stores that are present and not removed, as of the last health check.
	liveBytes, capacityBytes, placementWeight float64
	// hostWeight is proportional to the cell's share of the hosts.
	hostWeight int
}

// joinCell adds s to the cell of its record, or else to the first one that is not full.
func (m *Manager) joinCell(s *Store) {
	for index := 0; s.CellId == 0; index++ {
		if index == len(m.cells) || m.cells[index].countStores((*Store).IsInService) < m.config.CellSize {
			s.CellId = CellID(index + 1)
		}
	}
	for len(m.cells) < int(s.CellId) {
		m.cells = append(m.cells, &cell{id: CellID(len(m.cells) + 1), order: btree.NewBTreeGOptions(isStorePreferred, btree.Options{NoLocks: true})})
	}
	s.cell = m.cells[s.CellId-1]
	s.cell.stores = append(s.cell.stores, s)
}

func (c *cell) countStores(matches func(*Store) bool) (storeCount int) {
	for _, s := range c.stores {
		if matches(s) {
			storeCount++
		}
	}
	return storeCount
}

// countDomains counts, up to three, the failure domains of the stores other than excluded that are not removed.
func countDomains(stores []*Store, excluded *Store) int {
	var found []*Store
	for _, s := range stores {
		if len(found) < vdisk.ReplicaCount && s != excluded && !s.IsRemoved && !slices.ContainsFunc(found, s.sharesDomain) {
			found = append(found, s)
		}
	}
	return len(found)
}

// UpdateCells recomputes the cells' sums and their shares of the hosts. Each health check calls it.
func (m *Manager) UpdateCells() {
	hasChanged := false
	for _, c := range m.cells {
		c.liveBytes, c.capacityBytes, c.placementWeight = 0, 0, 0
		for _, s := range c.stores {
			if s.isPresent() && !s.IsRemoved {
				c.liveBytes += float64(s.getLiveBytes())
				c.capacityBytes += s.getCapacityBytes()
			}
			if s.isOrdered {
				c.placementWeight += s.getPlacementWeight()
			}
		}
		hostWeight := 0
		if countDomains(c.stores, nil) == vdisk.ReplicaCount {
			hostWeight = c.countStores(func(s *Store) bool { return !s.IsRemoved })
		}
		c.hostWeight, hasChanged = hostWeight, hasChanged || hostWeight != c.hostWeight
	}
	if hasChanged && m.HasSeveralCells() {
		m.config.NotifyHostCells()
	}
}

// HasSeveralCells reports whether the choice of a cell matters.
func (m *Manager) HasSeveralCells() bool { return len(m.cells) > 1 }

// GetHostCell returns the cell whose disks a host should use, or zero if there is only one. It is a
// weighted rendezvous hash, so it needs no record, and a change of the weights moves few hosts.
func (m *Manager) GetHostCell(hostName string) CellID {
	hash := fnv.New64a()
	hash.Write([]byte(hostName))
	return m.drawCell(hash.Sum64(), func(c *cell) float64 { return float64(c.hostWeight) })
}

// drawCell returns each cell for a share of the seeds that is proportional to its weight.
func (m *Manager) drawCell(seed uint64, getWeight func(*cell) float64) (best CellID) {
	if !m.HasSeveralCells() {
		return 0
	}
	random, bestScore := rand.NewPCG(seed, seed), math.Inf(1)
	for _, c := range m.cells {
		if score := -math.Log(float64(random.Uint64()>>11+1)/(1<<53)) / getWeight(c); score < bestScore {
			best, bestScore = c.id, score
		}
	}
	return best
}

// GetCell returns the cell of the disk's first replica, or zero if there is only one cell.
func (d *Disk) GetCell() CellID {
	if !d.manager.HasSeveralCells() {
		return 0
	}
	if g := d.getGroup(0); g != nil {
		return g.stores[0].CellId
	}
	return d.tracked[0].replicas[0].store.CellId
}

// listCellsFrom returns all cells, beginning with first.
func (m *Manager) listCellsFrom(first CellID) []*cell {
	index := min(max(int(first)-1, 0), len(m.cells))
	return slices.Concat(m.cells[index:], m.cells[:index])
}
