// Package atomicfile replaces files so that a reader sees the old contents or all of the new.
package atomicfile

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Replace calls write with a temporary file of mode 0600, and then renames that
// to path. A power loss can undo the replacement.
func Replace(path string, write func(*os.File) error) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	if err = write(file.File); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	return errors.Join(err, file.Cleanup())
}

// ReplaceDurably is Replace whose result also survives a power loss.
func ReplaceDurably(path string, write func(*os.File) error) error {
	if err := Replace(path, write); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
}

// TemporarySuffix follows the path in the name of the temporary file of ReplaceWithoutSync.
const TemporarySuffix = ".new"

// ReplaceWithoutSync survives only a crash of the process. Its temporary file has a fixed name, so that
// repeated crashes leave at most one behind. Calls for one path must not overlap.
func ReplaceWithoutSync(path string, contents []byte) error {
	if err := os.WriteFile(path+TemporarySuffix, contents, 0o600); err != nil {
		return err
	}
	return os.Rename(path+TemporarySuffix, path)
}

// WriteBytes returns the write function of a file whose contents are in memory.
func WriteBytes(contents []byte) func(*os.File) error {
	return func(file *os.File) error {
		_, err := file.Write(contents)
		return err
	}
}

// SyncPath calls fsync on a file or a directory.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
