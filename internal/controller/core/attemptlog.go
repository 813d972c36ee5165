package core

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/archive"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

const (
	defaultArchiveSize = 256
	// residentSizeFactor times the archive size is the number of the latest attempts that stay resident.
	residentSizeFactor = 4
	// archiveChecksPerSize lets a backlog shrink while attempts are added.
	archiveChecksPerSize = 8
	// maxArchiveBytes keeps an archive within one etcd transaction even if it is incompressible.
	maxArchiveBytes = 512 << 10
	// maxEvictionCount bounds the attempts and archives that one new attempt evicts.
	maxEvictionCount = 4
)

// attemptLog is the part of Core that has the migration attempts. A resident attempt has its
// own record, in etcd and in memory. No decision needs more of an archived one than its id.
type attemptLog struct {
	// attempts has the resident attempts by id.
	attempts map[uint64]*attempt
	// Both are keyed by sequence.
	residentAttempts, openAttempts btree.Map[uint64, *attempt]
	archives                       archive.Index
	lastSequence                   uint64
}

// loadAttempts follows the loading of VMs.
func (c *Core) loadAttempts(records []record.Record) error {
	c.attempts = map[uint64]*attempt{}
	for _, value := range record.Select[*record.Archive](records) {
		c.archives.Add(value)
		c.lastSequence = max(c.lastSequence, value.LastSequence)
	}
	for _, value := range record.Select[*record.Attempt](records) {
		v := c.vms[value.Migration.VmId]
		if !isFinal(value.Migration.State) && v == nil {
			return fmt.Errorf("%w: open attempt %016x names VM %q, which has no record", ErrInconsistent, value.Migration.Id, value.Migration.VmName)
		}
		if !isFinal(value.Migration.State) {
			alignArrival(v.Vm, value)
		}
		c.addAttempt(value)
	}
	return nil
}

// hasRetries reports whether the request that started an attempt may still start others.
func (c *Core) hasRetries(a *attempt) bool {
	v := c.vms[a.VmId]
	return v != nil && v.Move != nil && v.Move.RequestId == a.RequestId
}

// canArchive is false for an attempt without a result, which its source can still
// complete or reopen, and for one through which an operator can cancel retries.
func (c *Core) canArchive(a *attempt) bool {
	return isFinal(a.State) && a.Result != nil && !c.hasRetries(a) && !c.isAwaitingDiskImpact(a)
}

// archiveAttempts replaces the oldest resident attempts with an archive, in the current group, if they fill one.
func (c *Core) archiveAttempts() {
	archiveSize := cmp.Or(c.config.ArchiveSize, defaultArchiveSize)
	if c.lastSequence%uint64(max(archiveSize/archiveChecksPerSize, 1)) != 0 {
		return
	}
	var migrations []*apiv1.Migration
	totalBytes, isFull := 0, false
	c.residentAttempts.Scan(func(sequence uint64, a *attempt) bool {
		if c.lastSequence-sequence < uint64(residentSizeFactor*archiveSize) {
			return false
		}
		if c.canArchive(a) {
			if totalBytes += proto.Size(a.Migration); totalBytes <= maxArchiveBytes || len(migrations) == 0 {
				migrations = append(migrations, a.Migration)
			}
			isFull = len(migrations) == archiveSize || totalBytes > maxArchiveBytes
		}
		return !isFull
	})
	if !isFull {
		return
	}
	index, content := record.NewArchive(migrations)
	c.archives.Add(index)
	c.writes.Create(index)
	c.writes.Create(content)
	for _, migration := range migrations {
		c.deleteResidentAttempt(migration.Sequence)
	}
}

func (c *Core) deleteResidentAttempt(sequence uint64) {
	a, _ := c.residentAttempts.Delete(sequence)
	delete(c.attempts, a.Id)
	c.writes.Delete(a.stored)
}

// evictAttempts deletes the oldest final attempts beyond Config.MigrationHistory.
// An archive stays until that many remain without it.
func (c *Core) evictAttempts() {
	for range maxEvictionCount {
		excessCount := c.archives.GetAttemptCount() + c.residentAttempts.Len() - c.openAttempts.Len() - c.config.MigrationHistory
		if excessCount <= 0 {
			return
		}
		oldestArchive := c.archives.GetOldest()
		var oldest *attempt
		c.residentAttempts.Scan(func(sequence uint64, a *attempt) bool {
			if oldestArchive != nil && sequence > oldestArchive.FirstSequence {
				return false
			}
			if isFinal(a.State) {
				oldest = a
			}
			return oldest == nil
		})
		switch {
		case oldest != nil:
			c.deleteResidentAttempt(oldest.Sequence)
		case oldestArchive != nil && len(oldestArchive.AttemptIds) <= excessCount:
			c.archives.Remove(oldestArchive)
			c.writes.Delete(oldestArchive)
			c.writes.Delete(&record.ArchiveContent{LastSequence: oldestArchive.LastSequence})
		default:
			return
		}
	}
}

// diskImpactTimeout is how long a final attempt stays resident for its apiv1.DiskImpact.
const diskImpactTimeout = 30 * time.Second

// applyDiskImpact keeps the first report of an attempt's impact, which usually follows the attempt's end.
func (c *Core) applyDiskImpact(v *vm, h *host, report *nodepb.CopyReport) {
	impact := report.DiskImpact
	a := c.attempts[impact.GetAttemptId()]
	if a == nil || a.DiskImpact != nil || a.VmId != v.Spec.Id || h.Name != a.Source && h.Name != a.Destination {
		return
	}
	impact = proto.CloneOf(impact)
	impact.AttemptId, a.edit().Migration.DiskImpact = 0, impact
	if c.config.OnDiskImpact != nil {
		c.config.OnDiskImpact(a.DiskImpact)
	}
	c.scheduler.CheckDiskDelay(&a.schedule)
}

func (c *Core) isAwaitingDiskImpact(a *attempt) bool {
	return a.DiskImpact == nil && a.Result.GetMetrics().GetIsDiskImpactMeasured() && c.clock.Now().Sub(time.Unix(0, a.EndUnixNs)) < diskImpactTimeout
}
