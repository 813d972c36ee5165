package engine

import "sync"

const (
	// windowPageCount pages take a disk about three times as long as one page.
	windowPageCount = 64
	// recoveryReadCount is the number of reads that recovery keeps pending.
	recoveryReadCount = 16
	// minCallsPerWorker keeps runInParallel from starting goroutines for a small log.
	minCallsPerWorker = 128
)

// readWindow is an aligned range of pages of a file.
type readWindow struct {
	file      *logFile
	firstPage uint32
	pages     []byte
	// err and pages are valid after pending.Wait.
	err     error
	pending sync.WaitGroup
}

func (w *readWindow) getEndPage() uint32 { return w.firstPage + uint32(len(w.pages)/pageBytes) }

func (w *readWindow) loadPages() { _, w.err = w.file.ReadAt(w.pages, int64(w.firstPage)*pageBytes) }

// readAhead serves ascending reads of a file from up to maxWindowCount consecutive
// windows, of which all but the first load in the background.
type readAhead struct {
	pagesPerFile   uint32
	maxWindowCount int
	windows, idle  []*readWindow
}

func (a *readAhead) readPages(file *logFile, data []byte, page uint32) error {
	for len(data) > 0 {
		w := a.advanceWindows(file, page)
		if w.pending.Wait(); w.err != nil {
			return w.err
		}
		data, page = data[copy(data, w.pages[(page-w.firstPage)*pageBytes:]):], w.getEndPage()
	}
	return nil
}

// advanceWindows returns the window of page.
func (a *readAhead) advanceWindows(file *logFile, page uint32) *readWindow {
	firstPage := page &^ (windowPageCount - 1)
	for len(a.windows) > 0 && (a.windows[0].file != file || a.windows[0].firstPage != firstPage) {
		a.dropWindow()
	}
	if len(a.windows) == 0 {
		a.addWindow(file, firstPage).loadPages()
	}
	for len(a.windows) < a.maxWindowCount && a.windows[len(a.windows)-1].getEndPage() < a.pagesPerFile {
		w := a.addWindow(file, a.windows[len(a.windows)-1].getEndPage())
		w.pending.Go(w.loadPages)
	}
	return a.windows[0]
}

func (a *readAhead) addWindow(file *logFile, firstPage uint32) *readWindow {
	if len(a.idle) == 0 {
		a.idle = append(a.idle, &readWindow{pages: allocateAligned(int(min(windowPageCount, a.pagesPerFile)) * pageBytes)})
	}
	w := popFront(&a.idle)
	w.file, w.firstPage, w.pages = file, firstPage, w.pages[:min(windowPageCount, a.pagesPerFile-firstPage)*pageBytes]
	a.windows = append(a.windows, w)
	return w
}

func (a *readAhead) dropWindow() {
	a.windows[0].pending.Wait()
	a.idle = append(a.idle, popFront(&a.windows))
}

// dropWindows waits for the pending reads.
func (a *readAhead) dropWindows() {
	for len(a.windows) > 0 {
		a.dropWindow()
	}
}

// runInParallel calls run for each index below count, for calls that wait for the disk.
func runInParallel(count int, run func(index int)) {
	workerCount := min(1+count/minCallsPerWorker, recoveryReadCount)
	runShare := func(worker int) {
		for index := worker * count / workerCount; index < (worker+1)*count/workerCount; index++ {
			run(index)
		}
	}
	var workers sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		workers.Go(func() { runShare(worker) })
	}
	runShare(0)
	workers.Wait()
}
