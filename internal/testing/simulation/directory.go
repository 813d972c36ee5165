//go:build testhooks

package simulation

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strconv"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/volume"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/virtio/blk"
)

// copyDirectory is what remains of an instance after a crash of its agent.
type copyDirectory struct {
	path             string
	assignment       *nodepb.Assignment
	clientState, log []byte
	guest            *guest
}

func getDirectoryPath(grantNumber uint32) string { return strconv.Itoa(int(grantNumber)) }

// findDirectory returns nil if path does not exist.
func (h *host) findDirectory(path string) *copyDirectory {
	if index := slices.IndexFunc(h.directories, func(d *copyDirectory) bool { return d.path == path }); index >= 0 {
		return h.directories[index]
	}
	return nil
}

func (h *host) removeDirectory(path string) {
	h.directories = slices.DeleteFunc(h.directories, func(d *copyDirectory) bool { return d.path == path })
}

// backend is one agent's use of a copyDirectory with one disk. It implements lifecycle.Directory.
type backend struct {
	agent *agent
	path  string
	// files is nil while the directory does not exist.
	files                *copyDirectory
	attachment           *client.Attachment
	device               *blk.Device
	isStarted, isDeposed bool
}

func (a *agent) openDirectory(grantNumber uint32) *backend {
	path := getDirectoryPath(grantNumber)
	return &backend{agent: a, path: path, files: a.host.findDirectory(path)}
}

func (b *backend) GetPath() string { return b.path }

func (b *backend) Create(assignment *nodepb.Assignment) error {
	h := b.agent.host
	b.files = &copyDirectory{path: b.path, assignment: assignment, guest: newGuest(h)}
	h.directories = append(h.directories, b.files)
	return nil
}

func (b *backend) UpdateReservation(*apiv1.VmSpec) error { return nil }

func (b *backend) SaveAssignment(assignment *nodepb.Assignment) error {
	b.files.assignment = assignment
	return nil
}

func (b *backend) LoadAssignment() (*nodepb.Assignment, error) {
	if b.files == nil {
		return nil, fs.ErrNotExist
	}
	return b.files.assignment, nil
}

func (b *backend) Remove() error {
	if b.files != nil && !b.files.guest.isKilled {
		b.agent.world.reportViolation(Internal, "%s removed the directory of a live VMM", b.agent.host.name)
	}
	b.agent.host.removeDirectory(b.path)
	return nil
}

func mapFile(file *[]byte, sizeBytes int) ([]byte, error) {
	if *file == nil {
		*file = make([]byte, sizeBytes)
	}
	return *file, nil
}

func (b *backend) MapState(_, sizeBytes int) ([]byte, error) {
	return mapFile(&b.files.clientState, sizeBytes)
}

func (b *backend) MapLog(_, sizeBytes int) ([]byte, error) { return mapFile(&b.files.log, sizeBytes) }

func (b *backend) Attach(_ int, config client.Config) (_ volume.Attachment, err error) {
	w, onDeposed := b.agent.world, config.OnDeposed
	config.OnHeld = func(epoch vdisk.Epoch) { w.oracle.recordHold(b.files.guest.getBoot(), epoch) }
	config.OnDeposed = func(fence vdisk.Epoch) {
		b.isDeposed = true
		onDeposed(fence)
	}
	b.attachment, err = b.agent.storeHost.Client.Attach(config)
	w.checkError("attach the disk", err)
	b.agent.openCopyCount++
	return observedAttachment{Attachment: b.attachment, agent: b.agent, guest: b.files.guest}, err
}

func (*backend) DuplicateSockets() []*os.File { return nil }

func (b *backend) ServeDevice(_ int, device *blk.Device) (string, error) {
	b.device, b.files.guest.backend = device, b
	b.files.guest.scheduleDeviceStart(0)
	return "", nil
}

// RemoveSlot implements volume.Resources for a VM with one disk.
func (b *backend) RemoveSlot(int) error { return b.Close() }

func (b *backend) Close() error {
	b.stopDevice()
	b.attachment.Close()
	b.agent.openCopyCount--
	return nil
}

// startDevice is the front end's request. Only the agent may refuse it.
func (b *backend) startDevice() {
	if b.isStarted {
		return
	}
	config := b.files.guest.takeStartConfig()
	config.Schedule = b.agent.scheduleStep
	err := b.device.Start(config)
	if b.isStarted = err == nil; err != nil && !b.isDeposed && !errors.Is(err, volume.ErrStartForbidden) {
		b.agent.world.reportViolation(ExactlyOnce, "the device on %s cannot start: %v", b.agent.host.name, err)
	}
	if b.isStarted {
		b.files.guest.changePendingRequest()
	}
}

func (b *backend) stopDevice() {
	b.device.Suspend()
	b.isStarted = false
}

// handleGuestExit reacts to the end of the VMM's connections.
func (b *backend) handleGuestExit() { b.stopDevice() }

// violationLogger is the slog.Handler of an agent. No fault of the simulation but errVMMCall explains a warning.
type violationLogger struct {
	slog.Handler
	host *host
}

func (l violationLogger) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn
}

func (l violationLogger) Handle(_ context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if err, _ := attribute.Value.Any().(error); attribute.Key == "error" && !errors.Is(err, errVMMCall) {
			l.host.reportViolation(Internal, "%s logged %q: %v", l.host.name, record.Message, attribute.Value)
		}
	}
	return nil
}
