// Package logqueue keeps a log whose reader is slow, stopped or gone from blocking
// or ending a daemon.
package logqueue

import (
	"io"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	maxQueuedLineCount = 16384
	maxQueuedBytes     = 4 << 20
	flushTimeout       = time.Second
)

// Writer passes each Write, which is one line, to its output on another goroutine.
// It drops the lines that do not fit into its queue, or that the output refuses.
type Writer struct {
	lines chan []byte
	// queuedBytes includes the line that is being written.
	queuedBytes  atomic.Int64
	droppedCount atomic.Uint64
}

// New returns a Writer for the rest of the process, which from then on survives SIGPIPE.
// Once output has caught up after a loss, reportLoss may write a line to it.
func New(output io.Writer, reportLoss func(lineCount uint64)) *Writer {
	// Child processes would inherit the effect of signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	w := &Writer{lines: make(chan []byte, maxQueuedLineCount)}
	go func() {
		var reportedCount uint64
		for line := range w.lines {
			if _, err := output.Write(line); err != nil {
				w.droppedCount.Add(1)
			} else if droppedCount := w.droppedCount.Load(); droppedCount > reportedCount && len(w.lines) == 0 {
				reportLoss(droppedCount - reportedCount)
				reportedCount = droppedCount
			}
			w.queuedBytes.Add(-int64(len(line)))
		}
	}()
	return w
}

// Write never blocks and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	if w.queuedBytes.Add(int64(len(line))) <= maxQueuedBytes {
		select {
		case w.lines <- slices.Clone(line):
			return len(line), nil
		default:
		}
	}
	w.queuedBytes.Add(-int64(len(line)))
	w.droppedCount.Add(1)
	return len(line), nil
}

// GetDroppedCount returns the number of lines that never reached the output.
func (w *Writer) GetDroppedCount() uint64 { return w.droppedCount.Load() }

// Flush waits until the queue is empty, for at most a second.
func (w *Writer) Flush() {
	for deadline := time.Now().Add(flushTimeout); w.queuedBytes.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}
