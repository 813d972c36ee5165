package admission

import (
	"cmp"
	"fmt"

	"github.com/tidwall/btree"

	"drainless/internal/controller/core/placement"
)

// maxCheckedClassCount bounds the classes for which one admission proves a way forward.
const maxCheckedClassCount = 32

// hostSet has the largest host first.
type hostSet = btree.BTreeG[*Candidate]

func newHostSet() *hostSet {
	return btree.NewBTreeGOptions(func(a, b *Candidate) bool {
		return cmp.Or(cmp.Compare(b.capacityBytes, a.capacityBytes), cmp.Compare(a.Name, b.Name)) < 0
	}, btree.Options{NoLocks: true})
}

// findLargest returns the largest of hosts, other than excluded, that the invariant covers, or nil.
func findLargest(hosts *hostSet, excluded *Candidate) (largest *Candidate) {
	hosts.Scan(func(c *Candidate) bool {
		if c != excluded && c.canReturn() && !c.isExempt {
			largest = c
		}
		return largest == nil
	})
	return largest
}

func (p *poolQueue) getClassHosts(c *Candidate) *hostSet {
	hosts, _ := p.byClass.Get(c.class)
	return hosts
}

func (p *poolQueue) addToClass(c *Candidate) {
	if c.class = p.fleet.GetClass(c.Host); p.getClassHosts(c) == nil {
		p.byClass.Set(c.class, newHostSet())
	}
	p.getClassHosts(c).Set(c)
}

func (p *poolQueue) removeFromClass(c *Candidate) {
	hosts := p.getClassHosts(c)
	if hosts.Delete(c); hosts.Len() == 0 {
		p.byClass.Delete(c.class)
	}
}

// updateClasses follows new reports of the queued hosts and of their VMs.
func (q *Queue) updateClasses() {
	if q.classVersion == q.fleet.GetClassVersion() {
		return
	}
	q.classVersion = q.fleet.GetClassVersion()
	q.byName.Scan(func(_ string, c *Candidate) bool {
		if c.class != q.fleet.GetClass(c.Host) {
			c.pool.removeFromClass(c)
			c.pool.addToClass(c)
		}
		return true
	})
}

// findStuckClass empties the largest host of each class in turn, except the class of admitted, which may be nil.
// It returns the first that has no room, and why, and changes nothing.
func (p *poolQueue) findStuckClass(admitted *Candidate) (stuck *Candidate, err error) {
	if p.byClass.Len() <= 1 {
		return nil, nil
	}
	// A host's room is for the next of its class, and the last one's for any.
	returnIfLast := func(c *Candidate) {
		if p.fleet.CompleteMoves(c.Host); findLargest(p.getClassHosts(c), c) == nil {
			simulateReturn(p.fleet, c)
		}
	}
	p.fleet.Simulate(func() {
		if admitted != nil {
			returnIfLast(admitted)
		}
		classCount := 0
		p.byClass.Scan(func(class placement.Class, hosts *hostSet) bool {
			largest := findLargest(hosts, nil)
			if largest == nil || admitted != nil && class == admitted.class {
				return true
			}
			p.fleet.CompleteMoves(largest.Host)
			if err = p.reserve(largest, placement.Pack); err != nil {
				stuck = largest
				return false
			}
			returnIfLast(largest)
			classCount++
			return classCount < maxCheckedClassCount
		})
	})
	return stuck, err
}

// checkInvariant returns why the invariant does not hold once c, which has its reservations, is admitted.
func (p *poolQueue) checkInvariant(c *Candidate) error {
	if !p.canTakeLargest(c) {
		return errLargerHost
	}
	if stuck, _ := p.findStuckClass(c); stuck != nil {
		return fmt.Errorf("its VMs would leave no room for those of %s, which can run other VMs", stuck.Name)
	}
	return nil
}
