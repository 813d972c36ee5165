// Package atomicfile replaces files so that a reader sees the old contents or all of the new.
package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
)

// Replace calls write with a temporary file of mode 0600, and then renames that
// to path. The result survives a crash of the process, but not a power loss.
func Replace(path string, write func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}

// ReplaceDurably is Replace whose result also survives a power loss.
func ReplaceDurably(path string, write func(*os.File) error) error {
	err := Replace(path, func(file *os.File) error {
		if err := write(file); err != nil {
			return err
		}
		return file.Sync()
	})
	if err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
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
