package backup

import (
	"fmt"
	"os"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

// inventory has the name of each disk of a backup by its id, and an empty one for each tombstone.
type inventory map[uint64]string

// addPage ignores the records that it cannot decode, which only a later release has.
func (i inventory) addPage(page *apiv1.RecordPage) error {
	for _, entry := range page.Records {
		switch value, _ := record.Decode(entry.Key, entry.Value); value := value.(type) {
		case *record.Disk:
			i[value.Id] = value.Name
		case *record.Tombstone:
			i[value.Id] = ""
		}
	}
	return nil
}

// checkCoverage fails if the backup at path has a disk that i neither has nor knows as
// deleted. The controllers have then lost records, or are those of another cluster.
func (i inventory) checkCoverage(path string) error {
	previous := inventory{}
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		_ = Read(file, previous.addPage) // Whatever is readable counts.
	} else if !os.IsNotExist(err) {
		return err
	}
	missingCount, example := 0, ""
	for id, name := range previous {
		if _, isKnown := i[id]; !isKnown && name != "" {
			missingCount, example = missingCount+1, max(example, name)
		}
	}
	if missingCount > 0 {
		return fmt.Errorf("%s is not replaced: it has %d disks, such as %q, that the controllers neither have nor know as deleted. "+
			"If they have lost their records, restore it; otherwise name a new file, or pass --overwrite", path, missingCount, example)
	}
	return nil
}
