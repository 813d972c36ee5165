package engine

import (
	"maps"

	"drainless/internal/platform/testhook"
)

// The length of the log between the starts of two checkpoints is checkpointInterval times the
// size of one, and at most largeCheckpointInterval times that plus checkpointIntervalBytes.
// It trades write amplification against restart time and against dead space, since
// compaction leaves the files after the start alone.
const (
	checkpointInterval      = 16
	largeCheckpointInterval = 3
	checkpointIntervalBytes = 192 << 20
	// checkpointGraceBytes is how much more than the size of its images the log may grow by other
	// records, before a running checkpoint takes precedence over the rest of maintenance.
	checkpointGraceBytes = 128 << 20
)

// checkpointProgress is the state of a checkpoint: a series of image records
// that are interleaved with ordinary mutations. An image replaces the state of
// its segment or chunk, so replay from the first commit of a complete checkpoint
// gives the exact index, whatever it computed before it reached the image.
type checkpointProgress struct {
	isRunning   bool
	start       address
	startCommit uint64
	// remaining has the segments to be written. The segment image of the first is
	// written if hasSegmentImage, and so are its chunks before nextChunk.
	remaining       []*segment
	hasSegmentImage bool
	nextChunk       uint64
	// endCommit has the latest image.
	endCommit  uint64
	imageBytes int

	// startPageCount and startPosition are the log's counters at the latest start.
	startPageCount uint64
	startPosition  Position
	// endPageCount is the log's counter at the latest completion.
	endPageCount uint64
	// isRequested asks for a checkpoint ahead of the interval.
	isRequested bool
}

// isInTail reports whether replay would read the file.
func (e *Engine) isInTail(file *logFile) bool { return file.lastCommit >= e.superblock.startCommit }

func (e *Engine) hasUnprotectedCommit() bool { return e.unprotectedCommit >= e.superblock.startCommit }

func (e *Engine) isCheckpointDue() bool {
	if e.hasUnprotectedCommit() {
		return true
	}
	// Without this condition, checkpoints and compaction could trigger each other forever.
	// The scrub and maintenance add commits without a mutation, so the position is not enough.
	if e.appliedPosition == e.checkpoint.startPosition && e.log.writtenPageCount-e.checkpoint.endPageCount < uint64(e.files.pagesPerFile/2) {
		return false
	}
	sizeBytes := e.index.getCheckpointBytes()
	intervalBytes := min(checkpointInterval*sizeBytes, largeCheckpointInterval*sizeBytes+checkpointIntervalBytes)
	intervalPages := max(uint64(e.files.pagesPerFile), uint64(intervalBytes/pageBytes))
	return e.checkpoint.isRequested || e.log.writtenPageCount-e.checkpoint.startPageCount >= intervalPages
}

// getCheckpointDelay returns the used fraction of checkpointGraceBytes.
func (e *Engine) getCheckpointDelay() float64 {
	if !e.checkpoint.isRunning {
		return 0
	}
	return float64(int(e.log.writtenPageCount-e.checkpoint.startPageCount)*pageBytes-2*e.checkpoint.imageBytes) / checkpointGraceBytes
}

func (e *Engine) advanceCheckpoint() (bool, error) {
	progress := &e.checkpoint
	switch {
	case !progress.isRunning:
		if !e.isCheckpointDue() {
			return false, nil
		}
		if err := e.startCheckpoint(); err != nil {
			return false, err
		}
		return true, e.appendImages()
	case len(progress.remaining) > 0:
		if !e.hasCommitBudget() {
			return false, nil
		}
		err := e.appendImages()
		return err == nil, err
	case e.log.durableCommit < progress.endCommit:
		return false, nil
	}
	// The files before the start are reused, so neither copy may refer to them.
	err := e.updateSuperblock(superblockCopyCount, func(next *superblock) {
		next.start, next.startCommit = progress.start, progress.startCommit
		next.hasLostCommits = false
		next.confirmedCommit = max(next.confirmedCommit, e.log.durableCommit)
	})
	if err != nil {
		return false, err
	}
	testhook.MarkBranch("engine.checkpoint")
	progress.isRunning, progress.remaining, progress.endPageCount = false, nil, e.log.writtenPageCount
	e.checkpointCount++
	return true, nil
}

func (e *Engine) startCheckpoint() error {
	e.record = appendBlob(append(e.record[:0], byte(recordCheckpointStart)), e.index.pagedSlots)
	e.record = e.index.appendLayerTables(appendScrubCursorRecord(e.record, e.index.scrubCursor))
	if err := e.appendImage(appendNodeRecord(e.record, e.index.incarnation, e.index.bootCount, e.index.nodeMetadata)); err != nil {
		return err
	}
	e.checkpoint = checkpointProgress{
		isRunning:      true,
		start:          e.log.open[0].getAddress(),
		startCommit:    e.log.commit,
		endCommit:      e.log.commit,
		startPageCount: e.log.writtenPageCount,
		startPosition:  e.appliedPosition,
	}
	for _, s := range e.index.handles {
		if s != nil {
			e.checkpoint.remaining = append(e.checkpoint.remaining, s)
		}
	}
	moveLayersLast(e.checkpoint.remaining)
	return nil
}

// replayedCheckpoint is what recovery has read of the latest checkpoint.
type replayedCheckpoint struct {
	// start and startPageCount are set after the commit that begins it.
	start          logCursor
	startPageCount uint64
	// imaged has the segments with an image. All but current have every chunk image.
	imaged    map[*segment]bool
	current   *segment
	nextChunk uint64
	// incomplete has the segments that existed at the start and lack an image of a chunk, or their own.
	incomplete map[*segment]bool
}

// updateCompleteStart takes the start of the replayed checkpoint, if that is complete.
func (x *index) updateCompleteStart() {
	if r := x.replayed; r != nil {
		if maps.DeleteFunc(r.incomplete, func(s *segment, _ bool) bool { return s.isDeleted }); len(r.incomplete) == 0 {
			x.completeStart = r.start
		}
	}
}

func (x *index) startReplayedCheckpoint() {
	x.updateCompleteStart()
	x.replayed = &replayedCheckpoint{imaged: map[*segment]bool{}, incomplete: map[*segment]bool{}}
	for _, s := range x.segments {
		x.replayed.incomplete[s] = true
	}
}

func (r *replayedCheckpoint) recordImage(s *segment, nextChunk uint64) {
	if r == nil {
		return
	}
	r.imaged[s], r.current, r.nextChunk = true, s, nextChunk
	if s.findNextChunk(nextChunk) == nil {
		delete(r.incomplete, s)
	}
}

// hasImage reports whether the checkpoint has the settled or the unsettled versions of a block.
func (r *replayedCheckpoint) hasImage(s *segment, block uint64, isSettled bool) bool {
	return r != nil && r.imaged[s] && (!isSettled || s != r.current || block/ChunkBlocks < r.nextChunk)
}

// resumeCheckpoint continues a checkpoint that a crash interrupted. A full disk
// has room for only one, so it could never finish a second that starts over.
func (e *Engine) resumeCheckpoint() {
	replayed := e.index.replayed
	e.index.replayed = nil
	if replayed == nil || replayed.start.commit == e.superblock.startCommit {
		return
	}
	testhook.MarkBranch("engine.checkpoint-resumed")
	progress := checkpointProgress{
		isRunning: true, start: replayed.start.address, startCommit: replayed.start.commit, startPageCount: replayed.startPageCount,
	}
	if s := replayed.current; s != nil {
		if s.findNextChunk(replayed.nextChunk) != nil {
			progress.remaining, progress.hasSegmentImage, progress.nextChunk = []*segment{s}, true, replayed.nextChunk
		}
	}
	for _, s := range e.index.handles {
		if s != nil && !replayed.imaged[s] {
			progress.remaining = append(progress.remaining, s)
		}
	}
	moveLayersLast(progress.remaining[encodeBool(progress.hasSegmentImage):])
	e.checkpoint = progress
}

// appendImages appends the next stepBytes of the running checkpoint.
func (e *Engine) appendImages() error {
	progress := &e.checkpoint
	for limit := e.maintenanceBytes + stepBytes; len(progress.remaining) > 0 && e.maintenanceBytes < limit; {
		s := progress.remaining[0]
		c := s.findNextChunk(progress.nextChunk)
		switch {
		case s.isDeleted || progress.hasSegmentImage && c == nil:
			progress.remaining, progress.hasSegmentImage, progress.nextChunk = progress.remaining[1:], false, 0
			// A deletion replaces the images, so it must be durable too.
			progress.endCommit = e.log.getLatestCommit()
		case !progress.hasSegmentImage:
			if err := e.appendImage(e.index.appendSegmentImage(e.record[:0], s)); err != nil {
				return err
			}
			progress.hasSegmentImage = true
		default:
			if err := e.appendImage(appendChunkRecord(e.record[:0], recordChunkImage, s.key, c)); err != nil {
				return err
			}
			progress.nextChunk = c.getEnd()
		}
	}
	return nil
}

func (e *Engine) appendImage(records []byte) error {
	if err := e.reserveSpace(0, len(records), 0); err != nil {
		return err
	}
	e.appendMaintenanceRecords(records)
	e.checkpoint.imageBytes += len(records)
	return nil
}
