package backup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/controller/witness"
	"drainless/internal/rpc/nodepb"
)

// inventory is what decides whether one backup may replace another.
type inventory struct {
	// diskNames is keyed by id, and has an empty name for each tombstone.
	diskNames map[uint64]string
	// leadership is nil in a backup from a controller of an earlier release.
	leadership *record.Leadership
	// problem is the first RecordPage.Problem.
	problem string
}

func newInventory() *inventory { return &inventory{diskNames: map[uint64]string{}} }

// addPage ignores the records that it cannot decode, which only a later release has.
func (i *inventory) addPage(page *apiv1.RecordPage) error {
	i.problem = cmp.Or(i.problem, page.Problem)
	if len(page.Leadership) > 0 {
		i.leadership, _ = record.DecodeLeadership(page.Leadership)
	}
	for _, entry := range page.Records {
		switch value := decodeDiskOrTombstone(entry).(type) {
		case *record.Disk:
			i.diskNames[value.Id] = value.Name
		case *record.Tombstone:
			if _, hasRecord := i.diskNames[value.Id]; !hasRecord { // A withdrawn tombstone can be beside one.
				i.diskNames[value.Id] = ""
			}
		}
	}
	return nil
}

// decodeDiskOrTombstone returns nil for any other record.
func decodeDiskOrTombstone(entry *apiv1.ExportedRecord) (value record.Record) {
	if strings.HasPrefix(entry.Key, "disk/") || strings.HasPrefix(entry.Key, "tombstone/") {
		value, _ = record.Decode(entry.Key, entry.Value)
	}
	return value
}

// checkCoverage fails if the backup at path has a disk that i neither has nor knows as
// deleted, or writes that i lacks. The controllers have then lost records, or are those of another cluster.
func (i *inventory) checkCoverage(path string) error {
	previous := newInventory()
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		// Of a damaged backup, whatever is readable counts.
		info, statErr := file.Stat()
		if err := Read(file, previous.addPage); errors.Is(err, errUnknownFile) && (statErr != nil || info.Size() > 0) {
			return fmt.Errorf("%s is not replaced: %w. Name a new file, or pass --overwrite", path, err)
		}
	} else if !os.IsNotExist(err) {
		return err
	}
	missingCount, example := 0, ""
	for id, name := range previous.diskNames {
		if _, isKnown := i.diskNames[id]; !isKnown && name != "" {
			missingCount, example = missingCount+1, max(example, name)
		}
	}
	const remedy = "If they have lost their records, restore it; otherwise name a new file, or pass --overwrite"
	if missingCount > 0 {
		return fmt.Errorf("%s is not replaced: it has %d disks, such as %q, that the controllers neither have nor know as deleted. %s", path, missingCount, example, remedy)
	}
	if i.lacksWrites(previous.leadership) {
		current, recordsID := i.leadership.GetLineage(), previous.leadership.GetLineage().GetRecordsId()
		if current.GetParent() != nil && recordsID != current.RecordsId && recordsID != current.Parent.RecordsId {
			return fmt.Errorf("%s is not replaced: the last `cluster reconcile --confirm` did not start from its records, so the controllers cannot tell whether they have all its writes. %s", path, remedy)
		}
		return fmt.Errorf("%s is not replaced: it has writes that the controllers' records lack. %s", path, remedy)
	}
	if i.problem != "" {
		return fmt.Errorf("%s is not written without --overwrite: %s", path, i.problem)
	}
	return nil
}

// lacksWrites treats the backup with the leader key previous, which may be nil, like a node that has followed its records.
func (i *inventory) lacksWrites(previous *record.Leadership) bool {
	lineage := previous.GetLineage()
	position := &nodepb.LogPosition{LeaderTerm: previous.GetTerm(), RecordsId: lineage.GetRecordsId(), WriteCount: lineage.GetWriteCount()}
	current := i.leadership.GetLineage()
	// A confirmation gives up the writes that the records lack, so the backup may be their only copy.
	if current.GetParent() != nil && position.RecordsId != current.RecordsId {
		current = current.Parent
	}
	return !lineage.GetIsUnused() && witness.CheckPosition(current, position, time.Now()) != nil
}
