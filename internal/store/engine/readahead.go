package engine

const (
	// readAheadPageCount pages take a disk about three times as long as one page.
	readAheadPageCount = 64
	// smallBatchPageCount is the mean batch size up to which reading ahead pays.
	smallBatchPageCount = 16
)

// replayReader reads the headers and records of the log. Where batches are small
// it reads ahead, data pages included, instead of waiting for the disk per batch.
type replayReader struct {
	file      *logFile
	firstPage uint32
	pages     []byte
	// meanBatchBytes is a moving average over the latest batches.
	meanBatchBytes int
	// spareRecords is the buffer of a commit that has been applied. Without reuse,
	// garbage would double the heap while the index is loaded.
	spareRecords []byte
}

func (r *replayReader) recordBatchSize(pageCount int) {
	r.meanBatchBytes += (pageCount*pageBytes - r.meanBatchBytes) / 4
}

// readPages returns pages that are valid until the next call. All pages of file
// count as durable during replay.
func (r *replayReader) readPages(file *logFile, firstPage uint32, pageCount int) ([]byte, error) {
	start, sizeBytes := (int(firstPage)-int(r.firstPage))*pageBytes, pageCount*pageBytes
	if file == r.file && start >= 0 && start+sizeBytes <= len(r.pages) {
		return r.pages[start:][:sizeBytes], nil
	}
	aheadCount := min(readAheadPageCount, int(file.durablePageCount-firstPage))
	// An unreadable data page must not fail the replay.
	if r.meanBatchBytes > smallBatchPageCount*pageBytes || aheadCount <= pageCount || r.loadPages(file, firstPage, aheadCount) != nil {
		if err := r.loadPages(file, firstPage, pageCount); err != nil {
			return nil, err
		}
	}
	return r.pages[:sizeBytes], nil
}

func (r *replayReader) loadPages(file *logFile, firstPage uint32, pageCount int) error {
	if cap(r.pages) < pageCount*pageBytes {
		r.pages = allocateAligned(pageCount * pageBytes)
	}
	r.file, r.firstPage, r.pages = file, firstPage, r.pages[:pageCount*pageBytes]
	_, err := file.ReadAt(r.pages, int64(firstPage)*pageBytes)
	return err
}
