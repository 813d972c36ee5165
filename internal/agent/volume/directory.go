package volume

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"drainless/internal/platform/mappedfile"
	"drainless/internal/store/client"
	"drainless/internal/store/pool"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/vhostuser"
)

// Directory implements Resources with the files N.state and N.log and the
// vhost-user socket N.sock for the disk in slot N.
type Directory struct {
	// TakeConnection returns the connection of a slot that an earlier agent has passed on, or nil. It may be nil.
	TakeConnection func(slot int) *vhostuser.InheritedConnection
	// GetSocketPrefix may be nil, or return "". Otherwise the sockets' paths begin with its result instead of the directory.
	GetSocketPrefix func() string

	path      string
	storePool *pool.Pool
	logger    *slog.Logger

	mutex sync.Mutex
	// resources are released in reverse order.
	resources []resource
}

type resource struct {
	slot    int
	release func() error
	// backend is nil unless the resource is a vhost-user socket.
	backend *vhostuser.Backend
}

const (
	stateExtension  = ".state"
	logExtension    = ".log"
	socketExtension = ".sock"
)

// NewDirectory returns the Resources in path, which must be on tmpfs.
func NewDirectory(path string, storePool *pool.Pool, logger *slog.Logger) *Directory {
	return &Directory{path: path, storePool: storePool, logger: logger}
}

func (d *Directory) getFilePath(slot int, extension string) string {
	return filepath.Join(d.path, strconv.Itoa(slot)+extension)
}

// MapState implements Resources.
func (d *Directory) MapState(slot, sizeBytes int) ([]byte, error) {
	return d.mapFile(slot, stateExtension, sizeBytes)
}

// MapLog implements Resources.
func (d *Directory) MapLog(slot, sizeBytes int) ([]byte, error) {
	return d.mapFile(slot, logExtension, sizeBytes)
}

func (d *Directory) addResource(added resource) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.resources = append(d.resources, added)
}

func (d *Directory) mapFile(slot int, extension string, sizeBytes int) ([]byte, error) {
	mapping, err := mappedfile.Map(d.getFilePath(slot, extension), sizeBytes)
	if err == nil {
		d.addResource(resource{slot: slot, release: mapping.Close})
	}
	return mapping, err
}

// Attach implements Resources.
func (d *Directory) Attach(slot int, config client.Config) (Attachment, error) {
	attachment, err := d.storePool.Attach(config)
	if err != nil {
		return nil, err
	}
	d.addResource(resource{slot: slot, release: func() error { attachment.Close(); return nil }})
	return attachment, nil
}

// replaceSocket listens at path, where an earlier agent may have listened.
func replaceSocket(path string) (net.Listener, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return net.Listen("unix", path)
}

// ServeDevice implements Resources.
func (d *Directory) ServeDevice(slot int, device *blk.Device) (socketPath string, err error) {
	socketPath = d.getFilePath(slot, socketExtension)
	if d.GetSocketPrefix != nil {
		socketPath = cmp.Or(d.GetSocketPrefix(), d.path+"/") + filepath.Base(socketPath)
	}
	listener, err := replaceSocket(socketPath)
	if err != nil {
		return "", err
	}
	logger := d.logger.With("disk_index", slot)
	backend := vhostuser.NewBackend(device, logger)
	if d.TakeConnection != nil {
		backend.Inherit(d.TakeConnection(slot))
	}
	served := make(chan struct{})
	go func() {
		defer close(served)
		if err := backend.Serve(listener); err != nil {
			logger.Error("the vhost-user socket has failed", "error", err)
		}
	}()
	d.addResource(resource{slot: slot, backend: backend, release: func() error {
		err := backend.Close()
		<-served
		return err
	}})
	return socketPath, nil
}

// DuplicateSockets implements Resources.
func (d *Directory) DuplicateSockets() (sockets []*os.File) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, r := range d.resources {
		if r.backend == nil {
			continue
		}
		if socket := r.backend.DuplicateSocket(); socket != nil {
			sockets = append(sockets, socket)
		}
	}
	return sockets
}

// RemoveSlot implements Resources.
func (d *Directory) RemoveSlot(slot int) error {
	err := d.releaseResources(func(r resource) bool { return r.slot == slot })
	return errors.Join(err, os.RemoveAll(d.getFilePath(slot, stateExtension)), os.RemoveAll(d.getFilePath(slot, logExtension)))
}

// Close implements Resources. The Directory can be used again.
func (d *Directory) Close() error { return d.releaseResources(func(resource) bool { return true }) }

func (d *Directory) releaseResources(isSelected func(resource) bool) error {
	d.mutex.Lock()
	resources := slices.Clone(d.resources)
	d.resources = slices.DeleteFunc(d.resources, isSelected)
	d.mutex.Unlock()
	var errs []error
	for _, r := range slices.Backward(resources) {
		if isSelected(r) {
			errs = append(errs, r.release())
		}
	}
	return errors.Join(errs...)
}
