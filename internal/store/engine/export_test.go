package engine

import "testing"

// GetStoredGiB returns the size of a largeLog.
func GetStoredGiB() uint64 { return *storedGiB }

// FillLargeLog adds the data of a largeLog to the segments of an existing log.
func FillLargeLog(t *testing.T, path string, keys []SegmentKey) {
	l := newLargeLog(openTestDirectory(t, path))
	l.keys = keys
	l.writeCheckpoint(t)
}

// WrapLargeLog returns the file system of a daemon whose log FillLargeLog has filled with sizeGiB.
func WrapLargeLog(directory FileSystem, sizeGiB uint64) FileSystem {
	*storedGiB = sizeGiB
	l := newLargeLog(directory.(*Directory))
	l.isSynced, l.isServed = true, true
	return l
}
