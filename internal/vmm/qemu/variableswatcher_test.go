package qemu

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/virtualtime"
)

// runWithWatcher gives test a function that writes a counter to the flash, and one that returns the last reported counter.
func runWithWatcher(t *testing.T, test func(t *testing.T, writeCounter func(uint64), getReported func() uint64)) {
	path := filepath.Join(t.TempDir(), variablesFileName)
	require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte{0xff}, 2*pageBytes), 0o600))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	virtualtime.RunTest(t, func(t *testing.T) {
		var reported []byte
		w := &variablesWatcher{file: file, report: func(compressed []byte) { reported = compressed }}
		go w.pollFile()
		defer time.Sleep(time.Hour) // pollFile ends at its next poll.
		defer w.Close()
		writeCounter := func(counter uint64) {
			synctest.Wait()
			_, err := file.WriteAt(binary.LittleEndian.AppendUint64(nil, counter), 0)
			require.NoError(t, err)
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
		}
		test(t, writeCounter, func() uint64 {
			synctest.Wait()
			require.NotEmpty(t, reported)
			contents, err := loadVariables(path, reported)
			require.NoError(t, err)
			return binary.LittleEndian.Uint64(contents)
		})
	})
}

func TestVariablesOfAFrequentWriterAreReported(t *testing.T) {
	runWithWatcher(t, func(t *testing.T, writeCounter func(uint64), getReported func() uint64) {
		for counter := range uint64(500) {
			writeCounter(counter)
			time.Sleep(20 * time.Millisecond)
		}
		require.InDelta(t, 500, getReported(), 25)
	})
}

func TestEveryChangeOfSmallVariablesIsReportedWithinASecond(t *testing.T) {
	runWithWatcher(t, func(t *testing.T, writeCounter func(uint64), getReported func() uint64) {
		for counter := range uint64(40) {
			writeCounter(counter)
			time.Sleep(time.Second + 10*time.Duration(counter%2)*time.Second)
			require.Equal(t, counter, getReported())
		}
	})
}
