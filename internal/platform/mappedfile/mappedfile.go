// Package mappedfile maps files whose bytes are used in place.
package mappedfile

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Mapping is a shared mapping of the start of a file. It holds no descriptor.
type Mapping []byte

// Map creates or opens path, with every page of sizeBytes allocated and mapped.
// No access can then fail for lack of space.
func Map(path string, sizeBytes int) (mapping Mapping, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Fallocate(int(file.Fd()), 0, 0, int64(sizeBytes))
	}
	if err == nil {
		mapping, err = unix.Mmap(int(file.Fd()), 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	}
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of %s: %w", sizeBytes, path, err)
	}
	return mapping, nil
}

// Close unmaps the file.
func (m Mapping) Close() error { return unix.Munmap(m) }
