package qemu

import (
	"bytes"
	"compress/zlib"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
)

const (
	variablesPollInterval = 250 * time.Millisecond
	// settledPollCount polls read the file after each change of its modification time. That time
	// is coarse, and is set at the start of a write.
	settledPollCount = 8
	// These bound the bytes that a running guest can make the controller write to etcd.
	variablesBytesPerSecond = apiv1.MaxUEFIVariablesBytes / 30
	variablesBurstBytes     = 10 * apiv1.MaxUEFIVariablesBytes
	// maxSnapshotReadCount bounds the reads of one poll while the guest writes.
	maxSnapshotReadCount = 50
)

var errVariablesChanging = errors.New("the UEFI variables have changed during every read")

// variablesWatcher reports the changes of the UEFI variables of a guest that has no disk for
// them, because it was booted while the cluster had a node of release e5a5bb6.
type variablesWatcher struct {
	file   *os.File
	report func(compressed []byte)

	mutex sync.Mutex
	// reportedHash is that of the flash contents in the last report.
	reportedHash [sha256.Size]byte
}

func (i *instance) startWatchingVariables(config vmm.Config) error {
	i.variablesPath = getVariablesPath(config)
	if !config.Spec.GetQemu().HasUEFI() || config.Flash != nil || config.OnUEFIVariables == nil {
		return nil
	}
	file, err := openVariablesFile(i.variablesPath)
	if err != nil {
		return err
	}
	i.variables = &variablesWatcher{file: file, report: config.OnUEFIVariables}
	go i.variables.pollFile()
	return nil
}

// pollFile runs until Close.
func (w *variablesWatcher) pollFile() {
	limiter := rate.NewLimiter(variablesBytesPerSecond, variablesBurstBytes)
	var modificationTime time.Time
	for readCount := 0; ; time.Sleep(variablesPollInterval) {
		info, err := w.file.Stat()
		if err != nil {
			return
		}
		if !info.ModTime().Equal(modificationTime) {
			modificationTime, readCount = info.ModTime(), 0
		} else if readCount == settledPollCount {
			continue
		}
		// After an error the next poll tries again.
		if reportedBytes, err := w.reportChange(); err == nil {
			readCount++
			time.Sleep(limiter.ReserveN(time.Now(), min(reportedBytes, apiv1.MaxUEFIVariablesBytes)).Delay())
		}
	}
}

// readSnapshot returns what the flash had at one time. The firmware recovers from any such
// state, as after a power loss, so it need not lie between two writes of variables.
func (w *variablesWatcher) readSnapshot() ([]byte, error) {
	info, err := w.file.Stat()
	if err != nil {
		return nil, err
	}
	sizeBytes := min(info.Size(), maxFirmwareBytes)
	previous, contents := make([]byte, sizeBytes), make([]byte, sizeBytes)
	for readCount := range maxSnapshotReadCount {
		if _, err := io.ReadFull(io.NewSectionReader(w.file, 0, sizeBytes), contents); err != nil {
			return nil, err
		}
		if readCount > 0 && bytes.Equal(previous, contents) {
			return contents, nil
		}
		previous, contents = contents, previous
	}
	return nil, errVariablesChanging
}

func (w *variablesWatcher) reportChange() (reportedBytes int, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	contents, err := w.readSnapshot()
	if err != nil {
		return 0, err
	}
	hash := sha256.Sum256(contents)
	if hash == w.reportedHash || len(bytes.TrimLeft(contents, "\x00")) == 0 {
		return 0, nil
	}
	var compressed bytes.Buffer
	writer := zlib.NewWriter(&compressed)
	_, _ = writer.Write(contents) // A bytes.Buffer cannot fail.
	_ = writer.Close()
	w.reportedHash = hash
	w.report(compressed.Bytes())
	return compressed.Len(), nil
}

// Close reports the last change. It may be called on nil.
func (w *variablesWatcher) Close() error {
	if w == nil {
		return nil
	}
	_, err := w.reportChange()
	return errors.Join(err, w.file.Close())
}
