package volume

import (
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"drainless/internal/platform/mappedfile"
	"drainless/internal/store/client"
	"drainless/internal/store/pool"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/vhostuser"
)

// Directory implements Resources with the files N.state and N.log and the
// vhost-user socket N.sock for disk N.
type Directory struct {
	path      string
	storePool *pool.Pool
	logger    *slog.Logger
	backends  []*vhostuser.Backend
	// closers release the resources, in reverse order.
	closers []func() error
}

// NewDirectory returns the Resources in path, which must be on tmpfs.
func NewDirectory(path string, storePool *pool.Pool, logger *slog.Logger) *Directory {
	return &Directory{path: path, storePool: storePool, logger: logger}
}

func (d *Directory) getFilePath(index int, extension string) string {
	return filepath.Join(d.path, strconv.Itoa(index)+extension)
}

// MapState implements Resources.
func (d *Directory) MapState(index, sizeBytes int) ([]byte, error) {
	return d.mapFile(d.getFilePath(index, ".state"), sizeBytes)
}

// MapLog implements Resources.
func (d *Directory) MapLog(index, sizeBytes int) ([]byte, error) {
	return d.mapFile(d.getFilePath(index, ".log"), sizeBytes)
}

func (d *Directory) mapFile(path string, sizeBytes int) ([]byte, error) {
	mapping, err := mappedfile.Map(path, sizeBytes)
	if err == nil {
		d.closers = append(d.closers, mapping.Close)
	}
	return mapping, err
}

// Attach implements Resources.
func (d *Directory) Attach(config client.Config) (Attachment, error) {
	attachment, err := d.storePool.Attach(config)
	if err != nil {
		return nil, err
	}
	d.closers = append(d.closers, func() error { attachment.Close(); return nil })
	return attachment, nil
}

// ServeDevice implements Resources.
func (d *Directory) ServeDevice(index int, device *blk.Device) (socketPath string, err error) {
	socketPath = d.getFilePath(index, ".sock")
	if err := os.Remove(socketPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		return "", err
	}
	logger := d.logger.With("disk_index", index)
	backend := vhostuser.NewBackend(device, logger)
	d.backends = append(d.backends, backend)
	served := make(chan struct{})
	go func() {
		defer close(served)
		if err := backend.Serve(listener); err != nil {
			logger.Error("the vhost-user socket has failed", "error", err)
		}
	}()
	d.closers = append(d.closers, func() error { <-served; return nil }, backend.Close)
	return socketPath, nil
}

// DuplicateSockets implements Resources.
func (d *Directory) DuplicateSockets() (sockets []*os.File) {
	for _, backend := range d.backends {
		if socket := backend.DuplicateSocket(); socket != nil {
			sockets = append(sockets, socket)
		}
	}
	return sockets
}

// Close implements Resources. The Directory can be used again.
func (d *Directory) Close() error {
	var errs []error
	for _, release := range slices.Backward(d.closers) {
		errs = append(errs, release())
	}
	d.backends, d.closers = nil, nil
	return errors.Join(errs...)
}
