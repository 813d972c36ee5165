package qemu

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopWithoutASyncStartsAtTheLastWriteBeforeIt(t *testing.T) {
	events := newMigrationEvents()
	events.reset()
	events.handleEvent("MIGRATION_PASS", []byte(`{"pass": 1}`), time.Unix(1, 0))
	events.addWriteSample(writeSample{writeTime: time.Unix(2, 0), sampleTime: time.Unix(3, 0)})
	events.addWriteSample(writeSample{writeTime: time.Unix(4, 0), sampleTime: time.Unix(7, 0)})
	// A file's time is coarse, so a write after STOP can have an earlier one.
	events.addWriteSample(writeSample{writeTime: time.Unix(8, 0), sampleTime: time.Unix(10, 0)})
	events.handleEvent("STOP", nil, time.Unix(9, 0))
	require.Equal(t, time.Unix(4, 0), events.getStopStartTime())
}
