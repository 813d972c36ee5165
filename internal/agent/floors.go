package agent

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/handoff"
)

const (
	// maxIdleRecordCount is the number of VMs that have left or ended whose whole records a host keeps.
	maxIdleRecordCount = 256
	compactionInterval = 10 * time.Second
	// floorSpareBytes is the space that the floor table keeps allocated beyond its end.
	floorSpareBytes = 64 << 10
)

// floorEntry is what must outlast any delayed message about a VM, and so lasts until the host reboots.
type floorEntry struct {
	VMID, Term uint64
	GrantFloor uint32
}

// floorTable is a file of little-endian floorEntry values, of which the last for
// a VM counts. A VM's record takes precedence over it.
type floorTable struct {
	path string

	mutex sync.Mutex
	// file stays open, so that an entry needs no new descriptor. It is nil until an open has succeeded.
	file      *os.File
	entries   map[uint64]floorEntry
	sizeBytes int64
}

func loadFloorTable(path string) (*floorTable, error) {
	t := &floorTable{path: path, entries: map[uint64]floorEntry{}}
	contents, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for {
		var entry floorEntry
		entryBytes, err := binary.Decode(contents[t.sizeBytes:], binary.LittleEndian, &entry)
		if err != nil {
			_ = t.reserveSpace() // addRecord tries again.
			return t, nil        // The next entry overwrites any incomplete one.
		}
		t.entries[entry.VMID] = entry
		t.sizeBytes += int64(entryBytes)
	}
}

// findRecord returns nil for a VM without an entry.
func (t *floorTable) findRecord(vmID uint64) *handoff.Record {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, exists := t.entries[vmID]
	if !exists {
		return nil
	}
	return &handoff.Record{FormatVersion: handoff.RecordFormatVersion, VmId: vmID, Term: entry.Term, GrantFloor: entry.GrantFloor}
}

// reserveSpace opens the file and, if the file system has room, allocates floorSpareBytes.
func (t *floorTable) reserveSpace() (err error) {
	if t.file == nil {
		if t.file, err = os.OpenFile(t.path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	_ = unix.Fallocate(int(t.file.Fd()), unix.FALLOC_FL_KEEP_SIZE, t.sizeBytes, floorSpareBytes)
	return nil
}

func (t *floorTable) addRecord(record *handoff.Record) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.reserveSpace(); err != nil {
		return err
	}
	entry := floorEntry{VMID: record.VmId, Term: record.Term, GrantFloor: record.GrantFloor}
	if err := binary.Write(io.NewOffsetWriter(t.file, t.sizeBytes), binary.LittleEndian, entry); err != nil {
		return err
	}
	t.entries[entry.VMID] = entry
	t.sizeBytes += int64(binary.Size(entry))
	return nil
}

func (a *agent) runCompaction(ctx context.Context) {
	for ticks := time.Tick(compactionInterval); ; {
		select {
		case <-ticks:
			if err := a.compactRecords(maxIdleRecordCount); err != nil {
				a.logger.Warn("could not compact the records of earlier VMs", "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// compactRecords replaces all idle records but the latest keptCount with entries of the floor table.
func (a *agent) compactRecords(keptCount int) (err error) {
	vms := a.listVMs()
	if len(vms) <= keptCount {
		return nil
	}
	a.priority.WaitForPauses()
	idleTimes := map[*vm]time.Time{}
	vms = slices.DeleteFunc(vms, func(v *vm) (isActive bool) {
		v.RunCallback(func() { idleTimes[v], isActive = v.records.idleTime, !v.records.isIdle() })
		return isActive
	})
	slices.SortFunc(vms, func(first, second *vm) int { return idleTimes[first].Compare(idleTimes[second]) })
	for _, v := range vms[:max(0, len(vms)-keptCount)] {
		if v.RunCallback(func() { err = v.compactRecord() }); err != nil {
			return err
		}
	}
	return nil
}

func (v *vm) compactRecord() error {
	if !v.records.isIdle() || v.endState != nil {
		return nil
	}
	if err := v.agent.floors.addRecord(v.records.record); err != nil {
		return err
	}
	v.discard()
	return errors.Join(os.RemoveAll(v.records.getSparePath()), os.Remove(v.records.path))
}

// SaveGrantFloor implements handoff.Environment.
func (v *vm) SaveGrantFloor(record *handoff.Record) error {
	if !v.records.exists() {
		return v.agent.floors.addRecord(record)
	}
	// The record's file would take precedence over the table.
	if v.endState != nil {
		return errors.New("the record has an end state that the controller has not acknowledged")
	}
	v.records.record = record
	return v.compactRecord()
}
