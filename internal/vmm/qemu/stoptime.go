package qemu

import (
	"os"
	"path/filepath"
	"slices"
	"time"
)

// maxWriteSampleCount exceeds the reads between a STOP event and its arrival. If it does not, the pause starts earlier.
const maxWriteSampleCount = 16

// writeSample has the time of QEMU's last write to the stream, as of sampleTime.
type writeSample struct{ sampleTime, writeTime time.Time }

// sampleWriteTime follows each read. Until QEMU has measured its bandwidth, it stops the guest
// after the first round without a sync, and then takes long to stop many queues before STOP.
func (o *outgoing) sampleWriteTime() {
	if _, pass, _ := o.instance.migration.getState(); pass <= 1 && o.pageCopy.Load() == nil {
		if info, err := o.stream.Load().Stat(); err == nil {
			o.instance.migration.addWriteSample(writeSample{sampleTime: time.Now(), writeTime: info.ModTime()})
		}
	}
}

// recordUnblockTime replaces sampleWriteTime with multifd, whose sockets have no time of modification.
// It also sets that of the unused FIFO, for GetSelfPauseTime.
func (o *outgoing) recordUnblockTime() error {
	now := time.Now()
	o.instance.migration.addWriteSample(writeSample{sampleTime: now, writeTime: now})
	return os.Chtimes(filepath.Join(o.instance.directory, streamFileName), now, now)
}

func (e *migrationEvents) addWriteSample(sample writeSample) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.writeSamples = append(e.writeSamples[max(0, len(e.writeSamples)+1-maxWriteSampleCount):], sample)
}

// findLastWriteTime returns the latest known activity of QEMU's migration before the STOP event of
// stopTime, which precedes the stop of the vCPUs. It must be called with the mutex held.
func (e *migrationEvents) findLastWriteTime(stopTime time.Time) time.Time {
	for _, sample := range slices.Backward(e.writeSamples) {
		if sample.sampleTime.Before(stopTime) && sample.writeTime.After(e.setupSyncTime) {
			return sample.writeTime
		}
	}
	return e.setupSyncTime
}
