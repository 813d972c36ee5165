package check

import (
	"fmt"
	"math"
	"time"

	"drainless/internal/testing/history"
	"drainless/internal/testing/history/catalog"
)

// Snapshot is what a snapshot was found to contain.
type Snapshot struct {
	Name string
	// Start and End enclose its command, on the clock of the guests' records.
	Start, End time.Duration
	// Blocks has the stamp of every block, by disk id.
	Blocks map[uint64][]history.Stamp
}

// recordedWrite has a completionTime of math.MaxInt64 unless it has succeeded.
type recordedWrite struct {
	id                             history.RequestID
	submissionTime, completionTime time.Duration
}

type diskBlock struct{ diskID, block uint64 }

// FindSnapshotViolations returns a violation for each snapshot that is not the state of its disks at one instant between
// its Start and End. The history in directory must have all writes to those disks, from one VM each and one clock.
func FindSnapshotViolations(directory string, snapshots []Snapshot) (violations []string, err error) {
	files, err := catalog.Load(directory)
	if err != nil {
		return nil, err
	}
	writes := map[diskBlock][]*recordedWrite{}
	for _, vm := range files.VMs {
		for _, boot := range vm.Boots {
			if err := collectWrites(boot, writes); err != nil {
				return nil, err
			}
		}
	}
	for _, snapshot := range snapshots {
		if violation := checkSnapshot(snapshot, writes); violation != "" {
			violations = append(violations, fmt.Sprintf("snapshot %s %s", snapshot.Name, violation))
		}
	}
	return violations, nil
}

func collectWrites(boot catalog.Boot, writes map[diskBlock][]*recordedWrite) error {
	pending := map[history.RequestID]*recordedWrite{}
	visit := func(header *history.GuestHeader, record *history.GuestRecord) error {
		switch submission := record.Submission; {
		case record.Kind == history.KindSubmission && submission.Operation == history.OperationWrite:
			pending[submission.ID] = &recordedWrite{submission.ID, record.Time, math.MaxInt64}
			for index := range uint64(submission.BlockCount) {
				key := diskBlock{header.Disks[submission.DiskIndex].ID, submission.FirstBlock + index}
				writes[key] = append(writes[key], pending[submission.ID])
			}
		case record.Kind == history.KindCompletion && record.Completion.Status == history.StatusOK && pending[record.Completion.ID] != nil:
			pending[record.Completion.ID].completionTime = record.Time
			delete(pending, record.Completion.ID)
		}
		return nil
	}
	for _, incarnation := range boot {
		if err := catalog.ReadGuestFile(incarnation.Path, visit); err != nil {
			return err
		}
	}
	return nil
}

// checkSnapshot bounds the instant: it follows the submission of each write that the snapshot
// has, and precedes the completion of each write that certainly overwrites one of those.
func checkSnapshot(snapshot Snapshot, writes map[diskBlock][]*recordedWrite) (violation string) {
	earliest, earliestEvent := snapshot.Start, "the start of its command"
	latest, latestEvent := snapshot.End, "the end of its command"
	for diskID, stamps := range snapshot.Blocks {
		for block, stamp := range stamps {
			candidates := writes[diskBlock{diskID, uint64(block)}]
			found := findWrite(candidates, stamp)
			if found == nil {
				return fmt.Sprintf("has data in block %d of disk %016x that no write has stored there: %+v", block, diskID, stamp)
			}
			if found.submissionTime > earliest {
				earliest, earliestEvent = found.submissionTime, fmt.Sprintf("the submission of write %s, which it has in block %d of disk %016x", found.id, block, diskID)
			}
			for _, other := range candidates {
				if other.submissionTime > found.completionTime && other.completionTime < latest {
					latest, latestEvent = other.completionTime, fmt.Sprintf("the completion of write %s, which it lacks in block %d of disk %016x", other.id, block, diskID)
				}
			}
		}
	}
	if latest < earliest {
		return fmt.Sprintf("is of no instant: %s, precedes %s, by %s", latestEvent, earliestEvent, earliest-latest)
	}
	return ""
}

func findWrite(candidates []*recordedWrite, stamp history.Stamp) *recordedWrite {
	if stamp.Kind == history.StampZero {
		return &recordedWrite{submissionTime: math.MinInt64, completionTime: math.MinInt64}
	}
	for _, write := range candidates {
		if stamp.Kind == history.StampValid && write.id == stamp.WriteID {
			return write
		}
	}
	return nil
}
