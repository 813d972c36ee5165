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
	return replaceFiles([]string{path}, func(files []*os.File) error { return write(files[0]) })
}

// ReplaceFilesDurably is ReplaceDurably for files of one directory that belong together. All are
// complete and synced before the first rename, so only a crash between the renames separates them.
func ReplaceFilesDurably(paths []string, write func([]*os.File) error) error {
	if err := replaceFiles(paths, write); err != nil {
		return err
	}
	return SyncPath(getDirectory(paths[0]))
}

// getDirectory is filepath.Dir without its removal of "..", which may follow a symbolic link.
func getDirectory(path string) string {
	directory, _ := filepath.Split(path)
	return directory + "."
}

func replaceFiles(paths []string, write func([]*os.File) error) error {
	var pendingFiles []*renameio.PendingFile
	var files []*os.File
	for _, path := range paths {
		directory, err := filepath.EvalSymlinks(getDirectory(path))
		if err != nil {
			return err
		}
		pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory))
		if err != nil {
			return err
		}
		defer pending.Cleanup() //nolint:errcheck // It removes only the temporary file of a failed call.
		pendingFiles, files = append(pendingFiles, pending), append(files, pending.File)
	}
	if err := write(files); err != nil {
		return err
	}
	// The first file is synced by its own replacement.
	for _, file := range files[1:] {
		if err := file.Sync(); err != nil {
			return err
		}
	}
	for _, pending := range pendingFiles {
		if err := pending.CloseAtomicallyReplace(); err != nil {
			return err
		}
	}
	return nil
}

// ReplaceDurably is Replace whose result also survives a power loss.
func ReplaceDurably(path string, write func(*os.File) error) error {
	if err := Replace(path, write); err != nil {
		return err
	}
	return SyncPath(getDirectory(path))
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
