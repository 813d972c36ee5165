// Package atomicfile replaces files so that a reader sees the old contents or all of the new.
package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Replace calls write with a temporary file of mode 0600, and then renames that
// to path. A power loss can undo the replacement.
func Replace(path string, write func(*os.File) error) error {
	return replaceFiles([]string{path}, func(files []*os.File) error { return write(files[0]) })
}

// ReplaceFilesDurably is ReplaceDurably for files of one directory that belong together. A crash
// between the renames leaves the later ones under hidden names, where ReadMember finds them.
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
	var pendingFiles []*pendingFile
	var files []*os.File
	for _, path := range paths {
		pending, err := createPendingFile(path)
		if err != nil {
			return err
		}
		defer pending.discard()
		pendingFiles, files = append(pendingFiles, pending), append(files, pending.File)
	}
	if err := write(files); err != nil {
		return err
	}
	for _, file := range files {
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return commitFiles(paths, pendingFiles)
}

// commitFiles takes synced files. The first rename replaces all of them for ReadMember.
func commitFiles(paths []string, files []*pendingFile) error {
	first, err := files[0].Stat()
	if err != nil {
		return err
	}
	for index, file := range files {
		if err := file.moveTo(getStagedPath(paths[0], first, index)); err != nil {
			return err
		}
	}
	if len(files) > 1 {
		if err := SyncPath(getDirectory(paths[0])); err != nil {
			return err
		}
	}
	previous, previousErr := os.Lstat(paths[0])
	if err := os.Rename(files[0].temporaryPath, paths[0]); err != nil {
		return err
	}
	for _, file := range files {
		file.temporaryPath = "" // They are in use from now on.
	}
	for index := 1; index < len(paths); index++ {
		if err := os.Rename(getStagedPath(paths[0], first, index), paths[index]); err != nil {
			return err
		}
		if previousErr == nil {
			_ = os.Remove(getStagedPath(paths[0], previous, index)) // It exists only after an interrupted call.
		}
	}
	return nil
}

// getStagedPath returns where the member with index waits for its rename. first describes the file for firstPath.
func getStagedPath(firstPath string, first os.FileInfo, index int) string {
	return fmt.Sprintf("%s/%s%x-%x-%d", getDirectory(firstPath), temporaryPrefix, first.Sys().(*syscall.Stat_t).Ino, first.ModTime().UnixNano(), index)
}

// ReadMember returns the contents of paths[index] that ReplaceFilesDurably has written together with paths[0].
func ReadMember(paths []string, index int) ([]byte, error) {
	if firstPath, err := filepath.EvalSymlinks(paths[0]); err == nil {
		if first, err := os.Stat(firstPath); err == nil {
			if contents, err := os.ReadFile(getStagedPath(firstPath, first, index)); !errors.Is(err, fs.ErrNotExist) {
				return contents, err
			}
		}
	}
	return os.ReadFile(paths[index])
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
