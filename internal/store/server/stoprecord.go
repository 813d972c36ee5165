package server

import (
	"os"
	"path/filepath"

	"drainless/internal/platform/atomicfile"
)

func (d *daemon) getStopRecordPath() string {
	return filepath.Join(d.config.DataDirectory, "stop-record")
}

// readStopRecord returns nil if there is none, as after a crash. An outdated one has no effect.
func (d *daemon) readStopRecord() []byte {
	record, _ := os.ReadFile(d.getStopRecordPath())
	return record
}

// saveStopRecord follows the engine's last commit.
func (d *daemon) saveStopRecord() {
	if err := atomicfile.ReplaceDurably(d.getStopRecordPath(), atomicfile.WriteBytes(d.replicas.BuildStopRecord())); err != nil {
		d.logger.Warn("cannot save the stop record, so the next start counts as one after a crash", "error", err)
	}
}
