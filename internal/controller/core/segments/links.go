package segments

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"drainless/internal/controller/core/cells"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
)

// A store has a link to each host that uses one of its disks. New disks and their VMs stay in one cell, which bounds those
// hosts. After the cells have split, a store with too many links gives up replicas whose VMs belong to another cell.

// storeOrder has the stores of one cell that can take a replica, least loaded first.
type storeOrder = btree.BTreeG[*Store]

// cellState is the part of a Manager that depends on the number of cells.
type cellState struct {
	layout cells.Layout
	// storeOrders has the order of each cell twice, so that each rotation is a subslice.
	storeOrders []*storeOrder
	// lastLinkCheckName is the store whose links were counted last.
	lastLinkCheckName string
}

// updateCells follows the number of hosts.
func (m *Manager) updateCells() {
	layout := cells.NewLayout(m.config.CountHosts(), m.config.MaxCellHostCount)
	if layout == m.layout && m.storeOrders != nil {
		return
	}
	m.layout, m.storeOrders = layout, nil
	for range layout.GetCount() {
		m.storeOrders = append(m.storeOrders, btree.NewBTreeGOptions(isStorePreferred, btree.Options{NoLocks: true}))
	}
	m.storeOrders = slices.Repeat(m.storeOrders, 2)
	for _, s := range m.stores.Values() {
		if s.isOrdered {
			m.listOrders(s.cellKey)[0].Set(s)
		}
	}
}

// listOrders returns the order of each cell, from that of key on.
func (m *Manager) listOrders(key cells.Key) []*storeOrder {
	return m.storeOrders[m.layout.GetIndex(key):][:m.layout.GetCount()]
}

func (m *Manager) isInCell(s *Store, key cells.Key) bool {
	return m.layout.GetIndex(s.cellKey) == m.layout.GetIndex(key)
}

// ChooseCell returns the key of the least loaded store, for a disk that has no VM.
func (m *Manager) ChooseCell() cells.Key {
	m.updateCells()
	var best *Store
	for _, order := range m.listOrders(0) {
		if s, exists := order.Min(); exists && (best == nil || isStorePreferred(s, best)) {
			best = s
		}
	}
	if best == nil {
		return 0
	}
	return best.cellKey
}

// GetCellKey returns the key of one of the disk's stores.
func (d *Disk) GetCellKey() cells.Key { return cells.HashName(d.Segments[0].Members[0].Store) }

// getMaxHostLinkCount leaves an eighth of a cell for VMs that have found no room in their own.
func (m *Manager) getMaxHostLinkCount() int {
	return cmp.Or(m.config.MaxCellHostCount, cells.DefaultMaxHostCount) * 9 / 8
}

// limitLinks runs with each health check. It counts the links of one store, which takes a lookup for each replica.
func (m *Manager) limitLinks(stores []*Store) {
	if m.layout.GetCount() == 1 {
		return
	}
	var first, next *Store
	for _, s := range stores {
		if m.moveForeignReplica(s); s.segmentCount > m.getMaxHostLinkCount() && s.outgoingCount == 0 {
			if first = cmp.Or(first, s); s.Name > m.lastLinkCheckName {
				next = cmp.Or(next, s)
			}
		}
	}
	if next = cmp.Or(next, first); next != nil {
		m.lastLinkCheckName, next.foreignSegments = next.Name, m.listExcessSegments(next)
	}
}

// listExcessSegments returns segments of s whose VMs belong to another cell, one for each link above the limit.
func (m *Manager) listExcessSegments(s *Store) (foreign []segmentID) {
	hostNames := map[string]bool{}
	for _, id := range s.iterateReplicas() {
		if hostName, key := m.config.GetDiskUser(id.disk.Id); hostName != "" {
			if hostNames[hostName] = true; !m.isInCell(s, key) {
				foreign = append(foreign, id)
			}
		}
	}
	return slices.Clone(foreign[:min(len(foreign), max(len(hostNames)-m.getMaxHostLinkCount(), 0))])
}

// moveForeignReplica starts the move of the next of source.foreignSegments, under the conditions of a rebalance. It drops one that cannot move now.
func (m *Manager) moveForeignReplica(source *Store) {
	if len(source.foreignSegments) == 0 || source.outgoingCount > 0 {
		return
	}
	id := source.foreignSegments[0]
	if source.foreignSegments = source.foreignSegments[1:]; id.disk.isDeleted {
		return
	}
	g := id.getGroup()
	r := g.findSharedReplica(source, source.Position.GetIncarnation())
	hostName, key := m.config.GetDiskUser(id.disk.Id)
	if r == nil || hostName == "" || g.countVoters(func(r *replica) bool { return m.isStable(r.store) && r.isHealthy() }) < vdisk.ReplicaCount {
		return
	}
	slot, liveBytes := int(r.index), id.getLiveBytes()
	isAllowed := func(s *Store) bool {
		return m.isInCell(s, key) && m.isStable(s) && !s.hasDeletedDisk(id.disk) && s.incomingCount < m.getMaxOptionalMoveCount() && s.hasSpace(liveBytes, newDiskShare)
	}
	if target := cmp.Or(m.findCopysetTarget(g, slot, isAllowed), m.findTarget(g, slot, m.listOrders(key)[:1], isAllowed)); target != nil {
		testhook.MarkBranch("controller.move_foreign_replica")
		m.startOptionalMove(id, slot, target)
	}
}
