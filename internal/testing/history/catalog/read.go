package catalog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"drainless/internal/testing/history"
)

// ErrStop is returned by a visitor to end the reading of a file without an error.
var ErrStop = errors.New("stop reading")

// ReadGuestFile calls visit for each record of a guest file. Errors name path.
func ReadGuestFile(path string, visit func(*history.GuestHeader, *history.GuestRecord) error) error {
	return readFile(path, func(file io.ReaderAt) error {
		reader, err := history.NewGuestReader(file)
		for err == nil {
			var record *history.GuestRecord
			if record, err = reader.ReadRecord(); err == nil {
				err = visit(&reader.Header, record)
			}
		}
		return err
	})
}

// ReadReplicaFile calls visit for each record of a replica file. Errors name path.
func ReadReplicaFile(path string, visit func(*history.ReplicaHeader, *history.ReplicaRecord) error) error {
	return readFile(path, func(file io.ReaderAt) error {
		reader, err := history.NewReplicaReader(file)
		for err == nil {
			var record *history.ReplicaRecord
			if record, err = reader.ReadRecord(); err == nil {
				err = visit(&reader.Header, record)
			}
		}
		return err
	})
}

// readFile opens path for read, whose results io.EOF, ErrStop and
// history.ErrEmpty are not errors.
func readFile(path string, read func(io.ReaderAt) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	err = read(file)
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, ErrStop) || errors.Is(err, history.ErrEmpty) {
		return nil
	}
	return fmt.Errorf("%s: %w", path, err)
}

// GetWorkerCount returns the bound on the workerIndex of RunParallel.
func GetWorkerCount() int { return workerCount }

var workerCount = runtime.GOMAXPROCS(0)

// RunParallel calls run for each index below taskCount. Calls with the same
// workerIndex do not overlap.
func RunParallel(taskCount int, run func(workerIndex, index int)) {
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for workerIndex := range min(taskCount, workerCount) {
		workers.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < taskCount; index = int(nextIndex.Add(1)) - 1 {
				run(workerIndex, index)
			}
		})
	}
	workers.Wait()
}
