package engine

import "io"

// FileSystem is a flat directory of fixed-size files. The engine reads and
// writes only whole, aligned 4 KiB pages.
type FileSystem interface {
	// List returns the names of the files in ascending order.
	List() ([]string, error)
	// Open opens an existing file and returns its size.
	Open(name string) (file File, sizeBytes int64, err error)
	// Create durably allocates a file that reads as zeros. With isZeroFilled it
	// also writes the zeros, so that a later Sync has no file metadata to
	// journal. If space is lacking, the error wraps ErrFull.
	Create(name string, sizeBytes int64, isZeroFilled bool) (File, error)
	// Extend durably lengthens a file, which may be absent, with zeros.
	Extend(name string, sizeBytes int64) error
	// GetAvailableBytes returns the space that is left for more files.
	GetAvailableBytes() (uint64, error)
	// Remove deletes a file. The removal need not survive a crash.
	Remove(name string) error
	// IsCopyOnWrite reports whether each overwrite of a file needs new space.
	IsCopyOnWrite(name string) bool
	// Reallocate durably replaces such a file with a copy that is overwritten in place, if
	// it can. An open File keeps referring to the original.
	Reallocate(name string) (isReplaced bool, err error)
}

// File is an open file. Its methods may be called concurrently.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes all earlier writes durable.
	Sync() error
}

// FileWrapper is a File whose synced pages can be read from another File.
type FileWrapper interface{ Unwrap() File }
